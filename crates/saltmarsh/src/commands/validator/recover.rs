//! `saltmarsh validator recover`: the coordinated restart after more than f disks are lost.

mod archive;
mod earlier;
mod later_members;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use saltmarsh_engine::restart::{
    ReportStatus, RestartPlan, RestartVote, SignedReport, StoppedValidator,
};
use saltmarsh_node::{
    KeyDirectory, NodeConfig, open_stopped_validator, read_clocks, store_restart_history,
};
use saltmarsh_types::{Digest, Encode, Header, Height};

use self::archive::{ArchiveStatus, read_archive_status};
use crate::files::{create_directory, decode_contents, decode_file, read_file, write_private_file};
use crate::output::{format_timestamp, print_field};

const MAX_VOTE_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
pub struct ReportArguments {
    /// The report of every validator that can write one
    #[arg(required = true, value_name = "REPORT")]
    report_files: Vec<PathBuf>,
    /// The size limit of each report. All reports are in memory at once
    #[arg(long, default_value_t = 256, value_name = "MIB")]
    max_report_mib: u16,
}

#[derive(clap::Subcommand)]
pub enum Step {
    /// Write ID.report: the finalized tip, and the later blocks and certificates in the WAL
    Report {
        #[arg(long, default_value = ".", value_name = "DIR")]
        output_directory: PathBuf,
    },
    /// Show the restart block that follows from the reports, without signing it
    Plan(ReportArguments),
    /// Write ID.vote for the restart block. This is irrevocable
    Sign {
        #[command(flatten)]
        reports: ReportArguments,
        /// The digest that `plan` printed for every operator
        #[arg(long, value_name = "DIGEST")]
        block: Digest,
        /// Sign although too few WALs are intact, or the archive has later blocks. Acknowledged transfers may be reversed
        #[arg(long)]
        accept_data_loss: bool,
        /// Confirm that these validators, whose admission the restart reverses, are stopped for good. `plan` lists them
        #[arg(long, value_name = "IDS", value_delimiter = ',')]
        confirm_stopped: Vec<u32>,
        #[arg(long, default_value = ".", value_name = "DIR")]
        output_directory: PathBuf,
    },
    /// Finalize the restart block with a quorum of votes, which lets this validator vote again
    Finish {
        #[arg(required = true, value_name = "VOTE")]
        vote_files: Vec<PathBuf>,
    },
    /// Write ID.records for the restarts with data loss that release 0.4.0 or earlier has made
    SignEarlier {
        /// The height of each restart block in the current chain
        #[arg(required = true, value_name = "HEIGHT")]
        heights: Vec<Height>,
        #[arg(long, default_value = ".", value_name = "DIR")]
        output_directory: PathBuf,
    },
    /// Store the records of earlier restarts, once a quorum has signed them and every validator is upgraded
    AdoptEarlier {
        #[arg(required = true, value_name = "RECORDS")]
        record_files: Vec<PathBuf>,
    },
}

pub fn run_step(step: Step, config: &NodeConfig) -> Result<()> {
    let mut validator = open_stopped_validator(config)?;
    let own_id = validator.own_id();
    let write_output = |directory: PathBuf, extension: &str, contents: &[u8]| {
        create_directory(&directory)?;
        let path = directory.join(format!("{own_id}.{extension}"));
        write_private_file(&path, contents)?;
        let advice = match extension {
            "records" => "",
            _ => " Do not start the validator before `recover finish`.",
        };
        print_line!("Wrote {}.{advice}", path.display())
    };
    match step {
        Step::Report { output_directory } => {
            let signed = validator.sign_report();
            print_field(
                "WAL",
                if signed.report.is_wal_lost {
                    "lost"
                } else {
                    "intact"
                },
            )?;
            print_field("Stored height", signed.report.tip.height)?;
            print_field("Blocks in the WAL", signed.report.blocks.len())?;
            write_output(output_directory, "report", &signed.to_bytes())
        }
        Step::Plan(reports) => {
            let (plan, _) = show_plan(&mut validator, config, &reports)?;
            print_field("Restart block", plan.compute_digest())
        }
        Step::Sign {
            reports,
            block,
            accept_data_loss,
            confirm_stopped,
            output_directory,
        } => {
            let (plan, archived_header) = show_plan(&mut validator, config, &reports)?;
            let digest = plan.compute_digest();
            print_field("Restart block", digest)?;
            ensure!(
                digest == block,
                "the reports give the restart block {digest}, but --block is {block}"
            );
            if let Some(header) = &archived_header {
                ensure!(
                    accept_data_loss,
                    "the archive has a final block at height {} that this restart does not keep. \
                     If nobody has signed, everyone can return to `plan`, or to a newer disk or backup. \
                     Otherwise add only --accept-data-loss, which keeps the digest of --block",
                    header.height
                );
            }
            later_members::check_confirmation(&validator, config, &plan, &confirm_stopped)?;
            let min_time_ms = plan.find_min_publication_time_ms();
            let client_time_ms =
                plan.find_client_expiry_time_ms(validator.validators().parameters());
            let vote = validator.sign_plan(plan, accept_data_loss)?;
            wait_for_time(min_time_ms, "every earlier batch has expired")?;
            wait_for_time(client_time_ms, "no client accepts a reversed block")?;
            write_output(output_directory, "vote", &vote.to_bytes())
        }
        Step::Finish { vote_files } => {
            let votes: Vec<RestartVote> = vote_files
                .iter()
                .map(|path| decode_file(path, MAX_VOTE_BYTES))
                .collect::<Result<_>>()?;
            let restart = validator.finish_restart(&votes)?;
            let keys = KeyDirectory::new(&config.key_directory);
            store_restart_history(&keys, &restart.restarts, &restart.validators)?;
            let height = restart.header.height;
            print_field("Incarnation", restart.restarts.history.get_incarnation())?;
            print_field(
                "Pin",
                format_args!("{height}:{}", restart.header.compute_digest()),
            )?;
            print_line!("The restart block is final at height {height}. Start the validator.")?;
            if restart.needs_next_restart {
                print_line!(
                    "That block ends epoch {}, and data may be lost, so the validator does not vote yet. \
                     Repeat the restart from step 1 with the next validator set and the current disks.",
                    restart.header.epoch
                )?;
            }
            Ok(())
        }
        Step::SignEarlier {
            heights,
            output_directory,
        } => {
            let signed = earlier::sign_records(&validator, config, &heights)?;
            write_output(output_directory, "records", &signed.to_bytes())
        }
        Step::AdoptEarlier { record_files } => {
            earlier::adopt_records(&validator, config, &record_files)
        }
    }
}

/// Returns once the clock has reached `time_ms`.
fn wait_for_time(time_ms: Option<u64>, reason: &str) -> Result<()> {
    let time_ms = time_ms.unwrap_or_default();
    if read_clocks().unix_ms < time_ms {
        print_line!(
            "Waiting until {}, when {reason}.",
            format_timestamp(time_ms)
        )?;
    }
    while let Some(delay_ms @ 1..) = time_ms.checked_sub(read_clocks().unix_ms) {
        std::thread::sleep(Duration::from_millis(delay_ms.min(1000)));
    }
    Ok(())
}

fn read_reports(arguments: &ReportArguments) -> Result<Vec<SignedReport>> {
    arguments
        .report_files
        .iter()
        .map(|path| {
            let contents = read_file(path, usize::from(arguments.max_report_mib) << 20)
                .context("cannot load a report of at most --max-report-mib")?;
            decode_contents(path, contents)
        })
        .collect()
}

/// Builds the plan from the reports in `arguments`, and prints all but its digests. Returns it with
/// the highest certified block in the archive that it reverses.
fn show_plan(
    validator: &mut StoppedValidator,
    config: &NodeConfig,
    arguments: &ReportArguments,
) -> Result<(RestartPlan, Option<Box<Header>>)> {
    let reports = read_reports(arguments)?;
    let plan = validator.build_plan(&reports);
    let plan = plan.inspect_err(|_| later_members::print_cache_advice(validator, config))?;
    for report in reports.iter().map(|signed| &signed.report) {
        let time = format_timestamp(report.timestamp_ms);
        print_field(
            &format!("Report {}", report.validator),
            format_args!("stored height {}, written at {time}", report.tip.height),
        )?;
    }
    let list_ids = |status| {
        let ids = validator
            .validators()
            .members()
            .iter()
            .map(|member| member.id);
        Vec::from_iter(
            ids.filter(|&id| plan.get_report_status(id) == status)
                .map(|id| id.0),
        )
    };
    for (name, status) in [
        ("Intact WAL", Some(ReportStatus::IntactWal)),
        ("Lost WAL", Some(ReportStatus::LostWal)),
        ("Outdated report", Some(ReportStatus::Outdated)),
        ("No report", None),
    ] {
        print_field(name, format_args!("validators {:?}", list_ids(status)))?;
    }
    print_field("Restart height", plan.header().height)?;
    print_field("Restart view", plan.vote().view)?;
    print_field("Last kept height", plan.get_reversed_height().previous())?;
    // A reversed block can have the time of the last kept one.
    let last_timestamp_ms = plan.last_timestamp_ms().saturating_sub(1);
    print_field("Last timestamp", format_timestamp(last_timestamp_ms))?;
    print_field(
        "Restart timestamp",
        format_timestamp(plan.header().timestamp_ms),
    )?;
    let mut archived_header = None;
    if let Some(archive) = &config.archive {
        let status = read_archive_status(archive, validator, &plan)
            .unwrap_or_else(ArchiveStatus::Unreadable);
        print_field("Archive", &status)?;
        if let ArchiveStatus::LaterBlock(header) = status {
            print_archive_warning(&plan, &header)?;
            archived_header = Some(header);
        }
    }
    later_members::print_warning(validator, config, &plan)?;
    if !list_ids(Some(ReportStatus::Outdated)).is_empty() {
        print_line!(
            "An outdated report does not count as intact, because its validator has not seen the latest process of \
             each validator with a lost WAL. Start all validators until they are connected, then stop them and write new reports."
        )?;
    }
    match plan.check_completeness() {
        Ok(()) if archived_header.is_some() => {}
        Ok(()) => {
            print_line!("If the reports of intact WALs are truthful, every final block is kept.")?
        }
        Err(error) => print_line!(
            "WARNING: {error}. Transfers above the last kept height will be reversed, although their proofs \
             still verify. So will suspensions, key rotations and authority changes, which makes replaced keys \
             valid again: repeat them before clients can reach the API (docs/operators/recovery.md). \
             Obtain more reports, or sign with --accept-data-loss."
        )?,
    }
    Ok((plan, archived_header))
}

/// Describes the loss that the archived, certified `header` proves.
fn print_archive_warning(plan: &RestartPlan, header: &Header) -> Result<()> {
    let first_height = plan.get_reversed_height();
    let blocks = match header.height >= first_height {
        true => format!("heights {first_height} to {}", header.height),
        false => format!(
            "the chain of an earlier restart, to height {}",
            header.height
        ),
    };
    print_line!(
        "WARNING: the archive has final blocks that this restart does not keep: at least {blocks}, until {}. \
         Their transfers were acknowledged, and will be reversed unless an earlier restart has reversed them. \
         A newer disk or backup would keep them. Otherwise copy the archive before signing, to reconcile them, and \
         follow \"After --accept-data-loss\" in docs/operators/recovery.md.",
        format_timestamp(header.timestamp_ms)
    )
}
