//! `saltmarsh audit`: checks a validator's history files with the genesis as the only trusted input.
//! It uses no network, and never modifies or locks the data directory.

mod certificates;
mod extract;
mod headers;
mod replay;
mod report;
mod worker;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use saltmarsh_node::read_json;
use saltmarsh_storage::{BlockStore, BlockStoreConfig, DiskFileSystem, SnapshotStore};
use saltmarsh_types::{Genesis, Header, Height, NetworkId, PinnedCheckpoint};

use self::report::{Finding, FindingKind, Report};
use super::genesis::check_network_id;
use crate::output::{OutputArguments, start_progress_bar};

/// The sequential replay cannot supply more workers, and each may hold a copy of the balances.
const MAX_DEFAULT_THREAD_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// A copy of a validator's data directory
    data_directory: PathBuf,
    /// The trusted genesis
    #[arg(
        long,
        global = true,
        default_value = "genesis.json",
        value_name = "FILE"
    )]
    genesis: PathBuf,
    /// Require that the genesis has this hash
    #[arg(long, global = true, value_name = "HEXADECIMAL")]
    network_id: Option<NetworkId>,
    /// Require that the history contains this independently recorded block (repeatable)
    #[arg(long, value_name = "HEIGHT:DIGEST")]
    pin: Vec<PinnedCheckpoint>,
    /// Threads that verify signatures, receipts and state roots [default: the cores, at most 8]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=256))]
    threads: Option<u16>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a verified proof and the transition chain instead of checking the whole history
    Extract(extract::Arguments),
}

/// The trusted genesis and the untrusted stores.
struct History {
    genesis: Arc<Genesis>,
    blocks: BlockStore,
    snapshots: SnapshotStore,
}

impl History {
    fn open(data_directory: &Path, genesis: Genesis) -> Result<Self> {
        let file_system = Arc::new(DiskFileSystem::open_read_only(data_directory)?);
        // A running validator writes a snapshot after the commit of its block.
        let snapshots = SnapshotStore::open(file_system.clone(), *genesis.network_id())?;
        let blocks = BlockStore::open(file_system, &genesis, BlockStoreConfig::default())?;
        ensure!(
            blocks.get_tip().height > Height(0) || blocks.is_tip_lowered(),
            "{} has no finalized block; expected a validator's data_directory",
            data_directory.display()
        );
        Ok(Self {
            snapshots,
            genesis: Arc::new(genesis),
            blocks,
        })
    }

    /// Returns the first header that has the state root of `checkpoint_height`, if it is stored.
    fn find_state_root_header(&self, checkpoint_height: Height) -> Result<Option<Header>> {
        Ok(self
            .blocks
            .find_state_root_header(checkpoint_height)?
            .into_option())
    }
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let genesis = read_json(&arguments.genesis)?;
    check_network_id(&genesis, arguments.network_id)?;
    let history = History::open(&arguments.data_directory, genesis)?;
    let mut report = Report::new(&history);
    let chain = certificates::verify_transitions(&history, &mut report)?;
    if let Some(Action::Extract(extraction)) = arguments.action {
        ensure!(
            arguments.pin.is_empty(),
            "extract does not accept --pin; add the pinned height with --block, and pass the pin to `saltmarsh verify`"
        );
        return extract::extract_proof(&history, chain, extraction, arguments.output);
    }
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let thread_count = arguments
        .threads
        .map_or(core_count.min(MAX_DEFAULT_THREAD_COUNT), usize::from);
    check_tip(&history, &mut report)?;
    headers::check_headers(&history, &chain, &mut report)?;
    headers::check_pins(&history, &arguments.pin, &mut report)?;
    replay::check_blocks(&history, thread_count, &mut report)?;
    report.finish();
    arguments
        .output
        .print_result(&report, || report.print_text(&history.genesis))?;
    ensure!(report.passed, "the audit failed: {}", report.findings[0]);
    Ok(())
}

/// Reports a tip below the one that the files once had.
fn check_tip(history: &History, report: &mut Report) -> Result<()> {
    let tip_height = history.blocks.get_tip().height;
    if history.blocks.is_tip_lowered() {
        let description = "a commit file is damaged, so later blocks may be lost";
        report.add_finding(Finding::new(FindingKind::Corrupt, tip_height, description));
        return Ok(());
    }
    let blocks = history.blocks.find_blocks_above_tip()?;
    let max_height = blocks
        .committed_height
        .max(history.snapshots.list_heights().pop());
    if let Some(height) = max_height.filter(|&height| height > tip_height) {
        report.add_finding(Finding::for_range(
            FindingKind::Corrupt,
            tip_height.next()..=height,
            "stored blocks or snapshots lie above the tip, so the commit files were reset",
        ));
    }
    report.uncommitted_height = blocks.uncommitted_height;
    Ok(())
}
