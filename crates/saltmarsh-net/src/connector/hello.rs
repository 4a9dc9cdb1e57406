//! The dialer's claim about a connection, carried as ALPN protocol names in the ClientHello.
//!
//! The dialer offers one name per protocol version and the listener selects one. The listener can
//! therefore refuse a connection before any cryptography, and the TLS transcript authenticates the
//! claim without another round trip. Until the handshake completes, a claim proves nothing.
//!
//! The dialer offers a name with its incarnation, and one without. The
//! listener's selection therefore tells both sides whether their incarnations are equal.

use saltmarsh_types::{Digest, Incarnation};

use crate::PeerId;
use crate::config::LaneKind;
use crate::key_list::Fingerprint;

const PREFIX: &[u8] = b"saltmarsh";
/// Names of earlier versions have no incarnation field, and state the first incarnation.
const MIN_INCARNATION_VERSION: u16 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Hello {
    pub protocol_version: u16,
    pub network_id: [u8; 32],
    pub lane: LaneKind,
    pub dialer: PeerId,
    pub listener: PeerId,
    pub dialer_key: Fingerprint,
    /// The listener's key that the dialer prefers.
    pub listener_key: Fingerprint,
    /// Identifies the dialer's process.
    pub process_id: u64,
    /// The incarnation of both sides, or `None` if theirs differ.
    pub incarnation: Option<Incarnation>,
}

/// Returns the version of a protocol name, whose other fields depend on the version.
pub(super) fn decode_version(bytes: &[u8]) -> Option<u16> {
    Some(u16::from_le_bytes(
        *bytes.strip_prefix(PREFIX)?.first_chunk()?,
    ))
}

/// Returns the values of [`Hello::incarnation`] that a dialer of `incarnation` offers in `version`.
pub(super) fn list_offers(version: u16, incarnation: Incarnation) -> Vec<Option<Incarnation>> {
    match version >= MIN_INCARNATION_VERSION {
        true => vec![Some(incarnation), None],
        false => Vec::from_iter((incarnation == Incarnation::FIRST).then_some(Some(incarnation))),
    }
}

impl Hello {
    pub fn encode(&self) -> Vec<u8> {
        let incarnation = match &self.incarnation {
            Some(incarnation) if self.protocol_version >= MIN_INCARNATION_VERSION => {
                incarnation.0.as_bytes().as_slice()
            }
            _ => &[],
        };
        [
            PREFIX,
            &self.protocol_version.to_le_bytes(),
            &self.network_id,
            &[self.lane as u8],
            &self.dialer.0.to_le_bytes(),
            &self.listener.0.to_le_bytes(),
            &self.dialer_key,
            &self.listener_key,
            &self.process_id.to_le_bytes(),
            incarnation,
        ]
        .concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (version, bytes) = bytes.strip_prefix(PREFIX)?.split_first_chunk()?;
        let (network_id, bytes) = bytes.split_first_chunk()?;
        let (lane, bytes) = bytes.split_first()?;
        let (dialer, bytes) = bytes.split_first_chunk()?;
        let (listener, bytes) = bytes.split_first_chunk()?;
        let (&dialer_key, bytes) = bytes.split_first_chunk()?;
        let (&listener_key, bytes) = bytes.split_first_chunk()?;
        let (process_id, incarnation) = bytes.split_first_chunk()?;
        let protocol_version = u16::from_le_bytes(*version);
        let incarnation = match (protocol_version >= MIN_INCARNATION_VERSION, incarnation) {
            (false, []) => Some(Incarnation::FIRST),
            (false, _) => return None,
            (true, []) => None,
            (true, digest) => Some(Incarnation(Digest(digest.try_into().ok()?))),
        };
        Some(Self {
            protocol_version,
            incarnation,
            network_id: *network_id,
            lane: *LaneKind::ALL.get(usize::from(*lane))?,
            dialer: PeerId(u32::from_le_bytes(*dialer)),
            listener: PeerId(u32::from_le_bytes(*listener)),
            dialer_key,
            listener_key,
            process_id: u64::from_le_bytes(*process_id),
        })
    }
}

#[cfg(test)]
pub(super) mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    pub fn create_hello(dialer_key: Fingerprint) -> Hello {
        Hello {
            protocol_version: MIN_INCARNATION_VERSION,
            network_id: [2; 32],
            lane: LaneKind::Sync,
            dialer: PeerId(3),
            listener: PeerId(4),
            dialer_key,
            listener_key: [6; 32],
            process_id: 7,
            incarnation: Some(Incarnation::FIRST),
        }
    }

    #[test]
    fn decodes_only_canonical_encodings() {
        let hello = create_hello([5; 32]);
        assert_eq!(Hello::decode(&hello.encode()), Some(hello));
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut decoded_count = 0;
        for _ in 0..10_000 {
            let mut bytes = hello.encode();
            let length = bytes.len();
            bytes[rng.random_range(0..length)] = rng.random();
            if rng.random() {
                bytes.resize(rng.random_range(0..2 * length), 0);
            }
            if let Some(decoded) = Hello::decode(&bytes) {
                assert_eq!(decoded.encode(), bytes);
                decoded_count += 1;
            }
        }
        assert!((1000..9000).contains(&decoded_count));
    }
}
