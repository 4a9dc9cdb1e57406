//! The settings of an outbox.

use std::path::PathBuf;

use saltmarsh_types::Height;

use super::error::OutboxError;

/// Overrides the default of [`find_state_directory`].
pub const STATE_DIRECTORY_VARIABLE: &str = "SALTMARSH_STATE_DIRECTORY";

#[derive(Debug, Clone, Default)]
pub struct OutboxOptions {
    /// On a local file system; by default [`find_state_directory`]. Processes can share it.
    pub state_directory: Option<PathBuf>,
    /// Declares that the references of this outbox's calls were unused up to this height. It permits
    /// payments although the record lacks pruned payments up to there.
    pub accepted_pruned_height: Option<Height>,
}

/// Returns `$SALTMARSH_STATE_DIRECTORY`, `$XDG_STATE_HOME/saltmarsh` or `~/.local/state/saltmarsh`.
/// A relative path is an error, because each working directory would have its own outbox.
pub fn find_state_directory() -> Result<PathBuf, OutboxError> {
    let get_path = |name| std::env::var_os(name).map(PathBuf::from);
    let get_default = || {
        let state_home = get_path("XDG_STATE_HOME").filter(|path| path.is_absolute());
        let state_home = state_home.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
        Some(state_home?.join("saltmarsh"))
    };
    get_path(STATE_DIRECTORY_VARIABLE)
        .or_else(get_default)
        .filter(|path| path.is_absolute())
        .ok_or_else(|| {
            OutboxError::Record(format!(
                "the outbox has no directory: set {STATE_DIRECTORY_VARIABLE} to an absolute path"
            ))
        })
}
