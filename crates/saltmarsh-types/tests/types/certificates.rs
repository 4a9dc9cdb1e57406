//! Quorums, certificates and votes. The vectors cover the rules for finalizations and evidence.

use saltmarsh_types::testing::*;
use saltmarsh_types::*;

use crate::{SAMPLE, build_network};

fn build_vote() -> Vote {
    Vote::notarize(Epoch(0), View(3), Digest([1; 32]))
}

#[track_caller]
fn assert_verdict(
    certificate: &Certificate,
    validators: &ValidatorSet,
    expected: Result<(), CertificateError>,
) {
    assert_eq!(certificate.verify(validators), expected);
    assert_eq!(certificate.verify_batched(validators), expected);
}

#[test]
fn any_two_quorums_share_an_honest_validator() {
    assert_eq!((get_max_faulty(151), get_quorum(151)), (50, 101));
    for count in 1..=MAX_VALIDATORS {
        assert!(
            2 * get_quorum(count) - count > get_max_faulty(count),
            "{count} validators"
        );
    }
}

#[test]
fn certificate_needs_exactly_a_quorum() {
    for validator_count in 1..=7 {
        let network = build_network(validator_count);
        let validators = network.validators();
        let quorum = validators.quorum();
        for signer_count in 0..=validators.validator_count() {
            let certificate = certify_vote(
                validators,
                build_vote(),
                validators.list_indexes().take(signer_count),
            );
            let error = CertificateError::WrongSignerCount {
                signer_count,
                quorum,
            };
            assert_verdict(
                &certificate,
                validators,
                if signer_count == quorum {
                    Ok(())
                } else {
                    Err(error)
                },
            );
        }
    }
}

#[test]
fn repeated_signer_counts_once() {
    let validators = SAMPLE.network.validators();
    let certify =
        |indexes: [u16; 4]| certify_vote(validators, build_vote(), indexes.map(ValidatorIndex));
    assert_verdict(&certify([3, 1, 3, 0]), validators, Ok(()));
    assert_verdict(
        &certify([3, 1, 3, 1]),
        validators,
        Err(CertificateError::WrongSignerCount {
            signer_count: 2,
            quorum: 3,
        }),
    );
}

#[test]
fn every_signature_of_a_certificate_is_checked() {
    let validators = SAMPLE.network.validators();
    let valid = certify_vote(validators, build_vote(), [0, 2, 3].map(ValidatorIndex));
    let (size, expected) = (validators.scheme().signature_size(), valid.signatures.len());
    let replace_signatures = |bytes: Vec<u8>| Certificate {
        signatures: bytes.into(),
        ..valid.clone()
    };
    for (position, signer) in valid.signers.iter().enumerate() {
        let mut bytes = valid.signatures.to_vec();
        bytes[position * size + 5] ^= 1;
        assert_verdict(
            &replace_signatures(bytes),
            validators,
            Err(CertificateError::InvalidSignature(signer)),
        );
    }
    for actual in [0, expected - size, expected + size] {
        let mut bytes = valid.signatures.to_vec();
        bytes.resize(actual, 0);
        assert_verdict(
            &replace_signatures(bytes),
            validators,
            Err(CertificateError::WrongSize { actual, expected }),
        );
    }
}

#[test]
fn signer_index_out_of_range_is_rejected_without_a_panic() {
    let validators = SAMPLE.network.validators();
    for signer in [4, 999, u16::MAX].map(ValidatorIndex) {
        let sign = |vote| SignedVote {
            signer,
            ..sign_vote(validators, vote, ValidatorIndex(0))
        };
        let (first, second) = (
            sign(build_vote()),
            sign(Vote {
                digest: Digest::ZERO,
                ..build_vote()
            }),
        );
        assert!(!first.is_valid(validators));
        assert_eq!(
            Evidence { first, second }.verify(validators),
            Err(EvidenceError::InvalidSignature)
        );

        let mut certificate = certify_vote(validators, build_vote(), [0, 1, 2].map(ValidatorIndex));
        certificate.signers = [ValidatorIndex(0), ValidatorIndex(1), signer]
            .into_iter()
            .collect();
        assert_verdict(
            &certificate,
            validators,
            Err(CertificateError::UnknownSigner(signer)),
        );
    }
}

#[test]
fn vote_signature_binds_network_epoch_kind_view_and_digest() {
    let validators = SAMPLE.network.validators();
    let next_validators = SAMPLE.chain.get_validator_set(1);
    let vote = build_vote();
    let signed = sign_vote(validators, vote, ValidatorIndex(0));
    assert!(signed.is_valid(validators));
    // Validator 0 has the same key in all three sets.
    for (vote, validators) in [
        (vote, build_network(4).validators()),
        (vote, next_validators),
        (
            Vote {
                epoch: Epoch(1),
                ..vote
            },
            next_validators,
        ),
        (
            Vote {
                kind: VoteKind::Finalize,
                ..vote
            },
            validators,
        ),
        (
            Vote {
                view: View(4),
                ..vote
            },
            validators,
        ),
        (
            Vote {
                digest: Digest::ZERO,
                ..vote
            },
            validators,
        ),
    ] {
        assert!(
            !SignedVote {
                vote,
                ..signed.clone()
            }
            .is_valid(validators),
            "{vote:?}"
        );
    }
}
