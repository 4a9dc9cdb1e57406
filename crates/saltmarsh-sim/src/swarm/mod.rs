//! One seeded run: a period of random faults and client load, and then the liveness checks.

mod clients;
mod disk_faults;
mod faults;
mod holds;
mod liveness;
mod network_faults;
mod plan;
mod restart;
mod version_5;
mod withholding;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_types::{Batch, Digest, ProtocolVersion};
use strum::IntoEnumIterator;

use self::disk_faults::Backups;
use self::faults::{Fault, Trigger};
pub(crate) use self::liveness::Conclusion;
use self::plan::Plan;
use self::withholding::WithheldData;
use crate::adversary::{Adversary, Behavior};
use crate::checker::compute_fault_budget;
use crate::coverage::CodePath;
use crate::trace::trace;
use crate::{Cluster, Coverage, NodeIndex};

/// Options that, together with the seed, determine a run.
#[derive(Debug, Clone, Copy, Default, clap::Args)]
pub struct RunOptions {
    /// The number of genesis validators [default: 4 to 13, from the seed]
    #[arg(long = "validators", value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..=1000))]
    pub validator_count: Option<usize>,
    /// Check only the promises, not the protocol rules from which they follow
    #[arg(long = "skip-rule-checks")]
    pub skips_rule_checks: bool,
    /// Lose any number of disks in every seed, not in one of 16. Many seeds then check only safety
    #[arg(long = "unlimited-disk-loss")]
    pub has_unlimited_disk_loss: bool,
    /// 3: start with 1 or 3, and upgrade to 4. 4: start with 4. 5: start with 5, or upgrade from 4 [default: from the seed]
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..=ProtocolVersion::LATEST.0.into()))]
    pub protocol_version: Option<u16>,
    /// Also open and resolve holds, which need protocol version 5
    #[arg(long = "holds", requires = "protocol_version")]
    pub has_holds: bool,
    /// Print every event
    #[arg(long = "trace")]
    pub is_trace_enabled: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RunReport {
    pub trace_digest: Digest,
    pub coverage: Coverage,
    pub block_count: u64,
    pub virtual_time: Duration,
    /// The time that exactly a quorum needed to finalize a new block, if one was intact.
    pub resumption_time: Option<Duration>,
}

/// Runs `seed`. Panics on a violation.
pub fn run_seed(seed: u64, options: &RunOptions) -> RunReport {
    let mut run = Run::new(seed, options);
    let conclusion = run.run_phases().unwrap_or_else(|conclusion| conclusion);
    let cluster = &mut run.cluster;
    trace!(cluster, "{conclusion:?}\n{}", cluster.describe_nodes());
    cluster.checker.coverage.record_event(conclusion);
    cluster.checker.count_indirect_finalizations();
    RunReport {
        trace_digest: cluster.get_trace_digest(),
        coverage: cluster.coverage().clone(),
        block_count: cluster.chain().get_height().0,
        virtual_time: cluster.get_time(),
        resumption_time: run.resumption_time,
    }
}

/// Returns the name of every coverage counter.
pub(crate) fn list_coverage_names() -> impl Iterator<Item = &'static str> {
    Behavior::iter()
        .map(Into::into)
        .chain(Fault::iter().map(Into::into))
        .chain(Trigger::iter().map(Into::into))
        .chain(clients::Submission::iter().map(Into::into))
        .chain(WithheldData::iter().map(Into::into))
        .chain(CodePath::iter().map(Into::into))
        .chain(Conclusion::iter().map(Into::into))
}

fn choose_value<T: Copy, const COUNT: usize>(random: &mut ChaCha8Rng, values: [T; COUNT]) -> T {
    values[random.random_range(0..COUNT)]
}

type Action = Box<dyn FnOnce(&mut Run)>;

struct Run {
    plan: Plan,
    cluster: Cluster,
    adversary: Adversary,
    random: ChaCha8Rng,
    actions: BTreeMap<Duration, Vec<Action>>,
    triggered_faults: Vec<(Trigger, Fault)>,
    /// Stopped nodes whose start is scheduled.
    restarting_nodes: BTreeSet<NodeIndex>,
    backups: Backups,
    submitted_batches: Vec<Batch>,
    key_generation: u32,
    /// The smallest f of any validator set that exists or was proposed.
    fault_budget: usize,
    /// Set from the start of the last phase, if the run has one.
    withheld_data: Option<WithheldData>,
    resumption_time: Option<Duration>,
}

impl Run {
    fn new(seed: u64, options: &RunOptions) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let plan = Plan::draw_plan(seed, &mut random, options);
        let mut cluster = Cluster::new(plan.draw_config(&mut random, options));
        trace!(
            cluster,
            "seed {seed}: {plan:?} {:?}",
            cluster.config().genesis.parameters
        );
        for &node in &plan.twin_nodes {
            cluster.add_node(cluster.get_id(node));
            cluster.checker.coverage.record_event(CodePath::Twins);
        }
        Self {
            adversary: Adversary::new(
                &mut cluster,
                plan.scripted_nodes.clone(),
                plan.behaviors.clone(),
                random.random(),
            ),
            fault_budget: compute_fault_budget(plan.validator_count),
            actions: BTreeMap::new(),
            triggered_faults: Vec::new(),
            restarting_nodes: BTreeSet::new(),
            backups: Backups::new(),
            submitted_batches: Vec::new(),
            key_generation: 0,
            withheld_data: None,
            resumption_time: None,
            plan,
            cluster,
            random,
        }
    }

    /// An error is a conclusion that ends the run early.
    fn run_phases(&mut self) -> Result<Conclusion, Conclusion> {
        self.back_up_disks();
        self.cluster.start_all_nodes();
        self.schedule_next_fault();
        self.schedule_next_submission();
        self.run_for(self.plan.fault_duration)?;
        self.check_liveness()
    }

    fn schedule_action(&mut self, delay: Duration, action: impl FnOnce(&mut Self) + 'static) {
        self.actions
            .entry(self.cluster.get_time() + delay)
            .or_default()
            .push(Box::new(action));
    }

    fn draw_delay(&mut self, maximum: Duration) -> Duration {
        Duration::from_micros(self.random.random_range(0..=maximum.as_micros() as u64))
    }

    /// Runs the cluster, the adversary and the scheduled actions.
    fn run_for(&mut self, duration: Duration) -> Result<(), Conclusion> {
        let end_time = self.cluster.get_time() + duration;
        loop {
            let action_time = self
                .actions
                .keys()
                .next()
                .copied()
                .filter(|&time| time <= end_time);
            if let Some(node) = self.cluster.run_next_event(action_time.unwrap_or(end_time)) {
                if self.cluster.checker.count_faulty_validators() > self.fault_budget {
                    return Err(Conclusion::FaultBudgetExceeded);
                }
                let messages = self.cluster.take_sent_messages();
                self.adversary
                    .handle_event(&mut self.cluster, node, &messages);
                self.fire_triggers(&messages);
                self.handle_exit(node);
            } else if let Some(actions) = action_time.and_then(|time| self.actions.remove(&time)) {
                actions.into_iter().for_each(|action| action(self));
            } else {
                return Ok(());
            }
        }
    }
}
