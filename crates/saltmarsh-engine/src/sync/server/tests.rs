use saltmarsh_storage::{BlockStoreConfig, MemoryFileSystem};
use saltmarsh_types::testing::{
    TestChain, TestConfig, TestNetwork, build_batch_id, build_transfer,
};
use saltmarsh_types::{MAX_PAYLOAD_BYTES, Outcome, ParticipantId, ProtocolVersion};

use super::super::config::MAX_RANGE_FACTOR;
use super::*;

/// The transport's default `max_message_bytes`.
const TRANSPORT_MESSAGE_BYTES: usize = 16 << 20;

/// The first block ends just below the range's size, and the second has the largest payload. Only
/// its entry values take their sum above the limit.
#[test]
fn ranges_of_the_largest_blocks_fit_a_transport_message() {
    let network = TestNetwork::new(&TestConfig {
        protocol_version: ProtocolVersion::V5,
        ..TestConfig::default()
    });
    let sign_batch = |accounts: std::ops::Range<u32>| {
        let transfers = accounts.map(|index| build_transfer(2 * index, 2 * index + 1, 1));
        network.sign_transfers(ParticipantId(0), build_batch_id(0, 0), transfers.collect())
    };
    let max_bytes = SyncConfig::default().max_range_bytes * MAX_RANGE_FACTOR;
    let mut chain = TestChain::new(&network.genesis);
    for (payload_bytes, full_batch_count) in
        [(max_bytes as usize - 4096, 0), (MAX_PAYLOAD_BYTES, 3)]
    {
        let mut batches = Vec::from_iter(
            (0..full_batch_count).map(|index| sign_batch(4000 * index..4000 * (index + 1))),
        );
        let used_bytes: usize = batches.iter().map(|batch| batch.encoding().len()).sum();
        let small_batch = sign_batch(0..1);
        let small_count = (payload_bytes - used_bytes) / small_batch.encoding().len();
        batches.extend(vec![small_batch; small_count]);
        let receipt_count = 4000 * full_batch_count as usize + small_count;
        chain.append_block(batches, vec![Outcome::Settled; receipt_count]);
    }
    let disk = Arc::new(MemoryFileSystem::new());
    let store = BlockStore::open(disk, &network.genesis, BlockStoreConfig::default()).unwrap();
    let blocks = Vec::from_iter(chain.blocks[1..].iter().cloned().map(Arc::new));
    store.append_blocks(&blocks, None).unwrap();
    let sizes = Vec::from_iter(blocks.iter().map(|block| block.to_bytes().len()));
    assert!(sizes[0] < max_bytes as usize && sizes[0] + sizes[1] > TRANSPORT_MESSAGE_BYTES);

    for first_height in [Height(1), Height(2)] {
        let range = RangeRequest {
            first_height,
            last_height: Height(2),
            anchor_height: Height(2),
            max_bytes,
            has_payloads: true,
        };
        let response = read_range(&store, range).unwrap().unwrap();
        assert!(matches!(response, Response::Range { .. }));
        let size_bytes = SyncMessage::Response { id: 0, response }.to_bytes().len();
        assert!(size_bytes <= TRANSPORT_MESSAGE_BYTES, "{size_bytes} bytes");
    }
}
