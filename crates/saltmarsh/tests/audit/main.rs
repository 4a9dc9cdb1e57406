//! `saltmarsh audit` on generated histories: intact, damaged, falsified and wrongly certified.

mod extraction;
mod findings;
mod history;
mod incremental;
mod restarts;
#[path = "../support/workspace.rs"]
mod workspace;

use saltmarsh_client::parse_reference;
use saltmarsh_crypto::Scheme;
use saltmarsh_storage::BlockStoreConfig;
use saltmarsh_types::testing::{
    TestConfig, build_batch_id, build_key_rotation, build_membership_change, build_transfer,
    derive_key,
};
use saltmarsh_types::{Batch, Operation, Parameters, ParticipantId, Transfer, ValidatorId};

use history::HistoryWriter;
use workspace::Workspace;

/// Returns the reference of the settled transfer in block `height`.
fn format_reference(height: u64) -> String {
    format!("INV-{height}")
}

/// Returns a batch of one settled transfer of `amount` and one rejected transfer.
fn sign_payments(writer: &HistoryWriter, amount: u64) -> Batch {
    let height = writer.ledger.get_finalized_header().height.next();
    let reference = Some(parse_reference(&format_reference(height.0)));
    let transfers = vec![
        Transfer {
            reference,
            ..build_transfer(0, 19, amount)
        },
        build_transfer(1, 19, u64::MAX),
    ];
    writer.network.sign_transfers(
        ParticipantId(0),
        build_batch_id(writer.get_next_timestamp_ms(), 0),
        transfers,
    )
}

/// Writes `block_count` blocks of payments, with checkpoints every 8 and segments of 4. The signer
/// rotates its key at height 3, a validator at height 6, and the scheme changes at height 19.
fn write_history(workspace: &Workspace, block_count: u64) -> HistoryWriter {
    let parameters = Parameters {
        checkpoint_interval_blocks: 8,
        checkpoint_delay_blocks: 2,
        ..Parameters::default()
    };
    let store_config = BlockStoreConfig {
        segment_block_period_ms: 0,
        segment_block_count: 4,
        ..BlockStoreConfig::default()
    };
    let mut writer = HistoryWriter::new(
        workspace,
        &TestConfig {
            parameters,
            ..TestConfig::default()
        },
        store_config,
    );
    for height in 1..=block_count {
        let mut batches = vec![sign_payments(&writer, 10)];
        let (id, validators) = (
            build_batch_id(writer.get_next_timestamp_ms(), 1),
            writer.ledger.get_validator_set(),
        );
        match height {
            3 => {
                let (participant, key) =
                    (ParticipantId(0), derive_key(Scheme::ml_dsa44(), "rotated"));
                let operation =
                    Operation::build_key_rotation(validators.network_id(), participant, &key);
                batches.push(writer.network.sign_operation(participant, id, operation));
                writer.network.participant_keys[0] = key;
            }
            6 => batches.push(
                build_key_rotation(validators, ValidatorId(1), 1)
                    .build_batch(id)
                    .unwrap(),
            ),
            19 => batches.push(
                build_membership_change(validators, &[], 1, Some(Scheme::ml_dsa44()))
                    .build_batch(id)
                    .unwrap(),
            ),
            _ => {}
        }
        let block = writer.build_block(&batches);
        writer.append_block(block);
    }
    writer
}
