//! Scripted reproductions of defects that seeded runs found.

use std::rc::Rc;
use std::time::Duration;

use saltmarsh_consensus::{Body, Message, Term, TermLayout, VoteHistory};
use saltmarsh_engine::Activity;
use saltmarsh_engine::sync::{Request, SyncConfig, SyncMessage};
use saltmarsh_sim::{Cluster, ClusterConfig, FilterAction, Lane, LinkState, Payload};
use saltmarsh_storage::FileSystem;
use saltmarsh_types::testing::{
    build_batch_id, build_key_rotation, build_membership_change, build_transfer,
};
use saltmarsh_types::{Height, ValidatorChange, ValidatorId, View, VoteKind};

const TIMEOUT: Duration = Duration::from_secs(20);

/// Returns a configuration of four validators that prune as early as they may.
fn build_pruning_config(interval_blocks: u64, delay_blocks: u64) -> ClusterConfig {
    let mut config = ClusterConfig::new(4);
    config.genesis.parameters.checkpoint_interval_blocks = interval_blocks;
    config.genesis.parameters.checkpoint_delay_blocks = delay_blocks;
    config.configure_engine = Rc::new(|engine| {
        engine.archiver.max_payload_bytes = Some(0);
        engine.block_store.segment_block_count = 1;
    });
    config
}

/// Runs nodes 0 to 2 up to `height` with nonempty blocks. Node 3 is never started.
fn run_without_last_node(config: ClusterConfig, height: u64) -> Cluster {
    let mut cluster = Cluster::new(config);
    (0..3).for_each(|node| cluster.start_node(node));
    for height in (0..=height).map(Height) {
        cluster.wait_for_height(TIMEOUT, &[0, 1, 2], height);
        let batch = cluster.build_batch(vec![build_transfer(0, 1, 1)]);
        cluster.submit_batch(0, &batch).unwrap().unwrap();
    }
    cluster
}

/// Submits `change` to node 0, and runs until the first node has finalized it.
fn finalize_change(cluster: &mut Cluster, change: &ValidatorChange) {
    let batch = change
        .build_batch(build_batch_id(cluster.get_true_unix_ms(), 0))
        .unwrap();
    cluster.submit_batch(0, &batch).unwrap().unwrap();
    cluster.wait_until(TIMEOUT, |cluster| {
        cluster.chain().find_batch(&batch.key()).is_some()
    });
}

fn has_finalize_signature(payload: &Payload) -> bool {
    let vote = match payload.get_body() {
        Some(Body::Signatures(signatures)) => Some(signatures.vote),
        _ => payload.get_vote().map(|signed| signed.vote),
    };
    vote.is_some_and(|vote| vote.kind == VoteKind::Finalize)
}

#[test]
fn payloads_are_retained_until_a_final_header_certifies_the_snapshot() {
    let mut cluster = run_without_last_node(build_pruning_config(8, 4), 9);
    cluster.kill_node(2);
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(
        cluster.get_services(0).unwrap().snapshots.list_heights(),
        [Height(8)]
    );
    cluster.start_node(3);
    cluster.wait_for_height(TIMEOUT, &[0, 1, 3], Height(11));
}

#[test]
fn catch_up_follows_snapshots_that_peers_replace_within_the_stall_timeout() {
    let mut config = build_pruning_config(8, 8);
    config.genesis.parameters.block_interval_ms = 100;
    let mut cluster = run_without_last_node(config, 40);
    let filter = cluster.add_filter(|envelope| match envelope.payload.decode_sync_message() {
        Some(SyncMessage::Request {
            request: Request::Manifest(_),
            ..
        }) => FilterAction::Delay(Duration::from_secs(3)),
        _ => FilterAction::Deliver,
    });
    cluster.start_node(3);
    cluster.run_for(Duration::from_secs(50));
    assert_eq!(cluster.get_served_height(3), None);
    cluster.remove_filter(filter);
    cluster.wait_for_height(TIMEOUT, &[3], Height(40));
}

#[test]
fn blocks_after_a_snapshot_are_requested_without_the_pruned_ones_before_it() {
    let mut config = build_pruning_config(8, 2);
    let enable_pruning = config.configure_engine.clone();
    config.configure_engine = Rc::new(move |engine| {
        enable_pruning(engine);
        engine.sync = SyncConfig::default();
    });
    let mut cluster = run_without_last_node(config, 30);
    cluster.kill_node(2);
    cluster.run_for(Duration::from_secs(3));
    cluster.start_node(3);
    cluster.wait_for_height(TIMEOUT, &[0, 1, 3], Height(32));
    assert_eq!(cluster.coverage().get_count("path/snapshot_import"), 1);
}

#[test]
fn snapshot_is_written_again_if_an_abandoned_download_removes_its_chunks() {
    let mut cluster = Cluster::start_default(4);
    let (snapshots, height) = (
        cluster.get_services(0).unwrap().snapshots.clone(),
        Height(8),
    );
    snapshots.begin_download(height, &[]).unwrap();
    cluster.wait_until(TIMEOUT, |_| {
        snapshots.read_chunk(height, 0).unwrap().is_some()
    });
    snapshots.begin_download(Height(16), &[]).unwrap();
    assert_eq!(snapshots.read_chunk(height, 0).unwrap(), None);
    cluster.wait_until(TIMEOUT, |_| snapshots.list_heights() == [height]);
}

#[test]
fn removed_validator_supplies_the_finalization_that_only_it_holds() {
    let mut cluster = run_without_last_node(ClusterConfig::new(4), 1);
    let filter = cluster.add_filter(|envelope| match envelope.payload.get_vote() {
        Some(signed) if envelope.sender == 2 && signed.vote.kind == VoteKind::Finalize => {
            FilterAction::Drop
        }
        _ => FilterAction::Deliver,
    });
    let change = build_membership_change(
        cluster.test_network().validators(),
        &[ValidatorId(2)],
        1,
        None,
    );
    finalize_change(&mut cluster, &change);
    cluster.remove_filter(filter);
    let added_node = cluster.add_node(ValidatorId(4));
    cluster.start_node(added_node);
    cluster.wait_for_height(
        TIMEOUT,
        &[0, 1, added_node],
        cluster.chain().get_height().next(),
    );
}

#[test]
fn wal_records_are_released_after_a_flush_that_the_archiver_did_not_start() {
    let mut config = ClusterConfig::new(4);
    // The archiver also flushes before it commits a snapshot.
    config.genesis.parameters.checkpoint_interval_blocks = 1024;
    config.configure_engine =
        Rc::new(|engine| engine.archiver.flush_interval = Duration::from_secs(3600));
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    let store = cluster.get_services(0).unwrap().block_store.clone();
    for height in (1..=60).map(Height) {
        cluster.wait_for_height(TIMEOUT, &[0], height);
        // Each backfilled range causes such a flush.
        store.flush().unwrap();
    }
    let size_bytes = cluster.get_validator(0).unwrap().get_wal_size_bytes();
    let limit = 4 * cluster.get_engine_config(0).wal.file_size_bytes;
    assert!(
        size_bytes <= limit,
        "the WAL has {size_bytes} bytes; the limit is {limit}"
    );
}

#[test]
fn peer_that_claims_a_low_height_does_not_block_backfill() {
    let mut config = build_pruning_config(8, 2);
    let enable_pruning = config.configure_engine.clone();
    config.configure_engine = Rc::new(move |engine| {
        if engine.own_id != ValidatorId(3) {
            enable_pruning(engine);
        }
    });
    let mut cluster = run_without_last_node(config, 30);
    cluster.mark_byzantine(2);
    cluster.add_filter(|envelope| match envelope.payload.message.clone() {
        Some(mut message) if envelope.sender == 2 => {
            message.status.finalized_height = Height(0);
            FilterAction::Replace(Payload::from_message(message))
        }
        _ => FilterAction::Deliver,
    });
    cluster.start_node(3);
    cluster.wait_for_height(TIMEOUT, &[3], Height(30));
    let store = cluster.get_services(3).unwrap().block_store.clone();
    cluster.wait_until(TIMEOUT, |_| store.list_missing_ranges().is_empty());
}

#[test]
fn votes_of_a_later_epoch_are_replayed_after_the_loss_of_the_block_store() {
    let mut config = ClusterConfig::new(1);
    config.configure_engine = Rc::new(|engine| engine.wal.file_size_bytes = 1 << 20);
    let mut cluster = Cluster::new(config);
    cluster.start_node(0);
    cluster.wait_for_height(TIMEOUT, &[0], Height(1));
    let change = build_key_rotation(cluster.test_network().validators(), ValidatorId(0), 1);
    finalize_change(&mut cluster, &change);
    cluster.wait_for_height(TIMEOUT, &[0], Height(4));
    cluster.kill_node(0);
    cluster.damage_disk(0, |disk| {
        for (path, _) in disk
            .list_files()
            .iter()
            .filter(|file| !file.0.starts_with("wal/"))
        {
            disk.remove_file(path).unwrap();
        }
    });
    cluster.start_node(0);
    cluster.wait_for_height(TIMEOUT, &[0], Height(5));
}

#[test]
fn first_leader_of_an_epoch_is_not_skipped_for_entering_it_last() {
    for slow_node in 0..4 {
        let mut cluster = Cluster::start_default(4);
        cluster.wait_for_height(TIMEOUT, &[0, 1, 2, 3], Height(2));
        for peer in (0..4).filter(|&peer| peer != slow_node) {
            cluster.set_link_delay(slow_node, peer, Duration::from_millis(50));
        }
        let change = build_key_rotation(cluster.test_network().validators(), ValidatorId(0), 1);
        finalize_change(&mut cluster, &change);
        cluster.run_for(Duration::from_secs(2));
        for node in 0..4 {
            let votes = cluster.list_votes(node).filter(|vote| vote.epoch.0 == 1);
            let kinds: Vec<_> = votes.map(|vote| vote.kind).collect();
            assert!(
                kinds.contains(&VoteKind::Finalize) && !kinds.contains(&VoteKind::Nullify),
                "{kinds:?}"
            );
        }
    }
}

#[test]
fn restart_writes_the_certified_snapshot_below_a_later_checkpoint() {
    let mut config = ClusterConfig::new(1);
    config.genesis.parameters.checkpoint_delay_blocks = 8;
    let mut cluster = Cluster::new(config);
    cluster.start_node(0);
    cluster.wait_for_height(TIMEOUT, &[0], Height(20));
    cluster
        .get_services(0)
        .unwrap()
        .block_store
        .flush()
        .unwrap();
    let snapshots = cluster.get_services(0).unwrap().snapshots.clone();
    let heights = [Height(8), Height(16)];
    heights
        .into_iter()
        .for_each(|height| snapshots.remove_snapshot(height).unwrap());
    cluster.kill_node(0);
    cluster.start_node(0);
    cluster.wait_until(TIMEOUT, |cluster| {
        cluster.get_services(0).unwrap().snapshots.list_heights() == heights
    });
}

#[test]
fn recovery_that_ends_with_an_imported_removal_is_durable() {
    let mut cluster = run_without_last_node(ClusterConfig::new(4), 1);
    cluster.wipe_disk(3);
    cluster.start_node(3);
    cluster.run_for(Duration::from_millis(600));
    cluster.partition_nodes(&[3], LinkState::Disconnected);
    // R4 needs a block more than 2W views later.
    cluster.wait_for_height(TIMEOUT, &[0], Height(24));
    let change = build_membership_change(
        cluster.test_network().validators(),
        &[ValidatorId(3)],
        0,
        None,
    );
    finalize_change(&mut cluster, &change);
    cluster.heal_network();
    let get_history = |cluster: &Cluster| cluster.get_validator(3).unwrap().vote_history();
    cluster.wait_until(TIMEOUT, |cluster| {
        get_history(cluster) == VoteHistory::Complete
    });
    cluster.run_for(Duration::ZERO);
    cluster.kill_node(3);
    cluster.start_node(3);
    assert_eq!(get_history(&cluster), VoteHistory::Unconfirmed);
}

#[test]
fn wal_stays_lost_until_the_epoch_of_its_forgotten_vote() {
    let mut cluster = Cluster::start_default(4);
    cluster.wait_for_height(TIMEOUT, &[0, 1, 2, 3], Height(2));
    // Only `node` obtains finalizations, so it enters epoch 1 alone. It proposes the first block there.
    let node = cluster.get_rotation_leader(Term(2));
    cluster.add_filter(move |envelope| {
        let is_sync = envelope.payload.decode_sync_message().is_some();
        if envelope.recipient != node && (is_sync || has_finalize_signature(&envelope.payload)) {
            FilterAction::Drop
        } else {
            FilterAction::Deliver
        }
    });
    let change = build_key_rotation(cluster.test_network().validators(), ValidatorId(0), 1);
    finalize_change(&mut cluster, &change);
    let list_views = |cluster: &Cluster, epoch| -> Vec<View> {
        let votes = cluster
            .list_votes(node)
            .filter(|vote| vote.epoch.0 == epoch);
        votes.map(|vote| vote.view).collect()
    };
    cluster.wait_until(TIMEOUT, |cluster| !list_views(cluster, 1).is_empty());
    let forgotten_views = [list_views(&cluster, 0), list_views(&cluster, 1)];

    cluster.wipe_disk(node);
    cluster.add_filter(|envelope| {
        if has_finalize_signature(&envelope.payload) {
            FilterAction::Drop
        } else {
            FilterAction::Deliver
        }
    });
    cluster.start_node(node);
    cluster.wait_until(TIMEOUT, |cluster| {
        list_views(cluster, 0) != forgotten_views[0]
    });
    // `node` also votes to finalize a repeated proposal, in a view above its abstention.
    cluster.run_for(Duration::from_secs(2));

    cluster.heal_network();
    cluster.wait_until(TIMEOUT, |cluster| {
        cluster.get_validator(node).unwrap().validators().epoch().0 == 1
    });
    assert_eq!(
        cluster.get_validator(node).unwrap().vote_history(),
        VoteHistory::Lost
    );
    cluster.wait_for_height(TIMEOUT, &[node], cluster.chain().get_height().next());
    cluster.wait_until(TIMEOUT, |cluster| {
        list_views(cluster, 1) != forgotten_views[1]
    });
    let first_new_view = list_views(&cluster, 1)[forgotten_views[1].len()];
    assert!(Some(&first_new_view) > forgotten_views[1].last());
}

#[test]
fn first_segment_that_is_lost_with_both_commits_is_repaired() {
    let mut cluster = run_without_last_node(ClusterConfig::new(4), 20);
    cluster.start_node(3);
    cluster.wait_for_height(TIMEOUT, &[3], Height(22));
    cluster.kill_node(0);
    cluster.damage_disk(0, |disk| {
        for path in [
            "blocks/commit-0",
            "blocks/commit-1",
            "segments/0000000000.segment",
        ] {
            disk.remove_file(path).unwrap();
        }
    });
    cluster.start_node(0);
    let store = cluster.get_services(0).unwrap().block_store.clone();
    cluster.wait_until(TIMEOUT, |_| {
        (1..20).all(|height| store.get_block(Height(height)).unwrap().is_available())
    });
}

#[test]
fn validator_that_starts_after_its_skipped_term_serves_from_the_next_block() {
    let mut config = ClusterConfig::new(4);
    config.genesis.parameters.block_interval_ms = 60_000;
    config.genesis.parameters.batch_ttl_ms = 600_000;
    let mut cluster = Cluster::new(config);
    let leader = cluster.get_rotation_leader(Term(1));
    let second_view = TermLayout::new(cluster.test_network().validators()).get_first_view(Term(2));
    for node in (0..4).filter(|&node| node != leader) {
        cluster.start_node(node);
    }
    // Term 1 times out, and term 2 has no block while the filter lasts.
    let filter_id = cluster.add_filter(|envelope| match envelope.payload.get_vote() {
        Some(signed) if signed.vote.kind == VoteKind::Notarize => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
    cluster.wait_until(4 * TIMEOUT, |cluster| {
        cluster.get_view((leader + 1) % 4) == Some(second_view)
    });
    cluster.start_node(leader);
    cluster.wait_until(TIMEOUT, |cluster| {
        cluster.get_validator(leader).unwrap().get_activity() == Activity::Voting
    });
    assert_eq!(cluster.get_view(leader), Some(second_view));
    cluster.run_for(Duration::from_millis(200));
    assert_eq!(cluster.get_served_height(leader), None);
    cluster.remove_filter(filter_id);
    cluster.wait_for_height(Duration::from_secs(2), &[leader], Height(1));
}

#[test]
fn late_responses_of_an_honest_peer_cause_no_suspension() {
    let mut cluster = Cluster::start_default(4);
    cluster.wait_for_height(TIMEOUT, &[0, 1, 2, 3], Height(2));
    // Node 3 sees only advertisements, and so keeps requesting certificates.
    cluster.add_filter(|envelope| match envelope.payload.get_body() {
        _ if envelope.recipient != 3 => FilterAction::Deliver,
        Some(Body::Signatures(_)) => FilterAction::Hold,
        Some(_) => FilterAction::Replace(Payload::from_message(Message {
            status: envelope.payload.message.as_ref().unwrap().status,
            body: Body::Status,
        })),
        None => FilterAction::Drop,
    });
    cluster.run_for(3 * TIMEOUT);
    cluster.heal_network();
    let responses = cluster.take_held_messages(|envelope| envelope.sender == 0);
    assert!(responses.len() > 100, "{}", responses.len());
    // The latest response comes first, so that no later one is useful.
    for envelope in responses.into_iter().rev() {
        cluster.deliver_envelope(envelope);
    }
    cluster.wait_for_height(TIMEOUT, &[3], cluster.chain().get_height());
}

#[test]
fn valid_block_becomes_final_after_its_uncertified_parent_was_discarded() {
    for block_count in 4..12 {
        let mut config = ClusterConfig::new(7);
        config.genesis.parameters.term_duration_ms = 100;
        config.message_delay = Duration::from_millis(100)..=Duration::from_millis(100);
        let mut cluster = Cluster::new(config);
        cluster.start_all_nodes();
        cluster.wait_for_height(TIMEOUT, &[6], Height(2));
        // Node 6 decodes blocks from f + 1 votes, but obtains no certificate.
        let filter_id = cluster.add_filter(|envelope| match envelope.payload.get_body() {
            _ if envelope.recipient != 6 => FilterAction::Deliver,
            Some(Body::Vote(_) | Body::Proposal(_)) if envelope.sender < 3 => FilterAction::Deliver,
            Some(Body::Shards { .. }) => FilterAction::Deliver,
            _ => FilterAction::Drop,
        });
        cluster.add_filter(|envelope| match envelope.payload.lane {
            Lane::Sync => FilterAction::Drop,
            _ => FilterAction::Deliver,
        });
        cluster.wait_for_height(TIMEOUT, &[0], Height(2 + block_count));
        cluster.remove_filter(filter_id);
        cluster.run_for(Duration::from_secs(2));
        cluster.heal_network();
        cluster.wait_for_height(TIMEOUT, &[6], cluster.chain().get_height());
    }
}

#[test]
fn lost_target_requests_are_repeated_before_the_request_timeout() {
    let mut cluster = run_without_last_node(ClusterConfig::new(4), 7);
    cluster.kill_node(2);
    let filter_id = cluster.add_filter(|envelope| match envelope.payload.decode_sync_message() {
        Some(_) => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
    cluster.start_node(3);
    cluster.run_for(Duration::from_secs(2));
    cluster.remove_filter(filter_id);
    cluster.wait_for_height(Duration::from_secs(4), &[3], Height(8));
}

#[test]
fn checkpoint_of_an_abandoned_chain_does_not_delay_a_lower_snapshot() {
    let mut config = build_pruning_config(4, 1);
    config.genesis.parameters.block_interval_ms = 50;
    config.genesis.parameters.view_timeout_ms = 3000;
    // Votes are held, so only a lottery entry carries the suspicion of a validator that nullifies at once.
    config.genesis.parameters.term_duration_ms = 60_000;
    let mut cluster = Cluster::new(config);
    // The first term's blocks, up to checkpoint 8, execute only after all have nullified it.
    let filter = cluster.add_filter(|envelope| match envelope.payload.get_body() {
        Some(Body::Vote(_) | Body::Signatures(_)) => FilterAction::Hold,
        _ => FilterAction::Deliver,
    });
    cluster.start_all_nodes();
    cluster.run_for(Duration::from_secs(6));
    cluster.release_held_messages(|envelope| {
        let vote = envelope.payload.get_vote();
        vote.is_some_and(|signed| signed.vote.kind == VoteKind::Notarize)
    });
    cluster.run_for(Duration::from_secs(1));
    cluster.remove_filter(filter);
    cluster.release_held_messages(|_| true);
    cluster.wait_for_height(TIMEOUT, &[0], Height(5));
    (1..4).for_each(|node| cluster.kill_node(node));
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(
        cluster.get_services(0).unwrap().snapshots.list_heights(),
        [Height(4)]
    );
}
