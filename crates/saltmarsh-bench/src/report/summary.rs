//! The text form of a report. The verdict is last, so that truncated output keeps it.

use std::fmt::{Display, Formatter, Result};

use super::{FaultReport, HoldReport, Latency, LeadershipReport, Report, Spread};

const MAX_PRINTED_VIOLATIONS: usize = 10;

impl Display for Latency {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        write!(
            formatter,
            "p50 {:.1}, p99 {:.1}, max {:.1} ms",
            self.p50, self.p99, self.max
        )
    }
}

impl<T: Display> Display for Spread<T> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        write!(formatter, "{:.1} (max {:.1})", self.median, self.max)
    }
}

impl Display for FaultReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        write!(
            formatter,
            "{} of {}: ack p99 {:.0} ms",
            self.kind, self.validator_count, self.ack_p99_ms
        )?;
        if let Some((behavior, action_count)) = self.behavior.zip(self.action_count) {
            write!(formatter, ", {action_count} {behavior:?} actions")?;
        }
        for (name, duration_ms) in [("resume", self.resume_ms), ("rejoin", self.rejoin_ms)] {
            match duration_ms {
                Some(duration_ms) => write!(formatter, ", {name} {duration_ms:.0} ms")?,
                None if self.undone_at_s.is_some() => write!(formatter, ", no {name}")?,
                None => {}
            }
        }
        Ok(())
    }
}

impl Display for LeadershipReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        write!(
            formatter,
            "{} failed terms of {} leaders, {} honest, {} without a fault; time share max {}, Byzantine {}",
            self.failed_term_count,
            self.demoted_validators.len(),
            self.honest_demoted_count,
            self.unaffected_demoted_count,
            self.max_leader_time_share,
            self.byzantine_leader_time_share
        )
    }
}

fn join_pairs(pairs: impl Iterator<Item = (impl Display, impl Display)>) -> String {
    Vec::from_iter(pairs.map(|(name, value)| format!("{name} {value}"))).join(", ")
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let (counts, usage) = (&self.transfers, &self.per_validator);
        let sent_bytes = usage
            .sent_bytes_per_block_by_type
            .iter()
            .filter(|entry| entry.1.median > 0);
        let mut rows = vec![
            (
                "stage mean ms",
                join_pairs(
                    usage
                        .stage_mean_ms
                        .iter()
                        .map(|(stage, mean)| (stage, mean.median)),
                ),
            ),
            (
                "sent per block",
                join_pairs(sent_bytes.map(|(kind, bytes)| (kind, bytes.median))),
            ),
            (
                "reads",
                join_pairs(self.reads.iter().map(|(kind, report)| {
                    (
                        kind,
                        format!("{} (p99 {:.1} ms)", report.count, report.latency_ms.p99),
                    )
                })),
            ),
            ("failed attempts", join_pairs(self.failed_attempts.iter())),
            ("generator delay", self.generator_delay_ms.to_string()),
            (
                "per block",
                format!(
                    "CPU ms {}, sent bytes {}, vote verifications {}, disk bytes {}",
                    usage.cpu_ms_per_block,
                    usage.sent_bytes_per_block,
                    usage.vote_verifications_per_block,
                    usage.disk_growth_bytes_per_block
                ),
            ),
            (
                "bytes",
                format!(
                    "peak RSS {}, largest proof {}",
                    usage.peak_rss_bytes, self.max_proof_bytes
                ),
            ),
            (
                "transfers",
                format!(
                    "{} submitted, {} acknowledged, {} expired, {} unanswered; {:.0}/s, {:.2} blocks/s",
                    counts.submitted,
                    counts.acknowledged,
                    counts.expired,
                    counts.unanswered,
                    self.transfers_per_s,
                    self.blocks_per_s
                ),
            ),
            ("leaders", self.leadership.to_string()),
            (
                "term end votes",
                join_pairs(self.leadership.term_end_causes.iter()),
            ),
            (
                "  honest leader",
                join_pairs(self.leadership.honest_term_end_causes.iter()),
            ),
            (
                "finality",
                format!(
                    "{}; longest gap {:.0} ms",
                    self.finality_latency_ms, self.max_finality_gap_ms
                ),
            ),
            (
                "to proposal",
                self.ack_stages_ms.submission_to_proposal.to_string(),
            ),
            (
                "to finality",
                self.ack_stages_ms.proposal_to_finality.to_string(),
            ),
            ("to client", self.ack_stages_ms.finality_to_ack.to_string()),
            (
                "small signers",
                self.small_participant_ack_latency_ms.to_string(),
            ),
            ("acknowledgement", self.ack_latency_ms.to_string()),
        ];
        rows.extend(self.followers.iter().map(|follower| {
            let catch_up = follower
                .catch_up_ms
                .map(|time_ms| format!("; caught up in {time_ms:.0} ms"));
            (
                "follower lag",
                format!("{}{}", follower.lag_ms, catch_up.unwrap_or_default()),
            )
        }));
        rows.extend(
            self.feed_latency_ms
                .iter()
                .map(|latency| ("feed delivery", latency.to_string())),
        );
        rows.extend(
            self.feed_catch_up_ms
                .iter()
                .map(|latency| ("feed catch-up", latency.to_string())),
        );
        rows.extend(self.holds.iter().flat_map(HoldReport::list_rows));
        rows.extend(
            usage
                .sent_packets_per_block
                .map(|packets| ("packets/block", packets.to_string())),
        );
        rows.extend(
            self.emulator
                .iter()
                .map(|emulator| ("emulator", emulator.to_string())),
        );
        let cpu = &self.cpu_us_per_transfer;
        for (label, role) in [
            ("CPU leader", &cpu.leader),
            ("CPU non-leader", &cpu.non_leader),
            ("CPU ingress", &cpu.ingress),
        ] {
            rows.extend(role.iter().map(|role| (label, role.process.to_string())));
        }
        rows.push(("CPU generators", cpu.generators.to_string()));
        rows.push((
            "machines",
            format!("{}; sent Mbit/s {}", self.machines, usage.sent_mbit_s),
        ));
        rows.extend(self.phases.iter().map(|phase| ("phase", phase.to_string())));
        rows.extend(
            self.recoveries
                .iter()
                .map(|recovery| ("recovery", recovery.to_string())),
        );
        rows.extend(self.faults.iter().map(|fault| ("fault", fault.to_string())));
        rows.extend(
            self.warnings
                .iter()
                .map(|warning| ("warning", warning.clone())),
        );
        rows.extend(
            self.void_reasons
                .iter()
                .map(|reason| ("VOID", reason.clone())),
        );
        let violations = self.violations.iter().take(MAX_PRINTED_VIOLATIONS);
        rows.extend(violations.map(|violation| ("violation", violation.clone())));
        rows.push((
            "history check",
            if self.passed { "passed" } else { "FAILED" }.into(),
        ));
        rows.retain(|row| !row.1.is_empty());
        rows.iter()
            .try_for_each(|(label, text)| writeln!(formatter, "{label:<16}{text}"))
    }
}
