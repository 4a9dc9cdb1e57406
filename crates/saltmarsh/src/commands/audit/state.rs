//! The result of the last passed audit, from which the next one continues. It is trusted, like the
//! genesis. `audit.json` is written last, so an interrupted update leaves the previous result.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use saltmarsh_ledger::{Checkpoint, Ledger};
use saltmarsh_node::{read_json, write_json};
use saltmarsh_storage::{DiskFileSystem, SnapshotStore};
use saltmarsh_types::{
    Decode, Digest, Encode, Genesis, Height, NetworkId, PinnedCheckpoint, TransitionChain,
};
use serde::{Deserialize, Serialize};

use super::replay::load_snapshot;
use super::report::{Report, Totals};
use crate::files::write_file;

const RESULT_FILE_NAME: &str = "audit.json";
const CHAIN_FILE_NAME: &str = "chain.bin";

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AuditedCheckpoint {
    /// 0 before the first certified checkpoint.
    height: Height,
    state_root: Digest,
    totals: Totals,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SavedResult {
    network_id: NetworkId,
    /// The last audited block, which every later history must contain.
    pin: Option<String>,
    checkpoint: AuditedCheckpoint,
    /// The restart blocks that were audited. They are ancestors of `pin`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    restart_pins: BTreeSet<String>,
}

/// What an audit knows before it reads the history.
pub struct StartingPoint {
    pub ledger: Ledger,
    pub chain: TransitionChain,
    /// Up to the finalized block of `ledger`.
    pub totals: Totals,
    pub pin: Option<PinnedCheckpoint>,
    pub restart_pins: Vec<PinnedCheckpoint>,
}

impl StartingPoint {
    pub fn from_genesis(genesis: &Arc<Genesis>) -> Self {
        Self {
            ledger: Ledger::from_genesis(genesis.clone()),
            chain: TransitionChain::new((**genesis).clone()),
            totals: Totals::default(),
            pin: None,
            restart_pins: Vec::new(),
        }
    }
}

pub struct StateDirectory {
    path: PathBuf,
    /// Holds the directory's lock.
    snapshots: SnapshotStore,
    result: Option<SavedResult>,
}

impl StateDirectory {
    /// Creates and locks the directory at `path`.
    pub fn open(path: &Path, genesis: &Genesis) -> Result<Self> {
        let (result_path, network_id) = (path.join(RESULT_FILE_NAME), *genesis.network_id());
        ensure!(
            !path.join("blocks").exists(),
            "--state-directory {} is a validator's data directory",
            path.display()
        );
        let file_system = Arc::new(DiskFileSystem::open(path)?);
        let result = result_path
            .try_exists()?
            .then(|| read_json::<SavedResult>(&result_path))
            .transpose()?;
        if let Some(result) = &result {
            ensure!(
                result.network_id == network_id,
                "{} is for network {}; the genesis is for {network_id}",
                result_path.display(),
                result.network_id
            );
        }
        Ok(Self {
            path: path.to_owned(),
            snapshots: SnapshotStore::open(file_system, network_id)?,
            result,
        })
    }

    pub fn load_starting_point(&self, genesis: &Arc<Genesis>) -> Result<StartingPoint> {
        let Some(result) = &self.result else {
            return Ok(StartingPoint::from_genesis(genesis));
        };
        self.load_result(genesis, result).with_context(|| {
            format!(
                "{} is damaged; restore it, or remove it to audit from the genesis",
                self.path.display()
            )
        })
    }

    fn load_result(&self, genesis: &Arc<Genesis>, result: &SavedResult) -> Result<StartingPoint> {
        let AuditedCheckpoint {
            height,
            state_root,
            totals,
        } = result.checkpoint;
        let chain = std::fs::read(self.path.join(CHAIN_FILE_NAME)).context(CHAIN_FILE_NAME)?;
        let chain = TransitionChain::from_bytes(chain).context(CHAIN_FILE_NAME)?;
        ensure!(
            chain.genesis().network_id() == genesis.network_id(),
            "{CHAIN_FILE_NAME} is for another network"
        );
        let ledger = match height {
            Height(0) => Ledger::from_genesis(genesis.clone()),
            _ => {
                let snapshot = self.snapshots.pin_snapshot(height);
                let snapshot = snapshot.with_context(|| format!("snapshot {height} is missing"))?;
                load_snapshot(genesis, &snapshot, &state_root)?
            }
        };
        Ok(StartingPoint {
            ledger,
            chain,
            totals,
            pin: result.pin.as_deref().map(str::parse).transpose()?,
            restart_pins: (result.restart_pins.iter().map(|pin| pin.parse()))
                .collect::<Result<_, _>>()?,
        })
    }

    /// Records the passed `report`. `checkpoint` is the last one that its replay computed.
    pub fn save_result(
        self,
        report: &Report,
        chain: &TransitionChain,
        checkpoint: Option<Checkpoint>,
        new_restart_pins: &[PinnedCheckpoint],
    ) -> Result<()> {
        let (mut audited, mut restart_pins) = self
            .result
            .map(|result| (result.checkpoint, result.restart_pins))
            .unwrap_or_default();
        restart_pins.extend(new_restart_pins.iter().map(ToString::to_string));
        if let Some(checkpoint) = checkpoint {
            for height in self.snapshots.list_heights() {
                if height != audited.height {
                    self.snapshots.remove_snapshot(height)?;
                }
            }
            let (height, manifest) = (checkpoint.height(), checkpoint.manifest().to_bytes());
            for (index, chunk) in (0..).zip(checkpoint.chunks()) {
                self.snapshots.write_chunk(height, index, chunk)?;
            }
            self.snapshots
                .commit_snapshot(height, &manifest, checkpoint.chunk_count() as u32)?;
            audited = AuditedCheckpoint {
                height,
                state_root: checkpoint.state_root(),
                totals: report.checkpoint_totals,
            };
        }
        write_file(&self.path.join(CHAIN_FILE_NAME), &chain.to_bytes())?;
        let result = SavedResult {
            network_id: report.network_id,
            pin: report.pin.clone(),
            checkpoint: audited,
            restart_pins,
        };
        Ok(write_json(&self.path.join(RESULT_FILE_NAME), &result)?)
    }
}
