//! `saltmarsh validator recover`: the coordinated restart after more than f disks are lost.

mod archive;

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use saltmarsh_engine::restart::{ReportStatus, RestartPlan, SignedReport, StoppedValidator};
use saltmarsh_node::{NodeConfig, open_stopped_validator};
use saltmarsh_types::{Digest, Encode, Header, SignedVote, View};

use self::archive::{ArchiveStatus, read_archive_status};
use crate::files::{create_directory, decode_contents, decode_file, read_file, write_private_file};
use crate::output::{format_timestamp, print_field};

const MAX_VOTE_BYTES: usize = 64 << 10;
/// Keeps a mistyped `--above-view` from exhausting the views.
const MAX_EARLIER_VIEW: u64 = 1 << 56;

#[derive(clap::Args)]
pub struct ReportArguments {
    /// The report of every validator that can write one
    #[arg(required = true, value_name = "REPORT")]
    report_files: Vec<PathBuf>,
    /// The size limit of each report. All reports are in memory at once
    #[arg(long, default_value_t = 256, value_name = "MIB")]
    max_report_mib: u16,
    /// The view of an earlier restart, if it is higher than the one that `plan` prints without this option
    #[arg(long, value_name = "VIEW", value_parser = clap::value_parser!(u64).range(..=MAX_EARLIER_VIEW))]
    above_view: Option<u64>,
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
        #[arg(long, default_value = ".", value_name = "DIR")]
        output_directory: PathBuf,
    },
    /// Finalize the restart block with a quorum of votes, which lets this validator vote again
    Finish {
        #[arg(required = true, value_name = "VOTE")]
        vote_files: Vec<PathBuf>,
    },
}

pub fn run_step(step: Step, config: &NodeConfig) -> Result<()> {
    let mut validator = open_stopped_validator(config)?;
    let own_id = validator.own_id();
    let write_output = |directory: PathBuf, extension: &str, contents: &[u8]| {
        create_directory(&directory)?;
        let path = directory.join(format!("{own_id}.{extension}"));
        write_private_file(&path, contents)?;
        print_line!(
            "Wrote {}. Do not start the validator before `recover finish`.",
            path.display()
        )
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
            let (plan, archived_header) = show_plan(&mut validator, config, &reports)?;
            // Operators whose archives lack that block must not get this one's agreement.
            if let Some(view) = find_required_view(&plan, archived_header.as_deref(), &reports) {
                bail!(
                    "no digest is printed, because the restart view is too low for the archived blocks. \
                     Tell the other operators not to sign. To restart all the same, everyone adds \
                     --above-view {view}, or the highest view that any operator is given, to `plan` and `sign`. \
                     If anyone has signed already, sign the same digest with --accept-data-loss and the same other options"
                );
            }
            print_digests(&plan)
        }
        Step::Sign {
            reports,
            block,
            accept_data_loss,
            output_directory,
        } => {
            let (mut plan, archived_header) = show_plan(&mut validator, config, &reports)?;
            print_digests(&plan)?;
            let digest = plan.compute_digest();
            // Others may have signed while a report was still dated in the future.
            if digest != block && accept_data_loss {
                drop(validator);
                validator = open_stopped_validator(config)?;
                validator.distrust_report_times();
                validator.set_earlier_restart_view(reports.above_view.map(View));
                plan = validator.build_plan(&read_reports(&reports)?)?;
                if plan.compute_digest() == block {
                    print_line!(
                        "--block keeps the same blocks, in view {}. It was planned while a report was dated in the future.",
                        plan.vote().view
                    )?;
                }
            }
            ensure!(
                plan.compute_digest() == block,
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
            let required_view = find_required_view(&plan, archived_header.as_deref(), &reports);
            let vote = validator.sign_plan(plan, accept_data_loss)?;
            if let Some(view) = required_view {
                print_line!(
                    "WARNING: the restart view is too low for the archived blocks. After `recover finish`, and before \
                     any validator starts, everyone repeats the restart from `recover report` with --above-view {view}."
                )?;
            }
            write_output(output_directory, "vote", &vote.to_bytes())
        }
        Step::Finish { vote_files } => {
            let votes: Vec<SignedVote> = vote_files
                .iter()
                .map(|path| decode_file(path, MAX_VOTE_BYTES))
                .collect::<Result<_>>()?;
            let restart = validator.finish_restart(&votes)?;
            let height = restart.header.height;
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
    }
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
    validator.set_earlier_restart_view(arguments.above_view.map(View));
    let plan = validator.build_plan(&reports)?;
    for report in reports.iter().map(|signed| &signed.report) {
        let event = if report.is_wal_lost {
            "WAL lost by"
        } else {
            "written at"
        };
        let time = report
            .timestamp_ms
            .map_or("an unknown time".to_owned(), format_timestamp);
        print_field(
            &format!("Report {}", report.validator),
            format_args!("stored height {}, {event} {time}", report.tip.height),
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
    print_field(
        "Last timestamp",
        format_timestamp(plan.header().timestamp_ms),
    )?;
    let mut archived_header = None;
    if let Some(archive) = &config.archive {
        let status = read_archive_status(archive, validator.validators(), &plan)
            .unwrap_or_else(ArchiveStatus::Unreadable);
        print_field("Archive", &status)?;
        if let ArchiveStatus::LaterBlock(header) = status {
            print_archive_warning(&plan, &header)?;
            archived_header = Some(header);
        }
    }
    if !list_ids(Some(ReportStatus::Outdated)).is_empty() {
        print_line!(
            "An outdated report does not count as intact, because it is not dated between the last loss of a WAL \
             and now. Check the clocks, and write it and every report of an unknown time again with this release."
        )?;
    }
    match plan.check_completeness() {
        Ok(()) if archived_header.is_some() => {}
        Ok(()) => {
            print_line!("If the reports of intact WALs are truthful, every final block is kept.")?
        }
        Err(error) => print_line!(
            "WARNING: {error}. Transfers after the last timestamp will be reversed, although their proofs \
             still verify. So will suspensions, key rotations and authority changes, which makes replaced keys \
             valid again: repeat them before clients can reach the API (docs/operations.md). \
             Obtain more reports, or sign with --accept-data-loss."
        )?,
    }
    Ok((plan, archived_header))
}

fn print_digests(plan: &RestartPlan) -> Result<()> {
    if plan.compute_digest() != plan.vote().digest {
        print_field("End of the epoch", plan.vote().digest)?;
    }
    print_field("Restart block", plan.compute_digest())
}

/// Returns the value of `--above-view` that `plan` needs to pass the chain of `archived_header`.
fn find_required_view(
    plan: &RestartPlan,
    archived_header: Option<&Header>,
    arguments: &ReportArguments,
) -> Option<View> {
    let view = archived_header?.view;
    // A plan that appears to be complete skips too few terms to pass a reversed chain.
    let skips_too_few_terms = plan.check_completeness().is_ok() && arguments.above_view.is_none();
    (plan.vote().view <= view || skips_too_few_terms).then_some(view)
}

/// Describes the loss that the archived, certified `header` proves.
fn print_archive_warning(plan: &RestartPlan, header: &Header) -> Result<()> {
    let restart = plan.header();
    // The last block of an epoch is kept, and is itself the restart block.
    let first_height = match restart.view == plan.vote().view {
        true => restart.height,
        false => restart.height.next(),
    };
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
         follow \"After --accept-data-loss\" in docs/operations.md.",
        format_timestamp(header.timestamp_ms)
    )
}
