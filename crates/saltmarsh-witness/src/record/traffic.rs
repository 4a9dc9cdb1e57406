//! Seeded, uneven traffic. The seed determines everything but the time and run tag in batch IDs,
//! the guards, the resolutions and the signature bytes.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use fn_dsa::{DOMAIN_NONE, HASH_ID_ORIGINAL_FALCON, SigningKey, SigningKey512};
use parking_lot::Mutex;
use rand::Rng;
use rand_distr::{LogNormal, Zipf};

use super::guards::GuardTracker;
use super::holds::{HoldTracker, add_holds};
use crate::event::{BatchInfo, BatchKind, RunInfo};
use crate::format::Digest;
use crate::format::batch::{
    BatchKey, Guard, ISSUANCE_ACCOUNT, MAX_TRANSFER_COUNT, Transfer, TransferOptions,
    build_batch_message, encode_batch_body, hash_batch_body,
};
use crate::format::codec::write_bytes;
use crate::format::validators::FALCON_SIGNATURE_BYTES;
use crate::network::Network;

/// The mean of `sample_batch_size`.
const MEAN_BATCH_SIZE: f64 = 41.0;
const OVERLOAD_BATCH_SIZE: u64 = 1000;
/// The overloading participant sends during the last third of each such period.
const OVERLOAD_PERIOD_S: u64 = 30;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LoadKind {
    /// Every kind of batch, from all participants.
    Mixed,
    /// Bursts of large batches from the last participant.
    Overload,
    /// Singly signed transfers, from all participants.
    Singles,
}

impl LoadKind {
    pub fn get_mean_batch_size(self) -> f64 {
        match self {
            Self::Mixed => MEAN_BATCH_SIZE,
            Self::Overload => OVERLOAD_BATCH_SIZE as f64,
            Self::Singles => 1.0,
        }
    }

    pub fn is_active(self, time_s: f64) -> bool {
        self != Self::Overload || time_s as u64 % OVERLOAD_PERIOD_S >= OVERLOAD_PERIOD_S * 2 / 3
    }
}

/// Returns an index below `count`; index 0 is the most frequent.
pub fn sample_zipf(rng: &mut impl Rng, count: usize, exponent: f64) -> usize {
    let rank = rng.sample(Zipf::new(count as f64, exponent).expect("count is positive"));
    (rank as usize).clamp(1, count) - 1
}

fn sample_log_normal(rng: &mut impl Rng, mean: f64) -> u64 {
    rng.sample(LogNormal::from_mean_cv(mean, 1.5).expect("mean is positive"))
        .ceil() as u64
}

fn sample_batch_size(rng: &mut impl Rng) -> u64 {
    if rng.random_ratio(1, 4000) {
        MAX_TRANSFER_COUNT
    } else {
        sample_log_normal(rng, 39.5).min(MAX_TRANSFER_COUNT)
    }
}

/// Returns one second's multiple of the mean rate. Its expectation is 1.
pub fn sample_rate_factor(rng: &mut impl Rng) -> f64 {
    if rng.random_ratio(1, 21) {
        2.0
    } else {
        rng.random_range(0.6..1.3)
    }
}

/// Returns one of the 8 references that all signers share in the second of `scheduled_us`.
pub fn sample_recurring_reference(rng: &mut impl Rng, scheduled_us: u64) -> [u8; 16] {
    let number = scheduled_us / 1_000_000 * 8 + rng.random_range(1..=8);
    u128::from(number).to_be_bytes()
}

/// Whether a deadline passes depends on the latency of the batch, which is sent at `now_ms`.
fn add_options(rng: &mut impl Rng, transfers: &mut [Transfer], scheduled_us: u64, now_ms: u64) {
    for (index_from_end, transfer) in transfers.iter_mut().rev().enumerate() {
        transfer.options = TransferOptions {
            deadline_ms: rng
                .random_bool(0.3)
                .then(|| now_ms + rng.random_range(0..2000)),
            message_digest: rng.random_bool(0.5).then(|| rng.random()),
            original_reference: rng
                .random_bool(0.05)
                .then(|| sample_recurring_reference(rng, scheduled_us)),
            is_linked: index_from_end > 0 && rng.random_bool(0.4),
            is_hold: false,
        };
    }
}

#[derive(Clone)]
pub struct SignedBatch {
    pub info: BatchInfo,
    pub bytes: Bytes,
}

struct Signer {
    participant: u32,
    secret_key: Vec<u8>,
    /// Decoded copies of `secret_key` that no thread is using.
    idle_keys: Mutex<Vec<SigningKey512>>,
    accounts: Vec<u32>,
}

impl Signer {
    fn sign_message(&self, message: &[u8]) -> [u8; FALCON_SIGNATURE_BYTES] {
        let idle_key = self.idle_keys.lock().pop();
        let mut key = idle_key
            .or_else(|| SigningKey512::decode(&self.secret_key))
            .expect("Traffic::new decoded the key");
        let mut signature = [0; FALCON_SIGNATURE_BYTES];
        key.sign(
            &mut rand_core::OsRng,
            &DOMAIN_NONE,
            &HASH_ID_ORIGINAL_FALCON,
            message,
            &mut signature,
        );
        self.idle_keys.lock().push(key);
        signature
    }
}

pub struct Traffic {
    /// Whether genesis has that protocol version, so that validators support guards, searches and
    /// binary feed pages.
    pub has_version_3: bool,
    has_version_5: bool,
    pub guards: Mutex<GuardTracker>,
    pub holds: Mutex<HoldTracker>,
    info: RunInfo,
    signers: Vec<Signer>,
    /// Only this prefix of `signers` sends batches.
    active_signer_count: usize,
    account_count: usize,
    max_initial_balance: u64,
    batch_ttl_ms: u64,
    max_clock_skew_ms: u64,
}

impl Traffic {
    pub fn new(network: &Network, info: &RunInfo, application_count: usize) -> Result<Self> {
        let genesis = &network.genesis;
        let mut accounts_by_owner = BTreeMap::<u32, Vec<u32>>::new();
        for (account, range) in (0..).zip(genesis.list_accounts()) {
            accounts_by_owner
                .entry(range.owner)
                .or_default()
                .push(account);
        }
        let mut signers = Vec::new();
        for (participant, accounts) in accounts_by_owner {
            let secret_key = network.read_participant_key(participant)?;
            ensure!(
                SigningKey512::decode(&secret_key).is_some(),
                "the secret key of participant {participant} is malformed"
            );
            signers.push(Signer {
                participant,
                secret_key,
                idle_keys: Mutex::default(),
                accounts,
            });
        }
        ensure!(
            application_count < signers.len(),
            "--application-participants {application_count} is not below the {} owners of accounts",
            signers.len()
        );
        Ok(Self {
            has_version_3: genesis.protocol_version >= Some(3),
            has_version_5: genesis.protocol_version >= Some(5),
            guards: Mutex::default(),
            holds: Mutex::default(),
            info: info.clone(),
            active_signer_count: signers.len() - application_count,
            signers,
            account_count: genesis.list_accounts().count(),
            max_initial_balance: genesis
                .accounts
                .iter()
                .map(|range| range.initial_balance)
                .max()
                .context("genesis has no account")?,
            batch_ttl_ms: genesis.parameters.batch_ttl_ms,
            max_clock_skew_ms: genesis.parameters.max_clock_skew_ms,
        })
    }

    fn sample_signer(&self, rng: &mut impl Rng) -> &Signer {
        &self.signers[sample_zipf(rng, self.active_signer_count, 1.0)]
    }

    /// Returns `None` if `participant` owns no account.
    pub fn sign_message(&self, participant: u32, message: &[u8]) -> Option<Vec<u8>> {
        let mut signers = self.signers.iter();
        let signer = signers.find(|signer| signer.participant == participant)?;
        Some(signer.sign_message(message).into())
    }

    pub fn sample_participant(&self, rng: &mut impl Rng) -> u32 {
        self.sample_signer(rng).participant
    }

    pub fn sample_account(&self, rng: &mut impl Rng) -> u32 {
        let accounts = &self.signers[sample_zipf(rng, self.signers.len(), 1.0)].accounts;
        accounts[sample_zipf(rng, accounts.len(), 1.0)]
    }

    fn sample_transfer(&self, rng: &mut impl Rng, signer: &Signer) -> Transfer {
        let mut transfer = Transfer {
            payer: signer.accounts[sample_zipf(rng, signer.accounts.len(), 1.0)],
            payee: self.sample_account(rng),
            amount: sample_log_normal(rng, 5000.0),
            reference: rng.random_bool(0.9).then(|| rng.random()),
            options: TransferOptions::default(),
            decision: None,
        };
        match rng.random_range(0..2000) {
            // Whether an amount of this size settles depends on the order of execution.
            0..30 => {
                transfer.amount = rng.random_range(0..=self.max_initial_balance.saturating_mul(2))
            }
            30 => transfer.amount = u64::MAX,
            31 => transfer.amount = 0,
            32 => transfer.payee = transfer.payer,
            33 => transfer.payee = self.account_count as u32,
            34 => transfer.payee = ISSUANCE_ACCOUNT,
            35 => transfer.payer = self.account_count as u32,
            36 => transfer.payer = ISSUANCE_ACCOUNT,
            37 => transfer.payer = rng.random_range(0..self.account_count as u32),
            _ => {}
        }
        transfer
    }

    fn sample_guard(&self, rng: &mut impl Rng, signer: u32) -> Guard {
        let mut guard = self.guards.lock().get_guard(signer);
        match rng.random_range(0..20) {
            0 => guard.reference_count ^= 1,
            1 => (guard.height, guard.reference_count) = (0, 0),
            _ => {}
        }
        guard
    }

    /// Returns the one or two batches that share the ID scheduled at `scheduled_us`.
    pub fn build_batches(
        &self,
        rng: &mut impl Rng,
        load: LoadKind,
        scheduled_us: u64,
    ) -> Vec<SignedBatch> {
        let now_ms = self.info.start_unix_ms + scheduled_us / 1000;
        let expiring_ms = now_ms - self.batch_ttl_ms;
        let (kind, time_ms) = match rng.random_range(0..1000) {
            _ if load == LoadKind::Overload => (BatchKind::Overload, now_ms),
            _ if load == LoadKind::Singles => (BatchKind::Single, now_ms),
            0..15 => (BatchKind::Duplicated, now_ms),
            15..25 => (BatchKind::Conflicting, now_ms),
            25..29 => (BatchKind::InvalidSignature, now_ms),
            29..35 => (
                BatchKind::NearExpiry,
                expiring_ms - 500 + rng.random_range(0..1500),
            ),
            35..38 => (
                BatchKind::Future,
                now_ms + self.max_clock_skew_ms + rng.random_range(0..1500),
            ),
            38..41 => (BatchKind::Withheld, expiring_ms + rng.random_range(0..3000)),
            41..200 if self.has_version_3 => (BatchKind::Guarded, now_ms),
            _ => (BatchKind::Ordinary, now_ms),
        };
        let (signer, batch_size) = match load {
            LoadKind::Mixed => (self.sample_signer(rng), sample_batch_size(rng)),
            LoadKind::Overload => (
                &self.signers[self.active_signer_count - 1],
                OVERLOAD_BATCH_SIZE,
            ),
            LoadKind::Singles => (self.sample_signer(rng), 1),
        };
        let mut batch_id = uuid::Builder::from_unix_timestamp_millis(time_ms, &rng.random())
            .into_uuid()
            .into_bytes();
        batch_id[12..].copy_from_slice(&self.info.run_tag);
        let key = BatchKey {
            participant: signer.participant,
            batch_id,
        };
        let mut transfers: Vec<_> = (0..batch_size)
            .map(|_| self.sample_transfer(rng, signer))
            .collect();
        let guard = (kind == BatchKind::Guarded).then(|| self.sample_guard(rng, key.participant));
        for transfer in &mut transfers {
            if transfer.reference.is_none() && (guard.is_some() || rng.random_ratio(1, 20)) {
                transfer.reference = Some(sample_recurring_reference(rng, scheduled_us));
            }
        }
        // A larger batch with options could exceed the size limit.
        if self.has_version_5 && transfers.len() <= 1600 && rng.random_bool(0.5) {
            add_options(rng, &mut transfers, scheduled_us, now_ms);
            add_holds(rng, &mut transfers, now_ms, time_ms + self.batch_ttl_ms);
        }
        // A resolution has up to 108 bytes.
        if self.has_version_5 && load == LoadKind::Mixed && guard.is_none() && rng.random_bool(0.15)
        {
            let max_count = transfers.len().min(1000);
            let resolutions =
                self.holds
                    .lock()
                    .sample_resolutions(rng, &signer.accounts, max_count);
            if !resolutions.is_empty() {
                transfers = resolutions;
            }
        }
        // A signature for another network is well-formed but invalid.
        let network_id: Digest = if kind == BatchKind::InvalidSignature {
            rng.random()
        } else {
            self.info.network_id
        };
        let sign_transfers = |transfers: &[Transfer]| {
            let mut bytes = encode_batch_body(key, guard, transfers);
            let digest = hash_batch_body(&encode_batch_body(key, None, transfers));
            let signature = signer.sign_message(&build_batch_message(&network_id, &digest, guard));
            write_bytes(&mut bytes, &signature);
            SignedBatch {
                info: BatchInfo {
                    key,
                    digest,
                    kind,
                    transfer_count: transfers.len() as u16,
                    scheduled_us,
                },
                bytes: bytes.into(),
            }
        };
        let mut batches = vec![sign_transfers(&transfers)];
        if kind == BatchKind::Conflicting {
            transfers[0].amount ^= 1;
        }
        if matches!(kind, BatchKind::Duplicated | BatchKind::Conflicting) {
            batches.push(sign_transfers(&transfers));
        }
        batches
    }
}
