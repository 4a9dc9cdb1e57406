//! Approvals from before a coordinated restart.

use saltmarsh_ledger::{Admission, BatchError, InvalidBlock, SubmitError, Validity};
use saltmarsh_types::IncarnationError::{Cancelled, UpgradeRequired};
use saltmarsh_types::testing::*;
use saltmarsh_types::*;

use crate::fixture::*;
use crate::hash_scheme::register_hash_scheme;

/// Finalizes an empty restart block, and returns `history` with its record.
fn restart_chain(fixture: &mut Fixture, history: &RestartHistory) -> RestartHistory {
    fixture.finalize_batches(&[]);
    let record = build_restart_record(history, fixture.ledger.get_finalized_header());
    certify_restart(history, record, fixture.ledger.get_validator_set())
}

fn start_ledger(config: &TestConfig) -> (Fixture, TestAuthority) {
    let (mut fixture, keys) = (
        Fixture::new(config),
        TestAuthority::new(register_hash_scheme(), "first"),
    );
    let batch = fixture.sign_operation(AUTHORITY, Operation::SetAuthority(keys.authority.clone()));
    fixture.finalize_batches(&[batch]);
    (fixture, keys)
}

/// Returns an issuance, the removal of a validator and an update, which state `incarnation`.
fn build_batches(fixture: &Fixture, keys: &TestAuthority, incarnation: Incarnation) -> [Batch; 3] {
    let current = fixture.ledger.get_validator_set();
    let context = ProposalContext {
        network_id: *current.network_id(),
        authority_revision: 1,
        valid_until_ms: u64::MAX,
        nonce: ProposalContext::build_nonce(incarnation, [7; 32]),
    };
    let issuance = BatchContent::Transfers(vec![build_transfer(ISSUANCE, 0, 5)]);
    let removal = MembershipProposal {
        incarnation,
        remove: vec![ValidatorId(3)],
        ..MembershipProposal::new(current)
    };
    let member = &current.members()[0];
    let member_keys = find_validator_keys(member);
    let context_of_update = DescriptorContext::Update {
        network_id: *current.network_id(),
        validator: member.id,
        changed_height: member.changed_height,
        incarnation,
    };
    let descriptor =
        ValidatorDescriptor::sign(context_of_update, member.clone().into(), &member_keys);
    let update = ValidatorChange::sign_update(descriptor, &member_keys.administration_key);
    [
        keys.approve_batch(fixture.allocate_id(), context, &issuance),
        fixture.build_change_batch(&approve_proposal(current, removal)),
        fixture.build_change_batch(&update),
    ]
}

fn submit_batch(
    fixture: &Fixture,
    history: &RestartHistory,
    batch: &Batch,
) -> Result<(), BatchError> {
    let mempool =
        (fixture.create_mempool()).with_incarnation(history.get_new_approval_incarnation());
    match mempool.submit_batch(batch, fixture.now_ms) {
        Ok(Admission::Inserted) => Ok(()),
        Err(SubmitError::Invalid(cause)) => Err(cause),
        other => panic!("{other:?}"),
    }
}

/// Returns the verdict of a voter on a block of a leader that has included `batch`.
fn validate_proposal(
    fixture: &mut Fixture,
    history: &RestartHistory,
    batch: &Batch,
) -> Result<(), BatchError> {
    let block = fixture.build_child(&fixture.get_head(), std::slice::from_ref(batch));
    assert_eq!(block.header.receipt_count, 1);
    match fixture.ledger.validate_proposal(&block, history) {
        Ok(Validity::Valid(_)) => Ok(()),
        Err(InvalidBlock::InvalidBatch { cause, .. }) => Err(cause),
        other => panic!("{other:?}"),
    }
}

#[test]
fn only_approvals_of_the_latest_incarnation_are_admitted_and_get_votes() {
    let (mut fixture, keys) = start_ledger(&build_config());
    let first = restart_chain(&mut fixture, &RestartHistory::default());
    let second = restart_chain(&mut fixture, &first);
    for (incarnation, expected) in [
        (Incarnation::FIRST, Err(Cancelled.into())),
        (first.get_incarnation(), Err(Cancelled.into())),
        (second.get_incarnation(), Ok(())),
    ] {
        for batch in build_batches(&fixture, &keys, incarnation) {
            assert_eq!(submit_batch(&fixture, &second, &batch), expected);
            assert_eq!(validate_proposal(&mut fixture, &second, &batch), expected);
        }
    }
}

#[test]
fn record_invalidates_no_block_that_was_proposed_before_it() {
    let (mut fixture, keys) = start_ledger(&build_config());
    let tip = fixture.ledger.get_finalized_header().clone();
    let empty = RestartHistory::default();
    let record = build_restart_record(&empty, &tip);
    for record in [
        RestartRecord {
            height: tip.height.next(),
            ..record
        },
        RestartRecord {
            is_retroactive: true,
            ..record
        },
    ] {
        let history = certify_restart(&empty, record, fixture.ledger.get_validator_set());
        for batch in build_batches(&fixture, &keys, Incarnation::FIRST) {
            assert_eq!(validate_proposal(&mut fixture, &history, &batch), Ok(()));
        }
    }
}

#[test]
fn restarted_network_of_version_5_admits_no_proposal_of_the_validators_but_the_upgrade() {
    let (mut fixture, keys) = start_ledger(&build_version_5_config());
    let history = restart_chain(&mut fixture, &RestartHistory::default());
    let upgrade_required = BatchError::from(UpgradeRequired(ProtocolVersion::V5));
    let [issuance, removal, update] = build_batches(&fixture, &keys, Incarnation::FIRST);
    assert_eq!(
        submit_batch(&fixture, &history, &issuance),
        Err(Cancelled.into())
    );
    assert_eq!(
        submit_batch(&fixture, &history, &removal),
        Err(upgrade_required.clone())
    );
    assert_eq!(submit_batch(&fixture, &history, &update), Ok(()));
    // Release 0.5.0 votes for such a block, and all honest validators must agree.
    assert_eq!(validate_proposal(&mut fixture, &history, &removal), Ok(()));

    let [issuance, changes @ ..] = build_batches(&fixture, &keys, history.get_incarnation());
    assert_eq!(submit_batch(&fixture, &history, &issuance), Ok(()));
    for change in changes {
        assert_eq!(
            fixture.get_rejection(&[change]),
            GovernanceError::IncarnationTooNew.into()
        );
    }

    let current = fixture.ledger.get_validator_set();
    let upgrade = MembershipProposal {
        protocol: Some(Protocol {
            version: ProtocolVersion::V6,
            parameters: *current.parameters(),
        }),
        ..MembershipProposal::new(current)
    };
    let combined = MembershipProposal {
        authority: Some(keys.authority.clone()),
        ..upgrade.clone()
    };
    let mut with_parameter = upgrade.clone();
    with_parameter
        .protocol
        .as_mut()
        .unwrap()
        .parameters
        .max_accounts += 1;
    for (proposal, expected) in [
        (combined, Err(upgrade_required.clone())),
        (with_parameter, Err(upgrade_required)),
        (upgrade, Ok(())),
    ] {
        let batch = fixture.build_change_batch(&approve_proposal(current, proposal));
        assert_eq!(submit_batch(&fixture, &history, &batch), expected);
    }
}

#[test]
fn leader_omits_an_update_that_the_change_to_version_6_has_cancelled() {
    let (mut fixture, keys) = start_ledger(&build_version_5_config());
    let history = restart_chain(&mut fixture, &RestartHistory::default());
    let mempool = (fixture.create_mempool()).with_incarnation(history.get_incarnation());
    let [_, _, update] = build_batches(&fixture, &keys, Incarnation::FIRST);
    mempool.submit_batch(&update, fixture.now_ms).unwrap();
    fixture.change_protocol(ProtocolVersion::V6, |_| {});
    let block = fixture.propose_block(&fixture.get_head(), &mempool);
    assert!(block.batches.is_empty());
}

#[test]
fn change_with_an_incarnation_has_one_encoding() {
    let (fixture, keys) = start_ledger(&build_config());
    let incarnation = Incarnation(Digest([9; 32]));
    for batch in &build_batches(&fixture, &keys, incarnation)[1..] {
        let change = ValidatorChange::from_batch(batch).unwrap().unwrap();
        assert_eq!(change.get_incarnation(), incarnation);
        let mut encoding = change.to_bytes();
        let index = encoding
            .windows(32)
            .position(|bytes| bytes == [9; 32])
            .unwrap();
        encoding[index..index + 32].fill(0);
        let error = ValidatorChange::from_bytes(encoding).unwrap_err();
        assert!(error.to_string().contains("must be omitted"), "{error}");
    }
}

#[test]
#[should_panic(expected = "a cancelled issuance gets votes")]
fn cancelled_approval_gets_no_votes_under_version_5() {
    let (mut fixture, keys) = start_ledger(&build_version_5_config());
    let history = restart_chain(&mut fixture, &RestartHistory::default());
    let [issuance, ..] = build_batches(&fixture, &keys, Incarnation::FIRST);
    let verdict = validate_proposal(&mut fixture, &history, &issuance);
    assert!(verdict.is_err(), "a cancelled issuance gets votes");
}

/// The first leader after the restart repeats the timestamp of the restart block.
#[test]
#[should_panic(expected = "a batch from before the restart gets votes")]
fn earlier_batch_gets_no_votes_after_a_restart_block_that_ends_an_epoch() {
    let (mut fixture, empty) = (Fixture::default(), RestartHistory::default());
    let batch = fixture.sign_transfers(0, &[(0, 10, 1)]);
    let signers = fixture.ledger.get_validator_set().clone();
    fixture.finalize_batches(&[fixture.build_governance_batch(0)]);
    let header = fixture.ledger.get_finalized_header();
    assert!(header.is_epoch_boundary());
    let history = certify_restart(&empty, build_restart_record(&empty, header), &signers);
    let verdict = validate_proposal(&mut fixture, &history, &batch);
    assert!(
        verdict.is_err(),
        "a batch from before the restart gets votes"
    );
}
