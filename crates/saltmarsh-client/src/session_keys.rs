//! The keys with which a client opens API sessions. All belong to one signer.
//!
//! Around a rotation, validators differ in the key that they know, so the client keeps several.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use parking_lot::Mutex;
use saltmarsh_api::files::{ClientFile, FileError};
use saltmarsh_api::{SessionRequest, build_session_message};
use saltmarsh_crypto::Digest;
use saltmarsh_types::{NetworkId, ParticipantId};

use crate::error::{ConfigError, SubmitError};
use crate::keys::{Signer, load_signer, read_passphrase_file, sign_and_verify};
use crate::signer_runner::SignerRunner;

/// Bounds the signatures that one refused session costs.
const MAX_KEY_COUNT: usize = 4;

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

    fn load_key(&self) -> Result<Arc<dyn Signer>, ConfigError> {
        load_signer(&self.location, || match &self.passphrase_file {
            Some(path) => read_passphrase_file(path),
            None => Err(FileError::invalid(&self.location, "it requires passphrase_file").into()),
        })
    }
}

pub(crate) struct SessionKeys {
    network_id: NetworkId,
    signer: OnceLock<ParticipantId>,
    /// In the order in which to try them.
    keys: Mutex<Vec<Arc<dyn Signer>>>,
    source: Option<SessionKeySource>,
    /// The version of `source` at the client's start or at the latest load, and the error of that load.
    /// A failed load is not repeated for the same version, because wrong PINs lock a token.
    source_state: tokio::sync::Mutex<(SourceVersion, Option<String>)>,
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
            source_state: (version.unwrap_or_default(), None).into(),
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
        // The destructor of a signer may block, so it runs after the lock is released.
        let _previous_keys = {
            let mut keys = self.keys.lock();
            let others = keys
                .iter()
                .filter(|other| other.public_key() != key.public_key());
            let updated = [&key].into_iter().chain(others).take(MAX_KEY_COUNT);
            let updated = updated.cloned().collect();
            std::mem::replace(&mut *keys, updated)
        };
    }

    /// Returns at least one key, or the reason why there is none.
    pub async fn list_keys(&self) -> Result<Vec<Arc<dyn Signer>>, String> {
        let (version, error) = &mut *self.source_state.lock().await;
        if let Some(source) = self.source.clone()
            && let latest_version = source.read_version()
            && (latest_version != *version || (error.is_none() && self.keys.lock().is_empty()))
        {
            let result = self.runner.run_signer(move || Ok(source.load_key())).await;
            let result = result.unwrap_or_else(|error| Err(ConfigError::Key(error.to_string())));
            *error = result.as_ref().err().map(ToString::to_string);
            *version = latest_version;
            result.into_iter().for_each(|key| self.prefer_key(key));
        }
        let keys = Some(self.keys.lock().clone()).filter(|keys| !keys.is_empty());
        keys.ok_or_else(|| error.clone().unwrap_or_default())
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
