use saltmarsh_storage::{EvidenceStore, MAX_EVIDENCE_COUNT, MemoryFileSystem};
use saltmarsh_types::{Digest, Epoch, Evidence, NetworkId, SignedVote, ValidatorIndex, View, Vote};

use crate::faults::share_file_system;

fn build_evidence(epoch: usize, view: u64) -> Evidence {
    let [first, second] = [1, 2].map(|byte| SignedVote {
        vote: Vote::notarize(Epoch(epoch as u64), View(view), Digest([byte; 32])),
        signer: ValidatorIndex(3),
        signature: vec![byte; 8].into(),
    });
    Evidence { first, second }
}

#[test]
fn keeps_one_durable_item_per_signer_and_epoch_up_to_limit() {
    let file_system = MemoryFileSystem::new();
    let open_evidence =
        || EvidenceStore::open(share_file_system(&file_system), NetworkId::default()).unwrap();
    let store = open_evidence();
    for epoch in 0..MAX_EVIDENCE_COUNT + 2 {
        assert!(store.insert_evidence(build_evidence(epoch, 1)));
        assert!(!store.insert_evidence(build_evidence(epoch, 2)));
        store.flush().unwrap();
    }
    assert_eq!(file_system.list_files().len(), MAX_EVIDENCE_COUNT);
    file_system.lose_power(0);
    let expected: Vec<_> = (2..MAX_EVIDENCE_COUNT + 2)
        .map(|epoch| build_evidence(epoch, 1))
        .collect();
    assert!(open_evidence().list_evidence().ends_with(&expected));
}
