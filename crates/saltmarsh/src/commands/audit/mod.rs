//! `saltmarsh audit`: checks a validator's history files or an archive. Only the genesis and the
//! audit's own previous result are trusted. It never modifies or locks the history.

mod archive;
mod certificates;
mod extract;
mod headers;
mod prefetch;
mod replay;
mod report;
mod restarts;
mod source;
mod state;
mod worker;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use saltmarsh_node::{ArchiveConfig, ArchiveStore, read_json};
use saltmarsh_storage::{
    BlockStore, BlockStoreConfig, DiskFileSystem, FileSystem, SnapshotStore,
    find_state_root_header, read_archived_history, read_restart_history,
};
use saltmarsh_types::{Genesis, Header, Height, NetworkId, PinnedCheckpoint, TransitionChain};

use self::archive::ArchiveSource;
use self::prefetch::PrefetchingStore;
use self::report::{Finding, FindingKind, Report};
use self::restarts::Restarts;
use self::source::Source;
use self::state::{StartingPoint, StateDirectory};
use super::genesis::check_network_id;
use crate::output::{OutputArguments, start_progress_bar};

/// The sequential replay cannot supply more workers, and each may hold a copy of the balances.
const MAX_DEFAULT_THREAD_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// A copy of a validator's data directory, or an archive: a directory or s3://BUCKET[/PREFIX]
    location: PathBuf,
    /// Continue from the result in this directory, and store the new one there if the audit passes
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: Option<PathBuf>,
    /// The URL of the S3-compatible service
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// The bucket's region [default: us-east-1]
    #[arg(long)]
    region: Option<String>,
    /// TOML with the bucket's access_key_id and secret_access_key
    #[arg(long, value_name = "FILE")]
    credentials_file: Option<PathBuf>,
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
    /// Reject a history that these restart records have reversed. `saltmarsh export restarts` writes them
    #[arg(long, value_name = "FILE")]
    restarts: Option<PathBuf>,
    /// Threads that verify signatures, receipts and state roots [default: the cores, at most 8]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=256))]
    threads: Option<u16>,
    /// Verify batch signatures with the validators' faster code instead of the signature library. A
    /// defect of that code then goes unnoticed, so use it only if small batches make an audit too slow
    // See `journal/audit.md`.
    #[arg(long)]
    batch_verifier: bool,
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

/// The trusted genesis and the untrusted blocks.
struct History<'a> {
    genesis: &'a Arc<Genesis>,
    blocks: &'a dyn Source,
    snapshots: Option<&'a SnapshotStore>,
}

impl History<'_> {
    /// Returns the first header that has the state root of `checkpoint_height`, if it is stored.
    fn find_state_root_header(&self, checkpoint_height: Height) -> Result<Option<Header>> {
        let delay_blocks = self.genesis.parameters().checkpoint_delay_blocks;
        let get_header = |height| self.blocks.get_header(height);
        Ok(find_state_root_header(checkpoint_height, delay_blocks, get_header)?.into_option())
    }

    fn describe_item(&self, item: &str, path: &'static str) -> String {
        format!("{item} in {}", self.blocks.describe_location(path))
    }
}

/// The untrusted stores of a validator.
struct DataDirectory {
    genesis: Arc<Genesis>,
    blocks: BlockStore,
    snapshots: SnapshotStore,
    has_damaged_restarts: bool,
}

impl DataDirectory {
    fn open(data_directory: &Path, genesis: Arc<Genesis>) -> Result<Self> {
        let file_system: Arc<dyn FileSystem> =
            Arc::new(DiskFileSystem::open_read_only(data_directory)?);
        // A running validator writes a snapshot after the commit of its block.
        let snapshots = SnapshotStore::open(file_system.clone(), *genesis.network_id())?;
        let restarts = match read_restart_history(&file_system, *genesis.network_id()) {
            Err(error) if error.is_corrupt() => None,
            restarts => Some(restarts?),
        };
        let has_damaged_restarts = restarts.is_none();
        let (config, restarts) = (BlockStoreConfig::default(), restarts.unwrap_or_default());
        let blocks = BlockStore::open_with_history(file_system, &genesis, config, restarts)?;
        ensure!(
            blocks.get_tip().height > Height(0) || blocks.is_tip_lowered(),
            "{} has no finalized block; expected a validator's data_directory, or an archive of this network",
            data_directory.display()
        );
        Ok(Self {
            snapshots,
            genesis,
            blocks,
            has_damaged_restarts,
        })
    }
}

pub fn run_command(mut arguments: Arguments) -> Result<()> {
    let genesis: Arc<Genesis> = Arc::new(read_json(&arguments.genesis)?);
    check_network_id(&genesis, arguments.network_id)?;
    let archive = arguments.get_archive_config(&genesis);
    let Some(Action::Extract(extraction)) = arguments.action.take() else {
        return run_audit(&arguments, &genesis, archive);
    };
    ensure!(
        arguments.pin.is_empty() && arguments.restarts.is_none(),
        "extract does not accept --pin or --restarts; add the pinned height with --block, and pass the pin to `saltmarsh verify`"
    );
    ensure!(
        archive.is_none() && arguments.state_directory.is_none(),
        "extract reads only a data directory; `saltmarsh proof` proves archived transfers"
    );
    let directory = DataDirectory::open(&arguments.location, genesis.clone())?;
    let mut report = Report::new(&genesis, &directory.blocks.get_tip());
    let mut chain = TransitionChain::new((*genesis).clone());
    certificates::verify_transitions(&directory.blocks, &mut chain, &mut report)?;
    extract::extract_proof(&directory, chain, extraction, arguments.output)
}

impl Arguments {
    /// Returns `None` if `location` is a data directory.
    fn get_archive_config(&self, genesis: &Genesis) -> Option<ArchiveConfig> {
        let config = ArchiveConfig {
            location: self.location.clone(),
            endpoint: self.endpoint.clone(),
            region: self.region.clone(),
            credentials_file: self.credentials_file.clone(),
        };
        let network_directory = self.location.join(genesis.network_id().to_string());
        (config.has_url() || config.endpoint.is_some() || network_directory.is_dir())
            .then_some(config)
    }
}

fn run_audit(
    arguments: &Arguments,
    genesis: &Arc<Genesis>,
    archive: Option<ArchiveConfig>,
) -> Result<()> {
    let state_path = arguments.state_directory.as_ref();
    let state = state_path
        .map(|path| StateDirectory::open(path, genesis))
        .transpose()?;
    let StartingPoint {
        ledger,
        mut chain,
        totals,
        pin,
        restart_pins: audited_restart_pins,
    } = match &state {
        Some(state) => state.load_starting_point(genesis)?,
        None => StartingPoint::from_genesis(genesis),
    };
    let start_height = ledger.get_finalized_header().height;
    let mut restarts = Restarts::read_pinned(arguments.restarts.as_deref())?;
    let (blocks, directory): (Box<dyn Source>, _) = match archive {
        Some(config) => {
            let objects = PrefetchingStore::new(ArchiveStore::open(&config, genesis.network_id())?);
            restarts.stored = read_archived_history(&objects)?;
            (
                Box::new(ArchiveSource::open(
                    Arc::new(objects),
                    restarts.get_latest(),
                    start_height,
                )?),
                None,
            )
        }
        None => {
            let directory = DataDirectory::open(&arguments.location, genesis.clone())?;
            restarts.stored = (*directory.blocks.restart_history()).clone();
            (Box::new(directory.blocks.clone()), Some(directory))
        }
    };
    let history = History {
        genesis,
        blocks: &*blocks,
        snapshots: directory.as_ref().map(|directory| &directory.snapshots),
    };
    let mut report = Report::new(genesis, &blocks.get_tip());
    report.continue_after(start_height, totals);
    certificates::verify_transitions(&*blocks, &mut chain, &mut report)?;
    if let Some(directory) = &directory {
        check_tip(directory, &mut report)?;
    }
    restarts.verify_signatures(&chain, directory.as_ref(), &mut report);
    let restart_pins = restarts.list_pins(report.tip_height, start_height);
    // The block of an audited restart may be pruned by now. `pin` descends from it.
    let mut pins = restart_pins.clone();
    pins.retain(|pin| !audited_restart_pins.contains(pin));
    pins.extend(arguments.pin.iter().copied().chain(pin));
    // The headers between an old pin and `start_height` link it to a certificate.
    let first_height = pins
        .iter()
        .map(|pin| pin.height)
        .fold(start_height.next(), Height::min);
    headers::check_headers(&history, &chain, first_height.max(Height(1)), &mut report)?;
    headers::check_pins(&history, &pins, &mut report)?;
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let thread_count = arguments
        .threads
        .map_or(core_count.min(MAX_DEFAULT_THREAD_COUNT), usize::from);
    let checkpoint = replay::check_blocks(
        &history,
        ledger,
        thread_count,
        arguments.batch_verifier,
        &mut report,
    )?;
    headers::check_unreplayed_blocks(&history, &mut report)?;
    report.finish();
    if directory.is_some() && !report.passed && !report.is_damaged && report.supply.is_none() {
        let description = "no intact snapshot in snapshots/ follows the gaps, so the tip's state cannot be restored";
        report.add_finding(Finding::new(
            FindingKind::Corrupt,
            report.tip_height,
            description,
        ));
        report.finish();
    }
    if let Some(state) = state.filter(|_| report.passed) {
        state.save_result(&report, &chain, checkpoint, &restart_pins)?;
    }
    arguments
        .output
        .print_result(&report, || report.print_text(genesis))?;
    if let Some(finding) = report.findings.iter().min_by_key(|finding| finding.kind) {
        bail!("the audit failed: {finding}");
    }
    Ok(())
}

/// Reports a tip below the one that the files once had.
fn check_tip(directory: &DataDirectory, report: &mut Report) -> Result<()> {
    let tip_height = directory.blocks.get_tip().height;
    if directory.blocks.is_tip_lowered() {
        let description = "a commit file is damaged, so later blocks may be lost";
        report.add_finding(Finding::new(FindingKind::Corrupt, tip_height, description));
        return Ok(());
    }
    let blocks = directory.blocks.find_blocks_above_tip()?;
    let max_height = blocks
        .committed_height
        .max(directory.snapshots.list_heights().pop());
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
