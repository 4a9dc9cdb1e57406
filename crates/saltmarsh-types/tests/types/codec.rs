//! The primitive encodings.

use proptest::prelude::*;
use saltmarsh_types::codec::write_varint;
use saltmarsh_types::*;

use crate::{assert_error_contains, build_seeded_config};

fn create_reader(bytes: &[u8]) -> Reader {
    Reader::new(bytes.to_vec().into())
}

proptest! {
    #![proptest_config(build_seeded_config(2000))]

    #[test]
    fn varints_round_trip_in_the_fewest_bytes(bits: u64, shift in 0..64) {
        let value: u64 = bits >> shift;
        let mut bytes = Vec::new();
        write_varint(&mut bytes, value);
        prop_assert_eq!(bytes.len() as u32, (value | 1).ilog2() / 7 + 1);
        prop_assert_eq!(create_reader(&bytes).read_varint(), Ok(value));
    }
}

#[test]
fn rejects_padded_overflowing_and_truncated_varints() {
    let overflowing = [&[0xff; 9][..], &[2]].concat();
    for bytes in [&[0x80, 0][..], &overflowing, &[0x80; 11]] {
        assert_error_contains(create_reader(bytes).read_varint(), "minimal");
    }
    assert_error_contains(create_reader(&[0x80]).read_varint(), "truncated");
}

#[test]
fn list_length_is_checked_before_its_items() {
    assert_error_contains(
        create_reader(&[5]).read_list::<u8>("item_count", 4),
        "item_count 5 exceeds the limit 4",
    );
    let mut bytes = Vec::new();
    write_varint(&mut bytes, u64::MAX);
    assert_error_contains(
        create_reader(&bytes).read_list::<u64>("item_count", usize::MAX),
        "truncated",
    );
}

#[test]
fn rejects_malformed_primitives() {
    assert_error_contains(Option::<u8>::from_slice(&[2, 0]), "flag");
    assert_error_contains(String::from_slice(&[1, 0xff]), "utf-8");
    assert_error_contains(String::from_bytes("a".repeat(256).to_bytes()), "limit 255");
    assert_error_contains(u16::from_slice(&[0, 0, 0]), "1 trailing");
    assert_eq!(u16::from_slice(&[1, 2]), Ok(0x0102));
}
