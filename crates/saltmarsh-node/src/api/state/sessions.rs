//! The nonces and tokens of API sessions.
//!
//! Both carry their time and a MAC under a key of this process, so issuing one stores nothing. Only a
//! valid signature adds state, and each signer's state is bounded. See `journal/api-sessions.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use aws_lc_rs::{constant_time, hmac};
use parking_lot::RwLock;
use saltmarsh_api::{ErrorCode, SESSION_LIFETIME_MS, SESSION_NONCE_LIFETIME_MS};
use saltmarsh_crypto::{Digest, PublicKey, generate_seed};
use saltmarsh_types::{ExecutedBlock, Height, Operation, ParticipantId};

use crate::api::error::{ApiError, ApiResult};

const NONCE_LIFETIME: Duration = Duration::from_millis(SESSION_NONCE_LIFETIME_MS);
const SESSION_LIFETIME: Duration = Duration::from_millis(SESSION_LIFETIME_MS);
/// A signer's nonce is refused once it has used this many later ones.
const MAX_USED_NONCES: usize = 64;
/// Distinguishes a session's token from a configured one.
const TOKEN_PREFIX: &str = "saltmarsh-session.";
const MAC_BYTES: usize = 24;

/// The contents of a token that this process has issued.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Session {
    pub signer: ParticipantId,
    opened_at: Duration,
}

impl Session {
    pub fn check_lifetime(self, now: Duration) -> ApiResult<()> {
        match now < self.opened_at + SESSION_LIFETIME {
            true => Ok(()),
            false => Err(build_expiry_error("it is an hour old")),
        }
    }
}

pub fn build_expiry_error(reason: &str) -> ApiError {
    let message = format!("the session has ended, because {reason}; open a new one");
    ApiError::new(ErrorCode::SessionExpired, message).with_retry_after_ms(0)
}

pub fn is_session_token(token: &str) -> bool {
    token.starts_with(TOKEN_PREFIX)
}

#[derive(Default)]
struct SignerRecord {
    /// The key of the signer's valid sessions, and the time at which the first was opened.
    key: Option<(PublicKey, Duration)>,
    /// The height at which the first was opened.
    key_height: Height,
    /// The times of the latest nonces that the signer has used.
    used_nonces: BTreeSet<Duration>,
}

/// All times are those of the monotonic clock.
pub struct Sessions {
    mac_key: hmac::Key,
    signers: RwLock<BTreeMap<ParticipantId, SignerRecord>>,
}

impl Sessions {
    pub fn new() -> Self {
        Self {
            mac_key: hmac::Key::new(hmac::HMAC_SHA256, &generate_seed()),
            signers: RwLock::default(),
        }
    }

    /// Returns `time` and a MAC of it and `context`. The context of a nonce is empty.
    fn sign_time(&self, time: Duration, context: &[u8]) -> [u8; 32] {
        let time = (time.as_nanos() as u64).to_be_bytes();
        let mac = hmac::sign(&self.mac_key, &[&time, context].concat());
        let mut signed = [0; 32];
        signed[..8].copy_from_slice(&time);
        signed[8..].copy_from_slice(&mac.as_ref()[..MAC_BYTES]);
        signed
    }

    fn verify_time(&self, signed: &[u8], context: &[u8]) -> Option<Duration> {
        let time = Duration::from_nanos(u64::from_be_bytes(*signed.first_chunk()?));
        let result = constant_time::verify_slices_are_equal(&self.sign_time(time, context), signed);
        result.ok().map(|()| time)
    }

    pub fn issue_nonce(&self, now: Duration) -> Digest {
        Digest(self.sign_time(now, &[]))
    }

    /// Returns the time at which this process issued `nonce`, unless that is too long ago.
    pub fn check_nonce(&self, nonce: &Digest, now: Duration) -> ApiResult<Duration> {
        let issued_at = self.verify_time(nonce.as_bytes(), &[]);
        issued_at
            .filter(|&time| now < time + NONCE_LIFETIME)
            .ok_or_else(|| {
                let message =
                    format!("this server has not issued the nonce in the last {NONCE_LIFETIME:?}; get a new one, from a URL that leads to only one process");
                ApiError::new(ErrorCode::SessionExpired, message)
            })
    }

    /// Returns a token for `signer`, whose registered `key` at `height` has signed the nonce of `issued_at`.
    pub fn open_session(
        &self,
        signer: ParticipantId,
        key: &PublicKey,
        height: Height,
        issued_at: Duration,
        now: Duration,
    ) -> ApiResult<String> {
        let mut signers = self.signers.write();
        let record = signers.entry(signer).or_default();
        let nonces = &mut record.used_nonces;
        if !nonces.insert(issued_at) {
            let message = "the participant has used this nonce";
            return Err(ApiError::new(ErrorCode::Unauthenticated, message));
        }
        if nonces.len() > MAX_USED_NONCES && nonces.pop_first() == Some(issued_at) {
            let message = format!("the participant has used {MAX_USED_NONCES} later nonces");
            return Err(ApiError::new(ErrorCode::SessionExpired, message));
        }
        record.key.take_if(|(previous, _)| previous != key);
        if record.key.is_none() {
            record.key_height = height;
        }
        let (_, first_opened_at) = record.key.get_or_insert_with(|| (key.clone(), now));
        let signer = signer.0.to_be_bytes();
        let token = [
            &signer[..],
            &self.sign_time(now.max(*first_opened_at), &signer),
        ]
        .concat();
        Ok(format!("{TOKEN_PREFIX}{}", hex::encode(token)))
    }

    /// Returns `None` unless this process has issued `token`.
    pub fn parse_token(&self, token: &str) -> Option<Session> {
        let mut bytes = [0; 4 + 32];
        hex::decode_to_slice(token.strip_prefix(TOKEN_PREFIX)?, &mut bytes).ok()?;
        let (signer, signed) = bytes.split_first_chunk()?;
        Some(Session {
            signer: ParticipantId(u32::from_be_bytes(*signer)),
            opened_at: self.verify_time(signed, signer)?,
        })
    }

    /// Fails unless `session` was opened with `registered_key`.
    pub fn check_key(&self, session: Session, registered_key: Option<&PublicKey>) -> ApiResult<()> {
        let signers = self.signers.read();
        match signers.get(&session.signer).map(|record| &record.key) {
            Some(Some((key, time)))
                if Some(key) == registered_key && session.opened_at >= *time =>
            {
                Ok(())
            }
            _ => Err(build_expiry_error("its key is no longer registered")),
        }
    }

    /// Ends the earlier sessions of the keys that `block` replaces, even if a later block restores them.
    /// Returns whether any existed.
    pub fn end_replaced_keys(&self, block: &ExecutedBlock) -> bool {
        let mut has_removed = false;
        for executed in block.list_batches() {
            let signer = match executed.batch.operation() {
                Some(Operation::RotateParticipantKey { participant, .. }) => *participant,
                Some(Operation::SetOfflineKey { participant, .. }) => {
                    participant.get_offline_signer()
                }
                Some(Operation::SetAuthority(_)) => ParticipantId::AUTHORITY,
                _ => continue,
            };
            if executed.outcomes[0].is_settled()
                && let Some(record) = self.signers.write().get_mut(&signer)
                && record.key_height < block.header.height
            {
                has_removed |= record.key.take().is_some();
            }
        }
        has_removed
    }

    /// Ends the sessions of keys that `get_registered_key` does not return, and returns whether any existed.
    pub fn remove_rotated_keys<'a>(
        &self,
        get_registered_key: impl Fn(ParticipantId) -> Option<&'a PublicKey>,
    ) -> bool {
        let mut has_removed = false;
        for (&signer, record) in self.signers.write().iter_mut() {
            let is_rotated = |(key, _): &mut _| get_registered_key(signer) != Some(key);
            has_removed |= record.key.take_if(is_rotated).is_some();
        }
        has_removed
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_crypto::{Scheme, SecretKey};

    use super::*;

    const SIGNER: ParticipantId = ParticipantId(3);
    const NOW: Duration = Duration::from_secs(100);
    const TICK: Duration = Duration::from_nanos(1);

    fn create_key(seed: u8) -> PublicKey {
        let key = SecretKey::from_seed(Scheme::ml_dsa44(), &[seed; 32]);
        key.public_key().clone()
    }

    #[test]
    fn nonce_and_token_are_valid_only_in_their_process_and_lifetime() {
        let (sessions, restarted) = (Sessions::new(), Sessions::new());
        let (nonce, end) = (sessions.issue_nonce(NOW), NOW + NONCE_LIFETIME);
        assert_eq!(sessions.check_nonce(&nonce, end - TICK).unwrap(), NOW);
        assert!(sessions.check_nonce(&nonce, end).is_err());
        assert!(restarted.check_nonce(&nonce, NOW).is_err());

        let token = sessions.open_session(SIGNER, &create_key(0), Height(1), NOW, NOW);
        let (token, end) = (token.unwrap(), NOW + SESSION_LIFETIME);
        let session = sessions.parse_token(&token).unwrap();
        assert_eq!(session.signer, SIGNER);
        assert!(session.check_lifetime(end - TICK).is_ok());
        assert!(session.check_lifetime(end).is_err());
        assert_eq!(restarted.parse_token(&token), None);
    }

    #[test]
    fn no_changed_or_truncated_token_and_no_nonce_is_a_token() {
        let sessions = Sessions::new();
        let token = sessions.open_session(SIGNER, &create_key(0), Height(1), NOW, NOW);
        let token = token.unwrap();
        for index in 0..token.len() {
            assert_eq!(sessions.parse_token(&token[..index]), None);
            for character in ["0", "1", "é"] {
                let changed = [&token[..index], character, &token[index + 1..]].concat();
                assert_eq!(sessions.parse_token(&changed).is_some(), changed == token);
            }
        }
        let forged = format!("{TOKEN_PREFIX}00000003{}", sessions.issue_nonce(NOW));
        assert_eq!(forged.len(), token.len());
        assert_eq!(sessions.parse_token(&forged), None);
    }

    #[test]
    fn no_nonce_is_accepted_twice_although_the_record_is_bounded() {
        let (sessions, key) = (Sessions::new(), create_key(0));
        let open =
            |signer, index| sessions.open_session(signer, &key, Height(1), TICK * index, NOW);
        for index in 0..1000 {
            // Each pair arrives in reverse order.
            open(SIGNER, index ^ 1).unwrap();
        }
        assert!((0..1000).all(|index| open(SIGNER, index).is_err()));
        assert_eq!(
            sessions.signers.read()[&SIGNER].used_nonces.len(),
            MAX_USED_NONCES
        );
        open(ParticipantId(4), 0).unwrap();
    }

    #[test]
    fn session_of_a_rotated_key_stays_ended() {
        let (sessions, keys) = (Sessions::new(), [0, 1].map(create_key));
        let open = |key, time| {
            let token = sessions
                .open_session(SIGNER, key, Height(1), time, time)
                .unwrap();
            sessions.parse_token(&token).unwrap()
        };
        let first = open(&keys[0], NOW);
        assert!(sessions.check_key(first, Some(&keys[0])).is_ok());
        assert!(sessions.check_key(first, Some(&keys[1])).is_err());
        assert!(!sessions.remove_rotated_keys(|_| Some(&keys[0])));
        let second = open(&keys[1], NOW + TICK);
        assert!(sessions.check_key(first, Some(&keys[1])).is_err());
        assert!(sessions.check_key(second, Some(&keys[1])).is_ok());
        assert!(sessions.remove_rotated_keys(|_| None));
    }
}
