//! The coordinated restart (R6), on disks from schedules that real processes cannot reproduce.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_consensus::{Body, Message, Record, Status, TermLayout, VoteHistory};
use saltmarsh_engine::restart::{
    ReportStatus, RestartError, RestartVote, SignedReport, StoppedValidator,
};
use saltmarsh_engine::{Components, Destination, Engine, EngineError, Now, open_engine};
use saltmarsh_sim::{Cluster, ClusterConfig, FilterAction, remove_wal};
use saltmarsh_storage::{FileSystem, Lookup, MemoryFileSystem, Wal};
use saltmarsh_types::testing::{
    approve_proposal, build_batch_id, build_membership_change, build_transfer, certify_vote,
    sign_descriptor,
};
use saltmarsh_types::{
    Batch, DescriptorContext, Encode, Epoch, Header, Height, MembershipProposal, Parameters,
    ProtocolVersion, ValidatorId, View, Vote, VoteKind,
};

const TIMEOUT: Duration = Duration::from_secs(20);
const NOW: Now = Now {
    monotonic: Duration::ZERO,
    unix_ms: 0,
};

/// Four stopped validators. Nodes 2 and 3 are restored from backups, and only 3 saw `header` become final.
struct StoppedNetwork {
    cluster: Cluster,
    disks: Vec<MemoryFileSystem>,
    header: Header,
}

impl StoppedNetwork {
    fn new(build_batch: impl FnOnce(&mut Cluster) -> Batch) -> Self {
        let mut cluster = Cluster::start_default(4);
        cluster.wait_for_height(TIMEOUT, &[0, 1, 2, 3], Height(3));
        let backups = [2, 3].map(|node| cluster.copy_disk(node));
        let batch = build_batch(&mut cluster);
        cluster.add_filter(|envelope| match envelope.payload.get_vote() {
            Some(signed) if signed.vote.kind == VoteKind::Finalize && envelope.recipient != 3 => {
                FilterAction::Drop
            }
            _ => FilterAction::Deliver,
        });
        cluster.submit_batch(3, &batch).unwrap().unwrap();
        cluster.wait_until(TIMEOUT, |cluster| {
            cluster.chain().find_batch(&batch.key()).is_some()
        });
        let height = cluster.chain().find_batch(&batch.key()).unwrap();
        assert!((0..2).all(|node| cluster.get_served_height(node) < Some(height)));
        let disks: Vec<_> = (0..2)
            .map(|node| cluster.copy_disk(node))
            .chain(backups)
            .collect();
        disks[2..].iter().for_each(remove_wal);
        let network = Self {
            header: cluster.chain().get_block(height).header.clone(),
            cluster,
            disks,
        };
        network.announce_processes(&[2, 3], &[0, 1], 1);
        network
    }

    /// Starts `lost_nodes` with `nonce`, and delivers only their recovery requests to `intact_nodes`.
    fn announce_processes(&self, lost_nodes: &[usize], intact_nodes: &[usize], nonce: u128) {
        let open_node = |node: usize| {
            let disk = Arc::new(self.disks[node].clone());
            Components::open(self.cluster.get_engine_config(node), disk, nonce, 0, NOW).unwrap()
        };
        let (status, body) = (Status::default(), Body::RecoveryRequest { nonce });
        let request = Message { status, body }.to_bytes();
        for &lost_node in lost_nodes {
            open_node(lost_node);
            for mut recipient in intact_nodes.iter().map(|&node| open_node(node)) {
                let sender = self.cluster.get_id(lost_node);
                recipient
                    .validator
                    .handle_message(NOW, sender, request.clone().into());
                recipient.archiver.save_process_ids().unwrap();
            }
        }
    }

    fn with_removal(removed_id: ValidatorId) -> Self {
        Self::new(|cluster| {
            let change = build_membership_change(
                cluster.test_network().validators(),
                &[removed_id],
                1,
                None,
            );
            change
                .build_batch(build_batch_id(cluster.get_true_unix_ms(), 0))
                .unwrap()
        })
    }

    fn with_transfer() -> Self {
        Self::new(|cluster| cluster.build_batch(vec![build_transfer(0, 1, 1)]))
    }

    fn open_validator(&self, node: usize) -> StoppedValidator {
        StoppedValidator::open(
            self.cluster.get_engine_config(node).clone(),
            Arc::new(self.disks[node].clone()),
            NOW,
        )
        .unwrap()
    }

    fn open_engine(&self, node: usize) -> Engine {
        let config = self.cluster.get_engine_config(node).clone();
        open_engine(config, Arc::new(self.disks[node].clone()), 0, NOW).unwrap()
    }

    fn collect_reports(&self) -> Vec<SignedReport> {
        (0..4)
            .map(|node| self.open_validator(node).sign_report())
            .collect()
    }

    fn sign_restart(
        &self,
        node: usize,
        reports: &[SignedReport],
        accepts_data_loss: bool,
    ) -> Result<RestartVote, RestartError> {
        let mut validator = self.open_validator(node);
        let plan = validator.build_plan(reports)?;
        validator.sign_plan(plan, accepts_data_loss)
    }

    /// Runs every step of a restart on `nodes`, and returns their vote.
    fn restart_nodes(
        &self,
        nodes: &[usize],
        accepts_data_loss: bool,
    ) -> Result<Vote, RestartError> {
        let reports = nodes
            .iter()
            .map(|&node| self.open_validator(node).sign_report());
        let reports = Vec::from_iter(reports);
        let votes = nodes
            .iter()
            .map(|&node| self.sign_restart(node, &reports, accepts_data_loss))
            .collect::<Result<Vec<_>, _>>()?;
        for &node in nodes {
            self.open_validator(node).finish_restart(&votes)?;
        }
        Ok(votes[0].signed.vote)
    }

    /// Restarts every validator, checks that it stores `header`, and returns the restart height.
    fn finish_restart(&self) -> Height {
        let reports = self.collect_reports();
        let votes: Vec<_> = (0..4)
            .map(|node| self.sign_restart(node, &reports, false).unwrap())
            .collect();
        let mut height = Height(0);
        for node in 0..4 {
            assert!(
                self.cluster
                    .list_votes(node)
                    .all(|vote| vote.view < votes[0].signed.vote.view)
            );
            let (config, disk) = (
                self.cluster.get_engine_config(node).clone(),
                Arc::new(self.disks[node].clone()),
            );
            assert!(matches!(
                open_engine(config.clone(), disk.clone(), 0, NOW),
                Err(EngineError::UnfinishedRestart { .. })
            ));
            height = self
                .open_validator(node)
                .finish_restart(&votes)
                .unwrap()
                .header
                .height;
            let store = &open_engine(config, disk, 0, NOW)
                .unwrap()
                .services
                .block_store;
            assert_eq!(
                store
                    .get_block(self.header.height)
                    .unwrap()
                    .into_option()
                    .unwrap()
                    .header,
                self.header
            );
            store
                .get_latest_finalization()
                .unwrap()
                .verify(self.cluster.test_network().validators())
                .unwrap();
        }
        assert_eq!(
            self.open_validator(3)
                .finish_restart(&votes)
                .unwrap()
                .header
                .height,
            height
        );
        assert!(!self.open_validator(3).sign_report().report.is_wal_lost);
        height
    }
}

#[test]
fn keeps_a_block_whose_finalization_only_a_lost_validator_held() {
    let network = StoppedNetwork::with_transfer();
    assert!(network.finish_restart() > network.header.height);
}

#[test]
fn last_block_of_an_epoch_is_finalized_without_a_child() {
    let network = StoppedNetwork::with_removal(ValidatorId(2));
    assert_eq!(network.finish_restart(), network.header.height);
}

#[test]
fn votes_wait_for_the_expiry_of_batches_only_if_the_restart_block_keeps_its_time() {
    let find_delay_ms = |network: StoppedNetwork| {
        let plan = network
            .open_validator(0)
            .build_plan(&network.collect_reports());
        let min_time_ms = plan.unwrap().find_min_publication_time_ms();
        min_time_ms.map(|time_ms| time_ms - network.header.timestamp_ms)
    };
    assert_eq!(find_delay_ms(StoppedNetwork::with_transfer()), None);
    let network = StoppedNetwork::with_removal(ValidatorId(2));
    let batch_ttl_ms = network
        .cluster
        .test_network()
        .validators()
        .parameters()
        .batch_ttl_ms;
    assert!(find_delay_ms(network) > Some(batch_ttl_ms));
}

#[test]
fn lost_validator_only_nullifies_the_first_views_of_the_next_epoch() {
    let network = StoppedNetwork::with_removal(ValidatorId(2));
    network.finish_restart();
    let mut validators = [0, 1, 3].map(|node| {
        let config = network.cluster.get_engine_config(node).clone();
        let disk = Arc::new(network.disks[node].clone());
        (
            config.own_id,
            open_engine(config, disk, 1, NOW).unwrap().validator,
        )
    });
    let mut votes = BTreeSet::new();
    for elapsed_ms in (0..3000).step_by(10) {
        let now = Now {
            monotonic: Duration::from_millis(elapsed_ms),
            unix_ms: network.cluster.get_true_unix_ms() + elapsed_ms,
        };
        for index in 0..validators.len() {
            let (sender, ref mut validator) = validators[index];
            for (destination, message) in validator.step(now).unwrap().messages {
                match &message.body {
                    _ if sender != ValidatorId(3) => {}
                    Body::Vote(message) => votes.extend([message.signed.vote]),
                    Body::Proposal(proposal) => votes.extend([proposal.leader_vote.signed.vote]),
                    _ => {}
                }
                for (id, recipient) in &mut validators {
                    if *id != sender
                        && !matches!(destination, Destination::Peer(peer) if peer != *id)
                    {
                        recipient.handle_message(now, sender, message.to_bytes().into());
                    }
                }
            }
        }
    }
    let layout = TermLayout::new(validators[0].1.validators());
    let first_view = layout.get_next_term_start(network.header.view);
    let last_view = View(first_view.0 + layout.lookahead());
    let first_votes = votes.iter().filter(|vote| vote.view <= last_view);
    assert_eq!(
        Vec::from_iter(first_votes.map(|vote| (vote.kind, vote.view))),
        [
            (VoteKind::Nullify, first_view),
            (VoteKind::Nullify, last_view)
        ]
    );
    assert!(votes.iter().any(|vote| vote.kind == VoteKind::Finalize));
}

#[test]
fn next_validator_set_also_needs_enough_intact_wals() {
    let network = StoppedNetwork::with_removal(ValidatorId(0));
    let result = network.sign_restart(3, &network.collect_reports(), false);
    assert!(matches!(
        result,
        Err(RestartError::PossibleDataLoss {
            intact_count: 1,
            required_count: 2
        })
    ));
}

#[test]
fn intact_report_counts_only_if_it_lists_the_latest_process_of_each_lost_validator() {
    let network = StoppedNetwork::with_transfer();
    let list_statuses = || {
        let plan = network
            .open_validator(0)
            .build_plan(&network.collect_reports())
            .unwrap();
        [0, 1].map(|id| plan.get_report_status(ValidatorId(id)).unwrap())
    };
    assert_eq!(list_statuses(), [ReportStatus::IntactWal; 2]);
    network.announce_processes(&[3], &[1], 2);
    assert_eq!(
        list_statuses(),
        [ReportStatus::Outdated, ReportStatus::IntactWal]
    );
    // Validator 2 loses its WAL again, and does not run.
    remove_wal(&network.disks[2]);
    assert_eq!(list_statuses(), [ReportStatus::Outdated; 2]);
}

#[test]
fn validator_signs_only_one_restart_block() {
    let network = StoppedNetwork::with_transfer();
    let reports = network.collect_reports();
    assert!(matches!(
        network.sign_restart(3, &reports[1..], false),
        Err(RestartError::PossibleDataLoss { .. })
    ));
    network.sign_restart(3, &reports[2..], true).unwrap();
    assert!(matches!(
        network.sign_restart(3, &network.collect_reports(), false),
        Err(RestartError::AlreadySigned(_))
    ));
}

#[test]
fn restart_with_data_loss_discards_a_transition_whose_blocks_nobody_has() {
    let mut network = StoppedNetwork::with_removal(ValidatorId(2));
    let source = network.cluster.get_services(3).unwrap().block_store.clone();
    let epoch_end = source
        .get_epoch_finalization(Epoch(0))
        .unwrap()
        .into_option()
        .unwrap();
    let next_set = source
        .get_validator_set(Epoch(1))
        .unwrap()
        .into_option()
        .unwrap();
    let store = network.open_engine(3).services.block_store.clone();
    store.backfill_validator_set(next_set).unwrap();
    store.backfill_finalization(epoch_end).unwrap();
    network.disks = (0..4).map(|_| network.disks[3].deep_copy()).collect();
    network.disks.iter().for_each(remove_wal);

    let reports = network.collect_reports();
    assert!(matches!(
        network.sign_restart(0, &reports, false),
        Err(RestartError::UncoveredFinalization(_))
    ));
    let votes = [0, 1, 2].map(|node| network.sign_restart(node, &reports, true).unwrap());
    let height = network
        .open_validator(0)
        .finish_restart(&votes)
        .unwrap()
        .header
        .height;
    let signer_store = network.open_engine(0).services.block_store.clone();
    let block = signer_store
        .get_block(height)
        .unwrap()
        .into_option()
        .unwrap();
    let mut config = network.cluster.get_engine_config(3).clone();
    config.restarts.history = (*signer_store.restart_history()).clone();
    let disk = Arc::new(network.disks[3].clone());
    let mut follower = open_engine(config, disk, 0, NOW).unwrap().validator;
    follower
        .import_blocks(NOW, &[block], signer_store.get_latest_finalization())
        .unwrap();
    for node in [0, 3] {
        let store = &network.open_engine(node).services.block_store;
        assert_eq!(store.get_tip().height, height);
        assert!(store.get_epoch_finalization(Epoch(0)).unwrap() == Lookup::AboveTip);
        assert!(store.get_validator_set(Epoch(1)).unwrap() == Lookup::AboveTip);
    }
}

#[test]
fn plans_for_the_last_block_of_an_epoch_differ_if_their_views_do() {
    let network = StoppedNetwork::with_removal(ValidatorId(2));
    let (config, validators) = (
        network.cluster.get_engine_config(3),
        network.cluster.test_network().validators(),
    );
    let vote = Vote::nullify(
        Epoch(0),
        TermLayout::new(validators).get_next_term_start(network.header.view),
    );
    let record = Record::Certificate(certify_vote(
        validators,
        vote,
        validators.list_indexes().take(validators.quorum()),
    ));
    let disk = Arc::new(network.disks[3].clone());
    let (mut wal, _) =
        Wal::open(disk, *validators.network_id(), config.wal_owner, config.wal).unwrap();
    wal.append(u128::MAX, |output| record.encode(output));
    wal.sync().unwrap();
    let reports = network.collect_reports();
    let [first, second] = [3, 4].map(|count| {
        network
            .open_validator(0)
            .build_plan(&reports[..count])
            .unwrap()
    });
    assert_eq!(first.header(), second.header());
    assert_ne!(first.vote(), second.vote());
    assert_ne!(first.compute_digest(), second.compute_digest());
}

#[test]
fn restart_with_data_loss_is_above_every_view_of_the_reversed_chain() {
    let mut config = ClusterConfig::new(4);
    config.genesis.parameters.term_duration_ms = 1;
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    let backup = cluster.copy_disk(0);
    remove_wal(&backup);
    let get_last_view = |cluster: &Cluster| cluster.list_votes(3).next_back().map(|vote| vote.view);
    let layout = TermLayout::new(cluster.test_network().validators());
    cluster.wait_until(30 * TIMEOUT, |cluster| {
        get_last_view(cluster).is_some_and(|view| layout.get_term(view).0 > 110)
    });
    let now = Now {
        unix_ms: cluster.get_true_unix_ms(),
        ..NOW
    };
    let config = cluster.get_engine_config(0).clone();
    let mut validator = StoppedValidator::open(config, Arc::new(backup), now).unwrap();
    let plan = validator.build_plan(&[validator.sign_report()]).unwrap();
    assert!(Some(plan.vote().view) > get_last_view(&cluster));
}

/// Returns the view of a restart in which every validator has restored `backup`, and has reported
/// with its element of `clock_offsets_ms` added to the true time.
fn plan_restart_view(
    cluster: &Cluster,
    backup: &MemoryFileSystem,
    clock_offsets_ms: [i64; 4],
) -> View {
    let mut validators = [0, 1, 2, 3].map(|node| {
        let (config, disk) = (cluster.get_engine_config(node).clone(), backup.deep_copy());
        remove_wal(&disk);
        let unix_ms = (cluster.get_true_unix_ms()).saturating_add_signed(clock_offsets_ms[node]);
        StoppedValidator::open(config, Arc::new(disk), Now { unix_ms, ..NOW }).unwrap()
    });
    let reports = validators.each_ref().map(StoppedValidator::sign_report);
    validators[0].build_plan(&reports).unwrap().vote().view
}

#[test]
fn later_restart_with_data_loss_has_a_higher_view_from_any_backup() {
    let mut cluster = Cluster::start_default(4);
    let backups = [(); 2].map(|()| {
        cluster.run_for(TIMEOUT);
        cluster.copy_disk(0)
    });
    for [first, second] in [[0, 1], [1, 0]] {
        assert!(
            plan_restart_view(&cluster, &backups[first], [0; 4])
                < plan_restart_view(&cluster, &backups[second], [1000; 4])
        );
    }
}

#[test]
fn restart_view_still_grows_decades_after_the_genesis() {
    const AGE_MS: i64 = 50 * 365 * 86_400_000;
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(TIMEOUT);
    let backup = cluster.copy_disk(0);
    assert!(
        plan_restart_view(&cluster, &backup, [AGE_MS; 4])
            < plan_restart_view(&cluster, &backup, [AGE_MS + 1000; 4])
    );
}

#[test]
fn wrong_clock_of_one_reporter_does_not_change_the_restart_view() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(TIMEOUT);
    let backup = cluster.copy_disk(0);
    for offset_ms in [3_600_000, -3_600_000] {
        assert_eq!(
            plan_restart_view(&cluster, &backup, [0, offset_ms, 0, 0]),
            plan_restart_view(&cluster, &backup, [0; 4])
        );
    }
}

#[test]
#[should_panic(expected = "the later restart has a lower view")]
fn later_restart_has_a_higher_view_although_most_clocks_are_behind() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(TIMEOUT);
    let backup = cluster.copy_disk(0);
    assert!(
        plan_restart_view(&cluster, &backup, [3_600_000; 4])
            < plan_restart_view(&cluster, &backup, [3_601_000, 0, 0, 0]),
        "the later restart has a lower view"
    );
}

#[test]
fn wrong_clock_does_not_change_the_restart_view_although_the_other_reports_are_outdated() {
    let network = StoppedNetwork::with_transfer();
    network.announce_processes(&[3], &[], 2);
    let plan_view = |offset_ms: u64| {
        let reports = [(0, 0), (1, 0), (3, offset_ms)].map(|(node, offset_ms)| {
            let config = network.cluster.get_engine_config(node).clone();
            let unix_ms = network.cluster.get_true_unix_ms() + 3_600_000 - offset_ms;
            let (disk, now) = (
                Arc::new(network.disks[node].clone()),
                Now { unix_ms, ..NOW },
            );
            StoppedValidator::open(config, disk, now)
                .unwrap()
                .sign_report()
        });
        let plan = network.open_validator(0).build_plan(&reports).unwrap();
        assert_eq!(
            plan.get_report_status(ValidatorId(1)),
            Some(ReportStatus::Outdated)
        );
        plan.vote().view
    };
    assert_eq!(plan_view(3_600_000), plan_view(0));
}

/// The quorum of two needs its vote, which it could not give with a lost WAL (R4).
#[test]
fn validator_that_joins_after_a_restart_keeps_its_new_wal() {
    let mut config = ClusterConfig::new(1);
    config.genesis.protocol_version = ProtocolVersion::LATEST;
    config.genesis.parameters = Parameters::for_new_network();
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    cluster.wait_for_height(TIMEOUT, &[0], Height(3));
    let header = cluster.restart_network(&[0]).unwrap().unwrap();
    cluster.add_node(ValidatorId(1));
    cluster.start_all_nodes();
    cluster.wait_for_height(TIMEOUT, &[0], header.height);
    let validators = cluster.test_network().validators();
    let context = DescriptorContext::for_membership(validators);
    let proposal = MembershipProposal {
        incarnation: cluster.get_incarnation(0).unwrap(),
        add: vec![sign_descriptor(
            context,
            validators.scheme(),
            ValidatorId(1),
            0,
        )],
        ..MembershipProposal::new(validators)
    };
    let change = approve_proposal(validators, proposal);
    let batch = change.build_batch(build_batch_id(header.timestamp_ms, 0));
    cluster.submit_batch(0, &batch.unwrap()).unwrap().unwrap();
    cluster.wait_for_height(TIMEOUT, &[0, 1], Height(header.height.0 + 10));
    assert_eq!(cluster.chain().get_latest_validator_set().quorum(), 2);
}

/// The first restart has clocks that are a day ahead, and only the keys remember it.
#[test]
fn restart_passes_the_view_of_the_previous_record() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(TIMEOUT);
    let backup = cluster.copy_disk(0);
    let [first, second] = [86_400_000, 0].map(|offset_ms| {
        for node in 0..3 {
            cluster.restore_backup(node, &backup);
            cluster.set_clock_offset(node, offset_ms);
        }
        cluster.restart_network(&[0, 1, 2]).unwrap().unwrap()
    });
    assert_eq!(first.height, second.height);
    assert!(first.view < second.view);
}

/// The next epoch starts after the block's own view (E2), as on the reversed chain.
#[test]
fn restart_with_data_loss_at_the_end_of_an_epoch_skips_the_reversed_views() {
    let network = StoppedNetwork::with_removal(ValidatorId(0));
    let first_vote = network.restart_nodes(&[0, 1, 2, 3], true).unwrap();
    for node in [1, 2, 3] {
        assert_eq!(
            network.open_engine(node).validator.vote_history(),
            VoteHistory::Lost,
            "validator {node} continues in the views of the reversed chain"
        );
    }
    assert!(matches!(
        network.restart_nodes(&[1, 2, 3], false),
        Err(RestartError::PossibleDataLoss { .. })
    ));
    network.restart_nodes(&[1, 2, 3], true).unwrap();
    for node in [1, 2, 3] {
        let Engine {
            validator,
            services,
            ..
        } = network.open_engine(node);
        assert_eq!(validator.vote_history(), VoteHistory::Unconfirmed);
        assert!(validator.get_view().unwrap() >= first_vote.view);
        let parent = services.block_store.get_tip().parent;
        assert_eq!(parent, network.header.compute_digest());
    }
}

#[test]
fn earlier_restart_at_the_end_of_an_epoch_gets_a_record_for_its_child_too() {
    let network = StoppedNetwork::with_removal(ValidatorId(0));
    network.restart_nodes(&[0, 1, 2, 3], true).unwrap();
    network.restart_nodes(&[1, 2, 3], true).unwrap();
    network.disks[1]
        .remove_file("blocks/restart-history")
        .unwrap();
    let (validator, height) = (network.open_validator(1), network.header.height);
    let signed = validator.sign_earlier_restarts(validator.block_store(), &[height]);
    let heights = signed
        .unwrap()
        .records
        .into_iter()
        .map(|record| record.height);
    assert_eq!(Vec::from_iter(heights), [height, height.next()]);
}

#[test]
fn earlier_restart_is_signed_again_once_its_window_is_complete() {
    let mut cluster = Cluster::start_default(1);
    let config = cluster.get_engine_config(0).clone();
    cluster.wait_for_height(TIMEOUT, &[0], Height(3));
    let height = cluster.restart_network(&[0]).unwrap().unwrap().height;
    let sign_records = |cluster: &Cluster| {
        let disk = Arc::new(cluster.copy_disk(0));
        disk.remove_file("blocks/restart-history").unwrap();
        let validator = StoppedValidator::open(config.clone(), disk, NOW).unwrap();
        let signed = validator.sign_earlier_restarts(validator.block_store(), &[height]);
        (validator, [signed.unwrap()])
    };
    let (_, early_signed) = sign_records(&cluster);
    assert_eq!(early_signed[0].records[0].window_root, None);

    cluster.start_node(0);
    cluster.wait_for_height(100 * TIMEOUT, &[0], Height(1100));
    let (validator, signed) = sign_records(&cluster);
    let result = validator.assemble_earlier_restarts(&early_signed);
    assert!(matches!(result, Err(RestartError::CompletedWindow(_))));
    let history = validator.assemble_earlier_restarts(&signed).unwrap();
    assert!(history.records()[0].window_root.is_some());
}

#[test]
fn lost_member_signs_after_a_restart_block_that_removes_a_signer_is_final() {
    let network = StoppedNetwork::with_removal(ValidatorId(2));
    let reports = network.collect_reports();
    let sign_restart = |node| network.sign_restart(node, &reports, false).unwrap();
    let votes = [0, 1, 2].map(sign_restart);
    for node in [0, 1, 2] {
        network.open_validator(node).finish_restart(&votes).unwrap();
    }
    sign_restart(3);
    network.open_validator(3).finish_restart(&votes).unwrap();
    for node in [0, 1, 3] {
        let validator = network.open_engine(node).validator;
        assert_eq!(
            (validator.validators().epoch(), validator.vote_history()),
            (Epoch(1), VoteHistory::Unconfirmed)
        );
    }
}

#[test]
fn second_restart_loses_nothing_after_a_restart_block_that_removes_a_signer() {
    let mut network = StoppedNetwork::with_removal(ValidatorId(2));
    network.restart_nodes(&[0, 1, 2], false).unwrap();
    // Validator 3 has caught up, but cannot recover from the two other members that run.
    network.disks[3] = network.disks[0].deep_copy();
    remove_wal(&network.disks[3]);
    network.announce_processes(&[3], &[0, 1], 2);
    let vote = network.restart_nodes(&[0, 1, 3], false).unwrap();
    let engine = network.open_engine(3);
    assert_eq!(vote.epoch, Epoch(1));
    assert_eq!(engine.validator.vote_history(), VoteHistory::Unconfirmed);
    let parent = engine.services.block_store.get_tip().parent;
    assert_eq!(parent, network.header.compute_digest());
}

/// Restarts five of seven validators from a backup, and then starts validator 6, which is below the
/// restart block. Only validator 5 runs, with the reversed chain. Returns a height of that chain.
fn start_validator_below_the_restart_block() -> (Cluster, Height) {
    let mut cluster = Cluster::start_default(7);
    cluster.wait_for_height(TIMEOUT, &[5, 6], Height(3));
    cluster.kill_node(6);
    let backup = cluster.copy_disk(6);
    remove_wal(&backup);
    cluster.wait_for_height(TIMEOUT, &[5], Height(40));
    (0..5).for_each(|node| cluster.kill_node(node));
    let network = StoppedNetwork {
        disks: (0..5).map(|_| backup.deep_copy()).collect(),
        header: cluster.chain().get_block(Height(40)).header.clone(),
        cluster,
    };
    let reports = [0, 1, 2, 3, 4].map(|node| network.open_validator(node).sign_report());
    let votes = [0, 1, 2, 3, 4].map(|node| network.sign_restart(node, &reports, true).unwrap());
    let restart = network.open_validator(0).finish_restart(&votes).unwrap();
    assert!(restart.header.height < network.header.height);

    let mut cluster = network.cluster;
    cluster.start_node(6);
    (cluster, network.header.height)
}

#[test]
fn validator_below_the_restart_block_neither_serves_nor_extends_the_reversed_chain() {
    let (mut cluster, _) = start_validator_below_the_restart_block();
    let vote_count = cluster.list_votes(6).count();
    let has_served = cluster.run_until(TIMEOUT, |cluster| cluster.get_served_height(6).is_some());
    assert!(!has_served);
    assert_eq!(cluster.list_votes(6).count(), vote_count);
}

#[test]
fn validator_below_the_restart_block_does_not_adopt_the_reversed_chain() {
    let (mut cluster, reversed_height) = start_validator_below_the_restart_block();
    cluster.run_for(TIMEOUT);
    let tip = cluster.get_services(6).unwrap().block_store.get_tip();
    assert!(
        tip.height < reversed_height,
        "the validator adopted the reversed chain"
    );
}

#[test]
#[should_panic(expected = "the survivor serves the reversed chain")]
fn validator_that_ran_through_a_restart_stops_serving_without_its_peers() {
    let (mut cluster, _) = start_validator_below_the_restart_block();
    cluster.run_for(10 * TIMEOUT);
    let height = cluster.get_served_height(5);
    assert_eq!(height, None, "the survivor serves the reversed chain");
}

/// Replaces validators 0 and 1 with 4 and 5, and restarts 0 to 2 from before that. No node runs.
fn reverse_replacement() -> Cluster {
    let mut cluster = Cluster::start_default(4);
    cluster.wait_for_height(TIMEOUT, &[0], Height(3));
    let backup = cluster.copy_disk(0);
    [4, 5]
        .map(ValidatorId)
        .into_iter()
        .for_each(|id| _ = cluster.add_node(id));
    cluster.start_all_nodes();
    let removed_ids = [0, 1].map(ValidatorId);
    let change =
        build_membership_change(cluster.test_network().validators(), &removed_ids, 2, None);
    let batch = change.build_batch(build_batch_id(cluster.get_true_unix_ms(), 0));
    cluster.submit_batch(2, &batch.unwrap()).unwrap().unwrap();
    cluster.wait_for_height(TIMEOUT, &[3, 4, 5], Height(20));
    (0..3).for_each(|node| cluster.restore_backup(node, &backup));
    cluster.restart_network(&[0, 1, 2]).unwrap().unwrap();
    (3..6).for_each(|node| cluster.remove_restart_records(node));
    cluster
}

/// The checker fails if one of them serves or votes.
#[test]
fn reversed_members_stop_although_they_reach_each_other_before_the_signers() {
    let mut cluster = reverse_replacement();
    for (signer, node) in (0..3).flat_map(|signer| (3..6).map(move |node| (signer, node))) {
        cluster.set_link_delay(signer, node, Duration::from_secs(1));
    }
    cluster.start_all_nodes();
    cluster.wait_until(TIMEOUT, |cluster| {
        (3..6).all(|node| !cluster.is_running(node))
    });
    let error = cluster.get_exit_error(3).unwrap().to_string();
    assert!(error.contains("state a restart"), "{error}");
}

/// Starts the reversed members and `signers`, and asserts that none of those members serves.
fn check_reversed_members_serve_nothing(signers: &[usize]) {
    let mut cluster = reverse_replacement();
    signers.iter().for_each(|&node| cluster.start_node(node));
    for node in 3..6 {
        // The checker would otherwise fail first.
        cluster.mark_byzantine(node);
        cluster.start_node(node);
    }
    let has_served = cluster.run_until(TIMEOUT, |cluster| {
        (3..6).any(|node| {
            cluster
                .get_services(node)
                .is_some_and(|services| services.is_serving())
        })
    });
    assert!(!has_served, "the reversed members serve their chain");
}

#[test]
#[should_panic(expected = "the reversed members serve their chain")]
fn reversed_members_serve_nothing_while_they_reach_no_signer() {
    check_reversed_members_serve_nothing(&[]);
}

/// Signer 2 is down, so only removed validators state the restart.
#[test]
#[should_panic(expected = "the reversed members serve their chain")]
fn reversed_members_stop_although_they_reach_only_removed_signers() {
    check_reversed_members_serve_nothing(&[0, 1]);
}

/// Validator 2 has used the keys of the removed validators, or they have used its retired key.
#[test]
fn neither_one_member_nor_removed_validators_stop_the_others_with_retired_keys() {
    for stating_nodes in [&[2][..], &[0], &[0, 1]] {
        let mut cluster = reverse_replacement();
        // The checker knows the restart, which these nodes cannot tell from a forged one.
        (3..6).for_each(|node| cluster.mark_byzantine(node));
        (stating_nodes.iter().copied().chain(3..6)).for_each(|node| cluster.start_node(node));
        // The stating nodes must also delay the start by less than 10 s.
        for duration in [Duration::from_secs(9), TIMEOUT] {
            cluster.run_for(duration);
            assert!((3..6).all(|node| {
                cluster
                    .get_services(node)
                    .is_some_and(|services| services.is_serving())
            }));
        }
    }
}
