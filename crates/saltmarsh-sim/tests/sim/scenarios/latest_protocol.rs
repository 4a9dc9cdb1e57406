//! The bounds that hold in every order of the leaders, under the latest protocol version.

use std::time::Duration;

use rayon::prelude::*;

use super::run_scenario;

/// The time bound of `docs/developers/protocol.md`, for the first faulty leader and for each further one in a row.
const FIRST_LEADER_GAP: Duration = Duration::from_secs(2);
const FURTHER_LEADER_GAP: Duration = Duration::from_millis(1200);

/// Each seed has its own genesis, and therefore its own leaders.
#[test]
fn attacks_on_leadership_fail_no_honest_term_and_stay_within_the_time_bound() {
    let attacks = [
        "crash",
        "silent-leader",
        "consecutive-failures",
        "split-handover",
        "hide-notarization",
        "flood-blocks",
        "nullify",
        "withhold-shards",
    ];
    let cases = Vec::from_iter(
        attacks
            .iter()
            .flat_map(|attack| (0..3).map(move |seed| (attack, seed))),
    );
    cases.par_iter().for_each(|(attack, seed)| {
        let report = run_scenario(&format!(
            "{attack} --protocol-version 5 --seed {seed} --faulty-leader --transfers-per-s 200 \
             --term-duration-ms 3000"
        ));
        let description = format!("{attack}, seed {seed}: {report}");
        assert_eq!(report.count_failed_honest_terms(), 0, "{description}");
        assert_eq!(report.load.unacknowledged_count, 0, "{description}");
        for (&leader_count, &gap) in &report.validator_gaps {
            let further_count = leader_count.saturating_sub(1) as u32;
            assert!(
                gap <= FIRST_LEADER_GAP + FURTHER_LEADER_GAP * further_count,
                "{description}"
            );
        }
        for second in &report.timeline {
            assert!(second.max_view_timeout.as_millis() <= 600, "{description}");
        }
    });
}
