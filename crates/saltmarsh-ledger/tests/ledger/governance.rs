//! Protocol changes, and the updates that share an epoch.

use saltmarsh_ledger::{BatchError, InvalidBlock, Validity};
use saltmarsh_types::testing::{
    TestConfig, approve_proposal, build_descriptor_fields, build_key_rotation,
    build_membership_change, derive_validator_keys, find_validator_keys, sign_descriptor,
    sign_replacement,
};
use saltmarsh_types::*;

use crate::fixture::*;

fn build_update(fixture: &Fixture, validator: u32, generation: u32) -> Batch {
    let validators = fixture.ledger.get_validator_set();
    fixture.build_change_batch(&build_key_rotation(
        validators,
        ValidatorId(validator),
        generation,
    ))
}

/// Finalizes a block with the valid ones of `batches`, and returns the heights of new checkpoints.
fn finalize_with_checkpoints(fixture: &mut Fixture, batches: &[Batch]) -> Vec<u64> {
    fixture.finalize_batches(batches);
    let checkpoints = fixture
        .ledger
        .take_checkpoint_jobs()
        .into_iter()
        .map(|job| job.run());
    checkpoints
        .map(|checkpoint| {
            fixture
                .ledger
                .set_state_root(checkpoint.block_digest(), checkpoint.state_root());
            checkpoint.height().0
        })
        .collect()
}

#[test]
fn version_1_network_moves_to_version_2_at_an_epoch_boundary() {
    let mut config = build_version_1_config();
    config.parameters.block_interval_ms = 123;
    config.parameters.checkpoint_interval_blocks = 2;
    config.parameters.checkpoint_delay_blocks = 2;
    let mut fixture = Fixture::new(&config);
    fixture.finalize_batches(&[fixture.build_governance_batch(0)]);
    fixture.finalize_batches(&[]);
    let checkpoint = fixture.ledger.take_checkpoint_jobs().remove(0).run();
    fixture
        .ledger
        .set_state_root(checkpoint.block_digest(), checkpoint.state_root());
    let mut restored = fixture.restore_checkpoint(&checkpoint);
    assert_eq!(
        *restored.get_validator_set().parameters(),
        config.parameters
    );

    fixture.change_protocol(ProtocolVersion::V2, |parameters| {
        parameters.view_timeout_ms = 900
    });
    let boundary = fixture
        .ledger
        .get_block(&fixture.get_head())
        .unwrap()
        .clone();
    let child = fixture.extend_chain(&boundary.digest, &[fixture.sign_sized_batch(0, 1)]);
    assert_eq!(
        [boundary.header.version, child.header.version],
        [HeaderVersion::V1, HeaderVersion::V2]
    );
    restored.replay_block(&boundary).unwrap();
    let mut block = Block {
        header: child.header.clone(),
        payload: child.payload.clone(),
    };
    assert_eq!(restored.validate_block(&block), Ok(Validity::Valid(child)));
    let parameters = restored.get_validator_set().parameters();
    assert_eq!(
        (parameters.block_interval_ms, parameters.view_timeout_ms),
        (123, 900)
    );
    block.header.version = HeaderVersion::V1;
    let result = restored.validate_block(&block);
    assert!(matches!(
        result,
        Err(InvalidBlock::HeaderMismatch {
            field: "version",
            ..
        })
    ));
}

#[test]
fn executes_no_block_of_an_unsupported_version() {
    let mut fixture = Fixture::default();
    let mut block = fixture.build_child(&fixture.get_head(), &[]);
    fixture.change_protocol(ProtocolVersion(7), |_| {});
    let (parent, view) = (fixture.get_head(), fixture.allocate_view());
    assert_eq!(
        fixture
            .ledger
            .build_empty_block(&parent, view, fixture.now_ms),
        None
    );
    (block.header.parent, block.header.view) = (parent, view);
    let expected = UnsupportedProtocol(ProtocolVersion(7));
    assert_eq!(fixture.ledger.validate_block(&block), Err(expected.into()));
}

#[test]
fn checkpoints_keep_their_period_after_the_block_interval_changes() {
    let mut fixture = Fixture::default();
    let (mut checkpoints, mut state_root_heights) = (Vec::new(), Vec::new());
    for height in 1..=20_500 {
        let previous = fixture.ledger.get_finalized_header().checkpoint_height;
        fixture.now_ms += fixture
            .ledger
            .get_validator_set()
            .parameters()
            .block_interval_ms;
        if height == 2049 {
            fixture.change_protocol(ProtocolVersion::LATEST, |parameters| {
                parameters.block_interval_ms = 50
            });
        } else {
            checkpoints.extend(finalize_with_checkpoints(&mut fixture, &[]));
        }
        if fixture.ledger.get_finalized_header().checkpoint_height != previous {
            state_root_heights.push(height);
        }
    }
    // Every period is 409.6 s, and every delay 102.4 s.
    assert_eq!(checkpoints, [1024, 2048, 10_240, 18_432]);
    assert_eq!(state_root_heights, [1280, 4096, 12_288, 20_480]);
}

#[test]
fn checkpoints_continue_at_constant_block_time_since_version_4() {
    for (protocol_version, expected_checkpoints, expected_state_root_heights) in [
        (ProtocolVersion::V2, &[][..], &[][..]),
        (ProtocolVersion::V3, &[], &[]),
        (ProtocolVersion::V4, &[16_384, 32_768], &[16_512, 32_896]),
    ] {
        let mut fixture = Fixture::new(&TestConfig {
            protocol_version,
            ..build_checkpoint_config(512, 4)
        });
        let (mut checkpoints, mut state_root_heights) = (Vec::new(), Vec::new());
        for height in 1..=33_000 {
            let previous = fixture.ledger.get_finalized_header().checkpoint_height;
            checkpoints.extend(finalize_with_checkpoints(&mut fixture, &[]));
            if fixture.ledger.get_finalized_header().checkpoint_height != previous {
                state_root_heights.push(height);
            }
        }
        assert_eq!(checkpoints, expected_checkpoints);
        assert_eq!(state_root_heights, expected_state_root_heights);
    }
}

#[test]
fn upgrade_to_version_4_resumes_checkpoints_at_constant_block_time() {
    let mut fixture = Fixture::new(&TestConfig {
        protocol_version: ProtocolVersion::V3,
        ..build_checkpoint_config(512, 4)
    });
    for _ in 0..17_000 {
        assert!(finalize_with_checkpoints(&mut fixture, &[]).is_empty());
    }
    fixture.change_protocol(ProtocolVersion::V4, |_| {});
    let checkpoints: Vec<_> = (0..1024)
        .flat_map(|_| finalize_with_checkpoints(&mut fixture, &[]))
        .collect();
    assert_eq!(checkpoints, [34 * 512]);
    assert_eq!(
        fixture.ledger.get_finalized_header().checkpoint_height,
        Height(34 * 512)
    );
}

/// Expected failure: a batch stays valid while block time is constant, so the deduplication window
/// must keep its key.
#[test]
#[should_panic(expected = "a batch key outlives batch_ttl_ms")]
fn batch_keys_expire_at_constant_block_time() {
    let mut fixture = Fixture::default();
    let batches = [fixture.sign_sized_batch(0, 1)];
    fixture.finalize_batches(&batches);
    let parameters = *fixture.ledger.get_validator_set().parameters();
    let lifetime_ms = parameters.batch_ttl_ms + parameters.max_clock_skew_ms;
    for _ in 0..2 * lifetime_ms / parameters.block_interval_ms {
        fixture.finalize_batches(&[]);
    }
    assert!(
        matches!(fixture.get_rejection(&batches), BatchError::Expired { .. }),
        "a batch key outlives batch_ttl_ms"
    );
}

#[test]
fn version_1_checkpoints_count_only_blocks() {
    let mut fixture = Fixture::new(&build_version_1_config());
    let mut checkpoints = Vec::new();
    for height in 1..=2304 {
        checkpoints.extend(finalize_with_checkpoints(&mut fixture, &[]));
        let expected = match height {
            ..1280 => 0,
            1280..2304 => 1024,
            _ => 2048,
        };
        assert_eq!(
            fixture.ledger.get_finalized_header().checkpoint_height,
            Height(expected)
        );
    }
    assert_eq!(checkpoints, [1024, 2048]);
}

#[test]
fn updates_share_a_block_with_each_other_but_not_with_a_membership_change() {
    let mut fixture = Fixture::default();
    let [first, second] = [0, 1].map(|validator| build_update(&fixture, validator, 1));
    let membership = build_membership_change(fixture.ledger.get_validator_set(), &[], 1, None);
    let membership = fixture.build_change_batch(&membership);
    for batches in [
        [first.clone(), membership.clone()],
        [membership, first.clone()],
    ] {
        assert_eq!(
            fixture.get_rejection(&batches),
            GovernanceError::SecondChange.into()
        );
    }
    let repeated = fixture.get_rejection(&[first.clone(), build_update(&fixture, 0, 2)]);
    assert!(matches!(repeated, BatchError::InvalidValidatorChange(_)));
    assert_eq!(
        fixture.finalize_batches(&[first, second]),
        [Outcome::Settled; 2]
    );
    let validators = fixture.ledger.get_validator_set();
    let changed_heights = validators
        .members()
        .iter()
        .map(|member| member.changed_height.0);
    assert_eq!(changed_heights.collect::<Vec<_>>(), [1, 1, 0, 0]);
    assert_eq!(validators.epoch(), Epoch(1));
}

#[test]
fn faulty_validators_get_few_epochs_and_cannot_block_an_honest_update() {
    const INTERVAL_BLOCKS: u64 = 16;
    const HONEST_VALIDATOR: u32 = 9;
    let mut fixture = Fixture::new(&TestConfig {
        validator_count: 10,
        ..build_checkpoint_config(INTERVAL_BLOCKS, 1)
    });
    let first = build_update(&fixture, HONEST_VALIDATOR, 1);
    fixture.finalize_batches(&[first]);
    let mut honest_heights = Vec::new();
    for height in 2..=20 * INTERVAL_BLOCKS + 1 {
        // A faulty leader spends each epoch on one faulty update, and never adds the honest one.
        let validators = fixture.ledger.get_validator_set();
        let mut members = validators.members()[..3]
            .iter()
            .chain(validators.members().last());
        let due = members.find(|member| validators.get_update_epoch_height(member).0 <= height);
        let generation = validators.epoch().0 as u32 + 2;
        let batch = due.map(|member| build_update(&fixture, member.id.0, generation));
        if due.is_some_and(|member| member.id.0 == HONEST_VALIDATOR) {
            honest_heights.push(height);
        }
        finalize_with_checkpoints(&mut fixture, batch.as_slice());
    }
    assert_eq!(honest_heights, [161, 321]);
    // Without the shared limit, three validators would end 60 epochs.
    let epoch = fixture.ledger.get_validator_set().epoch().0;
    assert!((20..=28).contains(&epoch), "{epoch} epochs");
}

#[test]
fn update_waits_in_the_mempool_for_the_shared_epoch() {
    let mut fixture = Fixture::new(&build_checkpoint_config(16, 1));
    fixture.finalize_batches(&[0, 1].map(|validator| build_update(&fixture, validator, 1)));
    fixture.finalize_batches(&[build_update(&fixture, 2, 1)]);
    let mempool = fixture.create_mempool();
    for validator in [0, 1] {
        mempool
            .submit_batch(&build_update(&fixture, validator, 2), fixture.now_ms)
            .unwrap();
    }
    for _ in 3..18 {
        assert!(!mempool.has_full_block(&fixture.ledger, &fixture.get_head(), 1));
        assert_eq!(
            fixture.propose_block(&fixture.get_head(), &mempool).batches,
            []
        );
        finalize_with_checkpoints(&mut fixture, &[]);
    }
    assert_eq!(
        fixture
            .propose_block(&fixture.get_head(), &mempool)
            .batches
            .len(),
        2
    );
}

#[test]
fn copies_of_one_update_do_not_displace_another() {
    let mut fixture = Fixture::default();
    let mempool = fixture.create_mempool();
    let count_admitted = |fixture: &Fixture, validator| {
        let submit_copy = |_: &u32| {
            mempool
                .submit_batch(&build_update(fixture, validator, 1), fixture.now_ms)
                .is_ok()
        };
        (0..20).filter(submit_copy).count()
    };
    assert_eq!(
        [0, 1, 2].map(|validator| count_admitted(&fixture, validator)),
        [1; 3]
    );
    fixture.now_ms += 15_001;
    assert_eq!(count_admitted(&fixture, 0), 1);
}

/// It is not among the approvers, whose updates invalidate their approvals.
const REPLACED_ID: ValidatorId = ValidatorId(3);

fn get_replaced_member(fixture: &Fixture) -> Validator {
    let validators = fixture.ledger.get_validator_set();
    validators.find_member(REPLACED_ID).unwrap().clone()
}

/// Returns the approved replacement of [`REPLACED_ID`] by the keys of `generation`.
fn approve_replacement(fixture: &Fixture, generation: u32) -> Batch {
    let (validators, member) = (
        fixture.ledger.get_validator_set(),
        get_replaced_member(fixture),
    );
    let mut proposal = MembershipProposal::new(validators);
    proposal.replace = vec![sign_replacement(
        validators,
        &member,
        validators.scheme(),
        generation,
    )];
    fixture.build_change_batch(&approve_proposal(validators, proposal))
}

fn assert_wrong_context(error: BatchError) {
    assert!(error.to_string().contains("it was signed for"), "{error}");
}

#[test]
fn pending_replacement_does_not_reinstate_retired_keys() {
    for keeps_administration_key in [false, true] {
        let mut fixture = Fixture::default();
        let pending_change = approve_replacement(&fixture, 0);
        let (validators, member) = (
            fixture.ledger.get_validator_set(),
            get_replaced_member(&fixture),
        );
        let administration_key = find_validator_keys(&member).administration_key;
        let mut keys = derive_validator_keys(validators.scheme(), REPLACED_ID, 1);
        if keeps_administration_key {
            keys.administration_key = administration_key.clone();
        }
        let descriptor = ValidatorDescriptor::sign(
            DescriptorContext::for_update(validators, &member),
            build_descriptor_fields(REPLACED_ID, &keys),
            &keys,
        );
        let update = ValidatorChange::sign_update(descriptor, &administration_key);
        fixture.finalize_batches(&[fixture.build_change_batch(&update)]);
        assert_wrong_context(fixture.get_rejection(&[pending_change]));
    }
}

#[test]
fn replacement_that_keeps_the_administration_key_must_name_the_entry() {
    let mut fixture = Fixture::default();
    let validators = fixture.ledger.get_validator_set();
    let context = DescriptorContext::for_membership(validators);
    let mut proposal = MembershipProposal::new(validators);
    proposal.replace.push(Replacement {
        validator: REPLACED_ID,
        descriptor: sign_descriptor(context, validators.scheme(), REPLACED_ID, 0),
    });
    let change = fixture.build_change_batch(&approve_proposal(validators, proposal));
    assert_wrong_context(fixture.get_rejection(&[change]));
    fixture.finalize_batches(&[approve_replacement(&fixture, 0)]);
    assert_eq!(get_replaced_member(&fixture).changed_height, Height(1));
}

/// The holder of a stolen administration key can make that update.
#[test]
fn replacement_survives_an_update_if_it_has_a_new_administration_key_or_precedes_version_4() {
    for (protocol_version, generation) in [(ProtocolVersion::V4, 2), (ProtocolVersion::V3, 0)] {
        let mut fixture = Fixture::new(&TestConfig {
            protocol_version,
            ..build_config()
        });
        let pending_change = approve_replacement(&fixture, generation);
        fixture.finalize_batches(&[build_update(&fixture, REPLACED_ID.0, 1)]);
        fixture.finalize_batches(&[pending_change]);
        let voting_key = get_replaced_member(&fixture).voting_key;
        let expected = derive_validator_keys(voting_key.scheme(), REPLACED_ID, generation);
        assert!(voting_key == *expected.voting_key.public_key());
    }
}
