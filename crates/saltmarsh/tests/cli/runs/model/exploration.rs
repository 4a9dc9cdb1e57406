//! Seeded interleavings of invocations, faults and users' edits on the model.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::invariants::{check_entry, check_independence, check_outcome};
use super::{Chain, Command, Content, Invocation, Record, Reference, Row, Rule, Tag};
use crate::runs::select_seeds;

const STEP_COUNT: usize = 400;
const HOST_COUNT: usize = 3;

struct Exploration {
    random: StdRng,
    chain: Chain,
    records: [Record; HOST_COUNT],
    record_backup: Record,
    commands: Vec<Command>,
    /// Each one has the index of its host.
    invocations: Vec<(usize, Invocation)>,
    exit_codes: BTreeSet<i32>,
}

impl Exploration {
    /// The ranges are small, so that contents and references collide.
    fn generate_row(&mut self) -> Row {
        let random = &mut self.random;
        Row {
            content: Content {
                payer: random.random_range(1..3),
                payee: 9,
                amount: random.random_range(1..8),
            },
            reference: (random.random_ratio(1, 2))
                .then(|| Reference::Own(random.random_range(0..12))),
            execution_time_hours: (random.random_ratio(1, 4)).then_some(self.chain.time_hours),
        }
    }

    fn generate_command(&mut self) -> Command {
        let new_id = self.commands.len() as u64;
        let (first_row, second_row) = (self.generate_row(), self.generate_row());
        let recent_commands = &self.commands[self.commands.len().saturating_sub(6)..];
        let mut command = match recent_commands.choose(&mut self.random) {
            Some(previous) if self.random.random_ratio(5, 6) => {
                Command::new(previous.run_id, &previous.rows)
            }
            _ => Command::new(new_id, &[first_row]),
        };
        match self.random.random_range(0..10) {
            0 | 1 => command.rows.push(second_row),
            2 => command.rows[0].content.amount = second_row.content.amount,
            3 => command.rows[0].reference = Some(command.list_references()[0]),
            _ => command.rows.shuffle(&mut self.random),
        }
        if self.random.random_ratio(1, 3) {
            command.run_id = new_id;
        }
        command.batch_row_count = 2;
        command.skips_duplicates = self.random.random_ratio(1, 3);
        command.allows_duplicate = self.random.random_ratio(1, 8);
        command.retries_rejected = self.random.random_ratio(1, 3);
        command.is_check = self.random.random_ratio(1, 20);
        // The user declares only what is true, but can name a height above the gap.
        let mut references = command.list_references();
        references.push(command.derive_reference(0));
        let entries = &self.chain.entries;
        let first_use = (entries.iter()).position(|entry| references.contains(&entry.reference));
        if self.chain.pruned_height > 0 && self.random.random() {
            command.accepted_height = Some(first_use.unwrap_or(entries.len()));
        }
        self.commands.push(command.clone());
        command
    }

    fn inject_fault(&mut self, host_index: usize) {
        let (random, chain) = (&mut self.random, &mut self.chain);
        match random.random_range(0..12) {
            0 | 1 => drop(self.invocations.pop()),
            2 => drop(chain.pending_batches.pop()),
            3 => self.records[host_index] = Record::default(),
            4 => std::mem::swap(&mut self.records[host_index], &mut self.record_backup),
            5 | 6 => chain.time_hours += [1, 60, 700].choose(random).unwrap(),
            7 if random.random_ratio(1, 2) => chain.pruned_height = chain.entries.len(),
            8 => {
                let height = (chain.entries.len()).saturating_sub(random.random_range(0..6));
                chain.reverse_entries(height);
                // A declaration about the reversed heights does not describe their successors.
                (self.invocations).retain(|other| other.1.command.accepted_height <= Some(height));
            }
            _ => chain.unfunded_payers = (1..3).filter(|_| random.random()).collect(),
        }
    }

    fn run_step(&mut self) -> Result<(), &'static str> {
        let host_index = self.random.random_range(0..HOST_COUNT);
        let (pending_count, running_count) =
            (self.chain.pending_batches.len(), self.invocations.len());
        match self.random.random_range(0..10) {
            0 => self.inject_fault(host_index),
            1 | 2 if running_count < 3 => {
                let command = self.generate_command();
                check_independence(&self.chain, &self.records[host_index], &command)?;
                (self.invocations).push((host_index, Invocation::new(command, &self.chain)));
            }
            3 | 4 if pending_count > 0 => {
                let start_height = self.chain.entries.len();
                (self.chain).execute_batch(self.random.random_range(0..pending_count));
                (start_height..self.chain.entries.len())
                    .try_for_each(|index| check_entry(&self.chain, index))?;
            }
            _ if running_count > 0 => {
                let index = self.random.random_range(0..running_count);
                let (host_index, invocation) = &mut self.invocations[index];
                let record = &mut self.records[*host_index];
                if let Some(outcome) = invocation.run_step(&mut self.chain, record) {
                    check_outcome(&self.chain, &invocation.command, &outcome)?;
                    self.exit_codes.insert(outcome.exit_code);
                    self.invocations.remove(index);
                }
            }
            _ => {}
        }
        Ok(())
    }
}

/// Returns the exit codes that occurred, or the first violation.
fn explore_seed(seed: u64, omitted_rule: Option<Rule>) -> Result<BTreeSet<i32>, String> {
    let mut exploration = Exploration {
        random: StdRng::seed_from_u64(seed),
        chain: Chain::default(),
        records: Default::default(),
        record_backup: Record::default(),
        commands: Vec::new(),
        invocations: Vec::new(),
        exit_codes: BTreeSet::new(),
    };
    exploration.chain.omitted_rule = omitted_rule;
    exploration.chain.unfunded_payers.insert(1);
    for number in 0..seed % 3 {
        let content = exploration.generate_row().content;
        (exploration.chain).append_entry(Reference::Own(number), content, Tag::Absent);
    }
    for step in 0..STEP_COUNT {
        (exploration.run_step())
            .map_err(|violation| format!("seed {seed}, step {step}: {violation}"))?;
    }
    Ok(exploration.exit_codes)
}

#[test]
fn keeps_the_invariants_in_every_interleaving() {
    let exit_codes = select_seeds(0..5000).flat_map(|seed| explore_seed(seed, None).unwrap());
    assert_eq!(BTreeSet::from_iter(exit_codes), [0, 1, 3, 4, 8, 9].into());
}

#[test]
fn violates_an_invariant_without_any_one_rule() {
    for rule in [
        Rule::RejectionsPerRun,
        Rule::DistinctReferences,
        Rule::StopAfterReversal,
        Rule::ExpireReversedBatches,
        Rule::AcceptGapPerInvocation,
        Rule::RefuseReportWithGap,
        Rule::RefuseGapInWindow,
        Rule::ScanAvailableBlocks,
        Rule::MarkDerivedReferences,
    ] {
        let violation = (0..10_000).find_map(|seed| explore_seed(seed, Some(rule)).err());
        println!("without {rule:?}: {violation:?}");
        assert!(violation.is_some(), "{rule:?} is not needed");
    }
}
