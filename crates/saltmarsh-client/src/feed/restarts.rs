//! Checks a feed's cursor against the restart records. See `journal/bugs/saved-cursor-skips-entries.md`.

use std::sync::Arc;

use saltmarsh_api::{FeedCursor, StaleCursorError};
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
    /// Reading a page includes this check. Only the first one sends requests.
    pub async fn check_cursor(&mut self) -> Result<(), ClientError> {
        if !self.is_resumable {
            return self.check_chain();
        }
        if self.restarts.is_none() {
            let result = Box::pin(self.client.update_restart_history()).await;
            self.check_chain().and(result)?;
        }
        let history = self.client.get_restart_history();
        self.check_chain()?;
        self.cursor().check_chain(&history)?;
        self.restarts = Some(history);
        Ok(())
    }

    /// Like [`Client::check_chain`](crate::Client::check_chain), but says where to resume if it can.
    pub(super) fn check_chain(&self) -> Result<(), ClientError> {
        self.client.check_chain().map_err(|error| {
            let history = self.client.shared.finality.binding.get_latest_history();
            match self.cursor().check_chain(&history) {
                Err(stale @ StaleCursorError::Reversed { .. }) if self.is_resumable => stale.into(),
                _ => error,
            }
        })
    }
}
