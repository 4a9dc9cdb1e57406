//! `saltmarsh transfer --file`: pays the rows of a CSV file or an ISO 20022 message as one run.

mod arguments;
mod input;
mod report;

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Result, anyhow, ensure};
use saltmarsh_client::Participant;
use saltmarsh_client::outbox::{Outbox, OutboxOptions};
use saltmarsh_payment_file::legacy::check_journal;
use saltmarsh_payment_file::{Run, RunError, RunId, get_results_path};

use crate::local_network::listen_for_shutdown;
use crate::output::{OutputArguments, start_progress_bar};
pub use arguments::{FileArguments, SharedOptions};
use input::{draft_csv_mapping, read_payments};
use report::{Reporter, build_error_reporter};

pub struct FileCommand<'a> {
    pub arguments: &'a FileArguments,
    pub shared_options: SharedOptions,
    pub outbox_options: OutboxOptions,
    pub output: OutputArguments,
    pub participant: &'a Participant,
}

impl FileCommand<'_> {
    pub async fn pay_file(&self, path: &Path) -> Result<ExitCode> {
        if self.arguments.print_mapping {
            let options = self.arguments.build_format_options();
            print_line!("{}", draft_csv_mapping(path, &options, self.participant)?)?;
            return Ok(ExitCode::SUCCESS);
        }
        // The new error has no typed cause, so an unresolved registration gives exit code 1 too.
        let describe_failure =
            |error| anyhow!("this command sent no row of {}: {error:#}", path.display());
        Ok(self.run_file(path).await.map_err(describe_failure)?.into())
    }

    /// Returns the exit code. It fails only before it has sent a row.
    async fn run_file(&self, path: &Path) -> Result<u8> {
        let (arguments, participant) = (self.arguments, self.participant);
        // All symbolic links to a file share its results.
        let input_path = path.canonicalize().unwrap_or_else(|_| path.into());
        check_journal(&input_path)?;
        let format_options = arguments.build_format_options();
        let (file, header) = read_payments(&input_path, &format_options, participant).await?;
        ensure!(
            arguments.check || input_path.is_file(),
            "the input must be a regular file, because the results are written beside it"
        );
        let run_id = RunId::select(arguments.run_id.clone(), file.run_id.as_deref())?;
        let genesis = participant.client().genesis();
        arguments.check_control_total(&file, genesis)?;

        let outbox = Outbox::open(participant.clone(), self.outbox_options.clone()).await?;
        let run_options = arguments.build_run_options(&file, self.shared_options);
        let mut run = Run::new(participant, &outbox, &file, run_id, run_options)?;
        let results_path = get_results_path(&input_path);
        let reporter = Reporter {
            arguments,
            file: &file,
            header: header.as_ref(),
            genesis,
            output: self.output,
            results_path: (!arguments.check).then_some(&results_path),
        };
        let result = execute_run(&mut run, &reporter).await;
        let result = result.map(|()| reporter.report_run(&run));
        if let Err(error) = outbox.close().await {
            print_diagnostic!("warning: {error}");
        }
        result
    }
}

/// Only checks the run if `reporter` has no `results_path`. It succeeds if the rows' states are to be reported.
async fn execute_run(run: &mut Run<'_>, reporter: &Reporter<'_>) -> Result<()> {
    let result = run.check_payments().await;
    if let Some(height) = run.unchecked_height() {
        print_diagnostic!(
            "warning: the duplicate check can have missed transfers without a reference up to height {height}, because those blocks are pruned or have too many transfers"
        );
    }
    match (result, reporter.results_path) {
        (Err(RunError::UsedReferences), _) | (Ok(()), None) => Ok(()),
        (Err(error), _) => Err(report_rows(error)),
        (Ok(()), Some(_)) => {
            run.register_payments().await.map_err(report_rows)?;
            send_rows(run, reporter).await
        }
    }
}

async fn send_rows(run: &mut Run<'_>, reporter: &Reporter<'_>) -> Result<()> {
    let open_count = run.count_rows().unknown_count;
    if open_count == 0 {
        return Ok(());
    }
    let shutdown = listen_for_shutdown()?;
    // A killed process must leave no earlier results in which these rows are unpaid.
    reporter.write_results(run)?;
    let progress_bar = start_progress_bar("paying", open_count as u64, "rows");
    let result = tokio::select! {
        biased;
        () = shutdown => Err(anyhow!("interrupted by a signal")),
        result = run.send_rows(|| progress_bar.inc(1)) => result.map_err(report_rows),
    };
    drop(progress_bar);
    if let Err(error) = result {
        print_diagnostic!("error: {error:#}");
    }
    Ok(())
}

/// Prints the lines that caused `error`.
fn report_rows(error: RunError) -> anyhow::Error {
    let mut report_error = build_error_reporter();
    for (line_number, message) in error.list_row_errors() {
        report_error(line_number, message);
    }
    error.into()
}
