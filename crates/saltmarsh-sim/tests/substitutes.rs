//! Whole networks in which substitutes propose for stopped leaders (L4).

use std::time::Duration;

use saltmarsh_sim::Cluster;
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Height, View, VoteKind};

const TIMEOUT: Duration = Duration::from_secs(20);

#[test]
fn consecutive_stopped_leaders_cost_no_view_and_delay_no_batch() {
    let mut cluster = Cluster::start_default(13);
    let mut nodes = Vec::from_iter(cluster.list_nodes());
    cluster.wait_for_height(TIMEOUT, &nodes, Height(2));
    for view in 5..=8 {
        let leader = cluster.get_leader(View(view));
        cluster.kill_node(leader);
        nodes.retain(|&node| node != leader);
    }
    for height in 3..40 {
        let batch = cluster.build_batch(vec![build_transfer(0, 1, 1)]);
        cluster.submit_batch(nodes[0], &batch).unwrap().unwrap();
        cluster.wait_for_height(TIMEOUT, &nodes, Height(height));
        let header = &cluster.chain().get_block(Height(height)).header;
        assert_eq!((header.view, header.receipt_count), (View(height), 1));
    }
    for node in nodes {
        assert!(
            cluster
                .list_votes(node)
                .all(|vote| vote.kind != VoteKind::Nullify)
        );
    }
}
