//! The length and the policy of each signer's reference log.
//!
//! A block changes the logs of many participants, and its heads list those of up to 4,096. Pages
//! make both cheap, and let a block share the unchanged ones with its parent.

use std::collections::BTreeMap;
use std::sync::Arc;

use saltmarsh_types::{Guard, MAX_PARTICIPANTS, ParticipantId, impl_struct_codec};

const PAGE_SIGNERS: usize = 64;

/// The summary of one signer's reference log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ReferenceLog {
    /// The log's length, and the height of its last entry.
    pub end: Guard,
    pub is_guard_required: bool,
}

impl_struct_codec!(ReferenceLog {
    end,
    is_guard_required
});

type Page = [Option<ReferenceLog>; PAGE_SIGNERS];

/// A map from signer to log. A snapshot also lists a log that has returned to the default value.
#[derive(Clone, Default)]
pub(crate) struct LogSummaries {
    /// By participant.
    pages: Arc<Vec<Arc<Page>>>,
    /// The signers above all participants, such as the authority.
    others: BTreeMap<ParticipantId, ReferenceLog>,
}

impl LogSummaries {
    #[inline]
    pub fn get_log(&self, signer: ParticipantId) -> ReferenceLog {
        let index = signer.0 as usize;
        let log = match index < MAX_PARTICIPANTS {
            true => {
                (self.pages.get(index / PAGE_SIGNERS)).and_then(|page| page[index % PAGE_SIGNERS])
            }
            false => self.others.get(&signer).copied(),
        };
        log.unwrap_or_default()
    }

    pub fn set_log(&mut self, signer: ParticipantId, log: ReferenceLog) {
        let index = signer.0 as usize;
        if index >= MAX_PARTICIPANTS {
            self.others.insert(signer, log);
            return;
        }
        let (pages, page_index) = (Arc::make_mut(&mut self.pages), index / PAGE_SIGNERS);
        if pages.len() <= page_index {
            pages.resize(page_index + 1, Arc::new([None; PAGE_SIGNERS]));
        }
        Arc::make_mut(&mut pages[page_index])[index % PAGE_SIGNERS] = Some(log);
    }

    /// Returns each log that was ever set, in ascending order of signer.
    pub fn list_logs(&self) -> impl Iterator<Item = (ParticipantId, ReferenceLog)> {
        let slots = self.pages.iter().flat_map(|page| page.iter());
        (slots.zip(0..))
            .filter_map(|(log, index)| Some((ParticipantId(index), (*log)?)))
            .chain(self.others.iter().map(|(&signer, &log)| (signer, log)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_default_logs_too_and_leaves_clones_unchanged() {
        let (mut logs, mut expected) = (LogSummaries::default(), BTreeMap::new());
        let signers = [u32::MAX, 200, 0, 99_999, 63, 1 << 31, 64, 200, 100_000];
        for (index, signer) in signers.map(ParticipantId).into_iter().enumerate() {
            let (parent, mut log) = (logs.clone(), ReferenceLog::default());
            log.end.reference_count = index as u64 / 3;
            logs.set_log(signer, log);
            assert!(parent.list_logs().eq(expected.clone()));
            expected.insert(signer, log);
            assert!(logs.list_logs().eq(expected.clone()));
            assert_eq!(logs.get_log(signer), log);
        }
    }
}
