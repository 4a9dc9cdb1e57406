//! The verdict on each promise.

use std::collections::BTreeMap;
use std::fmt;

const MAX_EXAMPLES_PER_PROMISE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Agreement,
    Durability,
    Proofs,
    MonotonicReads,
    Liveness,
    Execution,
    Statuses,
    Feed,
    SingleVotes,
    ApiSessions,
    Payments,
}

const TITLES: [(Promise, &str); 9] = [
    (Promise::Agreement, "P1 one block per height"),
    (
        Promise::Durability,
        "P2 acknowledgements are final and durable",
    ),
    (Promise::Proofs, "P3 proofs verify within the size bound"),
    (
        Promise::MonotonicReads,
        "P4 reads show a growing finalized prefix",
    ),
    (Promise::Liveness, "P5 finality resumes, validators rejoin"),
    (Promise::Execution, "P6 at most once, money is conserved"),
    (Promise::Statuses, "P7 batch statuses and errors are true"),
    (Promise::Feed, "P8 feeds and statements are exact"),
    (Promise::SingleVotes, "P9 no honest validator equivocates"),
];

/// These have a verdict only if the record has API sessions or applications.
const CLIENT_TITLES: [(Promise, &str); 2] = [
    (Promise::ApiSessions, "API sessions are confined"),
    (Promise::Payments, "outbox and payment files pay once"),
];

#[derive(Default)]
struct Verdict {
    check_count: u64,
    violation_count: u64,
    examples: Vec<String>,
}

#[derive(Default)]
pub struct Report {
    verdicts: BTreeMap<Promise, Verdict>,
    /// Measurements and coverage, printed before the verdicts.
    pub notes: Vec<String>,
}

impl Report {
    /// Counts one check of `promise`, which is a violation unless `condition` holds.
    pub fn check_condition(
        &mut self,
        promise: Promise,
        condition: bool,
        describe_violation: impl FnOnce() -> String,
    ) {
        let verdict = self.verdicts.entry(promise).or_default();
        verdict.check_count += 1;
        if !condition {
            verdict.violation_count += 1;
            if verdict.examples.len() < MAX_EXAMPLES_PER_PROMISE {
                verdict.examples.push(describe_violation());
            }
        }
    }

    /// Returns the descriptions of the first violations of `promise`.
    pub fn list_violations(&self, promise: Promise) -> &[String] {
        self.verdicts
            .get(&promise)
            .map_or(&[], |verdict| &verdict.examples)
    }

    pub fn has_violation(&self) -> bool {
        self.verdicts
            .values()
            .any(|verdict| verdict.violation_count > 0)
    }

    pub fn has_untested_promise(&self) -> bool {
        TITLES
            .iter()
            .any(|(promise, _)| !self.verdicts.contains_key(promise))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "{}\n", self.notes.join("\n"))?;
        let client_titles = CLIENT_TITLES
            .into_iter()
            .filter(|(promise, _)| self.verdicts.contains_key(promise));
        for (promise, title) in TITLES.into_iter().chain(client_titles) {
            let Some(Verdict {
                check_count,
                violation_count,
                examples,
            }) = self.verdicts.get(&promise)
            else {
                writeln!(formatter, "UNTESTED {title}")?;
                continue;
            };
            let result = if *violation_count == 0 {
                "ok"
            } else {
                "VIOLATED"
            };
            writeln!(
                formatter,
                "{result:8} {title}: {violation_count} of {check_count} checks failed"
            )?;
            for example in examples {
                writeln!(formatter, "           {example}")?;
            }
        }
        Ok(())
    }
}
