//! The TLS 1.3 record layer (RFC 8446, section 5) of an established connection.
//!
//! rustls performs the handshake and exports the traffic keys, as it does for kernel TLS. Records
//! are then protected in the lane's buffers, which stay in the CPU cache, instead of in buffers of
//! each connection, which do not (see `journal/transport.md`).
//!
//! Invariants: a key never uses a sequence number twice, and no byte is delivered before its record
//! is authenticated. Any record but application data ends the connection.

use std::io::{self, ErrorKind};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::ConnectionTrafficSecrets;

pub(crate) const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
/// RFC 8446, section 5.4: the plaintext, its content type and any padding have at most 2^14 + 1 bytes.
const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_PLAINTEXT_BYTES + 1 + TAG_BYTES;
const APPLICATION_DATA: u8 = 23;
/// Below the AES-GCM limit of RFC 8446, section 5.5. The connection then closes, and its
/// replacement has new keys.
const MAX_RECORDS_PER_KEY: u64 = 1 << 23;

/// The key and sequence number of one direction of a connection.
pub(crate) struct RecordKey {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    sequence_number: u64,
}

/// Returns the sending and the receiving key of a completed handshake, which must have written all
/// of its records and read none beyond the handshake.
pub(crate) fn extract_keys(tls: rustls::Connection) -> io::Result<(RecordKey, RecordKey)> {
    let secrets = tls.dangerous_extract_secrets().map_err(io::Error::other)?;
    Ok((RecordKey::new(secrets.tx)?, RecordKey::new(secrets.rx)?))
}

/// Returns the length of the record that begins with `header`, including the header.
pub(crate) fn decode_record_length(header: &[u8; HEADER_BYTES]) -> usize {
    HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]]))
}

fn create_error(message: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message.into())
}

impl RecordKey {
    fn new((sequence_number, secrets): (u64, ConnectionTrafficSecrets)) -> io::Result<Self> {
        if let ConnectionTrafficSecrets::Aes256Gcm { key, iv } = secrets
            && let (Ok(key), Ok(iv)) = (
                UnboundKey::new(&AES_256_GCM, key.as_ref()),
                iv.as_ref().try_into(),
            )
        {
            return Ok(Self {
                key: LessSafeKey::new(key),
                iv,
                sequence_number,
            });
        }
        Err(create_error("the negotiated cipher is not AES-256-GCM"))
    }

    /// Starts loading the expanded key into the cache. `aws-lc-rs` keeps it on the heap and does
    /// not expose its address, so every word of the handle that could be an address is a hint.
    pub fn prefetch_key(&self) {
        // A handle that contained the key would leak it through the prefetched addresses.
        const AES_256_KEY_BYTES: usize = 32;
        const { assert!(size_of::<LessSafeKey>() < AES_256_KEY_BYTES) };
        #[cfg(target_arch = "x86_64")]
        for index in 0..size_of::<LessSafeKey>() / size_of::<usize>() {
            const EXPANDED_KEY_BYTES: usize = 576;
            const MIN_ADDRESS: usize = 1 << 16;
            let word: usize;
            // SAFETY: the word is inside `self.key`, which is borrowed. Unlike a Rust load, the
            // instruction may read padding. The result is never dereferenced.
            unsafe {
                std::arch::asm!(
                    "mov {word}, [{handle} + 8 * {index}]",
                    word = lateout(reg) word,
                    handle = in(reg) &raw const self.key,
                    index = in(reg) index,
                    options(nostack, preserves_flags, readonly),
                );
            }
            if word >= MIN_ADDRESS {
                saltmarsh_crypto::prefetch::prefetch_range(word, EXPANDED_KEY_BYTES);
            }
        }
    }

    fn take_nonce(&mut self) -> io::Result<Nonce> {
        if self.sequence_number >= MAX_RECORDS_PER_KEY {
            return Err(create_error(format!(
                "the traffic key has protected {MAX_RECORDS_PER_KEY} records"
            )));
        }
        let mut nonce = self.iv;
        for (byte, sequence_byte) in nonce
            .iter_mut()
            .rev()
            .zip(self.sequence_number.to_le_bytes())
        {
            *byte ^= sequence_byte;
        }
        self.sequence_number += 1;
        Ok(Nonce::assume_unique_for_key(nonce))
    }

    /// Appends the records that carry `plaintext` to `output`.
    pub fn encrypt_records(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        for fragment in plaintext.chunks(MAX_PLAINTEXT_BYTES) {
            let nonce = self.take_nonce()?;
            let length = ((fragment.len() + 1 + TAG_BYTES) as u16).to_be_bytes();
            let header = [APPLICATION_DATA, 3, 3, length[0], length[1]];
            output.extend_from_slice(&header);
            let body_offset = output.len();
            output.extend_from_slice(fragment);
            output.push(APPLICATION_DATA);
            let tag = self
                .key
                .seal_in_place_separate_tag(nonce, Aad::from(header), &mut output[body_offset..])
                .map_err(|_| create_error("cannot encrypt a record"))?;
            output.extend_from_slice(tag.as_ref());
        }
        Ok(())
    }

    /// Removes the first record from `input`, decrypts it in place and returns its plaintext.
    /// Returns `None` and leaves `input` unchanged if the record is incomplete.
    pub fn decrypt_record<'a>(&mut self, input: &mut &'a mut [u8]) -> io::Result<Option<&'a [u8]>> {
        let Some(&header) = input.first_chunk() else {
            return Ok(None);
        };
        let length = decode_record_length(&header);
        if length > MAX_RECORD_BYTES {
            return Err(create_error(format!(
                "record length {length} exceeds {MAX_RECORD_BYTES}"
            )));
        }
        let Some(record) = input.split_off_mut(..length) else {
            return Ok(None);
        };
        let nonce = self.take_nonce()?;
        let body = self
            .key
            .open_in_place(nonce, Aad::from(header), &mut record[HEADER_BYTES..])
            .map_err(|_| create_error("a record failed authentication"))?;
        // The content type follows the plaintext and precedes any zero padding.
        match body.iter().rposition(|&byte| byte != 0) {
            Some(index) if body[index] == APPLICATION_DATA => Ok(Some(&body[..index])),
            _ => Err(create_error("a record is not application data")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::connector::tls::tests::{run_handshake, take_output};

    /// Returns a rustls connection and the sending and receiving keys of its peer.
    fn create_pair(rustls_side: usize) -> (rustls::Connection, RecordKey, RecordKey) {
        let mut connections = run_handshake(|_| {}).unwrap();
        connections.swap(0, rustls_side);
        let [reference, other] = connections;
        let (sending_key, receiving_key) = extract_keys(other).unwrap();
        (reference, sending_key, receiving_key)
    }

    #[test]
    fn interoperates_with_the_rustls_record_layer() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for side in 0..2 {
            let (mut reference, mut sending_key, mut receiving_key) = create_pair(side);
            for length in (1..300).chain([16_383, 16_384, 16_385, 50_000]) {
                let expected: Vec<u8> = (0..length)
                    .map(|_| rng.random_range(0..2) * APPLICATION_DATA)
                    .collect();
                let (mut records, mut actual) = (Vec::new(), Vec::new());
                sending_key
                    .encrypt_records(&expected, &mut records)
                    .unwrap();
                for mut chunk in records.chunks(1000) {
                    reference.read_tls(&mut chunk).unwrap();
                    reference.process_new_packets().unwrap();
                    reference.reader().read_to_end(&mut actual).unwrap_err();
                }
                assert_eq!(actual, expected);

                reference.writer().write_all(&expected).unwrap();
                let mut input = &mut take_output(&mut reference)[..];
                let plaintexts =
                    std::iter::from_fn(|| receiving_key.decrypt_record(&mut input).unwrap());
                assert_eq!(plaintexts.collect::<Vec<_>>().concat(), expected);
            }
        }
    }

    #[test]
    fn rejects_modified_truncated_and_replayed_records() {
        let (mut reference, _, mut key) = create_pair(0);
        reference.writer().write_all(b"vote").unwrap();
        let record = take_output(&mut reference);
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut modified = record.repeat(2);
            modified[rng.random_range(0..record.len())] ^= rng.random_range(1..=255);
            modified.truncate(rng.random_range(0..=modified.len()));
            assert!(!matches!(
                key.decrypt_record(&mut &mut modified[..]),
                Ok(Some(_))
            ));
            key.sequence_number = 0;
        }
        let mut input = &mut record.repeat(2)[..];
        assert_eq!(key.decrypt_record(&mut input).unwrap().unwrap(), b"vote");
        assert!(key.decrypt_record(&mut input).is_err());
    }

    #[test]
    fn rejects_a_record_whose_plaintext_exceeds_the_limit() {
        let (_, _, mut key) = create_pair(0);
        for (plaintext_bytes, expected) in [(16_384, true), (16_385, false)] {
            let [high, low] = ((plaintext_bytes + 1 + TAG_BYTES) as u16).to_be_bytes();
            let mut header = [APPLICATION_DATA, 3, 3, high, low];
            assert_eq!(key.decrypt_record(&mut &mut header[..]).is_ok(), expected);
        }
    }

    #[test]
    fn alert_is_not_delivered_as_data() {
        let (mut reference, _, mut key) = create_pair(0);
        reference.send_close_notify();
        assert!(
            key.decrypt_record(&mut &mut take_output(&mut reference)[..])
                .is_err()
        );
    }

    #[test]
    fn key_is_not_used_beyond_its_record_limit() {
        let (_, mut key, _) = create_pair(0);
        key.sequence_number = MAX_RECORDS_PER_KEY - 1;
        assert!(key.encrypt_records(b"vote", &mut Vec::new()).is_ok());
        assert!(key.encrypt_records(b"vote", &mut Vec::new()).is_err());
    }
}
