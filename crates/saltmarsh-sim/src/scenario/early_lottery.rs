//! Makes one honest validator close a lottery before the distant tickets reach it (L1). Its vote and
//! the f faulty ones then make all others accept its winner (N2).

use std::collections::BTreeMap;
use std::time::Duration;

use crate::checker::compute_fault_budget;
use crate::{Cluster, NodeIndex};

/// By then, the entries of its f nearest honest peers have reached the target.
const TARGET_DELAY: Duration = Duration::from_millis(100);
/// Just below the default proposal timeout (L3) of a block that is proposed 100 ms early.
const DISTANT_DELAY: Duration = Duration::from_millis(235);

/// Returns how late each of `honest_nodes` gets the last block of a term. Only f of them enter the
/// lottery before the target, which is too few for the others to follow.
pub(super) fn compute_delays(
    cluster: &Cluster,
    honest_nodes: &[NodeIndex],
) -> BTreeMap<NodeIndex, Duration> {
    let wan = cluster.config().wan.as_ref().expect("a scenario has a WAN");
    let mut peers = honest_nodes.to_vec();
    peers.sort_by_cached_key(|&node| {
        let round_trips = honest_nodes
            .iter()
            .map(|&peer| wan.get_round_trip(node, peer));
        round_trips.sum::<Duration>()
    });
    let target = peers.pop().expect("honest validators exist");
    peers.sort_by_key(|&peer| wan.get_round_trip(target, peer));
    let distant_peers = peers.split_off(compute_fault_budget(cluster.list_nodes().len()));
    distant_peers
        .into_iter()
        .map(|peer| (peer, DISTANT_DELAY))
        .chain([(target, TARGET_DELAY)])
        .collect()
}
