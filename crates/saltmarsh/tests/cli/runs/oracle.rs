//! Runs commands on real processes and on the model. The feed, each exit code and each status must
//! equal those of one interleaving of the model.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Child;

use rand::Rng;
use rand::rngs::StdRng;
use saltmarsh_api::FeedEntry;
use saltmarsh_types::Height;

use super::files::render_command;
use super::model::{
    Batch, Chain, Command, Content, Entry, Invocation, Outcome, Record, Reference, Tag,
};
use super::proxy::HeldBatch;
use super::testbed::{ResultsRow, Testbed, wait_for_output};

pub const HOST_NAMES: [&str; 2] = ["a", "b"];

/// The text of each reference and tag of the model. It is learned at the first occurrence.
#[derive(Clone, Default)]
pub struct Names {
    pub references: BTreeMap<Reference, String>,
    tags: BTreeMap<Tag, String>,
}

/// Returns false if `key` has another name, or another key has `name`.
fn bind_name<K: Ord + Copy>(names: &mut BTreeMap<K, String>, key: K, name: &str) -> bool {
    let is_unique = (names.iter()).all(|(other_key, other)| (*other_key == key) == (other == name));
    names.insert(key, name.into());
    is_unique
}

fn format_tag(entry: &FeedEntry) -> String {
    entry.batch_id.to_string()[24..].into()
}

pub fn get_content(entry: &FeedEntry) -> Content {
    Content {
        payer: entry.payer.0,
        payee: entry.payee.0,
        amount: entry.amount,
    }
}

impl Names {
    fn bind_reference(&mut self, reference: Reference, uuid: &str) -> bool {
        let has_layout = match reference {
            Reference::Own(_) => true,
            Reference::Derived { run_id, index } => {
                let tag = uuid.replace('-', "");
                uuid.ends_with(&format!("{index:06x}"))
                    && bind_name(&mut self.tags, Tag::Run(run_id), &tag[..12])
            }
        };
        has_layout && bind_name(&mut self.references, reference, uuid)
    }

    pub fn match_entry(&mut self, expected: &Entry, actual: &FeedEntry) -> bool {
        (expected.content, expected.is_settled)
            == (get_content(actual), actual.outcome.is_settled())
            && self.bind_reference(expected.reference, &actual.reference.unwrap().to_string())
            && (expected.tag == Tag::Absent
                || bind_name(&mut self.tags, expected.tag, &format_tag(actual)))
    }
}

/// One state of the search for an interleaving.
#[derive(Clone)]
struct Branch {
    chain: Chain,
    records: [Record; 2],
    names: Names,
    /// The running invocations, each with its host's index and its real outcome.
    invocations: Vec<(usize, Invocation, Report)>,
}

#[derive(Debug, Clone)]
struct Report {
    exit_code: i32,
    /// Is empty if the command left the results file alone.
    results: Vec<ResultsRow>,
}

impl Branch {
    fn match_report(&mut self, command: &Command, expected: &Outcome, actual: &Report) -> bool {
        let statuses = if command.is_check {
            &[][..]
        } else {
            &expected.statuses
        };
        let mut rows = (statuses.iter().zip(command.list_references())).zip(&actual.results);
        (expected.exit_code, statuses.len()) == (actual.exit_code, actual.results.len())
            && rows.all(|((status, reference), row)| {
                // The feed alone does not tell two simultaneous runs with equal rows apart.
                let tag = Tag::Run(command.run_id);
                format!("{status:?}").to_lowercase() == row["status"]
                    && (matches!(row["status"].as_str(), "duplicate" | "conflict")
                        || bind_name(&mut self.names.tags, tag, &row["run_tag"]))
                    && match row["status"] == "unsent"
                        && reference.get_run_id() == Some(command.run_id)
                    {
                        true => row["reference"].is_empty(),
                        false => self.names.bind_reference(reference, &row["reference"]),
                    }
            })
    }

    /// Returns false unless `feed` continues with the entries of that batch.
    fn execute_batch(&mut self, pending_index: usize, feed: &[FeedEntry]) -> bool {
        let start_height = self.chain.entries.len();
        self.chain.execute_batch(pending_index);
        let mut pairs = self.chain.entries.iter().zip(feed).skip(start_height);
        self.chain.entries.len() <= feed.len()
            && pairs.all(|(expected, actual)| self.names.match_entry(expected, actual))
    }

    /// Returns the final state of an interleaving that produces `feed` and the real outcomes.
    fn find_interleaving(&self, feed: &[FeedEntry]) -> Option<Self> {
        if self.invocations.is_empty() && self.chain.entries.len() == feed.len() {
            return Some(self.clone());
        }
        let after_execution = (0..self.chain.pending_batches.len()).filter_map(|index| {
            let mut branch = self.clone();
            branch.execute_batch(index, feed).then_some(branch)
        });
        let after_step = (0..self.invocations.len()).filter_map(|index| {
            let mut branch =
                (!self.invocations[index].1.is_waiting(&self.chain)).then(|| self.clone())?;
            let (host_index, invocation, _) = &mut branch.invocations[index];
            let Some(outcome) =
                invocation.run_step(&mut branch.chain, &mut branch.records[*host_index])
            else {
                return Some(branch);
            };
            let (_, invocation, report) = branch.invocations.remove(index);
            (branch.match_report(&invocation.command, &outcome, &report)).then_some(branch)
        });
        (after_execution.chain(after_step)).find_map(|branch| branch.find_interleaving(feed))
    }
}

/// A real command that has started.
struct Run {
    host_index: usize,
    command: Command,
    path: String,
}

pub struct Oracle {
    pub testbed: Testbed,
    pub random: StdRng,
    pub chain: Chain,
    pub records: [Record; 2],
    pub names: Names,
    /// The value of `--accept-pruned-history`.
    pub pruned_height: Height,
    /// The exit codes, statuses and faults that have occurred.
    pub events: BTreeSet<String>,
    /// Payees whose legacy payments the model omits.
    pub omitted_payees: &'static [u32],
}

impl Oracle {
    pub fn list_attempts(&self) -> Vec<FeedEntry> {
        let mut entries = self.testbed.list_attempts();
        entries.retain(|entry| !self.omitted_payees.contains(&entry.payee.0));
        entries
    }

    fn create_branch(&self) -> Branch {
        Branch {
            chain: self.chain.clone(),
            records: self.records.clone(),
            names: self.names.clone(),
            invocations: Vec::new(),
        }
    }

    fn adopt_branch(&mut self, branch: Branch) {
        (self.chain, self.records, self.names) = (branch.chain, branch.records, branch.names);
        self.chain.pending_batches.clear();
    }

    /// Files get one of a few paths, so that a path is reused for other files.
    fn spawn_run(&mut self, host_index: usize, command: &Command) -> (Run, Child) {
        let format_uuid = |reference| self.names.references[&reference].clone();
        let (contents, mut options) = render_command(command, format_uuid, &mut self.random);
        if command.accepted_height.is_some() {
            options += &format!(" --accept-pruned-history {}", self.pruned_height);
        }
        let stem = format!(
            "{}/{}",
            HOST_NAMES[host_index],
            self.random.random_range(0..3)
        );
        let path = format!("{stem}.csv");
        self.testbed.write_file(&path, contents);
        let _ = std::fs::remove_file(self.testbed.directory.join(format!("{stem}.results.csv")));
        println!(
            "  {path} {options} (run {}) {:?}",
            command.run_id, command.rows
        );
        let child = self.testbed.spawn_file(&format!("{path} {options}"));
        let command = command.clone();
        (
            Run {
                host_index,
                command,
                path,
            },
            child,
        )
    }

    fn finish_runs(&mut self, runs: Vec<Run>, children: Vec<Child>) {
        let mut branch = self.create_branch();
        for (run, child) in runs.into_iter().zip(children) {
            let output = wait_for_output(child);
            let (exit_code, results) = (output.exit_code, self.testbed.read_results(&run.path));
            let statuses = Vec::from_iter(results.iter().map(|row| row["status"].clone()));
            println!(
                "  {}: {exit_code} {statuses:?} {}",
                run.path,
                output.stderr.trim()
            );
            self.events.insert(format!("exit code {exit_code}"));
            self.events.extend(statuses);
            let invocation = Invocation::new(run.command, &self.chain);
            (branch.invocations).push((run.host_index, invocation, Report { exit_code, results }));
        }
        let feed = self.list_attempts();
        for (_, invocation, report) in &branch.invocations {
            check_results(&invocation.command, &report.results, &feed);
        }
        let Some(final_branch) = branch.find_interleaving(&feed) else {
            let expected = branch
                .invocations
                .iter()
                .map(|(host_index, invocation, _)| {
                    let mut record = self.records[*host_index].clone();
                    Invocation::run_alone(&invocation.command, &mut self.chain.clone(), &mut record)
                });
            panic!(
                "the model disagrees. Alone, each command would have {:?}. New entries: {:?}",
                Vec::from_iter(expected),
                feed.get(self.chain.entries.len()..)
            );
        };
        self.adopt_branch(final_branch);
    }

    /// Each command has the index of its host. All sign their first batches before any executes.
    pub fn run_commands(&mut self, commands: &[(usize, Command)]) {
        if commands.len() > 1 {
            self.testbed.proxy.hold_batches(0);
        }
        let runs =
            (commands.iter()).map(|(host_index, command)| self.spawn_run(*host_index, command));
        let (runs, mut children): (Vec<_>, Vec<_>) = runs.unzip();
        if commands.len() > 1 {
            let batches = self.testbed.wait_for_batches(&mut children);
            self.events
                .extend((batches.len() > 1).then(|| "simultaneous batches".into()));
            self.testbed.release_batches(batches);
        }
        self.finish_runs(runs, children);
    }

    /// Kills the command once it has signed a batch after `passing_count` others, and returns that batch.
    pub fn kill_command(
        &mut self,
        host_index: usize,
        command: &Command,
        passing_count: usize,
    ) -> Option<(Batch, HeldBatch)> {
        self.testbed.proxy.hold_batches(passing_count);
        let (run, child) = self.spawn_run(host_index, command);
        let mut children = vec![child];
        let Some(held_batch) = self.testbed.wait_for_batches(&mut children).pop() else {
            self.finish_runs(vec![run], children);
            return None;
        };
        children[0].kill().unwrap();
        children[0].wait().unwrap();
        let (mut branch, feed) = (self.create_branch(), self.list_attempts());
        check_results(command, &self.testbed.read_results(&run.path), &feed);
        let mut invocation = Invocation::new(run.command, &self.chain);
        for batch_index in 0..=passing_count {
            while branch.chain.pending_batches.is_empty() {
                let outcome =
                    invocation.run_step(&mut branch.chain, &mut branch.records[host_index]);
                assert_eq!(outcome, None, "the model sends no batch {batch_index}");
            }
            assert!(batch_index == passing_count || branch.execute_batch(0, &feed));
        }
        assert_eq!(branch.chain.entries.len(), feed.len());
        let (_, batch) = branch.chain.pending_batches.remove(0);
        let is_rows = matches!(batch.tag, Tag::Run(_));
        (self.events).insert(format!(
            "kill before {}",
            if is_rows { "rows" } else { "registration" }
        ));
        self.adopt_branch(branch);
        Some((batch, held_batch))
    }

    /// Delivers the batch of a killed command. It has no effect if it has expired.
    pub fn release_batch(&mut self, (batch, held_batch): (Batch, HeldBatch)) {
        self.testbed.release_batches(vec![held_batch]);
        let (mut branch, feed) = (self.create_branch(), self.list_attempts());
        branch.chain.submit_batch(batch);
        let has_executed = feed.len() > self.chain.entries.len();
        self.events
            .extend(has_executed.then(|| "batch after its sender's kill".into()));
        self.adopt_branch(
            branch
                .find_interleaving(&feed)
                .expect("the model disagrees"),
        );
    }
}

/// Compares `results` with the file and the feed, without the model.
fn check_results(command: &Command, results: &[ResultsRow], feed: &[FeedEntry]) {
    let mut positions = BTreeSet::new();
    for (result, row) in results.iter().zip(&command.rows) {
        let content = Content {
            payer: result["payer"].parse().unwrap(),
            payee: result["payee"].parse().unwrap(),
            amount: result["amount_minor_units"].parse().unwrap(),
        };
        assert_eq!(content, row.content);
        let status = result["status"].as_str();
        if matches!(status, "unknown" | "unsent") {
            continue;
        }
        let position = ["batch_id", "index", "height", "reference", "run_tag"]
            .map(|name| result[name].clone());
        let entry = feed.iter().find(|entry| {
            let (height, reference) = (entry.cursor.height, entry.reference.unwrap());
            let fields: [&dyn ToString; 5] = [
                &entry.batch_id,
                &entry.transfer_index,
                &height,
                &reference,
                &format_tag(entry),
            ];
            fields.map(ToString::to_string) == position
        });
        let entry = entry.unwrap_or_else(|| panic!("the feed lacks {result:?}"));
        assert_eq!(
            entry.outcome.is_settled(),
            status != "rejected",
            "{result:?}"
        );
        assert_eq!(
            get_content(entry) == content,
            status != "conflict",
            "{result:?}"
        );
        assert!(positions.insert(position), "two rows share {result:?}");
    }
}
