//! An authority of several keys: approvals, replay and replacement.

use saltmarsh_ledger::BatchError;
use saltmarsh_types::Outcome::{NotAuthorized, Settled};
use saltmarsh_types::testing::{TestAuthority, TestConfig, approve_proposal, build_transfer};
use saltmarsh_types::{
    Approval, Authority, AuthorityError, Batch, BatchContent, Decode, Digest, Encode,
    GovernanceError, Height, MembershipProposal, NetworkId, Operation, ParticipantId,
    ProposalContext, ProtocolVersion, ValidatorId,
};

use crate::fixture::*;
use crate::hash_scheme::register_hash_scheme;

fn build_keys(label: &str) -> TestAuthority {
    TestAuthority::new(register_hash_scheme(), label)
}

/// Returns a ledger whose single authority key has handed over to two of three keys, at revision 1.
fn start_quorum(config: &TestConfig) -> (Fixture, TestAuthority) {
    let (mut fixture, keys) = (Fixture::new(config), build_keys("first"));
    let batch = fixture.sign_operation(AUTHORITY, Operation::SetAuthority(keys.authority.clone()));
    assert_eq!(fixture.finalize_batches(&[batch]), [Settled]);
    (fixture, keys)
}

fn build_context(fixture: &Fixture) -> ProposalContext {
    ProposalContext {
        network_id: *fixture.network.genesis.network_id(),
        authority_revision: fixture
            .ledger
            .get_reader()
            .get_state()
            .authority_state()
            .revision(),
        valid_until_ms: fixture.now_ms + 3_600_000,
        nonce: saltmarsh_crypto::hash_bytes(&fixture.allocate_id().to_bytes()),
    }
}

fn build_issuance(amount: u64) -> BatchContent {
    BatchContent::Transfers(vec![build_transfer(ISSUANCE, 0, amount)])
}

fn approve_issuance(fixture: &Fixture, keys: &TestAuthority) -> Batch {
    keys.approve_batch(
        fixture.allocate_id(),
        build_context(fixture),
        &build_issuance(5),
    )
}

fn approve_operation(fixture: &Fixture, keys: &TestAuthority, operation: Operation) -> Batch {
    let content = BatchContent::Operation(Box::new(operation));
    keys.approve_batch(fixture.allocate_id(), build_context(fixture), &content)
}

fn copy_with_new_id(fixture: &Fixture, batch: &Batch) -> Batch {
    let mut key = batch.key();
    key.id = fixture.allocate_id();
    Batch::from_parts(key, batch.authorization(), batch.content(), &[]).unwrap()
}

fn build_replacement(fixture: &Fixture, authority: &Authority) -> Batch {
    let validators = fixture.ledger.get_validator_set();
    let proposal = MembershipProposal {
        authority: Some(authority.clone()),
        ..MembershipProposal::new(validators)
    };
    fixture.build_change_batch(&approve_proposal(validators, proposal))
}

#[test]
fn only_a_threshold_of_distinct_keys_authorizes_the_approved_content() {
    let (mut fixture, keys) = start_quorum(&build_config());
    let (context, content) = (build_context(&fixture), build_issuance(5));
    let approve = |key_index| keys.sign_approval(&context, &content, key_index);
    let relabel = |index| Approval {
        validator: ValidatorId(index),
        ..approve(0)
    };
    for (second_approval, expected) in [
        (
            approve(0),
            AuthorityError::TooFewApprovals {
                approval_count: 1,
                threshold: 2,
            },
        ),
        (relabel(1), AuthorityError::InvalidApproval(1)),
        (relabel(3), AuthorityError::InvalidApproval(3)),
        (
            keys.sign_approval(&context, &build_issuance(6), 1),
            AuthorityError::WrongProposal(1),
        ),
    ] {
        let batch = Batch::assemble_approved(
            fixture.allocate_id(),
            context,
            &content,
            vec![approve(0), second_approval],
        )
        .unwrap();
        let audit_result = fixture
            .ledger
            .get_reader()
            .get_state()
            .verify_signature(&batch);
        assert_eq!(audit_result, Err(expected.clone().into()));
        assert_eq!(fixture.get_rejection(&[batch]), expected.into());
    }
    let valid = keys.approve_batch(fixture.allocate_id(), context, &content);
    for secret_key in [
        keys.secret_keys[0].clone(),
        fixture.network.authority_key.clone(),
    ] {
        let signed = Batch::sign(&context.network_id, valid.key(), &content, &secret_key).unwrap();
        assert_eq!(
            fixture.get_rejection(&[signed]),
            AuthorityError::ApprovalsRequired.into()
        );
    }
    let (actual, expected) = (NetworkId(Digest::ZERO), context.network_id);
    let foreign = keys.approve_batch(
        valid.key().id,
        ProposalContext {
            network_id: actual,
            ..context
        },
        &content,
    );
    assert_eq!(
        fixture.get_rejection(&[foreign]),
        AuthorityError::WrongNetwork { actual, expected }.into()
    );

    let (first, last) = (approve(0).to_bytes(), approve(2).to_bytes());
    let mut encoding = valid.encoding().to_vec();
    let offset = encoding
        .windows(36)
        .position(|bytes| bytes == &last[..36])
        .unwrap();
    encoding.splice(offset..offset + last.len(), first);
    assert!(
        Batch::from_bytes(encoding)
            .unwrap_err()
            .to_string()
            .contains("strictly ascending")
    );

    assert_eq!(fixture.finalize_batches(&[valid]), [Settled]);
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE + 5);
}

#[test]
fn authority_has_distinct_keys_a_reachable_threshold_and_one_encoding() {
    let keys = build_keys("first").authority.keys().to_vec();
    for (threshold, indexes, expected) in [
        (2, &[0, 1, 0][..], "keys 0 and 2 are equal"),
        (0, &[0, 1], "threshold is 0"),
        (3, &[0, 1], "threshold is 3"),
        (0, &[], "has 0 keys"),
        (1, &[0], "a single key"),
    ] {
        let mut encoding = vec![0, threshold, indexes.len() as u8];
        encoding.extend(indexes.iter().flat_map(|&index| keys[index].to_bytes()));
        let error = Authority::from_bytes(encoding).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn proposal_executes_once_in_any_order_across_a_snapshot_and_until_it_expires() {
    let (mut fixture, keys) = start_quorum(&build_checkpoint_config(2, 2));
    let [first, second, unused] = [(); 3].map(|()| approve_issuance(&fixture, &keys));
    let repeated = BatchError::from(AuthorityError::AlreadyExecuted);
    let copies = [second.clone(), copy_with_new_id(&fixture, &second)];
    assert_eq!(fixture.get_rejection(&copies), repeated);
    assert_eq!(
        fixture.finalize_batches(&[second, first.clone()]),
        [Settled; 2]
    );

    let checkpoint = fixture.ledger.take_checkpoint_jobs().remove(0).run();
    fixture.ledger = fixture.restore_checkpoint(&checkpoint);
    fixture.now_ms += 3_600_000;
    assert_eq!(
        fixture.finalize_batches(&[approve_issuance(&fixture, &keys)]),
        [Settled]
    );
    assert_eq!(
        fixture.finalize_batches(&[approve_issuance(&fixture, &keys)]),
        [Settled]
    );
    assert_eq!(
        fixture.get_rejection(&[copy_with_new_id(&fixture, &first)]),
        repeated
    );
    fixture.now_ms += 1;
    assert!(matches!(
        fixture.get_rejection(&[copy_with_new_id(&fixture, &unused)]),
        BatchError::InvalidAuthorization(AuthorityError::Expired { .. })
    ));
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE + 20);
}

#[test]
fn record_keeps_an_expired_proposal_since_version_4_until_it_is_full() {
    for protocol_version in [ProtocolVersion::V3, ProtocolVersion::V4] {
        let (mut fixture, keys) = start_quorum(&TestConfig {
            protocol_version,
            ..build_config()
        });
        let expired = approve_issuance(&fixture, &keys);
        let digest = expired.authorization().unwrap().proposal_digest();
        let is_recorded = |fixture: &Fixture| {
            let state = fixture.ledger.get_reader().get_state();
            state
                .authority_state()
                .find_proposal_batch(&digest)
                .is_some()
        };
        fixture.finalize_batches(&[expired]);
        fixture.now_ms += 3_600_001;
        fixture.finalize_batches(&[]);
        fixture.finalize_batches(&[approve_issuance(&fixture, &keys)]);
        assert_eq!(
            is_recorded(&fixture),
            protocol_version == ProtocolVersion::V4
        );
        let batches = Vec::from_iter((1..16_384).map(|_| approve_issuance(&fixture, &keys)));
        for chunk in batches.chunks(4000) {
            fixture.finalize_batches(chunk);
        }
        assert!(!is_recorded(&fixture));
        assert_eq!(build_context(&fixture).authority_revision, 1);
    }
}

#[test]
fn full_record_of_proposals_starts_a_revision_instead_of_permitting_a_replay() {
    let (mut fixture, keys) = start_quorum(&build_config());
    let batches = Vec::from_iter((0..16_385).map(|_| approve_issuance(&fixture, &keys)));
    for chunk in batches.chunks(4000) {
        assert_eq!(fixture.finalize_batches(chunk).len(), chunk.len());
    }
    assert_eq!(
        fixture.get_rejection(&[copy_with_new_id(&fixture, &batches[0])]),
        AuthorityError::WrongRevision {
            actual: 1,
            expected: 2
        }
        .into()
    );
}

#[test]
fn mempool_drops_copies_and_approvals_of_an_earlier_revision() {
    let (mut fixture, keys) = start_quorum(&build_config());
    let (mempool, issuance) = (fixture.create_mempool(), approve_issuance(&fixture, &keys));
    for _ in 0..3 {
        mempool
            .submit_batch(&copy_with_new_id(&fixture, &issuance), fixture.now_ms)
            .unwrap();
    }
    let block = fixture.propose_block(&fixture.get_head(), &mempool);
    assert_eq!(
        fixture.ledger.finalize_block(&block.digest).outcomes,
        [Settled]
    );

    let pending = approve_issuance(&fixture, &keys);
    mempool.submit_batch(&pending, fixture.now_ms).unwrap();
    let rotation = fixture
        .sign_key_rotation(AUTHORITY, AUTHORITY)
        .operation()
        .unwrap()
        .clone();
    let batches = [rotation, Operation::SetAuthority(keys.authority.clone())]
        .map(|operation| approve_operation(&fixture, &keys, operation));
    assert_eq!(fixture.finalize_batches(&batches), [NotAuthorized, Settled]);
    assert!(
        fixture
            .propose_block(&fixture.get_head(), &mempool)
            .batches
            .is_empty()
    );
    assert_eq!(mempool.get_statistics().batch_count, 0);
    assert_eq!(
        fixture.get_rejection(&[pending]),
        AuthorityError::WrongRevision {
            actual: 1,
            expected: 2
        }
        .into()
    );
}

#[test]
fn replacement_by_validators_overrides_the_authority_in_the_same_block_and_applies_once() {
    check_replacement_by_validators(ProtocolVersion::V3);
    check_replacement_by_validators(ProtocolVersion::V4);
}

fn check_replacement_by_validators(protocol_version: ProtocolVersion) {
    let (mut fixture, old_keys) = start_quorum(&TestConfig {
        protocol_version,
        ..build_config()
    });
    let new_keys = build_keys("second");
    let [replacement, copy] = [(); 2].map(|()| build_replacement(&fixture, &new_keys.authority));
    let renew = |fixture: &Fixture| {
        approve_operation(
            fixture,
            &old_keys,
            Operation::SetAuthority(old_keys.authority.clone()),
        )
    };
    assert_eq!(fixture.finalize_batches(&[renew(&fixture)]), [Settled]);
    let batches = match protocol_version {
        ProtocolVersion::V3 => [replacement, renew(&fixture)],
        _ => [renew(&fixture), replacement],
    };
    assert_eq!(fixture.finalize_batches(&batches), [Settled; 2]);
    assert_eq!(
        fixture.get_rejection(&[renew(&fixture)]),
        AuthorityError::InvalidApproval(0).into()
    );
    assert_eq!(
        fixture.get_rejection(&[copy]),
        GovernanceError::WrongRevision {
            actual: 0,
            expected: 1
        }
        .into()
    );
    assert_eq!(
        fixture.finalize_batches(&[approve_issuance(&fixture, &new_keys)]),
        [Settled]
    );
}

#[test]
fn honest_leader_proposes_no_batch_of_the_authority_after_its_replacement() {
    for (protocol_version, is_replaced_by_validators) in [
        (ProtocolVersion::V3, false),
        (ProtocolVersion::V3, true),
        (ProtocolVersion::V4, false),
        (ProtocolVersion::V4, true),
    ] {
        let (mut fixture, old_keys) = start_quorum(&TestConfig {
            protocol_version,
            ..build_config()
        });
        let (mempool, new_keys) = (fixture.create_mempool(), build_keys("second"));
        let set_keys = |keys: &TestAuthority| {
            approve_operation(
                &fixture,
                &old_keys,
                Operation::SetAuthority(keys.authority.clone()),
            )
        };
        let replacement = match is_replaced_by_validators {
            true => build_replacement(&fixture, &new_keys.authority),
            false => set_keys(&new_keys),
        };
        let (issuance, payment) = (
            approve_issuance(&fixture, &old_keys),
            fixture.sign_sized_batch(0, 1),
        );
        for batch in [&replacement, &issuance, &set_keys(&old_keys), &payment] {
            mempool.submit_batch(batch, fixture.now_ms).unwrap();
        }
        let block = fixture.propose_block(&fixture.get_head(), &mempool);
        assert_eq!(block.batches, [replacement, payment]);
        assert_eq!(fixture.propose_block(&block.digest, &mempool).batches, []);
    }
}

#[test]
fn faulty_leader_cannot_execute_a_proposal_after_the_replacement_of_its_authority() {
    let new_authority = build_keys("second").authority;
    let build_batches = |protocol_version, replacement_kind| {
        let config = TestConfig {
            protocol_version,
            ..build_config()
        };
        if replacement_kind == "rotation" {
            let fixture = Fixture::new(&config);
            let batches = [
                fixture.sign_key_rotation(AUTHORITY, AUTHORITY),
                fixture.sign_operation(AUTHORITY, Operation::SetAuthority(new_authority.clone())),
            ];
            return (fixture, batches);
        }
        let (fixture, old_keys) = start_quorum(&config);
        let operation = Operation::SetAuthority(new_authority.clone());
        let replacement = match replacement_kind {
            "governance" => build_replacement(&fixture, &new_authority),
            _ => approve_operation(&fixture, &old_keys, operation),
        };
        let issuance = approve_issuance(&fixture, &old_keys);
        (fixture, [replacement, issuance])
    };
    for kind in ["set-keys", "governance", "rotation"] {
        let (mut fixture, [replacement, revoked]) = build_batches(ProtocolVersion::V4, kind);
        assert_eq!(
            fixture.get_rejection(&[replacement.clone(), revoked]),
            AuthorityError::Replaced.into()
        );
        let payment = fixture.sign_sized_batch(0, 1);
        assert_eq!(
            fixture.finalize_batches(&[replacement, payment])[0],
            Settled
        );
        // The history of version 3 can have such a block.
        let (mut fixture, batches) = build_batches(ProtocolVersion::V3, kind);
        assert_eq!(fixture.finalize_batches(&batches), [Settled; 2]);
    }
}

#[test]
fn earlier_protocol_versions_accept_no_new_entry() {
    let keys = build_keys("first");
    for protocol_version in [ProtocolVersion::V1, ProtocolVersion::V2] {
        let mut fixture = Fixture::new(&TestConfig {
            protocol_version,
            ..build_config()
        });
        let participant = ParticipantId(0);
        let signed = [
            Operation::SetAuthority(keys.authority.clone()),
            Operation::SetOfflineKey {
                participant,
                public_key: keys.authority.keys()[0].clone(),
            },
            Operation::SuspendParticipant { participant },
            Operation::ResumeParticipant {
                participant,
                suspension_height: Height(1),
            },
        ]
        .map(|operation| fixture.sign_operation(AUTHORITY, operation));
        for batch in signed
            .into_iter()
            .chain([approve_issuance(&fixture, &keys)])
        {
            assert_eq!(
                fixture.get_rejection(&[batch]),
                BatchError::ProtocolTooOld(ProtocolVersion::V3)
            );
        }
        assert_eq!(
            fixture.get_rejection(&[build_replacement(&fixture, &keys.authority)]),
            GovernanceError::AuthorityTooNew.into()
        );
        assert_eq!(
            fixture.finalize_batches(&[fixture.sign_key_rotation(AUTHORITY, AUTHORITY)]),
            [Settled]
        );
        assert_eq!(
            build_context(&fixture).authority_revision,
            0,
            "a revision would change the state root"
        );
    }
}

#[test]
fn guard_policy_of_a_replaced_key_does_not_block_the_next_authority() {
    // Since version 4, no batch of the authority can follow its replacement in a block.
    for (protocol_version, is_replacement_first) in [
        (ProtocolVersion::V3, true),
        (ProtocolVersion::V3, false),
        (ProtocolVersion::LATEST, false),
    ] {
        let mut fixture = Fixture::new(&TestConfig {
            protocol_version,
            ..build_config()
        });
        let keys = build_keys("first");
        let policy = Operation::SetGuardPolicy {
            is_guard_required: true,
        };
        let mut batches = [
            fixture.sign_operation(AUTHORITY, policy),
            build_replacement(&fixture, &keys.authority),
        ];
        if is_replacement_first {
            batches.reverse();
        }
        assert_eq!(fixture.finalize_batches(&batches), [Settled; 2]);
        assert_eq!(
            fixture.finalize_batches(&[approve_issuance(&fixture, &keys)]),
            [Settled]
        );
    }
}

#[test]
fn equal_proposals_with_a_reference_settle_once_since_version_4() {
    use saltmarsh_types::Outcome::{DuplicateReference, InsufficientFunds};
    for (protocol_version, repeated) in [
        (ProtocolVersion::V3, Settled),
        (ProtocolVersion::V4, DuplicateReference),
    ] {
        let (mut fixture, keys) = start_quorum(&TestConfig {
            protocol_version,
            ..build_config()
        });
        let approve_transfer = |fixture: &Fixture, payer, payee, amount| {
            let content = BatchContent::Transfers(vec![saltmarsh_types::Transfer {
                reference: Some("4f8e1c1e-6a52-4d0b-9a57-0c2f6f1b7a11".parse().unwrap()),
                ..build_transfer(payer, payee, amount)
            }]);
            keys.approve_batch(fixture.allocate_id(), build_context(fixture), &content)
        };
        let batches = [5, 5, 6].map(|amount| approve_transfer(&fixture, ISSUANCE, 0, amount));
        let outcomes = fixture.finalize_batches(&batches);
        assert_eq!(outcomes, [Settled, repeated, Settled]);
        let batches = [
            approve_transfer(&fixture, ISSUANCE, 0, 5),
            approve_transfer(&fixture, 0, ISSUANCE, 1 << 62),
            approve_transfer(&fixture, ISSUANCE, 0, 1 << 62),
            approve_transfer(&fixture, 0, ISSUANCE, 1 << 62),
            approve_issuance(&fixture, &keys),
            approve_issuance(&fixture, &keys),
        ];
        assert_eq!(
            fixture.finalize_batches(&batches),
            [
                repeated,
                InsufficientFunds,
                Settled,
                Settled,
                Settled,
                Settled
            ]
        );
    }
}

fn build_referenced_issuance(number: u128) -> saltmarsh_types::Transfer {
    saltmarsh_types::Transfer {
        reference: Some(format!("{:032x}", number + 1).parse().unwrap()),
        ..build_transfer(ISSUANCE, 0, 5)
    }
}

fn sign_as_authority(fixture: &Fixture, transfers: &[saltmarsh_types::Transfer]) -> Batch {
    let content = BatchContent::Transfers(transfers.to_vec());
    fixture
        .network
        .sign_batch(ParticipantId::AUTHORITY, fixture.allocate_id(), &content)
}

#[test]
fn proposal_does_not_repeat_a_signed_transfer_with_a_reference_since_version_4() {
    for (protocol_version, repeated) in [
        (ProtocolVersion::V3, Settled),
        (
            ProtocolVersion::V4,
            saltmarsh_types::Outcome::DuplicateReference,
        ),
    ] {
        let mut fixture = Fixture::new(&TestConfig {
            protocol_version,
            ..build_config()
        });
        let (keys, transfers) = (
            build_keys("first"),
            [0, 1, 2].map(build_referenced_issuance),
        );
        let batches = [
            sign_as_authority(&fixture, &transfers[..2]),
            fixture.sign_operation(AUTHORITY, Operation::SetAuthority(keys.authority.clone())),
        ];
        assert_eq!(fixture.finalize_batches(&batches), [Settled; 3]);
        let batches = transfers.map(|transfer| {
            let content = BatchContent::Transfers(vec![transfer]);
            keys.approve_batch(fixture.allocate_id(), build_context(&fixture), &content)
        });
        assert_eq!(
            fixture.finalize_batches(&batches),
            [repeated, repeated, Settled]
        );
    }
}

/// The new revision cancels the pending proposals, which the cleared entries no longer stop.
#[test]
fn signed_transfers_that_overflow_the_record_start_a_new_revision() {
    let mut fixture = Fixture::new(&TestConfig {
        protocol_version: ProtocolVersion::V4,
        ..build_config()
    });
    let transfers = Vec::from_iter((0..16_385).map(build_referenced_issuance));
    for chunk in transfers.chunks(4000) {
        assert_eq!(build_context(&fixture).authority_revision, 0);
        let batch = sign_as_authority(&fixture, chunk);
        assert_eq!(
            fixture.finalize_batches(&[batch]),
            vec![Settled; chunk.len()]
        );
    }
    assert_eq!(build_context(&fixture).authority_revision, 1);
}
