//! A correct history of 4 validators and one block per second, built without any process.

use std::sync::LazyLock;

use saltmarsh_bench::check::{Analysis, verify_proof};
use saltmarsh_bench::clock::{MILLISECOND, Microseconds, SECOND};
use saltmarsh_bench::history::*;
use saltmarsh_bench::report::Report;
use saltmarsh_bench::traffic::{BatchPlan, Traffic};
use saltmarsh_bench::workload::Workload;
use saltmarsh_crypto::Signature;
use saltmarsh_types::testing::{TestChain, TestConfig, TestNetwork};
use saltmarsh_types::{Batch, ExecutedBlock, Outcome};

use crate::load_workload;

pub const BLOCK_COUNT: u64 = 12;
pub const FINALITY_LATENCY: Microseconds = 100 * MILLISECOND;
const START_UNIX_MS: u64 = 1_800_000_000_000;
const ACCOUNT_COUNT: u32 = 20;
const INITIAL_BALANCE: u64 = 10_000_000_000;

pub static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| {
    TestNetwork::new(&TestConfig {
        timestamp_ms: START_UNIX_MS,
        validator_count: 4,
        participant_count: 2,
        account_count: ACCOUNT_COUNT,
        initial_balance: INITIAL_BALANCE,
        parameters: Default::default(),
        ..TestConfig::default()
    })
});

pub struct SyntheticRun {
    pub workload: Workload,
    pub history: History,
    pub chain: TestChain,
    /// Indexed by sequence number.
    pub batches: Vec<(BatchPlan, Batch)>,
    /// The balance of account 0.
    balance: u64,
}

impl SyntheticRun {
    /// The workload has a partition (fault 0) and a kill (fault 1), which the history omits.
    pub fn new() -> Self {
        let overrides = [
            "network={validators=4,accounts=20,participants=2,initial_balance=10000000000}",
            "phase.0={duration_s=12,transfers_per_s=60}",
            "traffic.batch_size={min=2,mean=3,max=9}",
            "traffic.overdraft_ratio=0.2",
            "traffic.invalid_signature_ratio=0.1",
            "fault.0.validators=0",
        ];
        let workload = load_workload("partition_restart", &overrides).unwrap();
        let traffic = Traffic::new(&workload, &NETWORK.genesis.fields().accounts);
        let batches = traffic.list_plans().map(|plan| {
            (
                plan,
                traffic
                    .build_batch(&plan, START_UNIX_MS)
                    .attach_signature(Signature::new()),
            )
        });
        let starts = [Role::Host, Role::Load].map(|role| Start {
            network_id: *NETWORK.genesis.network_id(),
            start_unix_ms: START_UNIX_MS,
            role,
            validators: (0..4).collect(),
        });
        let process_changes = (0..4).map(|validator| ProcessChange {
            validator,
            time_us: -SECOND,
            event: ProcessEvent::Started,
        });
        let mut run = Self {
            workload,
            history: History {
                starts: starts.into(),
                clients: vec![ClientHistory::default()],
                process_changes: process_changes.collect(),
                ..History::default()
            },
            chain: TestChain::new(&NETWORK.genesis),
            batches: batches.collect(),
            balance: INITIAL_BALANCE,
        };
        for height in 1..=BLOCK_COUNT {
            let block = run.append_block(height);
            run.record_observations(&block);
        }
        run
    }

    pub fn get_client(&mut self) -> &mut ClientHistory {
        &mut self.history.clients[0]
    }

    pub fn build_report(&self) -> anyhow::Result<Report> {
        Ok(Report::new(&Analysis::new(
            &self.workload,
            &NETWORK.genesis,
            &self.history,
        )?))
    }

    /// Adds a read of validator 0 that starts at `sent_us` and takes 1 ms.
    pub fn add_read(&mut self, sent_us: Microseconds, finalized_height: u64, result: ReadResult) {
        let finalized_height = Some(finalized_height);
        self.get_client().reads.push(Read {
            validator: 0,
            sent_us,
            latency_us: MILLISECOND,
            finalized_height,
            result,
        });
    }

    /// Adds `bytes` as the answer to a request for the first transfer of block 1.
    pub fn add_proof(&mut self, bytes: &[u8]) {
        let proof = verify_proof(
            NETWORK.validators(),
            self.get_client().blocks[0].sequences[0],
            0,
            bytes,
        );
        self.add_read(20 * SECOND, BLOCK_COUNT, ReadResult::Proof(proof.into()));
    }

    fn append_block(&mut self, height: u64) -> ExecutedBlock {
        let proposed_us = height as Microseconds * SECOND;
        let (mut batches, mut outcomes) = (Vec::new(), Vec::new());
        let period = proposed_us - SECOND..proposed_us;
        for (plan, batch) in self
            .batches
            .iter()
            .filter(|(plan, _)| period.contains(&plan.scheduled_us))
        {
            let mut result = BatchResult::Rejected("invalid_signature".into());
            if plan.has_valid_signature {
                let first_index = outcomes.len();
                for transfer in batch.transfers() {
                    let is_settled = transfer.amount < INITIAL_BALANCE;
                    outcomes.push(if is_settled {
                        Outcome::Settled
                    } else {
                        Outcome::InsufficientFunds
                    });
                    self.balance +=
                        transfer.amount * u64::from(is_settled && transfer.payee.0 == 0);
                    self.balance -=
                        transfer.amount * u64::from(is_settled && transfer.payer.0 == 0);
                }
                batches.push(batch.clone());
                result = BatchResult::Final(Execution {
                    height,
                    outcomes: OutcomeRuns::new(&outcomes[first_index..]),
                });
            }
            self.history.clients[0].submissions.push(Submission {
                sequence: plan.sequence,
                is_duplicate: false,
                delay_us: 0,
                attempt_count: 1,
                latency_us: proposed_us + FINALITY_LATENCY - plan.scheduled_us,
                validator: Some(0),
                result,
            });
        }
        self.chain
            .append_block_with(batches, outcomes, |header| {
                header.timestamp_ms = START_UNIX_MS + height * 1000
            })
            .clone()
    }

    fn record_observations(&mut self, executed: &ExecutedBlock) {
        let (height, block) = (executed.header.height.0, executed.digest.into());
        let proposed_us = height as Microseconds * SECOND;
        self.get_client().blocks.push(executed.into());
        self.history
            .finalizations
            .extend((0..4).map(|validator| Finalization {
                height,
                block,
                proposed_us,
                validator,
                time_us: proposed_us + FINALITY_LATENCY,
                voted_us: Some(proposed_us + MILLISECOND),
            }));
        for result in [
            ReadResult::Header { height, block },
            ReadResult::Balance {
                account: 0,
                balance: self.balance,
            },
            ReadResult::Supply {
                total: u128::from(INITIAL_BALANCE) * u128::from(ACCOUNT_COUNT),
            },
        ] {
            self.add_read(proposed_us + SECOND / 2, height, result);
        }
    }
}
