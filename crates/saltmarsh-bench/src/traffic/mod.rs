//! Seeded traffic.
//!
//! A batch is a pure function of the workload, its sequence number and the start time. Histories
//! therefore store sequence numbers, and the checker derives the transfers again.

mod distribution;
mod regions;

use rand::Rng;
use saltmarsh_crypto::{SecretKey, Signature};
use saltmarsh_types::{
    AccountId, AccountRange, Batch, BatchContent, BatchId, BatchKey, MAX_TRANSFERS, NetworkId,
    ParticipantId, Reference, RejectionReason, Transfer, TransferOptions,
};

pub use distribution::{ClampedLogNormal, ZipfIndex, list_arrivals};

use self::regions::RegionalSigners;
use crate::clock::{MILLISECOND, Microseconds};
use crate::random::{Generator, Stream, create_generator};
use crate::workload::Workload;

/// A prime above `MAX_ACCOUNTS`. Multiplying by it permutes any range of accounts, so that the
/// most frequent accounts do not share cache lines.
const SCATTER_PRIME: u64 = 2_654_435_761;
/// The last bytes of a batch ID are its sequence number.
const SEQUENCE_BYTES: usize = 6;
const HOLD_TIMEOUT_MS: u64 = 2000;
/// That of holds that their payees answer.
pub const RESOLVED_HOLD_TIMEOUT_MS: u64 = 5000;
/// Payees reject the holds whose amount is a multiple of this.
const REJECTED_AMOUNT_DIVISOR: u64 = 20;
const MAX_BATCH_HOLDS: usize = 1000;
/// The participant that colludes with `oversized_block`.
pub const PADDING_SIGNER: ParticipantId = ParticipantId(0);

/// When and where one batch is submitted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BatchPlan {
    pub sequence: u64,
    pub scheduled_us: Microseconds,
    pub transfer_count: usize,
    pub ingress: usize,
    pub duplicate_ingress: Option<usize>,
    pub has_valid_signature: bool,
}

/// A batch before signing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct UnsignedBatch {
    pub key: BatchKey,
    pub transfers: Vec<Transfer>,
}

impl UnsignedBatch {
    pub fn attach_signature(&self, signature: Signature) -> Batch {
        let content = BatchContent::Transfers(self.transfers.clone());
        Batch::assemble(self.key, &content, |_| signature).expect("batch_size is validated")
    }
}

/// Consecutive accounts, drawn with Zipf frequencies.
struct AccountSampler {
    first_account: u32,
    account_count: u32,
    ranks: ZipfIndex,
}

impl AccountSampler {
    fn new(first_account: u32, account_count: u32, exponent: f64) -> Self {
        let ranks = ZipfIndex::new(account_count as usize, exponent);
        Self {
            first_account,
            account_count,
            ranks,
        }
    }

    fn sample(&self, generator: &mut Generator) -> AccountId {
        let rank = self.ranks.sample(generator) as u64 + 1;
        let offset = rank * SCATTER_PRIME % u64::from(self.account_count);
        AccountId(self.first_account + offset as u32)
    }
}

pub struct Traffic {
    workload: Workload,
    ingresses: ZipfIndex,
    payer_range_indexes: ZipfIndex,
    regional_signers: Option<RegionalSigners>,
    payer_ranges: Vec<(ParticipantId, AccountSampler)>,
    accounts: AccountSampler,
    batch_sizes: ClampedLogNormal,
    amounts: ClampedLogNormal,
    overdraft_amount: u64,
}

impl Traffic {
    /// `account_ranges` are those of genesis: one per participant.
    pub fn new(workload: &Workload, account_ranges: &[AccountRange]) -> Self {
        let (network, settings) = (&workload.network, &workload.traffic);
        let mut payer_ranges = Vec::new();
        let mut first_account = 0;
        for range in account_ranges {
            let sampler =
                AccountSampler::new(first_account, range.account_count, settings.account_zipf);
            payer_ranges.push((range.owner, sampler));
            first_account += range.account_count;
        }
        let total_balance = network
            .initial_balance
            .saturating_mul(network.accounts.into());
        Self {
            workload: workload.clone(),
            ingresses: ZipfIndex::new(network.validators, settings.ingress_zipf),
            payer_range_indexes: ZipfIndex::new(payer_ranges.len(), settings.participant_zipf),
            regional_signers: workload
                .links
                .as_ref()
                .map(|links| RegionalSigners::new(workload, links)),
            payer_ranges,
            accounts: AccountSampler::new(0, network.accounts, settings.account_zipf),
            batch_sizes: ClampedLogNormal::new(settings.batch_size),
            amounts: ClampedLogNormal::new(settings.amount),
            overdraft_amount: total_balance.saturating_add(1),
        }
    }

    /// Returns every batch of the run, in order of sequence number and time.
    pub fn list_plans(&self) -> impl Iterator<Item = BatchPlan> + '_ {
        let settings = &self.workload.traffic;
        let batches_per_transfer =
            (1.0 + settings.invalid_signature_ratio) / settings.batch_size.mean;
        let phases = self.workload.phases.iter();
        let periods = phases.map(|phase| {
            (
                phase.duration_s,
                phase.transfers_per_s * batches_per_transfer,
            )
        });
        let generator = create_generator(self.workload.seed, Stream::BatchArrivals, 0);
        list_arrivals(periods.collect(), generator)
            .zip(0..)
            .map(|(scheduled_us, sequence)| self.plan_batch(sequence, scheduled_us))
    }

    fn plan_batch(&self, sequence: u64, scheduled_us: Microseconds) -> BatchPlan {
        let settings = &self.workload.traffic;
        let validator_count = self.workload.network.validators;
        let mut generator = create_generator(self.workload.seed, Stream::BatchPlan, sequence);
        let has_valid_signature =
            generator.random_bool(1.0 / (1.0 + settings.invalid_signature_ratio));
        let ingress = self.sample_ingress(&mut generator);
        let is_duplicated = has_valid_signature && generator.random_bool(settings.duplicate_ratio);
        let duplicate_offset = generator.random_range(1..validator_count.max(2));
        BatchPlan {
            sequence,
            scheduled_us,
            transfer_count: self.batch_sizes.sample(&mut generator) as usize,
            ingress,
            duplicate_ingress: is_duplicated
                .then_some((ingress + duplicate_offset) % validator_count),
            has_valid_signature,
        }
    }

    /// Returns the batch of `plan`, whose ID carries its scheduled time.
    pub fn build_batch(&self, plan: &BatchPlan, start_unix_ms: u64) -> UnsignedBatch {
        let mut generator =
            create_generator(self.workload.seed, Stream::BatchContent, plan.sequence);
        let timestamp_ms = start_unix_ms + (plan.scheduled_us / MILLISECOND) as u64;
        let mut id_bytes: [u8; 10] = generator.random();
        id_bytes[10 - SEQUENCE_BYTES..]
            .copy_from_slice(&plan.sequence.to_be_bytes()[8 - SEQUENCE_BYTES..]);
        let signer_index = match &self.regional_signers {
            Some(signers) => signers.sample(plan.ingress, &mut generator),
            None => self.payer_range_indexes.sample(&mut generator),
        };
        let mut batch = self.sample_batch(
            BatchId::new(timestamp_ms, id_bytes),
            signer_index,
            plan.transfer_count,
            &mut generator,
        );
        let hold_ratio = self.workload.traffic.hold_ratio;
        if hold_ratio > 0.0 {
            let timeout_ms = match self.workload.traffic.resolve_holds {
                true => RESOLVED_HOLD_TIMEOUT_MS,
                false => HOLD_TIMEOUT_MS,
            };
            // More holds could exceed the size limit of a batch.
            for transfer in batch.transfers.iter_mut().take(MAX_BATCH_HOLDS) {
                if transfer.reference.is_some() && generator.random_bool(hold_ratio) {
                    let options = TransferOptions {
                        deadline_ms: Some(timestamp_ms + timeout_ms),
                        is_hold: true,
                        ..TransferOptions::NONE
                    };
                    transfer.options = options.into();
                }
            }
        }
        batch
    }

    pub fn get_signer(&self, plan: &BatchPlan) -> ParticipantId {
        let empty_plan = BatchPlan {
            transfer_count: 0,
            ..*plan
        };
        self.build_batch(&empty_plan, 0).key.participant
    }

    pub fn get_owner(&self, account: AccountId) -> ParticipantId {
        let ranges = &self.payer_ranges;
        ranges[ranges.partition_point(|(_, range)| range.first_account <= account.0) - 1].0
    }

    /// Whether the signer of `plan` is in the least active quarter of the participants.
    pub fn has_small_signer(&self, plan: &BatchPlan) -> bool {
        self.get_signer(plan) >= self.payer_ranges[self.payer_ranges.len() * 3 / 4].0
    }

    /// Returns the batches of the generated block at `height`; see `network.history_blocks`.
    pub fn build_generated_block(&self, height: u64, timestamp_ms: u64) -> Vec<UnsignedBatch> {
        let mut batches = Vec::new();
        if height <= self.workload.network.empty_history_blocks {
            return batches;
        }
        let mut generator = create_generator(self.workload.seed, Stream::GeneratedBlock, height);
        let mut remaining_count = MAX_TRANSFERS;
        while remaining_count > 0 {
            let transfer_count =
                remaining_count.min(self.batch_sizes.sample(&mut generator) as usize);
            let id = BatchId::new(timestamp_ms, generator.random());
            let signer_index = self.payer_range_indexes.sample(&mut generator);
            batches.push(self.sample_batch(id, signer_index, transfer_count, &mut generator));
            remaining_count -= transfer_count;
        }
        batches
    }

    pub fn sample_ingress(&self, generator: &mut Generator) -> usize {
        self.ingresses.sample(generator)
    }

    pub fn sample_account(&self, generator: &mut Generator) -> AccountId {
        self.accounts.sample(generator)
    }

    fn sample_batch(
        &self,
        id: BatchId,
        signer_index: usize,
        transfer_count: usize,
        generator: &mut Generator,
    ) -> UnsignedBatch {
        let (participant, payers) = &self.payer_ranges[signer_index];
        UnsignedBatch {
            key: BatchKey {
                id,
                participant: *participant,
            },
            transfers: (0..transfer_count)
                .map(|_| self.sample_transfer(payers, generator))
                .collect(),
        }
    }

    fn sample_transfer(&self, payers: &AccountSampler, generator: &mut Generator) -> Transfer {
        let settings = &self.workload.traffic;
        let payer = payers.sample(generator);
        let mut payee = self.sample_account(generator);
        if payee == payer {
            payee.0 = (payee.0 + 1) % self.accounts.account_count;
        }
        let amount = if generator.random_bool(settings.overdraft_ratio) {
            self.overdraft_amount
        } else {
            self.amounts.sample(generator)
        };
        let reference = generator
            .random_bool(settings.reference_ratio)
            .then(|| Reference(uuid::Builder::from_random_bytes(generator.random()).into_uuid()));
        Transfer {
            payer,
            payee,
            amount,
            reference,
            options: Default::default(),
        }
    }
}

/// Returns `None` if the payee's bank accepts `hold`.
pub fn select_rejection_reason(hold: &Transfer) -> Option<RejectionReason> {
    let is_rejected = hold.amount.is_multiple_of(REJECTED_AMOUNT_DIVISOR);
    is_rejected.then(|| "AC04".parse().expect("the code has four valid characters"))
}

/// Returns the sequence number in the ID of a batch from [`Traffic::build_batch`].
pub fn get_sequence(id: &BatchId) -> u64 {
    (u128::from_be_bytes(*id.as_bytes()) % (1 << (8 * SEQUENCE_BYTES))) as u64
}

/// Returns a valid batch of one overdraft, which has the most bytes per transfer and moves no money.
/// It has the highest sequence number.
pub fn sign_padding_batch(
    network_id: &NetworkId,
    secret_key: &SecretKey,
    timestamp_ms: u64,
) -> Batch {
    let mut id_bytes: [u8; 10] = rand::random();
    id_bytes[10 - SEQUENCE_BYTES..].fill(u8::MAX);
    let key = BatchKey {
        id: BatchId::new(timestamp_ms, id_bytes),
        participant: PADDING_SIGNER,
    };
    let content = BatchContent::Transfers(vec![Transfer {
        payer: AccountId(0),
        payee: AccountId(1),
        amount: u64::MAX,
        reference: Some(Reference(uuid::Uuid::max())),
        options: Default::default(),
    }]);
    Batch::sign(network_id, key, &content, secret_key).expect("one transfer is within the limits")
}

/// Whether `batch` has the form of those from [`sign_padding_batch`].
pub fn is_padding(batch: &Batch) -> bool {
    batch.receipt_count() == 1
        && batch
            .key()
            .id
            .as_bytes()
            .ends_with(&[u8::MAX; SEQUENCE_BYTES])
}
