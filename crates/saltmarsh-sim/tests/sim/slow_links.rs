//! Catch-up on links that take seconds for its window of ranges.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use saltmarsh_engine::sync::SyncConfig;
use saltmarsh_sim::{Cluster, ClusterConfig, FilterAction, Lane, WanConfig};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Encode, Height, MAX_TRANSFERS, Reference, Transfer};

const TIMEOUT: Duration = Duration::from_secs(120);
const LINK_MBIT_S: u64 = 10;

#[test]
fn catch_up_downloads_the_missing_blocks_about_once() {
    let mut config = ClusterConfig::new(19);
    config.wan = Some(WanConfig {
        link_mbit_s: LINK_MBIT_S,
        ..WanConfig::default()
    });
    config.genesis.parameters.checkpoint_interval_blocks = 1024;
    config.configure_engine = Rc::new(|engine| engine.sync = SyncConfig::default());
    let mut cluster = Cluster::new(config);
    (1..19).for_each(|node| cluster.start_node(node));
    cluster.wait_for_height(TIMEOUT, &[1], Height(1));
    for _ in 0..100 {
        let transfer = Transfer {
            reference: Some(Reference(uuid::Uuid::max())),
            ..build_transfer(0, 1, u64::MAX)
        };
        let batch = cluster.build_batch(vec![transfer; MAX_TRANSFERS]);
        cluster.submit_batch(1, &batch).unwrap().unwrap();
        cluster.wait_until(TIMEOUT, |cluster| {
            cluster.chain().find_batch(&batch.key()).is_some()
        });
    }
    cluster.run_for(Duration::from_secs(3));
    let height = cluster.chain().get_height();
    let blocks = (1..=height.0).map(|height| cluster.chain().get_block(Height(height)));
    let missing_bytes: usize = blocks.map(|block| block.to_bytes().len()).sum();

    let received_bytes = Rc::new(Cell::new(0));
    let counter = received_bytes.clone();
    cluster.add_filter(move |envelope| {
        if (envelope.recipient, envelope.payload.lane) == (0, Lane::Sync) {
            counter.set(counter.get() + envelope.payload.bytes.len());
        }
        FilterAction::Deliver
    });
    let started_at = cluster.get_time();
    cluster.start_node(0);
    cluster.wait_for_height(TIMEOUT, &[0], height);
    let duration = cluster.get_time() - started_at;
    let transmission_time = Duration::from_micros(8 * missing_bytes as u64 / LINK_MBIT_S);
    assert!(
        2 * received_bytes.get() < 3 * missing_bytes && duration < 2 * transmission_time,
        "{} bytes in {duration:?}; missing_bytes {missing_bytes} take {transmission_time:?}",
        received_bytes.get()
    );
}
