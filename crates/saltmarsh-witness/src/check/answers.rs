//! Compares each response of an honest validator with its earlier responses and with the ledger.

use std::collections::HashMap;

use super::queries::{ExpectedAccount, get_statement_heights};
use super::ranges::{find_range_problem, may_lack_checkpoint};
use super::replay::Ledger;
use super::report::{Promise, Report};
use crate::event::{
    BatchInfo, BatchKind, BatchStatus, Exchange, ProofSummary, ProofTarget, Record, Request,
    Response, StreamSummary,
};
use crate::format::Digest;
use crate::format::batch::BatchKey;
use crate::format::proof::{AccountState, VERSION_5_PROOF_BYTES, compute_max_proof_bytes};

/// What a balance under an ancestor's header may add to the size bound.
const ANCESTOR_BALANCE_BYTES: usize = 766;

pub fn check_answers(record: &Record, ledger: &Ledger, report: &mut Report) {
    let batches: HashMap<_, _> = record
        .batches
        .iter()
        .map(|batch| ((batch.key, batch.digest), batch))
        .collect();
    // For each validator, the times at which its highest shown height rose, and that height.
    let mut height_histories = HashMap::<u32, Vec<(u64, u64)>>::new();
    for (exchange_index, exchange) in record.exchanges.iter().enumerate() {
        if record
            .info
            .byzantine_validators
            .contains(&exchange.validator)
        {
            // A certificate binds the network, whoever delivers it.
            let mut checker = AnswerChecker {
                ledger,
                report,
                exchange,
                floor_height: 0,
            };
            match &exchange.response {
                Response::Batch { proven_block, .. } => {
                    checker.check_digests(proven_block.as_slice())
                }
                Response::Proof(proof) => checker.check_digests(&proof.blocks),
                Response::Range(_) => checker.check_response(exchange_index, &[]),
                _ => {}
            }
            continue;
        }
        let history = height_histories.entry(exchange.validator).or_default();
        let earlier =
            &history[..history.partition_point(|&(end_us, _)| end_us < exchange.start_us)];
        let floor_height = earlier.last().map_or(0, |&(_, height)| height);
        if let Some(height) = exchange.finalized_height.max(exchange.head_height)
            && history.last().is_none_or(|last| last.1 < height)
        {
            history.push((exchange.end_us, height));
        }
        let mut checker = AnswerChecker {
            ledger,
            report,
            exchange,
            floor_height,
        };
        checker.check_heights();
        checker.check_response(exchange_index, &record.info.byzantine_validators);
        if let Request::Submit { key, digest } = exchange.request
            && let Some(batch) = batches.get(&(key, digest))
        {
            checker.check_admission(batch);
        }
    }
    for StreamSummary {
        validator, problem, ..
    } in &record.streams
    {
        report.check_condition(
            Promise::Durability,
            problem.is_none() || record.info.byzantine_validators.contains(validator),
            || format!("validator {validator}, invalid stream: {problem:?}"),
        );
    }
    for probe in &record.api_sessions {
        let results = [
            probe.accepts_repeated_signature,
            probe.accepts_other_url,
            probe.reveals_other_feed,
        ];
        if !record.info.byzantine_validators.contains(&probe.server) {
            for is_accepted in results.into_iter().flatten() {
                report.check_condition(Promise::ApiSessions, !is_accepted, || format!("{probe:?}"));
            }
        }
    }
    // An incomplete record lacks the last batches that were sent.
    if record.end.is_some() {
        let mut executed: Vec<_> = ledger
            .executions
            .iter()
            .filter(|(key, _)| key.batch_id.ends_with(&record.info.run_tag))
            .map(|(key, execution)| (*key, execution.digest))
            .collect();
        executed.sort_unstable();
        for content in executed {
            report.check_condition(
                Promise::Execution,
                batches.get(&content).is_some_and(|batch| {
                    !matches!(
                        batch.kind,
                        BatchKind::InvalidSignature | BatchKind::Withheld
                    )
                }),
                || {
                    format!(
                        "batch {} executed, but that content was never validly submitted",
                        content.0
                    )
                },
            );
        }
    }
}

struct AnswerChecker<'a> {
    ledger: &'a Ledger<'a>,
    report: &'a mut Report,
    exchange: &'a Exchange,
    /// The highest height that the validator had shown before the request was sent.
    floor_height: u64,
}

impl AnswerChecker<'_> {
    fn check_condition(&mut self, promise: Promise, condition: bool, problem: std::fmt::Arguments) {
        let Exchange {
            validator,
            end_us,
            finalized_height,
            request,
            ..
        } = self.exchange;
        self.report.check_condition(promise, condition, || {
            let request = match request {
                Request::Submit { key, .. } => format!("Submit({key})"),
                Request::BatchStatus { key, .. } => format!("BatchStatus({key})"),
                _ => format!("{request:?}"),
            };
            format!("{:.3} s, validator {validator} at height {finalized_height:?}, {request}: {problem}", *end_us as f64 / 1e6)
        });
    }

    fn check_heights(&mut self) {
        let (floor_height, min_height) = (self.floor_height, self.exchange.min_height);
        if let Some(height) = self
            .exchange
            .head_height
            .into_iter()
            .chain(self.exchange.finalized_height)
            .min()
        {
            self.check_condition(
                Promise::MonotonicReads,
                height >= floor_height,
                format_args!("height {height} is below the earlier height {floor_height}"),
            );
        }
        if !matches!(
            self.exchange.response,
            Response::Unanswered | Response::Error(_) | Response::Invalid(_)
        ) {
            self.check_condition(
                Promise::MonotonicReads,
                self.exchange.finalized_height >= Some(min_height),
                format_args!("the height is absent or below min_height {min_height}"),
            );
        }
    }

    fn check_finalized(&mut self, promise: Promise, height: u64) {
        self.check_condition(
            promise,
            Some(height) <= self.exchange.finalized_height,
            format_args!("block {height} is above the finalized height"),
        );
    }

    fn check_digests(&mut self, blocks: &[(u64, Digest)]) {
        for (height, digest) in blocks {
            self.check_condition(
                Promise::Agreement,
                self.ledger.digests.get(*height as usize) == Some(digest),
                format_args!("block {height} differs from the final ledger's"),
            );
        }
    }

    fn get_expected_account(&self, height: u64, account: u32) -> Option<ExpectedAccount> {
        self.ledger
            .queries
            .accounts
            .get(&(height, account))
            .copied()
            .flatten()
    }

    /// A proof has no `held_amount`.
    fn check_account(&mut self, promise: Promise, state: &AccountState, held_amount: Option<u64>) {
        let expected = self.get_expected_account(state.height, state.account);
        self.check_condition(
            promise,
            expected.is_some_and(|(owner, balance, expected_amount)| {
                (state.owner, state.balance) == (owner, balance)
                    && held_amount.is_none_or(|amount| amount == expected_amount)
            }),
            format_args!(
                "{state:?} with the held amount {held_amount:?} differs from the model's owner, balance and held amount {expected:?}"
            ),
        );
    }

    fn check_response(&mut self, exchange_index: usize, byzantine_validators: &[u32]) {
        let exchange = self.exchange;
        match &exchange.response {
            Response::Unanswered => {}
            Response::Error(code) => self.check_error(code),
            Response::Invalid(problem) => {
                let promise = match exchange.request {
                    Request::Proof(_) | Request::Range(_) => Promise::Proofs,
                    Request::Submit { .. } | Request::BatchStatus { .. } => Promise::Durability,
                    Request::Feed { .. } | Request::Statement { .. } => Promise::Feed,
                    _ => Promise::MonotonicReads,
                };
                self.check_condition(promise, false, format_args!("invalid response: {problem}"));
            }
            Response::Batch {
                status,
                proven_block,
            } => {
                self.check_digests(proven_block.as_slice());
                if let Request::Submit { key, digest } | Request::BatchStatus { key, digest } =
                    exchange.request
                {
                    self.check_batch_status(key, digest, status);
                }
            }
            Response::Status { digest, .. } => {
                self.check_digests(&[(exchange.finalized_height.unwrap_or(0), *digest)])
            }
            Response::Account(state) => self.check_account(Promise::MonotonicReads, state, Some(0)),
            Response::AccountWithHolds(state, held_amount) => {
                self.check_account(Promise::MonotonicReads, state, Some(*held_amount))
            }
            Response::Supply(supply) => {
                let height = exchange.finalized_height.unwrap_or(0);
                let expected = self.ledger.supplies.get(height as usize);
                self.check_condition(
                    Promise::Execution,
                    Some(supply) == expected,
                    format_args!(
                        "supply {supply} differs from issued minus redeemed, {expected:?}"
                    ),
                );
            }
            Response::Blocks(blocks) => {
                self.check_digests(blocks);
                if let Some(&(height, _)) = blocks.last() {
                    self.check_finalized(Promise::MonotonicReads, height);
                }
            }
            Response::Proof(proof) => self.check_proof(proof),
            Response::Entries {
                next_cursor,
                entry_count,
                balances,
                digest,
            } => {
                let expected = self.ledger.queries.pages.get(&exchange_index);
                let expected_count = expected.map(|page| page.entry_count);
                self.check_condition(Promise::Feed, expected.is_some_and(|page| page.compute_digest() == *digest), format_args!("the {entry_count} entries before {next_cursor:?} differ from the ledger's {expected_count:?}"));
                if let (
                    Request::Statement {
                        account,
                        from_height,
                    },
                    Some((opening, closing)),
                ) = (exchange.request, balances)
                {
                    let expected = get_statement_heights(from_height, *next_cursor).map(|height| {
                        self.get_expected_account(height, account)
                            .map(|state| state.1)
                    });
                    self.check_condition(Promise::Feed, expected == [Some(*opening), Some(*closing)], format_args!("opening balance {opening} and closing balance {closing} differ from the model's {expected:?}"));
                }
            }
            Response::Range(range) => {
                self.check_digests(&range.blocks);
                if let Request::Range(target) = exchange.request {
                    let problem = find_range_problem(self.ledger, exchange_index, target, range);
                    self.check_condition(
                        Promise::Feed,
                        problem.is_none(),
                        format_args!("{}", problem.unwrap_or_default()),
                    );
                }
            }
            Response::Evidence(signers) => {
                let honest_signers: Vec<_> = signers
                    .iter()
                    .filter(|signer| !byzantine_validators.contains(signer))
                    .collect();
                self.check_condition(
                    Promise::SingleVotes,
                    honest_signers.is_empty(),
                    format_args!("validators {honest_signers:?} signed conflicting votes"),
                );
            }
        }
    }

    fn check_batch_status(&mut self, key: BatchKey, digest: Digest, status: &BatchStatus) {
        let expected = self.ledger.executions.get(&key);
        let executed_height = expected.map(|execution| execution.height);
        let finalized_height = self.exchange.finalized_height.unwrap_or(0);
        match status {
            BatchStatus::Final(execution) | BatchStatus::Conflict(execution) => {
                self.check_condition(Promise::Durability, expected == Some(execution), format_args!("the execution acknowledged at height {} differs from the final ledger's at {executed_height:?}", execution.height));
                self.check_finalized(Promise::Durability, execution.height);
                self.check_condition(Promise::Statuses, matches!(status, BatchStatus::Final(_)) == (execution.digest == digest), format_args!("the status must be final for the executed content, and conflict for any other"));
            }
            BatchStatus::Expired => {
                self.check_condition(
                    Promise::Statuses,
                    expected.is_none(),
                    format_args!("expired, but executed at height {executed_height:?}"),
                );
                let expiry_ms = key.get_time_ms() + self.ledger.genesis.parameters.batch_ttl_ms;
                let timestamp_ms = self
                    .ledger
                    .headers
                    .get(finalized_height as usize)
                    .map(|header| header.timestamp_ms);
                self.check_condition(
                    Promise::Statuses,
                    timestamp_ms > Some(expiry_ms),
                    format_args!(
                        "expired at block time {timestamp_ms:?}, but valid until {expiry_ms}"
                    ),
                );
            }
            BatchStatus::Pending | BatchStatus::Unknown => {
                self.check_condition(
                    Promise::Statuses,
                    executed_height.is_none_or(|height| height > finalized_height),
                    format_args!("{status:?}, but executed at height {executed_height:?}"),
                );
            }
            BatchStatus::HistoryMissing => {}
        }
    }

    fn check_admission(&mut self, batch: &BatchInfo) {
        let is_signed = batch.kind != BatchKind::InvalidSignature;
        match &self.exchange.response {
            Response::Batch {
                status: BatchStatus::Pending,
                ..
            } => self.check_condition(
                Promise::Statuses,
                is_signed,
                format_args!("an invalid signature was accepted"),
            ),
            Response::Error(code) if code == "invalid_signature" => self.check_condition(
                Promise::Statuses,
                !is_signed,
                format_args!("a valid signature was refused"),
            ),
            _ => {}
        }
    }

    /// The recorder sends only well-formed, authorized requests, so most error codes are violations.
    fn check_error(&mut self, code: &str) {
        // The height in an error response may have been read after the failed lookup.
        let known_height = self.floor_height.max(self.exchange.min_height);
        let is_justified = match (code, self.exchange.request) {
            (
                "not_ready"
                | "overloaded"
                | "rate_limited"
                | "request_timeout"
                | "internal"
                | "history_unavailable"
                | "history_pruned",
                _,
            ) => true,
            ("invalid_signature" | "batch_not_yet_valid", Request::Submit { .. }) => true,
            ("participant_suspended", Request::Submit { key, .. }) => {
                let execution = self.ledger.executions.get(&key);
                execution.is_none_or(|execution| execution.height > known_height)
                    && (known_height..=self.exchange.finalized_height.unwrap_or(0))
                        .any(|height| self.ledger.registry.is_suspended(key.participant, height))
            }
            ("height_not_reached", Request::Statement { from_height, .. }) => {
                known_height.max(from_height) > self.floor_height
            }
            // A server can have executed the batch in a block that it does not show yet.
            ("height_not_reached", Request::Submit { key, .. }) => {
                let execution = self.ledger.executions.get(&key);
                execution.is_some_and(|execution| execution.height > known_height)
            }
            ("height_not_reached", _) => known_height > self.floor_height,
            (
                "block_not_found",
                Request::Block(height)
                | Request::Headers(height)
                | Request::Proof(ProofTarget::Block(height)),
            ) => height > known_height,
            (
                "batch_not_found",
                Request::Proof(ProofTarget::Transfer(key, _) | ProofTarget::Batch(key)),
            ) => self
                .ledger
                .executions
                .get(&key)
                .is_none_or(|execution| execution.height > known_height),
            ("checkpoint_not_found", Request::Proof(ProofTarget::Balance(_))) => self
                .ledger
                .headers
                .get(known_height as usize)
                .is_none_or(|header| header.checkpoint_height == 0),
            ("checkpoint_not_found", Request::Range(target)) => {
                may_lack_checkpoint(self.ledger, target, known_height)
            }
            _ => false,
        };
        self.check_condition(
            Promise::Statuses,
            is_justified,
            format_args!("error {code} is wrong at or above height {known_height}"),
        );
    }

    fn check_proof(&mut self, proof: &ProofSummary) {
        self.check_digests(&proof.blocks);
        for state in &proof.accounts {
            self.check_account(Promise::Execution, state, None);
        }
        let has_ancestor = proof.blocks.first() != proof.blocks.last();
        let extra_bytes = match self.exchange.request {
            Request::Proof(ProofTarget::Batch(_)) => return,
            Request::Proof(ProofTarget::Balance(_)) if has_ancestor => ANCESTOR_BALANCE_BYTES,
            _ => 0,
        };
        let extra_bytes =
            extra_bytes + usize::from(self.ledger.has_version_5()) * VERSION_5_PROOF_BYTES;
        let max_bytes = compute_max_proof_bytes(proof.validator_count as usize) + extra_bytes;
        self.check_condition(
            Promise::Proofs,
            proof.size_bytes as usize <= max_bytes,
            format_args!("proof size {} exceeds {max_bytes} bytes", proof.size_bytes),
        );
    }
}
