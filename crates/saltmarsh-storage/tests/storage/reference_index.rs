//! The reference index, compared with a scan of the blocks.

use std::collections::BTreeMap;

use rand::Rng;
use saltmarsh_storage::{BlockStore, FileSystem, MemoryFileSystem, PrunePolicy};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::*;

use crate::account_index::generate_chain;
use crate::faults::{list_files_in, truncate_file};

const DIRECTORY: &str = "reference-index/";

fn build_reference(number: u128) -> Reference {
    format!("{number:032x}").parse().unwrap()
}

struct Fixture {
    file_system: MemoryFileSystem,
    store: BlockStore,
    heights_by_number: BTreeMap<u128, Vec<Height>>,
    payload_bytes: usize,
}

impl Fixture {
    /// The transfers have the smallest encoding. One in a hundred has one of four references.
    fn new(tip: u64, transfers_per_block: usize) -> Self {
        let (file_system, store, blocks) = generate_chain(tip, transfers_per_block, |generator| {
            let shift = 126 * u32::from(generator.random_ratio(1, 100));
            Transfer {
                reference: Some(build_reference(generator.random::<u128>() >> shift)),
                ..build_transfer(0, 1, 1)
            }
        });
        let mut heights_by_number = BTreeMap::<_, Vec<_>>::new();
        for block in &blocks {
            for transfer in block.batches[1].transfers() {
                let number = transfer.reference.unwrap().0.as_u128();
                heights_by_number
                    .entry(number)
                    .or_default()
                    .push(block.header.height);
            }
        }
        heights_by_number.values_mut().for_each(Vec::dedup);
        heights_by_number.insert(u128::MAX, Vec::new());
        Self {
            file_system,
            store,
            heights_by_number,
            payload_bytes: blocks.iter().map(|block| block.payload.len()).sum(),
        }
    }

    fn update_index(&self) -> Vec<(String, u64)> {
        self.store.update_reference_index(|| true).unwrap();
        list_files_in(&self.file_system, DIRECTORY)
    }

    /// Returns the candidates from `from_height`, and the first height without an index file.
    fn search_index(&self, number: u128, from_height: u64) -> (Vec<Height>, Height) {
        let (reference, mut heights, mut height) =
            (build_reference(number), Vec::new(), Height(from_height));
        while let Some(found) = self
            .store
            .find_reference_candidates(reference, height)
            .unwrap()
        {
            heights.extend(found.heights);
            height = found.end_height;
        }
        (heights, height)
    }

    /// Checks the repeated references, an absent one and a sample. Returns the end of the last search.
    fn assert_answers(&self, from_height: u64) -> u64 {
        let all = self.heights_by_number.iter();
        let sample = all.clone().rev().step_by(all.len().div_ceil(5000));
        let mut end = 0;
        for (&number, heights) in sample.chain(all.take(4)) {
            let (actual, end_height) = self.search_index(number, from_height);
            let mut expected = heights.clone();
            expected.retain(|height| (Height(from_height)..end_height).contains(height));
            assert_eq!(actual, expected, "reference {number:x}");
            end = end_height.0;
        }
        end
    }
}

#[test]
fn finds_a_transfer_by_its_original_reference() {
    let (file_system, store, _) = generate_chain(32, 1, |_| {
        build_transfer(0, 1, 1).with_options(saltmarsh_types::TransferOptions {
            original_reference: Some(build_reference(7)),
            ..Default::default()
        })
    });
    store.update_reference_index(|| true).unwrap();
    assert_eq!(list_files_in(&file_system, DIRECTORY).len(), 1);
    let found = store.find_reference_candidates(build_reference(7), Height(0));
    assert_eq!(
        found.unwrap().unwrap().heights,
        Vec::from_iter((1..32).map(Height))
    );
}

#[test]
fn matches_a_scan_in_a_quarter_of_the_smallest_payloads() {
    for (tip, transfers_per_block, expected_file_count) in
        [(8192 + 512 + 70, 1, 4), (2100, 200, 5), (550, 3999, 2)]
    {
        let fixture = Fixture::new(tip, transfers_per_block);
        let files = fixture.update_index();
        assert_eq!(files.len(), expected_file_count);
        for from_height in [0, 31, 500] {
            assert_eq!(fixture.assert_answers(from_height), tip - tip % 32);
        }
        // The generated batches lack their Falcon-512 signature.
        let payload_bytes = fixture.payload_bytes as u64 + 666 * tip;
        let index_bytes: u64 = files.iter().map(|file| file.1).sum();
        assert!(
            4 * index_bytes <= payload_bytes,
            "{index_bytes} of {payload_bytes}"
        );
    }
}

#[test]
fn merges_up_to_the_highest_level() {
    let fixture = Fixture::new(131_072 + 31, 1);
    let names = Vec::from_iter(fixture.update_index().into_iter().map(|file| file.0));
    let expected = ["000000000000-3.index", "000000131072-0.index"];
    assert_eq!(names, expected.map(|name| format!("{DIRECTORY}{name}")));
    assert_eq!(fixture.assert_answers(0), 131_072 + 32);
}

#[test]
fn damaged_or_foreign_file_is_removed_and_rebuilt() {
    let (fixture, other_chain) = (Fixture::new(511, 8), Fixture::new(511, 9));
    let (files, file_system) = (fixture.update_index(), &fixture.file_system);
    let (path, size_bytes) = &files[0];
    let assert_rebuilt = || {
        assert_eq!(fixture.assert_answers(0), 0);
        assert_eq!(fixture.update_index(), files);
        assert_eq!(fixture.assert_answers(0), 512);
    };
    for offset in [0, 4090, 4095, 4096, 8192, size_bytes - 1] {
        assert!(file_system.corrupt_byte(path, offset, 0x10));
        assert_rebuilt();
        truncate_file(file_system, path, offset);
        assert_rebuilt();
    }
    other_chain.update_index();
    let foreign_file = other_chain.file_system.read_file(path).unwrap().unwrap();
    file_system.replace_file(path, &foreign_file).unwrap();
    assert_rebuilt();
}

#[test]
fn resumes_after_a_failure_or_cancellation_at_every_step() {
    let fixture = Fixture::new(550, 1);
    let initial_count = fixture.file_system.get_operation_count();
    let files = fixture.update_index();
    for step_count in 0..fixture.file_system.get_operation_count() - initial_count - 1 {
        for (path, _) in &files {
            fixture.file_system.remove_file(path).unwrap();
        }
        fixture.file_system.fail_after(step_count);
        assert!(fixture.store.update_reference_index(|| true).is_err());
        fixture.file_system.clear_faults();
        let mut steps = 0..7 * step_count;
        fixture
            .store
            .update_reference_index(|| steps.next().is_some())
            .unwrap();
        fixture.assert_answers(0);
        assert_eq!(fixture.update_index(), files);
        assert_eq!(fixture.assert_answers(0), 544);
    }
}

#[test]
fn removes_the_files_of_pruned_blocks() {
    let fixture = Fixture::new(2100, 1);
    assert_eq!(fixture.update_index().len(), 5);
    let policy = PrunePolicy {
        max_size_bytes: Some(0),
        ..PrunePolicy::default()
    };
    fixture.store.prune_payloads(policy, Height(1500)).unwrap();
    assert_eq!(fixture.update_index().len(), 3);
    assert_eq!(fixture.assert_answers(0), 0);
    assert_eq!(fixture.assert_answers(1024), 2080);
}
