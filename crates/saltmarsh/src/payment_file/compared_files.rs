//! Records which earlier files a file was compared with at its admission. An import can make other
//! journals known later, so two files in one history may never have been compared with each other.

use std::collections::{BTreeSet, HashMap, HashSet};

use saltmarsh_client::outbox::PaymentReceipt;
use saltmarsh_types::{Reference, Transfer};
use serde::{Deserialize, Serialize};

use super::history::{EarlierFile, History};
use super::instruction::get_source_id;
use super::manifest::Claim;

/// A set of instructions. Each of them stores such a set too, so it usually takes a single ID.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComparedFiles {
    /// The members that are no head of another member, and the siblings that are no head of another
    /// sibling. The others are reachable through `heads`, and siblings without other directories' journals.
    heads: BTreeSet<Reference>,
    /// The heads of members that are not members themselves.
    excluded_ids: BTreeSet<Reference>,
}

fn get_compared_files(file: &EarlierFile) -> Option<&ComparedFiles> {
    Some(&file.entry.manifest.as_ref()?.compared_files)
}

impl ComparedFiles {
    pub fn from_history(history: &History) -> Self {
        let ids = BTreeSet::from_iter(history.files.keys().copied());
        let sibling_ids = BTreeSet::from_iter(history.siblings.iter().filter_map(|file| file.id));
        let list_heads = |ids: &BTreeSet<Reference>| {
            let files = ids.iter().filter_map(|id| history.files.get(id));
            let sets = files.filter_map(get_compared_files);
            BTreeSet::from_iter(sets.flat_map(|set| &set.heads).copied())
        };
        let named_ids = list_heads(&ids);
        Self {
            heads: &(&ids - &named_ids) | &(&sibling_ids - &list_heads(&sibling_ids)),
            excluded_ids: &named_ids - &ids,
        }
    }
}

/// Returns the references of the rows that `file` does not send itself, or `None` if it is unreadable.
fn list_closed_references(file: &EarlierFile) -> Option<HashSet<Reference>> {
    let mut references = HashSet::new();
    let result = file.visit_rows(|row| {
        references.extend((row.claim != Claim::Open).then_some(row.reference));
    });
    result.ok().map(|()| references)
}

impl History {
    /// Removes the `payments` whose rows were compared with the instruction `own_id`, at its admission
    /// or at theirs. Its admission skipped rejected rows, so their retries need a comparison of their own.
    ///
    /// Returns the transfers, with any kind of reference, whose batches no compared file has sent.
    pub fn remove_compared_payments(
        &self,
        own_id: Reference,
        payments: &mut Vec<PaymentReceipt>,
    ) -> HashSet<Transfer> {
        let earlier_ids = self.list_compared_files(own_id);
        let (mut results_by_id, mut results_by_batch) = (HashMap::new(), HashMap::new());
        let (mut references_by_id, mut foreign_transfers) = (HashMap::new(), HashSet::new());
        let mut is_compared = |id| {
            let is_later = || self.list_compared_files(id).contains(&own_id);
            earlier_ids.contains(&id) || *results_by_id.entry(id).or_insert_with(is_later)
        };
        payments.retain(|paid| {
            let (reference, batch_id) = (paid.payment.reference, paid.receipt.batch_key.id);
            let has_compared_sender = *results_by_batch.entry(batch_id).or_insert_with(|| {
                let mut files = self.files.iter();
                files.any(|(&id, file)| {
                    file.entry.batches.contains_key(&batch_id) && is_compared(id)
                })
            });
            foreign_transfers.extend((!has_compared_sender).then(|| Transfer::from(paid.payment)));
            let Some(id) = get_source_id(reference) else {
                return false;
            };
            let Some(source) = self.files.get(&id).filter(|_| earlier_ids.contains(&id)) else {
                return !is_compared(id);
            };
            !has_compared_sender
                && references_by_id
                    .entry(id)
                    .or_insert_with(|| list_closed_references(source))
                    .as_ref()
                    .is_none_or(|references| references.contains(&reference))
        });
        foreign_transfers
    }

    /// Returns `id` and the instructions that it was compared with. It omits those that are reachable
    /// only through a journal that is now missing.
    fn list_compared_files(&self, id: Reference) -> HashSet<Reference> {
        let find_set = |id| self.files.get(&id).and_then(get_compared_files);
        let (mut ids, mut pending_ids) = (HashSet::from([id]), vec![id]);
        let Some(own_set) = find_set(id) else {
            return ids;
        };
        while let Some(next_id) = pending_ids.pop() {
            let heads = find_set(next_id).into_iter().flat_map(|set| &set.heads);
            let members = heads.filter(|head| !own_set.excluded_ids.contains(head));
            pending_ids.extend(members.filter(|&&member| ids.insert(member)));
        }
        ids
    }
}
