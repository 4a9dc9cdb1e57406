//! A follower that shares the archive of its source.

use super::recovery::prune_transfer;
use crate::support::wait_until;

#[test]
#[ignore = "the archive's first window takes 1,024 blocks"]
fn follower_of_a_pruned_source_serves_the_history_of_the_archive() {
    let (mut testbed, height) = prune_transfer(true);
    // Blocks follow each other quickly only under load.
    while testbed.network.get_gauge(0, "finalized_height") < 1100 {
        (testbed.network)
            .get_json("transfer --from 250 --to 251 --amount 1 --config participants/1.toml");
    }
    testbed.network.wait_for_pruning(0, height);
    testbed.start_follower(0);
    testbed.assert_transfers(0, &[height]);
    wait_until(|| {
        testbed
            .run_command(0, &format!("proof feed 0 --to-height {height}"))
            .exit_code
            == 0
    });
    let report = (testbed.network).get_json("verify proof.bin --genesis genesis.json");
    assert_eq!(report["receipts"][0]["height"], height);
}
