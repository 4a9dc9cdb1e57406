//! Client settings, and their construction from a configuration file.

use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_api::files::{
    ClientFile, EndpointEntry, FileError, OPERATOR_TOKEN_FILE_NAME, read_json,
};
use saltmarsh_types::{Genesis, ValidatorId};

use crate::connection::Address;
use crate::{CredentialFiles, Observer, SessionKeySource};

#[derive(Clone)]
pub struct ClientOptions {
    /// Whether to verify acknowledgements, feeds, blocks, ledger state and finalized heights; by
    /// default true. Without it, the client trusts whichever validator answers for those.
    pub verify_proofs: bool,
    /// If not empty, the only validators to contact; otherwise all those in the validator set.
    pub endpoints: Vec<EndpointOptions>,
    /// PEM certificates that replace the system's trusted roots for `https` endpoints.
    pub ca_certificates: Option<Vec<u8>>,
    pub credential_files: CredentialFiles,
    /// The key with which a client without tokens opens API sessions. It also uses that of a
    /// [`Participant`](crate::Participant).
    pub session_key: Option<SessionKeySource>,
    /// How many validators must agree on a result without a proof; by default f + 1. A lower
    /// value assumes that fewer than this many of the endpoints are faulty.
    pub confirmation_count: Option<NonZeroUsize>,
    /// The limit for one read with its retries, in addition to any `wait_ms`; by default 15 s.
    pub read_timeout: Duration,
    /// The limit for one submission with its retries; by default 120 s.
    pub submit_timeout: Duration,
    pub observer: Option<Arc<dyn Observer>>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            verify_proofs: true,
            endpoints: Vec::new(),
            ca_certificates: None,
            credential_files: CredentialFiles::default(),
            session_key: None,
            confirmation_count: None,
            read_timeout: Duration::from_secs(15),
            submit_timeout: Duration::from_secs(120),
            observer: None,
        }
    }
}

#[derive(Clone, Default)]
pub struct EndpointOptions {
    /// A follower has a `url`, and any unused ID from [`ValidatorId::FIRST_FOLLOWER`] on.
    pub validator: ValidatorId,
    /// By default, the validator's `api_url`: the current one. It gets the token only after the
    /// validator has signed it, and a new one only while the validator has its first voting key.
    pub url: Option<String>,
    /// The bearer token. It is sent to this validator only, and only over TLS or to loopback.
    pub token: Option<String>,
}

impl ClientOptions {
    /// Whether the client opens API sessions, which it does unless an endpoint has a token.
    pub fn uses_sessions(&self) -> bool {
        self.endpoints.iter().all(|entry| entry.token.is_none())
    }

    /// Returns the settings of `file`, reading the token and CA files that it names.
    pub fn from_file(file: &ClientFile) -> Result<Self, FileError> {
        let mut entries = file.endpoints.clone();
        let follower_ids = (ValidatorId::FIRST_FOLLOWER.0..).map(ValidatorId);
        entries.extend(
            (file.followers.iter().zip(follower_ids)).map(|(follower, validator)| EndpointEntry {
                validator,
                url: Some(follower.url.clone()),
                token_file: follower.token_file.clone(),
            }),
        );
        if entries.is_empty() {
            entries = list_local_endpoints(&file.genesis_file)?;
        }
        let (mut endpoints, mut files) = (Vec::new(), CredentialFiles::default());
        // A generated network's configuration names a participant, but has the operator's token.
        let mut token_files = entries.iter().filter_map(|entry| entry.token_file.as_ref());
        files.has_participant_tokens = file.participant.is_some()
            && token_files.any(|path| !path.ends_with(OPERATOR_TOKEN_FILE_NAME));
        for EndpointEntry {
            validator,
            url,
            token_file,
        } in entries
        {
            let token = token_file.map(|path| files.read_token(validator, &path));
            endpoints.push(EndpointOptions {
                validator,
                url,
                token: token.transpose()?,
            });
        }
        let ca_certificates = file
            .ca_file
            .as_ref()
            .map(|path| files.read_ca_certificates(path));
        Ok(Self {
            endpoints,
            ca_certificates: ca_certificates.transpose()?,
            credential_files: files,
            session_key: SessionKeySource::from_file(file),
            confirmation_count: file.confirmation_count,
            ..Self::default()
        })
    }
}

/// Returns the genesis validators with the token beside `genesis_file`, if it exists and all of them
/// are on loopback, as in a development network. Otherwise the result is empty.
fn list_local_endpoints(genesis_file: &Path) -> Result<Vec<EndpointEntry>, FileError> {
    let token_file = genesis_file.with_file_name(OPERATOR_TOKEN_FILE_NAME);
    if !token_file.exists() {
        return Ok(Vec::new());
    }
    let genesis = read_genesis(genesis_file)?;
    let endpoints = genesis.validator_set().members().iter().map(|member| {
        let address = Address::parse(&member.api_url).ok()?;
        address.is_loopback().then(|| EndpointEntry {
            validator: member.id,
            url: None,
            token_file: Some(token_file.clone()),
        })
    });
    Ok(endpoints.collect::<Option<_>>().unwrap_or_default())
}

/// Reads a genesis file in its JSON form.
pub fn read_genesis(path: &Path) -> Result<Genesis, FileError> {
    read_json(path)
}
