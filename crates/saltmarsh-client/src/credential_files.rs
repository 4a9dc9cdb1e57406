//! Token and CA files, whose changes apply to a running client.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use saltmarsh_api::files::{FileError, read_secret_file, read_text};
use saltmarsh_types::ValidatorId;

/// A request reads a file again if the previous read is this old.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// The files from which [`ClientOptions::from_file`](crate::ClientOptions::from_file) has read the
/// tokens and CA certificates. A client follows a file unless the options have another value for it.
#[derive(Clone, Default)]
pub struct CredentialFiles {
    token_files: BTreeMap<ValidatorId, Arc<WatchedFile>>,
    ca_file: Option<Arc<WatchedFile>>,
    /// Whether the configuration names a participant and its tokens. Other tokens can be an operator's.
    pub(crate) has_participant_tokens: bool,
}

impl CredentialFiles {
    pub(crate) fn read_token(
        &mut self,
        validator: ValidatorId,
        path: &Path,
    ) -> Result<String, FileError> {
        let file = WatchedFile::open(path, |path| Ok(read_secret_file(path)?.trim().to_owned()))?;
        self.token_files.insert(validator, file.clone());
        Ok(file.initial_contents.clone())
    }

    pub(crate) fn read_ca_certificates(&mut self, path: &Path) -> Result<Vec<u8>, FileError> {
        let file = self.ca_file.insert(WatchedFile::open(path, read_text)?);
        Ok(file.initial_contents.clone().into_bytes())
    }

    pub(crate) fn find_token_file(
        &self,
        validator: ValidatorId,
        token: Option<&str>,
    ) -> Option<Arc<WatchedFile>> {
        let file = self.token_files.get(&validator).cloned();
        file.filter(|file| token == Some(&file.initial_contents))
    }

    pub(crate) fn find_ca_file(&self, certificates: Option<&[u8]>) -> Option<Arc<WatchedFile>> {
        let file = self.ca_file.clone();
        file.filter(|file| certificates == Some(file.initial_contents.as_bytes()))
    }
}

type ReadFn = fn(&Path) -> Result<String, FileError>;

pub(crate) struct WatchedFile {
    /// Absolute, because the process can change its directory.
    path: PathBuf,
    read_contents: ReadFn,
    initial_contents: String,
    /// The time of the latest read, and the latest valid contents once they have changed.
    state: Mutex<(Instant, Option<Arc<str>>)>,
}

impl WatchedFile {
    fn open(path: &Path, read_contents: ReadFn) -> Result<Arc<Self>, FileError> {
        Ok(Arc::new(Self {
            initial_contents: read_contents(path)?,
            path: std::path::absolute(path)
                .map_err(|cause| FileError::io("resolve", path, cause))?,
            read_contents,
            state: Mutex::new((Instant::now(), None)),
        }))
    }

    /// Returns `None` until the contents change. While the file is unreadable or fails `is_valid`, as
    /// during its replacement, the previous contents stay in use.
    pub fn get_changed_contents(&self, is_valid: impl FnOnce(&str) -> bool) -> Option<Arc<str>> {
        let (read_at, changed) = &mut *self.state.lock();
        if read_at.elapsed() >= RELOAD_INTERVAL {
            *read_at = Instant::now();
            // A pipe, such as `/dev/stdin`, can be read only once.
            if self.path.is_file()
                && let Ok(contents) = (self.read_contents)(&self.path)
                && contents != changed.as_deref().unwrap_or(&self.initial_contents)
                && is_valid(&contents)
            {
                *changed = Some(contents.into());
            }
        }
        changed.clone()
    }
}
