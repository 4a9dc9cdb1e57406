use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

fn open_connection() -> Connection {
    let connection = Connection::open_in_memory().unwrap();
    connection.execute_batch(SCHEMA).unwrap();
    connection
}

/// The first fingerprints are the extreme ones, so every call repeats them.
fn generate_entries(random: &mut StdRng, first_id: u64, count: usize) -> Vec<Entry> {
    let fingerprints = std::iter::repeat_with(|| random.random_range(0..1 << FINGERPRINT_BITS));
    let fingerprints = [0, (1 << FINGERPRINT_BITS) - 1]
        .into_iter()
        .chain(fingerprints);
    let entries = fingerprints
        .zip(first_id..)
        .map(|(fingerprint, payment_id)| Entry {
            fingerprint,
            payment_id,
        });
    entries.take(count).collect()
}

fn assert_entries(
    connection: &Connection,
    index: &Index,
    cache: &mut FilterCache,
    sorted: &[Entry],
) {
    for expected in sorted.chunk_by(|left, right| left.fingerprint == right.fingerprint) {
        let entries = index.find_entries(connection, cache, expected[0].fingerprint);
        assert_eq!(entries.unwrap(), expected);
    }
}

#[test]
fn index_has_each_entry_once_at_every_stage_of_its_merges() {
    let (connection, mut random) = (open_connection(), StdRng::seed_from_u64(1));
    let (mut index, mut cache, mut expected) =
        (Index::default(), FilterCache::default(), Vec::new());
    for _ in 0..80 {
        let count = 1 + (random.random_range(0..6000) >> random.random_range(0..12));
        let entries = generate_entries(&mut random, expected.len() as u64, count);
        expected.extend(&entries);
        expected.sort();
        index.insert_entries(&connection, entries).unwrap();
        index = Index::from_bytes(index.to_bytes()).unwrap();
        cache.retain_runs(&index);
        assert_entries(&connection, &index, &mut cache, &expected);
    }
}

#[test]
fn insertion_writes_in_proportion_to_its_own_size() {
    const ENTRY_COUNT: usize = 4096;
    let (connection, mut random) = (open_connection(), StdRng::seed_from_u64(1));
    let counter = "CREATE TABLE writes (size_bytes INTEGER);
        CREATE TRIGGER count_write AFTER INSERT ON runs
        BEGIN INSERT INTO writes VALUES (length(NEW.data)); END";
    connection.execute_batch(counter).unwrap();
    let query_integer = |sql| {
        connection
            .query_row(sql, [], |row| row.get::<_, u32>(0))
            .unwrap() as usize
    };
    let (mut index, mut expected) = (Index::default(), Vec::new());
    for _ in 0..85 {
        let entries = generate_entries(&mut random, expected.len() as u64, ENTRY_COUNT);
        expected.extend(&entries);
        index.insert_entries(&connection, entries).unwrap();
        // The new run and three merges, at 13.5 bytes per entry.
        assert!(query_integer("SELECT sum(size_bytes) FROM writes") < 100 * ENTRY_COUNT);
        connection.execute_batch("DELETE FROM writes").unwrap();
    }
    assert!(query_integer("SELECT sum(length(data)) FROM runs") < 27 * expected.len());
    expected.sort();
    assert_entries(&connection, &index, &mut FilterCache::default(), &expected);
}

#[test]
fn missing_row_or_row_of_another_run_is_corruption() {
    let (connection, mut random) = (open_connection(), StdRng::seed_from_u64(1));
    let (mut index, entries) = (Index::default(), generate_entries(&mut random, 0, 10));
    index.insert_entries(&connection, entries.clone()).unwrap();
    let assert_corruption = || {
        let result = index.find_entries(
            &connection,
            &mut FilterCache::default(),
            entries[9].fingerprint,
        );
        assert!(result.unwrap_err().is_corruption());
    };
    for row_id in [0, 1] {
        let _rollback = connection.unchecked_transaction().unwrap();
        connection
            .execute("DELETE FROM runs WHERE id = ?1", [row_id])
            .unwrap();
        assert_corruption();
    }
    let other_entries = generate_entries(&mut random, 0, 10);
    Index::default()
        .insert_entries(&connection, other_entries)
        .unwrap();
    assert_corruption();
}
