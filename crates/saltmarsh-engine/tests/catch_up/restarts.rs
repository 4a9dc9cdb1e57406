//! Validators that did not take part in a restart with data loss, and peers that offer its reversed chain.

use std::sync::Arc;
use std::time::Duration;

use saltmarsh_consensus::{Term, TermLayout};
use saltmarsh_engine::Now;
use saltmarsh_engine::sync::{Request, Response};
use saltmarsh_ledger::{BatchError, SubmitError};
use saltmarsh_storage::{BlockStore, FileSystem, MemoryFileSystem, Wal};
use saltmarsh_types::testing::{
    build_restart_record, build_transfer, certify_header, certify_restart,
};
use saltmarsh_types::{
    Batch, BatchContent, Encode, Guard, Header, Height, Incarnation, ParticipantId, Reader,
    RestartHistory, Transfer,
};

use crate::cluster::{Cluster, SUBJECT, remove_wal};

/// Returns a cluster whose stopped subject has a reversed chain, and whose peers refuse every range.
fn build_reversed_cluster() -> Cluster {
    let mut cluster = Cluster::new(4);
    cluster.finalize_blocks(4);
    cluster.reverse_blocks(6);
    cluster.finalize_blocks(60);
    cluster.response_filter = Box::new(|_, response| {
        if matches!(response, Response::Range { .. }) {
            let end_height = Height(60);
            *response = Response::Missing { end_height };
        }
        Some(Duration::ZERO)
    });
    cluster
}

#[test]
fn peers_without_the_header_cause_no_snapshot_on_a_reversed_chain() {
    assert_reversed_tip_is_discarded(build_reversed_cluster());
}

#[test]
fn detected_rollback_causes_no_snapshot_on_a_reversed_chain() {
    let cluster = build_reversed_cluster();
    let config = &cluster.configs[SUBJECT];
    let disk = Arc::new(cluster.disks[SUBJECT].clone());
    let network_id = *config.genesis.network_id();
    let (mut wal, _) = Wal::open(disk, network_id, config.wal_owner, config.wal).unwrap();
    wal.mark_lost().unwrap();
    drop(wal);
    assert_reversed_tip_is_discarded(cluster);
}

#[test]
fn restored_backup_of_a_reversed_chain_serves_no_reversed_block() {
    let cluster = build_reversed_cluster();
    remove_wal(&cluster.disks[SUBJECT]);
    assert_reversed_tip_is_discarded(cluster);
}

/// Starts the subject, which must neither serve nor install a snapshot while it has its reversed tip.
fn assert_reversed_tip_is_discarded(mut cluster: Cluster) {
    cluster.start_node(SUBJECT);
    let reversed_tip = cluster.get_store(SUBJECT).get_tip();
    let has_reversed_tip = |cluster: &Cluster, index| {
        let header = cluster.get_store(index).get_header(reversed_tip.height);
        header.unwrap().into_option().as_ref() == Some(&reversed_tip)
    };
    assert!(has_reversed_tip(&cluster, SUBJECT) && !has_reversed_tip(&cluster, 1));
    cluster.wait_until(|cluster| {
        assert!(
            cluster.installed_snapshot_count == 0 && !cluster.get_services(SUBJECT).is_serving()
        );
        !has_reversed_tip(cluster, SUBJECT)
    });
    cluster.response_filter = Box::new(|_, _| Some(Duration::ZERO));
    cluster.assert_complete_history();
}

#[test]
fn survivor_rejoins_across_reversed_and_new_epochs_of_two_restarts() {
    let mut cluster = Cluster::new(4);
    cluster.finalize_blocks(4);
    cluster.reverse_changes(Cluster::get_now, |cluster| cluster.rotate_keys(1));
    let survivor_disk = cluster.disks[SUBJECT].deep_copy();
    cluster.rejoin_subject();
    cluster.rotate_keys(0);
    cluster.reverse_blocks(3);
    cluster.disks[SUBJECT] = survivor_disk;
    cluster.configs[SUBJECT].restarts = Default::default();
    cluster.requests.clear();
    cluster.rejoin_subject();
    cluster.assert_complete_history();
    let history = cluster.get_store(SUBJECT).restart_history();
    assert_eq!((history.records().len(), history.signer_epoch().0), (2, 1));
    assert_eq!(cluster.requests[0].1, Request::Restarts);
}

/// The reversed batch's guard states length 1 at a height that the new chain has not reached. On the
/// new chain, the repeated payment gives the log that length.
#[test]
fn batch_of_a_reversed_chain_pays_no_reference_twice() {
    let mut cluster = Cluster::new(4);
    let mut reversed_batch = None;
    cluster.reverse_changes(Cluster::get_now, |cluster| {
        pay_reference(cluster, 1, 0);
        cluster.finalize_blocks(20);
        reversed_batch = Some(pay_reference(cluster, 2, 1));
    });
    cluster.finalize_blocks(1);
    pay_reference(&mut cluster, 2, 0);
    let (batch, now) = (reversed_batch.unwrap(), cluster.get_now());
    let result = cluster.nodes[3].as_mut().unwrap().submit_batch(now, &batch);
    cluster.finalize_blocks(5);
    let log = cluster
        .get_reference()
        .ledger
        .get_state()
        .get_reference_log(PAYER);
    assert_eq!(log.end.reference_count, 1, "the reference is paid twice");
    assert!(matches!(
        result,
        Err(SubmitError::Invalid(BatchError::Expired { .. }))
    ));
}

const PAYER: ParticipantId = ParticipantId(0);

/// Pays the reference with the number `reference`, under a guard of the current height.
fn pay_reference(cluster: &mut Cluster, reference: u32, reference_count: u64) -> Batch {
    let transfers = vec![Transfer {
        reference: Some(format!("{reference:032}").parse().unwrap()),
        ..build_transfer(1, 15, 1)
    }];
    let height = cluster.get_reference().ledger.get_finalized_height();
    let guard = Guard {
        height,
        reference_count,
    };
    let (id, content) = (
        cluster.create_batch_id(),
        BatchContent::GuardedTransfers { guard, transfers },
    );
    let batch = cluster.network.sign_batch(PAYER, id, &content);
    cluster.submit_batch(&batch);
    cluster.wait_until(|cluster| {
        let log = cluster
            .get_reference()
            .ledger
            .get_state()
            .get_reference_log(PAYER);
        log.end.reference_count > reference_count
    });
    batch
}

/// Restarts validator 1 in another incarnation, and checks that the subject keeps its own.
fn assert_history_is_refused(mut cluster: Cluster, history: RestartHistory) {
    let incarnation = cluster.incarnations[SUBJECT];
    cluster.crash_node(1);
    cluster.disks[1] = MemoryFileSystem::new();
    cluster.configs[1].restarts.history = history;
    cluster.start_node(1);
    cluster.requests.clear();
    cluster.wait_until(|cluster| {
        let requests = cluster.requests.iter();
        requests
            .filter(|&&sent| sent == (1, Request::Restarts))
            .count()
            == 2
            || cluster.incarnations[SUBJECT] != incarnation
    });
    assert_eq!(cluster.incarnations[SUBJECT], incarnation);
    assert!(cluster.get_services(SUBJECT).is_serving());
}

/// Returns a first restart at height 2, which the validators of genesis have signed.
fn build_early_restart(cluster: &Cluster) -> RestartHistory {
    let header = Header {
        height: Height(2),
        ..Header::default()
    };
    let history = RestartHistory::default();
    let validators = cluster.configs[SUBJECT].genesis.validator_set();
    certify_restart(
        &history,
        build_restart_record(&history, &header),
        validators,
    )
}

#[test]
fn record_of_retired_keys_reverses_nothing() {
    let mut cluster = Cluster::new(4);
    (0..2).for_each(|id| cluster.rotate_keys(id));
    let history = build_early_restart(&cluster);
    assert_history_is_refused(cluster, history);
}

#[test]
fn peers_that_never_answer_do_not_delay_the_adoption_of_a_record() {
    for honest_peer in 1..4 {
        let mut cluster = Cluster::new(4);
        cluster.reverse_blocks(3);
        cluster.response_filter =
            Box::new(move |peer, _| (peer == honest_peer).then_some(Duration::ZERO));
        cluster.start_node(SUBJECT);
        let duration =
            cluster.wait_until(|cluster| cluster.incarnations[SUBJECT] != Incarnation::FIRST);
        assert!(duration < cluster.configs[SUBJECT].sync.request_timeout);
    }
}

#[test]
fn peer_that_conceals_a_restart_causes_no_exit_for_a_fork() {
    let mut cluster = Cluster::new(4);
    cluster.reverse_blocks(20);
    cluster.finalize_blocks(4);
    cluster.get_store(1).flush().unwrap();
    (1..4).for_each(|index| cluster.crash_node(index));
    cluster.disks[1]
        .remove_file("blocks/restart-history")
        .unwrap();
    cluster.configs[1].restarts = Default::default();
    // An honest peer would suspend the subject for its reversed finalization.
    cluster.is_subject_silent = true;
    [1, SUBJECT]
        .into_iter()
        .for_each(|index| cluster.start_node(index));
    let deadline = cluster.elapsed + Duration::from_secs(30);
    cluster.wait_until(|cluster| cluster.fork.is_some() || cluster.elapsed > deadline);
    assert!(cluster.fork.is_none() && cluster.get_services(SUBJECT).has_fork_evidence());
    cluster.is_subject_silent = false;
    [2, 3]
        .into_iter()
        .for_each(|index| cluster.start_node(index));
    cluster.wait_until(|cluster| cluster.incarnations[SUBJECT] != Incarnation::FIRST);
    cluster.assert_complete_history();
}

#[test]
fn competing_record_reverses_nothing() {
    let mut cluster = Cluster::new(4);
    cluster.reverse_blocks(3);
    cluster.rejoin_subject();
    assert_ne!(cluster.incarnations[SUBJECT], Incarnation::FIRST);
    let history = build_early_restart(&cluster);
    assert_history_is_refused(cluster, history);
}

#[test]
fn restored_backup_from_before_a_restart_rejoins_without_the_header() {
    assert_ancestor_tip_rejoins(remove_wal, false);
}

#[test]
fn restored_backup_rejoins_after_process_restarts_during_catch_up() {
    assert_ancestor_tip_rejoins(remove_wal, true);
}

#[test]
fn intact_disk_from_before_a_restart_rejoins_without_the_header() {
    assert_ancestor_tip_rejoins(|_| {}, false);
}

/// Starts the subject on a copy of its disk from before a restart, after `prepare_disk`. With
/// `should_crash`, it crashes after ever longer runs until one has installed a snapshot.
fn assert_ancestor_tip_rejoins(prepare_disk: fn(&MemoryFileSystem), should_crash: bool) {
    let mut cluster = Cluster::new(4);
    cluster.finalize_blocks(20);
    let tip_height = cluster.get_store(SUBJECT).flush().unwrap().height;
    let backup = cluster.disks[SUBJECT].deep_copy();
    prepare_disk(&backup);
    cluster.finalize_blocks(4);
    cluster.reverse_blocks(6);
    cluster.finalize_blocks(60);
    cluster.response_filter = Box::new(|_, response| {
        let end_height = Height(60);
        if let Response::Range { items, .. } = response
            && Reader::new(items[0].clone())
                .read::<Header>()
                .unwrap()
                .height
                < end_height
        {
            *response = Response::Missing { end_height };
        }
        Some(Duration::ZERO)
    });
    cluster.disks[SUBJECT] = backup;
    let mut block_count = 1;
    while should_crash && cluster.installed_snapshot_count == 0 {
        assert!(
            block_count <= 128,
            "a restarted process installs no snapshot"
        );
        cluster.start_node(SUBJECT);
        cluster.finalize_blocks(block_count);
        cluster.crash_node(SUBJECT);
        block_count *= 2;
    }
    cluster.start_node(SUBJECT);
    cluster.finalize_blocks(75);
    assert_ne!(
        cluster.installed_snapshot_count, 0,
        "a validator whose tip is an ancestor installed no snapshot"
    );
    assert!(should_crash || cluster.installed_snapshot_count == 1);
    assert!(cluster.get_services(SUBJECT).is_serving());
    // No later certificate can prove the blocks below the missing headers.
    let lookup = cluster
        .get_store(SUBJECT)
        .find_permanent_finalization(tip_height);
    let finalization = lookup.unwrap().into_option().unwrap();
    assert_eq!(finalization.header.height, tip_height);
}

/// After a restart at `get_restart_time` that reverses over 100 terms, the subject joins the new
/// chain. While finality is stalled, a peer answers its probe with a reversed finalization.
fn assert_reversed_finalization_is_refused(get_restart_time: fn(&Cluster) -> Now) {
    let mut cluster = Cluster::new(4);
    cluster.finalize_blocks(4);
    cluster.reverse_blocks_with_clock(6, get_restart_time);
    let config = &cluster.configs[SUBJECT];
    let disk = Arc::new(cluster.disks[SUBJECT].clone());
    let store = BlockStore::open(disk, &config.genesis, config.block_store).unwrap();
    // This stands for a reversed chain that had run for 200 terms.
    let (validators, mut header) = (config.genesis.validator_set(), store.get_tip());
    header.view = TermLayout::new(validators).get_first_view(Term(200));
    let reversed = certify_header(validators, &header);
    cluster.finalize_blocks(20);
    cluster.disks[SUBJECT] = MemoryFileSystem::new();
    cluster.rejoin_subject();
    cluster.wait_for_backfill();
    assert_finalization_is_refused(cluster, reversed.to_bytes());
}

/// Validator 1, the subject's only running peer, answers with the encoded finalization `reversed`.
fn assert_finalization_is_refused(mut cluster: Cluster, reversed: Vec<u8>) {
    [2, 3]
        .into_iter()
        .for_each(|index| cluster.crash_node(index));
    cluster.false_claimants = vec![1];
    cluster.response_filter = Box::new(move |peer, response| {
        if let (1, Response::Finalization(bytes)) = (peer, response) {
            *bytes = reversed.clone().into();
        }
        Some(Duration::ZERO)
    });
    cluster.wait_until(|cluster| cluster.fork.is_some() || cluster.suspended_peers.contains(&1));
    assert!(
        cluster.fork.is_none(),
        "a reversed finalization stopped an honest validator"
    );
}

#[test]
fn reversed_finalization_from_a_faulty_peer_stops_no_validator() {
    assert_reversed_finalization_is_refused(Cluster::get_now);
}

/// Release 0.3.0 skips only 100 terms, as reports with the genesis time do.
#[test]
fn reversed_finalization_above_a_small_view_gap_stops_no_validator() {
    assert_reversed_finalization_is_refused(|cluster| Now {
        unix_ms: cluster.configs[SUBJECT].genesis.fields().timestamp_ms,
        ..cluster.get_now()
    });
}

/// Returns a cluster whose stopped subject has 40 reversed blocks. As after a restart by
/// release 0.4.0, no validator has the record.
fn build_cluster_without_record() -> Cluster {
    let mut cluster = Cluster::new(4);
    cluster.finalize_blocks(4);
    cluster.reverse_blocks(40);
    cluster.finalize_blocks(2);
    for index in 1..4 {
        cluster.crash_node(index);
    }
    for index in 1..4 {
        cluster.disks[index]
            .remove_file("blocks/restart-history")
            .unwrap();
        cluster.configs[index].restarts = Default::default();
        cluster.start_node(index);
    }
    cluster
}

#[test]
fn finalization_that_a_restart_without_a_record_reversed_stops_no_signer() {
    for is_reversed_chain_longer in [false, true] {
        let mut cluster = build_cluster_without_record();
        let config = &cluster.configs[SUBJECT];
        let disk = Arc::new(cluster.disks[SUBJECT].clone());
        let store = BlockStore::open(disk, &config.genesis, config.block_store).unwrap();
        let reversed = store.get_latest_finalization().unwrap();
        drop(store);
        cluster.finalize_blocks(if is_reversed_chain_longer { 0 } else { 50 });
        cluster.disks[SUBJECT] = MemoryFileSystem::new();
        cluster.rejoin_subject();
        cluster.wait_for_backfill();
        let tip_height = cluster.get_store(SUBJECT).get_tip().height;
        assert_eq!(
            reversed.header.height > tip_height,
            is_reversed_chain_longer
        );
        assert_finalization_is_refused(cluster, reversed.to_bytes());
    }
}

#[test]
#[should_panic(expected = "the survivor stops for a fork")]
fn survivor_rejoins_after_a_restart_without_a_record() {
    let mut cluster = build_cluster_without_record();
    cluster.finalize_blocks(50);
    cluster.start_node(SUBJECT);
    cluster.wait_until(|cluster| cluster.fork.is_some() || cluster.has_subject_rejoined());
    assert!(cluster.fork.is_none(), "the survivor stops for a fork");
}
