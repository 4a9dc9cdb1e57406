//! One module per fuzz target, each with `check_input` and `build_seeds`.

pub mod batch;
pub mod consensus;
pub mod forward;
pub mod proof;
pub mod stream;
pub mod sync;
pub mod wal;

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use saltmarsh_ledger::Ledger;
use saltmarsh_types::testing::SampleHistory;
use saltmarsh_types::{Decode, Encode, Genesis};

/// Separates the parts of an input. Unlike a length prefix, it survives insertions and deletions.
const PART_SEPARATOR: &[u8] = b"|PART|";

static SAMPLE: LazyLock<SampleHistory> = LazyLock::new(SampleHistory::build);
static GENESIS: LazyLock<Arc<Genesis>> = LazyLock::new(|| Arc::new(SAMPLE.network.genesis.clone()));

/// Decodes `input`, and checks that an accepted value has no other encoding.
fn decode_canonical<T: Encode + Decode>(input: &[u8]) -> Option<T> {
    let value = T::from_slice(input).ok()?;
    assert_eq!(
        value.to_bytes(),
        input,
        "{} is not canonical",
        std::any::type_name::<T>()
    );
    Some(value)
}

fn split_parts(mut input: &[u8]) -> Vec<Bytes> {
    let mut parts = Vec::new();
    while let Some(offset) = memchr::memmem::find(input, PART_SEPARATOR) {
        parts.push(Bytes::copy_from_slice(&input[..offset]));
        input = &input[offset + PART_SEPARATOR.len()..];
    }
    parts.push(Bytes::copy_from_slice(input));
    parts
}

fn build_ledger() -> Ledger {
    Ledger::from_genesis(GENESIS.clone())
}

fn get_timestamp_ms() -> u64 {
    GENESIS.fields().timestamp_ms
}
