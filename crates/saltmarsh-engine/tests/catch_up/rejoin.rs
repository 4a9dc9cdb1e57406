//! Rejoining with honest peers.

use std::time::Duration;

use saltmarsh_engine::Task;
use saltmarsh_engine::sync::{Request, Response, SyncMessage, SyncPhase, Synchronizer};
use saltmarsh_storage::MemoryFileSystem;
use saltmarsh_types::{Epoch, Height};

use crate::cluster::{CHECKPOINT_INTERVAL_BLOCKS, Cluster, SUBJECT};

#[test]
fn healthy_network_sends_no_sync_message() {
    let mut cluster = Cluster::new(4);
    cluster.finalize_blocks(60);
    assert_eq!(cluster.sync_message_count, 0);
}

#[test]
fn short_outage_is_replayed_from_several_peers_with_one_certificate() {
    let mut cluster = Cluster::new(4);
    cluster.stop_subject_for(28);
    assert!(cluster.rejoin_subject() < Duration::from_secs(2));
    cluster.assert_complete_history();
    assert_eq!(cluster.installed_snapshot_count, 0);
    let (ranges, others): (Vec<_>, Vec<_>) = cluster
        .requests
        .into_iter()
        .partition(|(_, request)| matches!(request, Request::Range(_)));
    assert!((1..4).all(|peer| ranges.iter().any(|&(recipient, _)| recipient == peer)));
    assert!(
        matches!(others[..], [(_, Request::Finalization { .. })]),
        "{others:?}"
    );
}

#[test]
fn snapshot_is_installed_at_every_offset_within_a_checkpoint_interval() {
    for offset in 0..CHECKPOINT_INTERVAL_BLOCKS {
        let mut cluster = Cluster::new(4);
        cluster.stop_subject_for(52 + offset);
        if offset % 2 == 0 {
            cluster.disks[SUBJECT] = MemoryFileSystem::new();
        }
        let duration = cluster.rejoin_subject();
        assert!(
            duration < Duration::from_secs(4),
            "{duration:?} at offset {offset}"
        );
        assert_eq!(cluster.installed_snapshot_count, 1);
        cluster.assert_complete_history();
        assert_eq!(cluster.suspended_peers, [0; 0]);
    }
}

#[test]
fn missed_epochs_are_followed_by_replay_and_by_snapshot() {
    for (threshold, expected_snapshot_count) in [(u64::MAX, 0), (16, 1)] {
        let mut cluster = Cluster::with_config(4, |_, config| {
            config.sync.snapshot_threshold_blocks = threshold
        });
        cluster.stop_subject_for(5);
        for (id, block_count) in [(1, 20), (2, 0), (0, 21), (3, 2)] {
            cluster.rotate_keys(id);
            cluster.finalize_blocks(block_count);
        }
        assert!(cluster.rejoin_subject() < Duration::from_secs(3));
        cluster.assert_complete_history();
        assert_eq!(cluster.installed_snapshot_count, expected_snapshot_count);
        let store = cluster.get_store(SUBJECT);
        assert_eq!(store.get_tip().epoch, Epoch(4));
        for epoch in (0..4).map(Epoch) {
            let validators = store
                .get_validator_set(epoch)
                .unwrap()
                .into_option()
                .unwrap();
            let finalization = store
                .get_epoch_finalization(epoch)
                .unwrap()
                .into_option()
                .unwrap();
            finalization.verify(&validators).unwrap();
        }
    }
}

#[test]
fn interrupted_snapshot_download_keeps_its_chunks() {
    let mut cluster = Cluster::with_config(4, |_, config| config.sync.max_window_size = 1);
    cluster.stop_subject_for(52);
    cluster.start_node(SUBJECT);
    cluster.wait_until(|cluster| cluster.get_progress().stored_chunk_count == 1);
    let progress = cluster.get_progress();
    assert_eq!(progress.phase, SyncPhase::Snapshot);
    assert!(progress.chunk_count > 1 && progress.target_height.is_some());
    cluster.crash_node(SUBJECT);
    cluster.requests.clear();
    cluster.rejoin_subject();
    assert_eq!(cluster.installed_snapshot_count, 1);
    assert!(
        !cluster
            .requests
            .iter()
            .any(|(_, request)| matches!(request, Request::Chunk { index: 0, .. }))
    );
}

#[test]
fn power_loss_in_every_phase_loses_no_history() {
    let mut interrupted_phases = Vec::new();
    for operation_count in (0..).step_by(7) {
        let mut cluster = Cluster::new(4);
        cluster.stop_subject_for(3);
        cluster.rotate_keys(1);
        cluster.finalize_blocks(52);
        cluster.start_node(SUBJECT);
        cluster.disks[SUBJECT].fail_after(operation_count);
        let phase = std::cell::Cell::new(SyncPhase::Idle);
        cluster.wait_until(|cluster| {
            cluster.nodes[SUBJECT].is_none()
                || (phase.replace(cluster.get_progress().phase), phase.get())
                    == (SyncPhase::Backfill, SyncPhase::Idle)
        });
        if cluster.nodes[SUBJECT].is_some() {
            break;
        }
        interrupted_phases.push(phase.get());
        cluster.rejoin_subject();
        cluster.assert_complete_history();
        assert!(cluster.get_reference().evidence.list_evidence().is_empty());
    }
    for phase in [SyncPhase::Snapshot, SyncPhase::Blocks, SyncPhase::Backfill] {
        assert!(
            interrupted_phases.contains(&phase),
            "{interrupted_phases:?}"
        );
    }
}

#[test]
fn response_from_before_a_restart_is_ignored_without_a_penalty() {
    let mut cluster = Cluster::new(4);
    cluster.response_filter = Box::new(|_, _| Some(Duration::from_millis(600)));
    cluster.stop_subject_for(25);
    cluster.start_node(SUBJECT);
    cluster.wait_until(|cluster| matches!(cluster.requests.last(), Some((_, Request::Range(_)))));
    let message_count = cluster.sync_message_count;
    cluster.wait_until(|cluster| cluster.sync_message_count > message_count);
    cluster.crash_node(SUBJECT);
    cluster.rejoin_subject();
    assert_eq!(cluster.suspended_peers, [0; 0]);
}

#[test]
fn lost_range_responses_delay_the_rejoin_by_less_than_2_s() {
    let mut cluster = Cluster::new(4);
    cluster.stop_subject_for(25);
    cluster.response_filter = Box::new(|_, response| {
        (!matches!(response, Response::Range { .. })).then_some(Duration::ZERO)
    });
    cluster.start_node(SUBJECT);
    cluster.wait_until(|cluster| {
        (1..4).all(|peer| {
            let mut requests = cluster.requests.iter();
            requests.any(|sent| sent.0 == peer && matches!(sent.1, Request::Range(_)))
        })
    });
    cluster.finalize_blocks(1);
    cluster.response_filter = Box::new(|_, _| Some(Duration::ZERO));
    let duration = cluster.wait_until(Cluster::has_subject_rejoined);
    assert!(duration < Duration::from_secs(2), "{duration:?}");
}

#[test]
fn responses_that_take_8_s_are_used_despite_retransmissions() {
    let mut cluster = Cluster::new(4);
    cluster.stop_subject_for(25);
    // Without a quorum, the chain waits for the subject.
    cluster.crash_node(1);
    cluster.response_filter = Box::new(|_, _| Some(Duration::from_secs(8)));
    cluster.rejoin_subject();
    assert!(cluster.get_progress().downloaded_bytes > 0);
    assert_eq!(cluster.suspended_peers, [0; 0]);
}

#[test]
fn request_fails_if_it_is_unsent_but_not_if_a_response_to_its_peer_is() {
    let mut cluster = Cluster::new(4);
    cluster.stop_subject_for(25);
    cluster.start_node(SUBJECT);
    cluster.wait_until(|cluster| !cluster.requests.is_empty());
    let (config, mut now) = (&cluster.configs[SUBJECT], cluster.get_now());
    let services = cluster.get_services(SUBJECT).clone();
    let mut synchronizer = Synchronizer::new(config, services, 0, now);
    synchronizer.step(now).unwrap();
    now.monotonic += config.sync.lag_timeout;
    let sent = synchronizer.step(now).unwrap().messages.remove(0);

    let refusal = SyncMessage::Response {
        id: 1,
        response: Response::Unavailable,
    };
    for (unsent, expects_retransmission) in [(&refusal, true), (&sent.1, false)] {
        synchronizer.handle_unsent_message(now, sent.0, unsent);
        now.monotonic += config.sync.retransmission_interval;
        let messages = synchronizer.step(now).unwrap().messages;
        assert_eq!(messages.contains(&sent), expects_retransmission);
    }
}

#[test]
fn pruned_blocks_of_an_epoch_without_a_checkpoint_cause_no_stall() {
    let mut cluster = Cluster::with_config(4, |index, config| {
        config.archiver.max_payload_bytes = (index != SUBJECT).then_some(0);
        config.sync.snapshot_threshold_blocks = u64::MAX;
    });
    cluster.stop_subject_for(3);
    cluster.rotate_keys(1);
    cluster.finalize_blocks(70);
    let duration = cluster.rejoin_subject();
    assert!(duration < Duration::from_secs(2), "{duration:?}");
    assert_eq!(cluster.installed_snapshot_count, 1);
}

#[test]
fn stalled_validator_follows_the_epochs_of_a_single_peer_without_a_lag_timeout() {
    let mut cluster = Cluster::new(4);
    cluster.stop_subject_for(1);
    (0..4).for_each(|id| cluster.rotate_keys(id));
    (1..4).for_each(|index| cluster.crash_node(index));
    cluster.start_node(SUBJECT);
    let lag_timeout = cluster.configs[SUBJECT].sync.lag_timeout;
    let stalled_at = cluster.elapsed + lag_timeout;
    cluster.wait_until(|cluster| cluster.elapsed >= stalled_at);

    cluster.start_node(3);
    let tip = cluster.get_store(SUBJECT).get_tip();
    let duration = cluster.wait_until(|cluster| {
        let validators = cluster.get_store(SUBJECT).get_validator_set(Epoch(4));
        validators.unwrap().is_available()
    });
    assert!(duration < lag_timeout, "{duration:?}");

    // The blocks wait for a quorum, which rules out a restart.
    let resumed_at = cluster.elapsed + lag_timeout;
    cluster.wait_until(|cluster| cluster.elapsed >= resumed_at);
    assert_eq!(cluster.get_store(SUBJECT).get_tip(), tip);
    cluster.start_node(2);
    let duration =
        cluster.wait_until(|cluster| cluster.get_store(SUBJECT).get_tip().epoch == Epoch(4));
    assert!(duration < lag_timeout, "{duration:?}");
}

#[test]
fn import_follows_the_finalizations_that_wait_for_a_sync() {
    let mut cluster = Cluster::new(4);
    cluster.wait_until(Cluster::has_subject_rejoined);
    let stalled_height = cluster.get_store(SUBJECT).get_tip().height;
    let subject = cluster.nodes[SUBJECT].as_mut().unwrap();
    subject.set_sync_overlap(true);
    cluster.stalled_tasks = vec![Task::Log, Task::Sync];
    cluster.finalize_blocks(3);
    assert_eq!(cluster.get_store(SUBJECT).get_tip().height, stalled_height);
    let mut subject = cluster.nodes[SUBJECT].take().unwrap();
    cluster.finalize_blocks(3);

    let store = &cluster.get_reference().block_store;
    let finalization = store.get_latest_finalization().unwrap();
    let last_height = finalization.header.height;
    let get_block = |height| {
        store
            .get_block(Height(height))
            .unwrap()
            .into_option()
            .unwrap()
    };
    let blocks = Vec::from_iter((stalled_height.0 + 1..=last_height.0).map(get_block));
    let validator = &mut subject.components_mut().validator;
    assert!(validator.has_withheld_effects());
    validator
        .import_blocks(cluster.get_now(), &blocks, Some(finalization))
        .unwrap();
    cluster.nodes[SUBJECT] = Some(subject);
    assert_eq!(cluster.get_store(SUBJECT).get_tip().height, last_height);

    cluster.stalled_tasks.clear();
    cluster.finalize_blocks(3);
    cluster.assert_complete_history();
}
