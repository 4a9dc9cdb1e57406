//! Random sequences of what users do to payment files, on real processes.
//! `RUN_SEQUENCE_SEEDS=START..END` selects other seeds.

mod upgrade;

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::files::get_date_hours;
use super::model::{Chain, Command, Content, Record, Reference, Row};
use super::oracle::{HOST_NAMES, Oracle};
use super::select_seeds;
use super::testbed::{MONTH_HOURS, Testbed};

const FUNDED_PAYER: u32 = 10;
/// Lacks funds at times.
const OTHER_PAYER: u32 = 11;

#[derive(Debug, Clone, Copy)]
enum Step {
    Pay,
    Retry,
    /// Kills a command after that many of its batches have executed.
    Kill(usize),
    PayTogether,
    /// Pays the unpaid rows of a run in a new one, with their references from the results.
    CopyUnpaidRows,
    ToggleFunds,
    AdvanceTime,
    LoseState,
    RestoreState,
}

/// Each round takes these steps in a random order.
const ROUND: [(Step, usize); 10] = [
    (Step::Pay, 7),
    (Step::Retry, 2),
    (Step::Kill(0), 2),
    (Step::Kill(1), 2),
    (Step::PayTogether, 3),
    (Step::CopyUnpaidRows, 1),
    (Step::ToggleFunds, 1),
    (Step::AdvanceTime, 1),
    (Step::LoseState, 1),
    (Step::RestoreState, 1),
];

struct Sequence {
    oracle: Oracle,
    /// The files so far, without options.
    commands: Vec<Command>,
    last_number: u64,
    record_backup: Record,
}

impl Sequence {
    fn new(testbed: Testbed, seed: u64) -> Self {
        println!("seed {seed}");
        let mut sequence = Self {
            oracle: Oracle {
                testbed,
                random: StdRng::seed_from_u64(seed),
                chain: Chain::default(),
                records: Default::default(),
                names: Default::default(),
                pruned_height: Default::default(),
                events: BTreeSet::new(),
                omitted_payees: &[],
            },
            commands: Vec::new(),
            last_number: 0,
            record_backup: Record::default(),
        };
        sequence.oracle.chain.time_hours = 20 * MONTH_HOURS;
        sequence.run_step(Step::ToggleFunds);
        sequence
    }

    fn allocate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// Some rows repeat an earlier amount or reference.
    fn generate_row(&mut self, has_reference: bool) -> Row {
        let (number, random) = (self.allocate_number(), &mut self.oracle.random);
        let mut pick_number = || match random.random_ratio(1, 8) {
            true => random.random_range(number.saturating_sub(8).max(1)..=number),
            false => number,
        };
        let (amount, reference) = (pick_number(), Reference::Own(pick_number()));
        let payer = if amount % 3 == 0 {
            OTHER_PAYER
        } else {
            FUNDED_PAYER
        };
        Row {
            content: Content {
                payer,
                payee: 800,
                amount,
            },
            reference: has_reference.then_some(reference),
            execution_time_hours: None,
        }
    }

    fn add_row(&mut self, command: &mut Command, has_reference: bool) {
        let row = self.generate_row(has_reference);
        if !has_reference
            || command
                .rows
                .iter()
                .all(|other| other.reference != row.reference)
        {
            command.rows.push(row);
        }
    }

    fn generate_file(&mut self) -> Command {
        let mut command = Command::new(self.allocate_number(), &[]);
        let reference_probability = *[0.0, 0.5, 1.0].choose(&mut self.oracle.random).unwrap();
        for _ in 0..self.oracle.random.random_range(1..5) {
            let has_reference = self.oracle.random.random_bool(reference_probability);
            self.add_row(&mut command, has_reference);
        }
        command
    }

    /// Returns an earlier file for which `is_match` holds, or else a new one. Recent files are preferred.
    fn select_file(&mut self, is_match: impl Fn(&Chain, &Command) -> bool) -> Command {
        let mut commands =
            (self.commands.iter().rev()).filter(|command| is_match(&self.oracle.chain, command));
        let file = commands
            .find(|_| self.oracle.random.random_ratio(1, 3))
            .cloned();
        file.unwrap_or_else(|| self.generate_file())
    }

    fn edit_file(&mut self, mut command: Command) -> Command {
        let has_reference = command.rows[0].reference.is_some();
        match self.oracle.random.random_range(0..10) {
            0 | 1 => self.add_row(&mut command, has_reference),
            2 => command.rows[0].content.amount += 3,
            3 => {
                let date = get_date_hours(self.oracle.random.random_range(0..3));
                (command.rows.iter_mut()).for_each(|row| row.execution_time_hours = Some(date));
            }
            4 => command.rows[0].reference = None,
            _ => command.rows.shuffle(&mut self.oracle.random),
        }
        if self.oracle.random.random() {
            command.run_id = self.allocate_number();
        }
        command
    }

    fn generate_command(&mut self) -> Command {
        let file = match self.oracle.random.random_range(0..5) {
            0 | 1 => self.generate_file(),
            2 => self.select_file(|_, _| true),
            _ => {
                let file = self.select_file(|_, _| true);
                self.edit_file(file)
            }
        };
        self.add_options(file)
    }

    fn add_options(&mut self, mut command: Command) -> Command {
        self.commands
            .push(Command::new(command.run_id, &command.rows));
        let Oracle { random, chain, .. } = &mut self.oracle;
        command.skips_duplicates = random.random_ratio(1, 3);
        command.allows_duplicate = random.random_ratio(1, 8);
        command.is_check = random.random_ratio(1, 12);
        command.window_hours = if random.random_ratio(1, 6) { 12 } else { 120 };
        let references = [command.list_references(), vec![command.derive_reference(0)]].concat();
        let pruned_entries = &chain.entries[..chain.pruned_height];
        let is_unused = (pruned_entries.iter()).all(|entry| !references.contains(&entry.reference));
        if chain.pruned_height > 0 && is_unused && random.random_ratio(2, 3) {
            command.accepted_height = Some(chain.pruned_height);
        }
        command
    }

    fn generate_retry(&mut self) -> Command {
        let file = self.select_file(|chain, command| !list_unpaid_rows(chain, command).is_empty());
        let mut command = self.add_options(file);
        command.retries_rejected = true;
        command
    }

    /// Makes a host read the whole chain, so that the model knows what its record has.
    fn update_record(&mut self, host_index: usize) {
        let mut command = self.generate_file();
        command.is_check = true;
        self.oracle.run_commands(&[(host_index, command)]);
    }

    fn back_up_state(&mut self) {
        self.update_record(0);
        self.oracle.testbed.run_tool("rm -rf state-backup");
        self.oracle.testbed.run_tool("cp -a a/state state-backup");
        self.record_backup = self.oracle.records[0].clone();
    }

    fn run_step(&mut self, step: Step) {
        let host_index = self.oracle.random.random_range(0..2);
        let state_directory = format!("{}/state", HOST_NAMES[host_index]);
        println!("{step:?} at {} h", self.oracle.chain.time_hours);
        match step {
            Step::Pay => {
                let command = self.generate_command();
                self.oracle.run_commands(&[(host_index, command)]);
            }
            Step::Retry => {
                let command = self.generate_retry();
                self.oracle.run_commands(&[(host_index, command)]);
            }
            Step::Kill(passing_count) => {
                let command = self.generate_command();
                let batch = self
                    .oracle
                    .kill_command(host_index, &command, passing_count);
                let choice = self.oracle.random.random_range(0..4);
                if choice == 0 {
                    self.oracle.run_commands(&[(1 - host_index, command)]);
                }
                if let Some(batch) = batch.filter(|_| choice < 3) {
                    self.oracle.release_batch(batch);
                }
            }
            Step::PayTogether => {
                let command = match self.oracle.random.random_ratio(1, 3) {
                    true => self.generate_retry(),
                    false => self.generate_command(),
                };
                let other = self.edit_file(command.clone());
                self.commands.push(Command::new(other.run_id, &other.rows));
                self.oracle.run_commands(&[(0, command), (1, other)]);
            }
            Step::CopyUnpaidRows => {
                let file = self.generate_retry();
                let mut rows = list_unpaid_rows(&self.oracle.chain, &file);
                if let Some(row) = rows.first_mut() {
                    row.content.payer = *[FUNDED_PAYER, OTHER_PAYER]
                        .choose(&mut self.oracle.random)
                        .unwrap();
                    row.content.amount = row.content.amount.min(1000);
                    let copy = Command::new(self.allocate_number(), &rows);
                    let copy = self.add_options(copy);
                    self.oracle.run_commands(&[(host_index, copy)]);
                    self.oracle.events.insert("copy of unpaid rows".into());
                }
                self.oracle.run_commands(&[(1 - host_index, file)]);
            }
            Step::ToggleFunds if self.oracle.chain.unfunded_payers.remove(&OTHER_PAYER) => {
                self.oracle.testbed.fund_account(OTHER_PAYER);
            }
            Step::ToggleFunds => {
                self.oracle.testbed.drain_account(OTHER_PAYER);
                self.oracle.chain.unfunded_payers.insert(OTHER_PAYER);
            }
            Step::AdvanceTime => {
                // No sum of these equals a window.
                let hours = *[50, MONTH_HOURS].choose(&mut self.oracle.random).unwrap();
                self.oracle.testbed.advance_time(hours);
                self.oracle.chain.time_hours += hours;
            }
            Step::LoseState | Step::RestoreState => {
                let testbed = &self.oracle.testbed;
                testbed.run_tool(&format!("rm -rf {state_directory}"));
                self.oracle.records[host_index] = Record::default();
                if matches!(step, Step::RestoreState) {
                    testbed.run_tool(&format!("mkdir -p {}", HOST_NAMES[host_index]));
                    testbed.run_tool(&format!("cp -a state-backup {state_directory}"));
                    self.oracle.records[host_index] = self.record_backup.clone();
                }
            }
        }
    }

    fn run_round(&mut self) {
        let steps = ROUND
            .into_iter()
            .flat_map(|(step, count)| vec![step; count]);
        let mut steps = Vec::from_iter(steps);
        steps.shuffle(&mut self.oracle.random);
        steps.into_iter().for_each(|step| self.run_step(step));
    }

    /// Runs a round whose blocks a restart reverses. The backup of a record has those blocks.
    fn run_reversed_round(&mut self) {
        self.oracle.testbed.back_up_validator();
        let kept_chain = self.oracle.chain.clone();
        self.run_round();
        self.back_up_state();
        println!("restart with data loss");
        self.oracle.testbed.restart_with_data_loss();
        assert!(self.oracle.chain.entries.len() > kept_chain.entries.len());
        self.oracle.chain.reverse_entries(kept_chain.entries.len());
        self.oracle.chain.unfunded_payers = kept_chain.unfunded_payers;
    }

    /// Prunes blocks of which host 1 has not read the last ones.
    fn prune_blocks(&mut self) {
        self.update_record(1);
        let row = self.generate_row(false);
        let mut command = Command::new(self.allocate_number(), &[row]);
        self.commands.push(command.clone());
        command.allows_duplicate = true;
        self.oracle.run_commands(&[(0, command)]);
        self.update_record(0);
        println!("pruning");
        self.oracle.pruned_height = self.oracle.testbed.prune_blocks();
        self.oracle.chain.pruned_height = self.oracle.chain.entries.len();
    }
}

/// Returns the rejected rows of `command`, with the references that were sent.
fn list_unpaid_rows(chain: &Chain, command: &Command) -> Vec<Row> {
    let rows = command.rows.iter().zip(command.list_references());
    rows.filter_map(|(row, reference)| {
        let latest = (chain.entries.iter()).rfind(|entry| entry.reference == reference)?;
        let reference = Some(reference);
        (!latest.is_settled).then_some(Row { reference, ..*row })
    })
    .collect()
}

/// Runs the selected seeds. Races change a sequence, so further seeds follow until each of
/// `expected_events` has occurred.
fn run_sequences(expected_events: &[&str], run_sequence: impl Fn(u64) -> Sequence) {
    const MAX_EXTRA_SEED_COUNT: u64 = 8;
    let (seeds, mut missing_events) = (select_seeds(0..1), expected_events.to_vec());
    for seed in seeds.start..seeds.end + MAX_EXTRA_SEED_COUNT {
        let events = run_sequence(seed).oracle.events;
        missing_events.retain(|&event| !events.contains(event));
        if missing_events.is_empty() && seed + 1 >= seeds.end {
            return;
        }
    }
    panic!("{missing_events:?} never occurred");
}

#[test]
fn agrees_with_the_model_and_the_feed() {
    let expected_events = [
        "exit code 0",
        "exit code 1",
        "exit code 3",
        "exit code 8",
        "exit code 9",
        "settled",
        "rejected",
        "duplicate",
        "conflict",
        "unsent",
        "kill before registration",
        "kill before rows",
        "batch after its sender's kill",
        "simultaneous batches",
        "copy of unpaid rows",
    ];
    run_sequences(&expected_events, |seed| {
        let mut sequence = Sequence::new(Testbed::start(), seed);
        sequence.back_up_state();
        sequence.run_round();
        sequence.run_reversed_round();
        sequence.run_round();
        sequence.back_up_state();
        sequence.prune_blocks();
        sequence.run_round();
        sequence
    });
}
