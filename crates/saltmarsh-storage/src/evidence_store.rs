//! A bounded store of equivocation evidence: one item per signer and epoch, each in its own file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use saltmarsh_types::{Evidence, NetworkId};

use crate::envelope::{DataDirectory, Tag};
use crate::{FileSystem, Result};

/// Largest number of stored items. Beyond it, those of the earliest epoch are dropped.
pub const MAX_EVIDENCE_COUNT: usize = 1024;

pub(crate) const DIRECTORY: &str = "evidence";
const SUFFIX: &str = ".evidence";
const TAG: Tag = b"SM1:EVID";

/// Returns a number that orders `evidence` by epoch, then by signer.
fn get_key(evidence: &Evidence) -> u64 {
    (evidence.first.vote.epoch.0 << u16::BITS) | u64::from(evidence.first.signer.0)
}

fn get_path(key: u64) -> String {
    format!("{DIRECTORY}/{key:012}{SUFFIX}")
}

struct Shared {
    directory: DataDirectory,
    /// Never held during I/O.
    items: Mutex<BTreeMap<u64, Evidence>>,
    /// The keys that have a file.
    durable_keys: Mutex<BTreeSet<u64>>,
}

/// Verified evidence. Clones share one store.
#[derive(Clone)]
pub struct EvidenceStore(Arc<Shared>);

impl EvidenceStore {
    /// Opens the store and ignores damaged items.
    pub fn open(file_system: Arc<dyn FileSystem>, network_id: NetworkId) -> Result<Self> {
        let directory = DataDirectory::open(file_system, network_id, &[DIRECTORY])?;
        let mut items = BTreeMap::new();
        for key in directory.list_numbers(DIRECTORY, SUFFIX)? {
            items.extend(
                directory
                    .read_value(&get_path(key), TAG)?
                    .map(|evidence| (key, evidence)),
            );
        }
        let durable_keys = Mutex::new(items.keys().copied().collect());
        Ok(Self(Arc::new(Shared {
            directory,
            items: Mutex::new(items),
            durable_keys,
        })))
    }

    /// Adds `evidence` in memory unless its signer has an item in that epoch. Returns whether it
    /// was added.
    pub fn insert_evidence(&self, evidence: Evidence) -> bool {
        let key = get_key(&evidence);
        let mut items = self.0.items.lock();
        if items.contains_key(&key) {
            return false;
        }
        // A decoded signature shares the allocation of a whole network message.
        let mut evidence = evidence;
        for vote in [&mut evidence.first, &mut evidence.second] {
            vote.signature = vote.signature.to_vec().into();
        }
        items.insert(key, evidence);
        while items.len() > MAX_EVIDENCE_COUNT {
            items.pop_first();
        }
        items.contains_key(&key)
    }

    /// Returns every item, ordered by epoch and signer.
    pub fn list_evidence(&self) -> Vec<Evidence> {
        self.0.items.lock().values().cloned().collect()
    }

    /// Makes the inserted items durable. Without a change, it performs no I/O.
    pub fn flush(&self) -> Result<()> {
        let mut durable_keys = self.0.durable_keys.lock();
        let items = self.0.items.lock().clone();
        for (&key, evidence) in &items {
            if !durable_keys.contains(&key) {
                self.0
                    .directory
                    .write_value(&get_path(key), TAG, evidence)?;
                durable_keys.insert(key);
            }
        }
        durable_keys
            .extract_if(.., |key| !items.contains_key(key))
            .try_for_each(|key| self.0.directory.file_system.remove_file(&get_path(key)))
    }
}
