//! The figures that the performance targets need, on a synthetic history.

use saltmarsh_bench::clock::{MILLISECOND, Microseconds, SECOND};
use saltmarsh_bench::history::{ClientCounts, FailedAttempt, ResourceUsage, Submission, TermStart};
use saltmarsh_bench::usage::ThreadTime;
use saltmarsh_bench::workload::Contention;

use crate::synthetic_run::SyntheticRun;

/// Calls `alter` with each submission and its scheduled time.
fn alter_submissions(run: &mut SyntheticRun, alter: impl Fn(&mut Submission, Microseconds)) {
    for submission in &mut run.history.clients[0].submissions {
        alter(
            submission,
            run.batches[submission.sequence as usize].0.scheduled_us,
        );
    }
}

#[test]
fn late_generator_and_shared_clients_make_a_run_void() {
    let mut run = SyntheticRun::new();
    alter_submissions(&mut run, |submission, _| {
        submission.delay_us = 50 * MILLISECOND
    });
    assert_eq!(run.build_report().unwrap().void_reasons, [""; 0]);
    alter_submissions(&mut run, |submission, _| submission.delay_us += MILLISECOND);
    run.get_client().counts = ClientCounts {
        client_count: 1,
        required_count: 2,
    };
    let report = run.build_report().unwrap();
    assert!(report.passed);
    assert!(report.void_reasons[0].contains("shared 1 clients instead of 2"));
    assert!(report.void_reasons[1].contains("p99 of 51 ms"));
    assert_eq!(report.to_string().matches("VOID").count(), 2);
}

#[test]
fn phase_counts_goodput_attempts_and_first_refusals() {
    let mut run = SyntheticRun::new();
    alter_submissions(&mut run, |submission, _| submission.attempt_count = 3);
    let mut plans = run.batches.iter().map(|batch| batch.0);
    let plan = plans.find(|plan| plan.has_valid_signature).unwrap();
    for (delay_ms, is_refusal) in [(90, true), (10, false), (40, true)] {
        run.get_client().failed_attempts.push(FailedAttempt {
            sequence: plan.sequence,
            validator: 0,
            time_us: plan.scheduled_us + delay_ms * MILLISECOND,
            is_refusal,
            error: String::new(),
        });
    }
    let report = run.build_report().unwrap();
    let phase = &report.phases[0];
    assert_eq!(
        (phase.refused_batch_count, phase.refusal_latency_ms.max),
        (1, 40.0)
    );
    assert_eq!(
        (phase.attempts_per_batch, phase.max_attempts_per_batch_and_s),
        (3.0, 3.0)
    );
    assert_eq!(
        (phase.offered_per_s * 12.0).round() as u64,
        report.transfers.submitted
    );
    // The last block becomes final after the phase.
    let timely_count = report.transfers.submitted - run.chain.last_block().outcomes.len() as u64;
    assert_eq!((phase.goodput_per_s * 12.0).round() as u64, timely_count);
}

#[test]
fn latency_is_normal_after_three_consecutive_normal_seconds() {
    let mut run = SyntheticRun::new();
    run.workload.contentions = vec![Contention {
        at_s: 2.0,
        duration_s: 2.0,
        thread_count: 1,
    }];
    let measure_recovery = |run: &mut SyntheticRun, slow_seconds: &[i64]| {
        alter_submissions(run, |submission, scheduled_us| {
            let is_slow = slow_seconds.contains(&(scheduled_us / SECOND));
            submission.latency_us = if is_slow { 130 } else { 100 } * MILLISECOND;
        });
        run.build_report().unwrap().recoveries.remove(0)
    };
    let recovery = measure_recovery(&mut run, &[2, 3, 4, 6]);
    assert_eq!(
        (recovery.baseline_p99_ms, recovery.normal_latency_ms),
        (100.0, Some(3000.0))
    );
    assert!(recovery.backlog_ms <= 130.0);
    assert_eq!(
        measure_recovery(&mut run, &[4, 7, 10]).normal_latency_ms,
        None
    );
}

#[test]
fn cpu_time_is_divided_by_role_and_thread() {
    let mut run = SyntheticRun::new();
    let transfer_count = run.chain.last_block().header.total_transfer_count
        - run.chain.last_block().outcomes.len() as u64;
    run.history.term_starts.push(TermStart {
        term: 0,
        leader: 2,
        proposed_us: 0,
        parent_proposed_us: 0,
        failed_term_count: 0,
    });
    for (validator, us_per_transfer) in [30, 10, 20].into_iter().enumerate() {
        let cpu_us = us_per_transfer * transfer_count;
        let time = ThreadTime {
            computing_us: cpu_us,
            waiting_us: 2 * cpu_us,
        };
        run.history.resources.push(ResourceUsage {
            validator,
            cpu_us,
            threads: [("consensus".into(), time)].into(),
            ..ResourceUsage::default()
        });
    }
    let cpu = run.build_report().unwrap().cpu_us_per_transfer;
    let roles = [cpu.ingress, cpu.non_leader, cpu.leader].map(|role| {
        let role = role.unwrap();
        (
            role.validator,
            role.process.total,
            role.process.threads["consensus"].waiting,
        )
    });
    assert_eq!(roles, [(0, 30.0, 60.0), (1, 10.0, 20.0), (2, 20.0, 40.0)]);
}
