//! Blocks above the default `max_block_transfers`, after an upgrade to protocol version 5.

use std::time::Duration;

use saltmarsh_sim::{Cluster, ClusterConfig};
use saltmarsh_types::testing::{build_batch_id, build_protocol_change, build_transfer};
use saltmarsh_types::{
    Batch, ClaimsBuilder, Decode, Encode, Epoch, Height, MAX_BLOCK_TRANSFERS, MAX_TRANSFERS, Proof,
    ProtocolVersion,
};

const TIMEOUT: Duration = Duration::from_secs(120);

fn finalize_batches(cluster: &mut Cluster, batches: &[Batch]) {
    let node = cluster
        .get_leader(1)
        .filter(|&leader| cluster.is_running(leader));
    for batch in batches {
        cluster
            .submit_batch(node.unwrap_or(1), batch)
            .unwrap()
            .unwrap();
    }
    cluster.wait_until(TIMEOUT, |cluster| {
        let is_final = |batch: &Batch| cluster.chain().find_batch(&batch.key()).is_some();
        batches.iter().all(is_final)
    });
    cluster.run_for(Duration::from_secs(2));
}

#[test]
fn large_blocks_are_finalized_stored_proven_and_downloaded() {
    let mut config = ClusterConfig::new(4);
    config.genesis.protocol_version = ProtocolVersion::V4;
    config.genesis.parameters.checkpoint_interval_blocks = 1024;
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    cluster.wait_for_height(TIMEOUT, &[0, 1, 2, 3], Height(1));
    cluster.kill_node(0);
    for (epoch, limit) in [(0, MAX_TRANSFERS), (1, MAX_BLOCK_TRANSFERS)] {
        let current = cluster.chain().get_validator_set(Epoch(epoch));
        let change = build_protocol_change(current, ProtocolVersion::V5, |parameters| {
            parameters.max_block_transfers = limit as u64
        });
        let batch = change.build_batch(build_batch_id(cluster.get_true_unix_ms(), 0));
        finalize_batches(&mut cluster, &[batch.unwrap()]);
    }
    // The first blocks open the payload window.
    let batches: Vec<_> = (0..20)
        .map(|_| cluster.build_batch(vec![build_transfer(0, 1, 1); MAX_TRANSFERS]))
        .collect();
    finalize_batches(&mut cluster, &batches);
    let tip_height = cluster.chain().get_height();
    let block = (1..=tip_height.0)
        .map(|height| cluster.chain().get_block(Height(height)).clone())
        .max_by_key(|block| block.outcomes.len())
        .unwrap();
    assert_eq!(block.outcomes.len(), MAX_BLOCK_TRANSFERS);

    // Node 0 downloads the block, and node 1 replays it from its disk.
    cluster.cut_power(1);
    (0..2).for_each(|node| cluster.start_node(node));
    cluster.wait_for_height(TIMEOUT, &[0, 1], Height(tip_height.0 + 3));
    for node in 0..2 {
        let (store, height) = (
            &cluster.get_services(node).unwrap().block_store,
            block.header.height,
        );
        let stored = store.get_block(height).unwrap().into_option().unwrap();
        assert_eq!(stored.to_bytes(), block.to_bytes());
        let finalization = (*store.get_latest_finalization().unwrap()).clone();
        let path = store.get_history_path(height, finalization.header.height.0);
        let path = path.unwrap().into_option().unwrap();
        let mut builder = ClaimsBuilder::new(&finalization.header);
        for index in [0, 4096, MAX_BLOCK_TRANSFERS - 1] {
            builder.add_receipt(&stored, &path, index, None).unwrap();
        }
        let claims = builder.build();
        let proof = Proof::from_bytes(
            Proof {
                finalization,
                claims,
            }
            .to_bytes(),
        )
        .unwrap();
        proof
            .verify(cluster.chain().get_validator_set(Epoch(2)))
            .unwrap();
    }
}
