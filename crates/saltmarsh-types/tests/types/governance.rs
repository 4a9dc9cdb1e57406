//! Validator updates and membership changes.

use saltmarsh_crypto::Scheme;
use saltmarsh_types::testing::*;
use saltmarsh_types::*;

use crate::{SAMPLE, assert_error_contains, build_network};

const ID: ValidatorId = ValidatorId(1);

fn apply_change(
    current: &ValidatorSet,
    change: &ValidatorChange,
    height: u64,
) -> Result<ValidatorSet, GovernanceError> {
    ValidatorChange::from_bytes(change.to_bytes())?.apply(current, Height(height))
}

fn derive_keys(id: u32, generation: u32) -> ValidatorKeys {
    derive_validator_keys(Scheme::falcon512(), ValidatorId(id), generation)
}

/// Returns an update of validator `ID` to a new voting key, edited before it is signed.
fn sign_edited_update(
    current: &ValidatorSet,
    edit_fields: impl FnOnce(&mut DescriptorFields),
) -> ValidatorChange {
    let keys = ValidatorKeys {
        voting_key: derive_keys(ID.0, 1).voting_key,
        ..derive_keys(ID.0, 0)
    };
    let mut fields = build_descriptor_fields(ID, &keys);
    edit_fields(&mut fields);
    let context = DescriptorContext::for_update(current, current.find_member(ID).unwrap());
    ValidatorChange::sign_update(
        ValidatorDescriptor::sign(context, fields, &keys),
        &keys.administration_key,
    )
}

fn list_ids(validators: &ValidatorSet) -> Vec<u32> {
    validators
        .members()
        .iter()
        .map(|member| member.id.0)
        .collect()
}

#[test]
fn update_changes_one_entry_and_the_epoch() {
    let current = SAMPLE.network.validators();
    let change = sign_edited_update(current, |fields| {
        fields.peer_address = "127.0.0.1:9".to_owned()
    });
    let mut expected = current.fields().clone();
    expected.epoch = Epoch(1);
    expected.members[1].voting_key = derive_keys(1, 1).voting_key.public_key().clone();
    expected.members[1].peer_address = "127.0.0.1:9".to_owned();
    expected.members[1].changed_height = Height(5);
    assert_eq!(
        apply_change(current, &change, 5).unwrap().fields(),
        &expected
    );
}

#[test]
fn update_cannot_be_replayed_later_or_on_another_network() {
    let current = SAMPLE.network.validators();
    let change = sign_edited_update(current, |_| {});
    let next = apply_change(current, &change, 5).unwrap();
    assert_error_contains(
        apply_change(&next, &change, 9000),
        "expected an update of validator 1 at changed_height 5",
    );
    assert_error_contains(
        apply_change(build_network(4).validators(), &change, 5),
        "it was signed for",
    );
}

#[test]
fn validator_updates_at_most_once_per_checkpoint_interval() {
    let network = build_network(4);
    let first = network.validators();
    let second = apply_change(first, &build_key_rotation(first, ID, 1), 1).unwrap();
    let change = build_key_rotation(&second, ID, 2);
    assert_error_contains(
        apply_change(&second, &change, 1024),
        "valid from height 1025",
    );
    assert!(apply_change(&second, &change, 1025).is_ok());
    assert!(apply_change(&second, &build_key_rotation(&second, ValidatorId(2), 1), 2).is_ok());
}

#[test]
fn only_the_current_administration_key_authorizes_an_update() {
    let current = SAMPLE.chain.get_validator_set(1);
    let context = DescriptorContext::for_update(current, current.find_member(ID).unwrap());
    let descriptor = sign_descriptor(context, current.scheme(), ID, 2);
    let authorize = |key| {
        apply_change(
            current,
            &ValidatorChange::sign_update(descriptor.clone(), &key),
            9000,
        )
    };
    assert!(authorize(derive_keys(1, 1).administration_key).is_ok());
    let administration_keys = [(1, 0), (1, 2), (0, 0)]
        .map(|(id, generation)| derive_keys(id, generation).administration_key);
    for key in administration_keys
        .into_iter()
        .chain([derive_keys(1, 1).voting_key])
    {
        assert_eq!(
            authorize(key),
            Err(GovernanceError::InvalidAuthorization(ID))
        );
    }
}

#[test]
fn validator_cannot_register_a_key_that_another_announced() {
    let current = SAMPLE.network.validators();
    for role in ["administration", "voting", "transport"] {
        let announced = build_descriptor_fields(ValidatorId(2), &derive_keys(2, 1));
        let change = sign_edited_update(current, |fields| match role {
            "administration" => fields.administration_key = announced.administration_key,
            "voting" => fields.voting_key = announced.voting_key,
            _ => fields.transport_key = announced.transport_key,
        });
        assert_error_contains(
            apply_change(current, &change, 5),
            &format!("signature of the {role} key is invalid"),
        );
    }
}

#[test]
fn invalid_update_names_the_cause() {
    let current = SAMPLE.network.validators();
    let check = |expected, edit_fields: fn(&mut DescriptorFields)| {
        let change = sign_edited_update(current, edit_fields);
        assert_error_contains(change.apply(current, Height(5)), expected);
    };
    check("cannot rename", |fields| {
        fields.name = "validator-2".to_owned()
    });
    check("api_url has 256 bytes", |fields| {
        fields.api_url = "a".repeat(256)
    });
    check("control character", |fields| fields.peer_address.push('\n'));
    check("not an ML-DSA-44 public key", |fields| {
        fields.transport_key.truncate(32)
    });

    let descriptor = sign_descriptor(
        DescriptorContext::for_membership(current),
        current.scheme(),
        ID,
        0,
    );
    let change = ValidatorChange::sign_update(descriptor, &derive_keys(1, 0).administration_key);
    assert_error_contains(
        apply_change(current, &change, 5),
        "signed for a membership change",
    );
    let removed_member_update = build_key_rotation(current, ValidatorId(0), 1);
    assert_error_contains(
        apply_change(
            SAMPLE.chain.get_validator_set(2),
            &removed_member_update,
            9000,
        ),
        "not in the current",
    );
}

#[test]
fn membership_change_never_reuses_an_id_and_applies_once() {
    let first = SAMPLE.network.validators();
    let change = build_membership_change(first, &[ValidatorId(3), ID], 1, None);
    let second = apply_change(first, &change, 5).unwrap();
    let third = apply_change(
        &second,
        &build_membership_change(&second, &[ValidatorId(4)], 2, None),
        6,
    )
    .unwrap();
    assert_eq!(
        (list_ids(&second), list_ids(&third)),
        (vec![0, 2, 4], vec![0, 2, 5, 6])
    );
    assert_eq!(
        (third.epoch(), third.fields().membership_revision),
        (Epoch(2), 2)
    );
    assert_eq!(third.members()[3].changed_height, Height(6));
    assert_eq!(
        apply_change(&second, &change, 6),
        Err(GovernanceError::WrongRevision {
            actual: 0,
            expected: 1
        })
    );
    assert_error_contains(
        apply_change(build_network(4).validators(), &change, 5),
        "is for network",
    );
}

#[test]
fn approval_survives_updates_that_keep_its_administration_key() {
    let current = SAMPLE.network.validators();
    let apply_update = |update| apply_change(current, &update, 5).unwrap();
    for new_scheme in [None, Some(Scheme::ml_dsa44())] {
        let change = build_membership_change(current, &[], 1, new_scheme);
        assert!(
            apply_change(
                &apply_update(sign_edited_update(current, |_| {})),
                &change,
                6
            )
            .is_ok()
        );
        assert!(
            apply_change(
                &apply_update(build_key_rotation(current, ValidatorId(3), 1)),
                &change,
                6
            )
            .is_ok()
        );
        let replaced = apply_update(build_key_rotation(current, ID, 1));
        assert_eq!(
            apply_change(&replaced, &change, 6),
            Err(GovernanceError::InvalidApproval(ID))
        );
    }
}

#[test]
fn membership_change_needs_a_quorum_of_distinct_valid_approvals() {
    let current = SAMPLE.network.validators();
    let check = |expected, edit_change: fn(&mut MembershipProposal, &mut Vec<Approval>)| {
        let mut change = build_membership_change(current, &[ID], 0, None);
        if let ValidatorChange::Membership {
            proposal,
            approvals,
        } = &mut change
        {
            edit_change(proposal, approvals);
        }
        assert_error_contains(apply_change(current, &change, 5), expected);
    };
    check("approval_count 2 is below quorum 3", |_, approvals| {
        approvals.truncate(2)
    });
    check("strictly ascending", |_, approvals| {
        approvals[2] = approvals[1].clone()
    });
    check("validator 9 is not in", |_, approvals| {
        approvals[2].validator.0 = 9
    });
    check("validator 3 is not signed", |_, approvals| {
        approvals[2].validator.0 = 3
    });
    check("for another proposal", |proposal, _| {
        proposal.remove[0].0 = 2
    });
    check("validator 0 is not signed", |proposal, approvals| {
        proposal.remove[0].0 = 2;
        approvals[0].proposal_digest = proposal.compute_digest();
    });
    check("validator 3 is not signed", |proposal, approvals| {
        approvals.push(Approval::sign(
            proposal,
            ValidatorId(3),
            &derive_keys(3, 0).voting_key,
        ));
    });
}

#[test]
fn approved_but_invalid_proposal_names_the_cause() {
    let current = SAMPLE.network.validators();
    let describe = |id| {
        sign_descriptor(
            DescriptorContext::for_membership(current),
            current.scheme(),
            ValidatorId(id),
            0,
        )
    };
    let check = |expected, edit_proposal: &dyn Fn(&mut MembershipProposal)| {
        let mut proposal = MembershipProposal::new(current);
        edit_proposal(&mut proposal);
        assert_error_contains(proposal.preview_validator_set(current, Height(5)), expected);
        assert_error_contains(
            apply_change(current, &approve_proposal(current, proposal), 5),
            expected,
        );
    };
    check("no validator", &|_| {});
    check("validator_count 0", &|proposal| {
        proposal.remove = (0..4).map(ValidatorId).collect()
    });
    check("validator 4 is not in", &|proposal| {
        proposal.remove.push(ValidatorId(4))
    });
    check("of validator 4 is already in use", &|proposal| {
        proposal.add.push(describe(0))
    });
    check("more than once", &|proposal| {
        proposal.remove.push(ID);
        proposal.replace.push(Replacement {
            validator: ID,
            descriptor: describe(4),
        });
    });
    check("validator 0 is not of the set's scheme", &|proposal| {
        proposal.remove.push(ID);
        proposal.scheme = Some(Scheme::ml_dsa44());
    });
    check("signature of the administration key", &|proposal| {
        proposal.add.push(describe(4));
        proposal.add[0].fields.api_url.push('/');
    });
    check("signed for the genesis", &|proposal| {
        let context = DescriptorContext::Genesis {
            network_name: "test".to_owned(),
        };
        proposal.add.push(sign_descriptor(
            context,
            current.scheme(),
            ValidatorId(4),
            0,
        ));
    });
}

#[test]
fn documented_largest_scheme_changes_fit_in_a_batch() {
    let current = SAMPLE.network.validators();
    let text = "a".repeat(255);
    for (validator_count, administration_scheme) in
        [(850, Scheme::ml_dsa44()), (1000, Scheme::falcon512())]
    {
        let administration_key = derive_key(administration_scheme, "administration");
        let keys = ValidatorKeys {
            administration_key,
            ..derive_validator_keys(Scheme::ml_dsa44(), ID, 0)
        };
        let fields = DescriptorFields::new(&text, &text, &text, &keys);
        let descriptor =
            ValidatorDescriptor::sign(DescriptorContext::for_membership(current), fields, &keys);
        let mut proposal = MembershipProposal::new(current);
        let approvals = vec![
            Approval::sign(&proposal, ID, &keys.administration_key);
            get_quorum(validator_count)
        ];
        proposal.replace = vec![
            Replacement {
                validator: ID,
                descriptor
            };
            validator_count
        ];
        let batch = ValidatorChange::Membership {
            proposal,
            approvals,
        }
        .build_batch(build_batch_id(0, 0));
        assert!(batch.unwrap().encoding().len() <= MAX_PAYLOAD_BYTES);
    }
}

#[test]
fn approvals_cover_the_protocol() {
    let current = SAMPLE.network.validators();
    let mut change = build_protocol_change(current, ProtocolVersion::LATEST, |parameters| {
        parameters.term_duration_ms = 9
    });
    assert_eq!(
        apply_change(current, &change, 1)
            .unwrap()
            .parameters()
            .term_duration_ms,
        9
    );
    let ValidatorChange::Membership { proposal, .. } = &mut change else {
        panic!("a protocol change has a proposal");
    };
    proposal
        .protocol
        .as_mut()
        .unwrap()
        .parameters
        .term_duration_ms = 10;
    assert_eq!(
        apply_change(current, &change, 1),
        Err(GovernanceError::WrongProposal(ValidatorId(0)))
    );
}

#[test]
fn protocol_change_keeps_the_constants_and_never_lowers_the_version() {
    let current = SAMPLE.network.validators();
    let check = |version, expected, edit: fn(&mut Parameters)| {
        let change = build_protocol_change(current, ProtocolVersion(version), edit);
        assert_error_contains(apply_change(current, &change, 1), expected);
    };
    check(3, "protocol_version 3 is below the minimum 6", |_| {});
    check(6, "batch_ttl_ms is fixed", |parameters| {
        parameters.batch_ttl_ms += 1
    });
    check(6, "max_clock_skew_ms is fixed", |parameters| {
        parameters.max_clock_skew_ms += 1
    });
    check(6, "checkpoint_interval_blocks is fixed", |parameters| {
        parameters.checkpoint_interval_blocks += 1
    });
    check(6, "checkpoint_delay_blocks is fixed", |parameters| {
        parameters.checkpoint_delay_blocks += 1
    });
}

#[test]
fn falcon_1024_keys_start_with_protocol_version_3() {
    let key = derive_key(Scheme::falcon1024(), "participant");
    for protocol_version in [ProtocolVersion::V2, ProtocolVersion::V3] {
        let network = TestNetwork::new(&TestConfig {
            protocol_version,
            ..TestConfig::default()
        });
        let current = network.genesis.validator_set();
        let change = build_membership_change(current, &[], 0, Some(key.scheme()));
        let result = apply_change(current, &change, 1);
        match protocol_version {
            ProtocolVersion::V2 => assert_error_contains(result, "has protocol_version 3"),
            _ => assert_eq!(result.unwrap().scheme(), key.scheme()),
        }
        let rotation = Operation::build_key_rotation(current.network_id(), ParticipantId(0), &key);
        let content = BatchContent::Operation(Box::new(rotation));
        assert_eq!(content.get_min_protocol_version(), ProtocolVersion::V3);
    }
}
