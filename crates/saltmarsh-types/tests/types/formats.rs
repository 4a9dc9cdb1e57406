//! Limits and invariants of batches, blocks, genesis and validator sets.

use saltmarsh_crypto::{Scheme, generate_salts, merkle};
use saltmarsh_types::testing::*;
use saltmarsh_types::*;

use crate::{SAMPLE, assert_error_contains};

fn assemble_batch(transfer_count: usize) -> Result<Batch, DecodeError> {
    let key = BatchKey {
        id: build_batch_id(1, 0),
        participant: ParticipantId(0),
    };
    let transfers = (0..transfer_count).map(|index| build_transfer(0, 1, index as u64));
    Batch::assemble(key, &BatchContent::Transfers(transfers.collect()), |_| {
        Default::default()
    })
}

#[test]
fn batches_hold_at_most_4000_transfers_and_payloads_32000() {
    assert_error_contains(assemble_batch(0), "minimum 1");
    assert_error_contains(assemble_batch(4001), "4001 exceeds the limit 4000");
    let batches = [4000, 4000, 4000, 4000, 4000, 4000, 4000, 3999, 1, 1]
        .map(|count| assemble_batch(count).unwrap());
    assert_eq!(
        decode_payload(&encode_payload(&batches[..9])).unwrap(),
        batches[..9]
    );
    assert_error_contains(
        decode_payload(&encode_payload(&batches)),
        "receipt_count 32001",
    );
}

#[test]
fn batch_digest_covers_key_and_content_but_not_signature() {
    let sign = |participant, sequence, amount| {
        SAMPLE.network.sign_transfers(
            ParticipantId(participant),
            build_batch_id(1, sequence),
            vec![build_transfer(0, 1, amount)],
        )
    };
    let (batch, signed_again) = (sign(0, 0, 5), sign(0, 0, 5));
    assert_ne!(batch.signature(), signed_again.signature());
    assert_eq!(batch.digest(), signed_again.digest());
    for other in [sign(1, 0, 5), sign(0, 1, 5), sign(0, 0, 6)] {
        assert_ne!(batch.digest(), other.digest());
    }
}

#[test]
fn batch_ids_are_version_7_and_sort_by_time() {
    let id = BatchId::new(1234, [0xff; 10]);
    assert_eq!((id.timestamp_ms(), id.to_string().parse()), (1234, Ok(id)));
    assert!(id < BatchId::new(1235, [0; 10]));
    let version_4 = "3d813cbb-47fb-42ba-91df-831e1593ac29";
    assert_error_contains(version_4.parse::<BatchId>(), "not a UUIDv7");
    assert_error_contains(
        serde_json::from_value::<BatchId>(version_4.into()),
        "not a UUIDv7",
    );
}

#[test]
fn chunked_leaf_hashing_equals_hashing_each_leaf() {
    let batches = [300, 1, 250].map(|count| assemble_batch(count).unwrap());
    let outcomes: Vec<_> = Outcome::ALL.into_iter().cycle().take(551).collect();
    let salts = batches
        .iter()
        .flat_map(|batch| generate_salts(batch.derive_salt_key(), 0).take(batch.receipt_count()));
    let expected = list_receipts(&batches, &outcomes)
        .zip(salts)
        .map(|(receipt, salt)| merkle::hash_leaf(&[&receipt.to_bytes()[..], &salt].concat()));
    assert!(expected.eq(hash_receipts(&batches, &outcomes)));

    let records: Vec<_> = SAMPLE.records.iter().copied().cycle().take(2500).collect();
    let expected = records
        .iter()
        .map(|record| merkle::hash_leaf(&record.to_bytes()));
    assert!(expected.eq(hash_account_leaves(&records)));
}

#[test]
fn block_digest_covers_every_header_byte() {
    let block = &SAMPLE.chain.blocks[6];
    assert_eq!(block.header.to_bytes().len(), block.header.size_bytes());
    for offset in 1..HEADER_BYTES {
        let mut bytes = block.header.to_bytes();
        bytes[offset] ^= 1;
        assert_ne!(
            Header::from_bytes(bytes).unwrap().compute_digest(),
            block.digest,
            "offset {offset}"
        );
    }
}

#[test]
fn block_contents_must_match_the_header() {
    let mut block = SAMPLE.chain.blocks[1].clone();
    assert_eq!(block.verify_contents(), Ok(()));
    block.outcomes[3] = Outcome::Settled;
    assert_error_contains(block.verify_contents(), "receipts_root");
    block.payload = SAMPLE.chain.blocks[4].payload.clone();
    block.header.payload_size = block.payload.len() as u32;
    assert_error_contains(block.verify_contents(), "payload_digest");
    assert_error_contains(
        ExecutedBlock::from_bytes(block.to_bytes()),
        "the header has 7, the payload 1",
    );
}

#[test]
fn outcome_runs_must_be_maximal_and_exact() {
    let read = |bytes: &'static [u8]| read_outcomes(&mut Reader::new(bytes.into()), 2);
    assert_eq!(read(&[2, 0]), Ok(vec![Outcome::Settled; 2]));
    assert_error_contains(read(&[1, 0, 1, 0]), "not maximal");
    assert_error_contains(read(&[0, 1, 2, 0]), "empty");
    assert_error_contains(read(&[3, 0]), "exceeds the limit 2");
}

#[test]
fn batch_validity_spans_skew_and_ttl() {
    let get_range =
        |timestamp_ms| Parameters::default().get_validity_range(&build_batch_id(timestamp_ms, 0));
    assert_eq!(get_range(100_000), 95_000..=160_000);
    assert_eq!(get_range(1), 0..=60_001);
}

#[test]
fn invalid_genesis_names_the_cause() {
    let check = |expected, edit_fields: fn(&mut GenesisFields)| {
        let mut fields = SAMPLE.network.genesis.fields().clone();
        edit_fields(&mut fields);
        assert_error_contains(Genesis::new(fields), expected);
    };
    check("checkpoint_interval_blocks 0", |fields| {
        fields.parameters.checkpoint_interval_blocks = 0
    });
    check("checkpoint_delay_blocks 5", |fields| {
        fields.parameters.checkpoint_delay_blocks = 5
    });
    check("currency_scale 19", |fields| fields.currency_scale = 19);
    check("name length 256", |fields| {
        fields.network_name = "a".repeat(256)
    });
    check("account count", |fields| {
        fields.accounts[0].account_count = u32::MAX
    });
    check("owner 2 is not a participant", |fields| {
        fields.accounts[0].owner.0 = 2
    });
    check("validator_count 0", |fields| fields.validators.clear());
    check("ID 0 is out of order", |fields| {
        fields.validators.swap(0, 1)
    });
    check("ID 4 is out of order", |fields| {
        fields.validators[3].id.0 = 4
    });
    check("not of the set's scheme", |fields| {
        fields.scheme = Scheme::ml_dsa44()
    });
    check("api_url of validator 1 exceeds", |fields| {
        fields.validators[1].api_url = "a".repeat(256)
    });
    check("voting_key of validator 2 is already in use", |fields| {
        fields.validators[2].voting_key = fields.validators[0].administration_key.clone();
    });
}

#[test]
fn default_limits_admit_the_design_load_of_single_transfers() {
    let transfer = Transfer {
        reference: Some(Reference(uuid::Uuid::max())),
        ..build_transfer(u32::MAX, u32::MAX, u64::MAX)
    };
    let batch =
        SAMPLE
            .network
            .sign_transfers(ParticipantId(0), build_batch_id(0, 0), vec![transfer]);
    let (size_bytes, parameters) = (batch.encoding().len() as u64, Parameters::default());
    assert!(10_000 * size_bytes <= parameters.max_payload_bytes_per_s);
    assert!(MAX_TRANSFERS as u64 * size_bytes <= parameters.max_block_bytes);
}

#[test]
fn version_1_genesis_cannot_set_a_parameter_that_it_does_not_encode() {
    let mut fields = SAMPLE.network.genesis.fields().clone();
    fields.parameters.max_accounts = 100;
    assert!(Genesis::new(fields.clone()).is_ok());
    fields.protocol_version = ProtocolVersion::V1;
    assert_error_contains(
        Genesis::new(fields),
        "max_accounts differs from its default",
    );
}
