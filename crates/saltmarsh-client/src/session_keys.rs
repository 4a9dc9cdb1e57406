//! The keys with which a client opens API sessions. All belong to one signer.
//!
//! Around a rotation, validators differ in the key that they know, so the client keeps several.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use parking_lot::Mutex;
use saltmarsh_api::files::{ClientFile, FileError};
use saltmarsh_api::{SessionRequest, build_session_message};
use saltmarsh_crypto::Digest;
use saltmarsh_types::{NetworkId, ParticipantId};

use crate::error::{ConfigError, SubmitError};
use crate::keys::{Signer, is_pin_rejection, load_signer, read_passphrase_file, sign_and_verify};
use crate::signer_runner::SignerRunner;

/// Bounds the signatures that one refused session costs.
const MAX_KEY_COUNT: usize = 4;

/// The reason why no session is open.
#[derive(Debug, Clone, Default)]
pub(crate) struct Refusal {
    pub reason: String,
    /// Whether waiting can end it.
    pub is_temporary: bool,
}

impl From<String> for Refusal {
    fn from(reason: String) -> Self {
        Self {
            reason,
            is_temporary: false,
        }
    }
}

impl From<SubmitError> for Refusal {
    /// A signer does not classify its errors, so all but a rejected PIN count as an outage.
    fn from(error: SubmitError) -> Self {
        Self {
            is_temporary: !is_pin_rejection(&error),
            reason: error.to_string(),
        }
    }
}

impl From<ConfigError> for Refusal {
    fn from(error: ConfigError) -> Self {
        let is_temporary = matches!(&error, ConfigError::File(FileError::Io { cause, .. })
            if !matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied));
        Self {
            reason: error.to_string(),
            is_temporary,
        }
    }
}

/// The key of a configuration file. It is loaded for the first session, and again if its files change.
#[derive(Debug, Clone)]
pub struct SessionKeySource {
    signer: ParticipantId,
    location: PathBuf,
    passphrase_file: Option<PathBuf>,
}

/// The modification times of the key and passphrase files.
type SourceVersion = [Option<SystemTime>; 2];

impl SessionKeySource {
    pub(crate) fn from_file(file: &ClientFile) -> Option<Self> {
        // The process can change its directory.
        let resolve = |path: &PathBuf| std::path::absolute(path).unwrap_or_else(|_| path.clone());
        let key_uri = file.key_uri.as_ref().map(PathBuf::from);
        Some(Self {
            signer: file.participant.unwrap_or(ParticipantId::AUTHORITY),
            location: file.key_file.as_ref().map(resolve).or(key_uri)?,
            passphrase_file: file.passphrase_file.as_ref().map(resolve),
        })
    }

    fn read_version(&self) -> SourceVersion {
        [Some(&self.location), self.passphrase_file.as_ref()].map(|path| {
            // A pipe can be read only once.
            let metadata = path?.metadata().ok().filter(|file| file.is_file())?;
            metadata.modified().ok()
        })
    }

    /// Whether a file that existed at `known_version` is missing or empty, as during its replacement.
    fn has_missing_contents(&self, known_version: SourceVersion) -> bool {
        let paths = [Some(&self.location), self.passphrase_file.as_ref()];
        (paths.into_iter().zip(known_version))
            .filter_map(|(path, time)| time.and(path))
            .any(|path| !path.metadata().is_ok_and(|file| file.len() > 0))
    }

    /// Wrong PINs lock a token, so it returns `rejection` until the files change.
    fn load_key(
        &self,
        known_version: SourceVersion,
        rejection: &mut Option<(SourceVersion, Refusal)>,
    ) -> Result<Arc<dyn Signer>, Refusal> {
        let version = self.read_version();
        if let Some((_, refusal)) = rejection
            .as_ref()
            .filter(|rejection| rejection.0 == version)
        {
            return Err(refusal.clone());
        }
        let has_missing_contents = self.has_missing_contents(known_version);
        let result = load_signer(&self.location, || match &self.passphrase_file {
            Some(path) => read_passphrase_file(path),
            None => Err(FileError::invalid(&self.location, "it requires passphrase_file").into()),
        });
        result.map_err(|error| {
            let mut refusal = Refusal::from(error);
            refusal.is_temporary |= has_missing_contents || self.read_version() != version;
            *rejection = is_pin_rejection(&refusal.reason).then(|| (version, refusal.clone()));
            refusal
        })
    }
}

#[derive(Clone)]
struct Candidate {
    key: Arc<dyn Signer>,
    /// Whether it is the new key of a rotation, and has opened no session.
    is_proposed: bool,
}

pub(crate) struct SessionKeys {
    network_id: NetworkId,
    signer: OnceLock<ParticipantId>,
    /// In the order in which to try them.
    keys: Mutex<Vec<Candidate>>,
    source: Option<SessionKeySource>,
    /// The version of `source` at the client's start or at the latest successful load.
    source_version: tokio::sync::Mutex<SourceVersion>,
    /// A load holds it even beyond its timeout, so no later one repeats a PIN whose result is pending.
    pin_rejection: Arc<Mutex<Option<(SourceVersion, Refusal)>>>,
    runner: SignerRunner,
}

impl SessionKeys {
    pub fn new(network_id: NetworkId, source: Option<SessionKeySource>) -> Self {
        let version = source.as_ref().map(SessionKeySource::read_version);
        Self {
            network_id,
            signer: (source.as_ref()).map_or_else(OnceLock::new, |source| source.signer.into()),
            keys: Mutex::default(),
            source,
            source_version: version.unwrap_or_default().into(),
            pin_rejection: Arc::default(),
            runner: SignerRunner::default(),
        }
    }

    pub fn has_signer(&self) -> bool {
        self.signer.get().is_some()
    }

    /// Makes `key` the first to try. Returns false if the keys belong to another signer.
    pub fn add_key(&self, signer: ParticipantId, key: Arc<dyn Signer>) -> bool {
        let is_same_signer = *self.signer.get_or_init(|| signer) == signer;
        if is_same_signer {
            self.prefer_key(key);
        }
        is_same_signer
    }

    pub fn prefer_key(&self, key: Arc<dyn Signer>) {
        self.insert_key(key, false);
    }

    /// Makes the new key of a rotation the first to try. Failed rotations displace no other key.
    pub fn propose_key(&self, key: Arc<dyn Signer>) {
        self.insert_key(key, true);
    }

    fn insert_key(&self, key: Arc<dyn Signer>, mut is_proposed: bool) {
        // The destructor of a signer may block, so it runs after the lock is released.
        let _previous_keys = {
            let mut keys = self.keys.lock();
            let (equal, mut updated): (Vec<_>, Vec<_>) = (keys.iter().cloned())
                .partition(|other| other.key.public_key() == key.public_key());
            is_proposed &= equal.iter().all(|other| other.is_proposed);
            if updated.len() == MAX_KEY_COUNT {
                let index = updated.iter().rposition(|other| other.is_proposed);
                updated.remove(index.unwrap_or(MAX_KEY_COUNT - 1));
            }
            updated.insert(0, Candidate { key, is_proposed });
            std::mem::replace(&mut *keys, updated)
        };
    }

    /// Returns at least one key, and the failure of `source`, whose key may be the registered one.
    pub async fn list_keys(&self) -> Result<(Vec<Arc<dyn Signer>>, Option<Refusal>), Refusal> {
        let (mut version, mut failure) = (self.source_version.lock().await, None);
        if let Some(source) = self.source.clone()
            && let latest_version = source.read_version()
            && (latest_version != *version || self.keys.lock().is_empty())
        {
            let (rejection, known_version) = (self.pin_rejection.clone(), *version);
            let load_key = move || Ok(source.load_key(known_version, &mut rejection.lock()));
            match self
                .runner
                .run_signer(load_key)
                .await
                .map_err(Refusal::from)
                .flatten()
            {
                Ok(key) => {
                    *version = latest_version;
                    self.prefer_key(key);
                }
                Err(refusal) => failure = Some(refusal),
            }
        }
        let keys = Vec::from_iter(self.keys.lock().iter().map(|entry| entry.key.clone()));
        match keys.is_empty() {
            true => Err(failure.unwrap_or_default()),
            false => Ok((keys, failure)),
        }
    }

    pub async fn sign_request(
        &self,
        key: Arc<dyn Signer>,
        nonce: Digest,
        url: &str,
    ) -> Result<SessionRequest, SubmitError> {
        let participant = *self.signer.get().expect("a key has a signer");
        let message = build_session_message(&self.network_id, participant, &nonce, url);
        let sign = move || sign_and_verify(&key, &message);
        Ok(SessionRequest {
            participant,
            nonce,
            url: url.to_owned(),
            signature: self.runner.run_signer(sign).await?,
        })
    }
}
