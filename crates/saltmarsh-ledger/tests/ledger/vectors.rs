//! The permanent blocks in `test-vectors/version-5/`.

use std::path::Path;
use std::sync::Arc;

use saltmarsh_ledger::{Ledger, Validity};
use saltmarsh_types::{Block, Decode, Encode, ExecutedBlock};

fn read_vector_file(path: &str) -> Vec<u8> {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../test-vectors/version-5");
    std::fs::read(Path::new(directory).join(path)).unwrap()
}

/// The headers bind every outcome, entry, head and state root, so no rule can change unnoticed.
#[test]
fn stored_blocks_execute_with_their_recorded_results() {
    let genesis = serde_json::from_slice(&read_vector_file("anchors/genesis.json")).unwrap();
    let mut ledger = Ledger::from_genesis(Arc::new(genesis));
    for height in 1..=22 {
        let bytes = read_vector_file(&format!("signed/{height}.block"));
        let stored = ExecutedBlock::from_slice(&bytes).unwrap();
        stored.verify_contents().unwrap();
        let (header, payload) = (stored.header, stored.payload);
        let validity = ledger.validate_block(&Block { header, payload });
        assert!(matches!(validity, Ok(Validity::Valid(_))), "{validity:?}");
        assert_eq!(ledger.finalize_block(&stored.digest).to_bytes(), bytes);
        for job in ledger.take_checkpoint_jobs() {
            let checkpoint = job.run();
            ledger.set_state_root(checkpoint.block_digest(), checkpoint.state_root());
        }
    }
}
