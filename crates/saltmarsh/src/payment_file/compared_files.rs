//! Records which earlier files a file was compared with at its admission. An import can make other
//! journals known later, so two files in one history may never have been compared with each other.

use std::collections::{BTreeSet, HashSet};

use saltmarsh_types::Reference;
use serde::{Deserialize, Serialize};

use super::history::{EarlierFile, History};

/// A set of instructions. Each of them stores such a set too, so it usually takes a single ID.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComparedFiles {
    /// The members that are no head of another member. The others are reachable through `heads`.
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
        let sets = history.files.values().filter_map(get_compared_files);
        let named_ids = BTreeSet::from_iter(sets.flat_map(|set| &set.heads).copied());
        Self {
            heads: &ids - &named_ids,
            excluded_ids: &named_ids - &ids,
        }
    }
}

impl History {
    /// Returns `id` and the instructions that it was compared with. It omits those that are reachable
    /// only through a journal that is now missing.
    pub fn list_compared_files(&self, id: Reference) -> HashSet<Reference> {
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
