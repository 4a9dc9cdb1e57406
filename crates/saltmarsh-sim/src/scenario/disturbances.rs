//! What hosts and networks do to honest validators: pauses, crashes, slow disks, CPU contention and partitions.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use super::{STARTUP_DURATION, parse_percent};
use crate::{Cluster, HostLoad, LinkState, NodeIndex};

/// Two pauses that are this far apart do not delay the same block.
const MIN_PAUSE_DISTANCE: Duration = Duration::from_secs(1);
const RANDOM_PAUSE_DURATION_MS: RangeInclusive<u64> = 50..=400;

#[derive(Debug, Clone, Copy, clap::Args)]
#[command(next_help_heading = "Disturbances")]
pub struct Disturbances {
    /// The disturbances start this long after the load does
    #[arg(long = "disturbance-start-s", default_value_t = 0)]
    pub start_s: u64,
    /// They end this long after the load starts [default: never]
    #[arg(long = "disturbance-end-s")]
    pub end_s: Option<u64>,
    /// The mean time between pauses, each of one random honest validator
    #[arg(long, value_parser = clap::value_parser!(u64).range(10..))]
    pub pause_interval_ms: Option<u64>,
    /// The duration of each pause [default: 50 to 400]
    #[arg(long, requires = "pause_interval_ms")]
    pub pause_duration_ms: Option<u64>,
    /// Never pause the leader, and leave at least 1 s between two pauses
    #[arg(long = "pause-one-voter", requires = "pause_interval_ms")]
    pub pauses_one_voter: bool,
    /// The duration of each disk sync [default: 2]
    #[arg(long)]
    pub disk_sync_ms: Option<u64>,
    /// All tasks of a validator share this percentage of one core [default: a core per task]
    #[arg(long, value_parser = parse_cpu_percent)]
    pub cpu_percent: Option<f64>,
    /// The CPU time for receiving a consensus message [default: 7]
    #[arg(long)]
    pub consensus_message_us: Option<u64>,
    /// Each step of a consensus thread waits for the scheduler for a random time up to this
    #[arg(long, default_value_t = 0)]
    pub consensus_delay_ms: u64,
    /// The same for a batch thread. The leader's, which verifies every batch, waits three times as long
    #[arg(long, default_value_t = 0)]
    pub relay_delay_ms: u64,
    /// Apply the options for disks, CPU time and scheduling only to the validator that leads when they start
    #[arg(long = "disturb-leader")]
    pub disturbs_only_leader: bool,
    /// Apply those options only to this many random honest validators other than that leader
    #[arg(long = "disturbed-voters", conflicts_with = "disturbs_only_leader")]
    pub disturbed_voter_count: Option<usize>,
    /// Kill the leader this long after the load starts
    #[arg(long)]
    pub crash_at_s: Option<u64>,
    /// The random honest validators that are killed with it
    #[arg(long = "crashed-voters", default_value_t = 0, requires = "crash_at_s")]
    pub crashed_voter_count: usize,
    /// Restart them all after this time [default: never]
    #[arg(long, requires = "crash_at_s")]
    pub crash_duration_s: Option<u64>,
    /// The share of packets that one honest validator other than the leader loses
    #[arg(long, default_value_t = 0.0, value_parser = parse_percent)]
    pub voter_loss_percent: f64,
    /// Stall the links between the two halves of the validators
    #[arg(long = "partition")]
    pub has_partition: bool,
}

fn parse_cpu_percent(text: &str) -> Result<f64, String> {
    let percent = text.parse().ok();
    percent
        .filter(|percent| (0.01..=100.0).contains(percent))
        .ok_or_else(|| "expected a number from 0.01 to 100".to_owned())
}

pub(super) struct DisturbanceSchedule {
    options: Disturbances,
    /// A separate stream, so that pauses change no other random choice of a seed.
    random: ChaCha8Rng,
    is_active: bool,
    next_pause_at: Duration,
    resume_times: BTreeMap<NodeIndex, Duration>,
    pub pause_count: usize,
    crashed_nodes: Vec<NodeIndex>,
}

impl DisturbanceSchedule {
    pub fn new(options: Disturbances, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(1);
        Self {
            options,
            random,
            is_active: false,
            next_pause_at: Duration::ZERO,
            resume_times: BTreeMap::new(),
            pause_count: 0,
            crashed_nodes: Vec::new(),
        }
    }

    /// Starts and ends the disturbances that are due.
    pub fn poll(
        &mut self,
        cluster: &mut Cluster,
        honest_nodes: &[NodeIndex],
        leader: Option<NodeIndex>,
    ) {
        let now = cluster.get_time();
        for (node, _) in self.resume_times.extract_if(.., |_, time| *time <= now) {
            cluster.resume_node(node);
        }
        let has_passed = |time_s| now >= STARTUP_DURATION + Duration::from_secs(time_s);
        let is_due =
            has_passed(self.options.start_s) && !self.options.end_s.is_some_and(has_passed);
        let needs_leader =
            self.options.disturbs_only_leader || self.options.disturbed_voter_count.is_some();
        let lacks_leader = is_due && needs_leader && leader.is_none();
        if is_due != self.is_active && !lacks_leader {
            self.is_active = is_due;
            self.apply_conditions(cluster, honest_nodes, leader);
        }
        if let Some(crash_at_s) = self.options.crash_at_s.filter(|&time_s| has_passed(time_s)) {
            let duration_s = self.options.crash_duration_s;
            if duration_s.is_some_and(|duration_s| has_passed(crash_at_s + duration_s)) {
                for node in self.crashed_nodes.drain(..) {
                    cluster.start_node(node);
                }
            } else if self.crashed_nodes.is_empty() && leader.is_some() {
                let voter_count = self.options.crashed_voter_count;
                self.crashed_nodes = self.draw_voters(honest_nodes, leader, voter_count);
                self.crashed_nodes.extend(leader);
                for &node in &self.crashed_nodes {
                    cluster.kill_node(node);
                }
            }
        }
        if let Some(interval_ms) = self.options.pause_interval_ms
            && self.is_active
            && now >= self.next_pause_at
        {
            let interval = Duration::from_millis(interval_ms).mul_f64(self.random.sample(Exp1));
            self.next_pause_at = now + interval;
            self.start_pause(cluster, honest_nodes);
        }
    }

    fn draw_voters(
        &mut self,
        honest_nodes: &[NodeIndex],
        leader: Option<NodeIndex>,
        count: usize,
    ) -> Vec<NodeIndex> {
        let voters = honest_nodes.iter().filter(|&&node| Some(node) != leader);
        voters.copied().choose_multiple(&mut self.random, count)
    }

    fn apply_conditions(
        &mut self,
        cluster: &mut Cluster,
        honest_nodes: &[NodeIndex],
        leader: Option<NodeIndex>,
    ) {
        let options = self.options;
        let load = HostLoad {
            disk_sync: options.disk_sync_ms.map(Duration::from_millis),
            consensus_message: options.consensus_message_us.map(Duration::from_micros),
            core_share: options.cpu_percent.map(|percent| percent / 100.0),
            consensus_delay: Duration::from_millis(options.consensus_delay_ms),
            relay_delay: Duration::from_millis(options.relay_delay_ms),
        };
        let voters = honest_nodes
            .iter()
            .filter(|&&node| self.is_active && Some(node) != leader);
        let lossy_node = voters.choose(&mut self.random);
        let disturbed_voters = (options.disturbed_voter_count)
            .map(|count| self.draw_voters(honest_nodes, leader, count));
        for node in cluster.list_nodes() {
            let is_lossy = lossy_node == Some(&node);
            cluster.set_loss_probability(
                node,
                if is_lossy {
                    options.voter_loss_percent / 100.0
                } else {
                    0.0
                },
            );
            let is_loaded = self.is_active
                && (!options.disturbs_only_leader || leader == Some(node))
                && (disturbed_voters.as_ref()).is_none_or(|voters| voters.contains(&node));
            cluster.set_host_load(node, if is_loaded { load } else { HostLoad::default() });
        }
        if options.has_partition {
            let nodes = Vec::from_iter(0..cluster.list_nodes().len() / 2);
            let state = if self.is_active {
                LinkState::Stalled
            } else {
                LinkState::Open
            };
            cluster.partition_nodes(&nodes, state);
        }
    }

    fn start_pause(&mut self, cluster: &mut Cluster, honest_nodes: &[NodeIndex]) {
        let node = *honest_nodes
            .choose(&mut self.random)
            .expect("honest_nodes is not empty");
        let random_ms = self.random.random_range(RANDOM_PAUSE_DURATION_MS);
        let duration = Duration::from_millis(self.options.pause_duration_ms.unwrap_or(random_ms));
        let is_excluded = self.options.pauses_one_voter
            && cluster.get_leader(node).is_none_or(|leader| leader == node);
        if !is_excluded && !cluster.is_paused(node) {
            cluster.pause_node(node);
            self.resume_times
                .insert(node, cluster.get_time() + duration);
            self.pause_count += 1;
            if self.options.pauses_one_voter {
                self.next_pause_at += duration + MIN_PAUSE_DISTANCE;
            }
        }
    }
}
