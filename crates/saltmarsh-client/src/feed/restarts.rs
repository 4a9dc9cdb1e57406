//! Checks a feed's cursor against the restart records. See `journal/bugs/saved-cursor-skips-entries.md`.

use std::sync::Arc;

use saltmarsh_api::FeedCursor;
use saltmarsh_types::RestartHistory;

use super::Feed;
use crate::ClientError;

impl Feed {
    /// The cursor at which a new feed continues after the entries returned so far. Save this one.
    pub fn cursor(&self) -> FeedCursor {
        match &self.restarts {
            Some(history) => FeedCursor::new(self.position(), history),
            None => self.options.cursor,
        }
    }

    /// The records of the chain that has the entries returned so far, for [`FeedCursor::new`].
    pub fn get_restart_history(&self) -> Arc<RestartHistory> {
        self.restarts.clone().unwrap_or_default()
    }

    /// Fails with [`ClientError::StaleCursor`] if a restart has reversed a block before [`Self::cursor`].
    /// Reading a page includes this check. It sends no request unless a restart can have occurred.
    pub async fn check_cursor(&mut self) -> Result<(), ClientError> {
        let known = self.client.shared.finality.get_restart_history();
        let is_current = (self.restarts.as_ref())
            .is_some_and(|history| !self.continuity.has_gap && !known.extends(history));
        // Buffered entries belong to the current records.
        if is_current || !self.is_resumable || !self.buffer.is_empty() {
            return Ok(());
        }
        let history = Box::pin(self.client.read_restart_history()).await?;
        self.cursor().check_chain(&history)?;
        self.restarts = Some(history);
        self.continuity.has_gap = false;
        Ok(())
    }
}
