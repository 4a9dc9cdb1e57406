//! Spreads a block download over a few seconds while other validators may be downloading too
//! (`journal/catch-up-pacing.md`).
//!
//! Validators that return together would otherwise fill the links that also carry votes. Pacing ends
//! after a bounded time, so it cannot keep a validator behind a fast chain, and it does not apply
//! while finality seems stalled, because the quorum may need this validator.

use std::time::Duration;

const MAX_PACING_DURATION: Duration = Duration::from_secs(4);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(300);
/// Finality seems stalled if the target is older than this when the download starts,
const MAX_TARGET_AGE: Duration = Duration::from_secs(2);
/// or if the peers' height has not changed for this long.
const MAX_PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(super) struct DownloadEstimate {
    pub range_count: u64,
    pub target_age: Duration,
    /// The number of peers that are disconnected or behind, divided by f.
    pub lagging_ratio: f64,
}

#[derive(Default)]
pub(super) struct Pacer {
    request_interval: Duration,
    next_request_at: Duration,
    ends_at: Duration,
    last_request_at: Option<Duration>,
}

impl Pacer {
    /// Starts pacing, unless the download is a single range or continues a recent one.
    pub fn plan_download(&mut self, now: Duration, estimate: DownloadEstimate) {
        let is_continued = self
            .last_request_at
            .is_some_and(|sent_at| now < sent_at + MAX_PACING_DURATION);
        if is_continued || estimate.range_count <= 1 || estimate.target_age > MAX_TARGET_AGE {
            return;
        }
        let duration = MAX_PACING_DURATION.mul_f64(estimate.lagging_ratio.min(1.0));
        let range_count = u32::try_from(estimate.range_count).unwrap_or(u32::MAX);
        self.request_interval = (duration / range_count).min(MAX_REQUEST_INTERVAL);
        self.next_request_at = now;
        self.ends_at = now + duration;
    }

    /// Returns when the next range may be requested, if that is after `now`.
    pub fn poll_delay(&self, now: Duration, peers_progressed_at: Duration) -> Option<Duration> {
        let stalled_at = peers_progressed_at + MAX_PROGRESS_INTERVAL;
        let resume_at = self.next_request_at.min(self.ends_at).min(stalled_at);
        (resume_at > now).then_some(resume_at)
    }

    pub fn record_request(&mut self, now: Duration) {
        self.next_request_at += self.request_interval;
        self.last_request_at = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_estimate(range_count: u64, lagging_ratio: f64) -> DownloadEstimate {
        DownloadEstimate {
            range_count,
            target_age: MAX_TARGET_AGE,
            lagging_ratio,
        }
    }

    /// Requests every range as early as allowed, and returns the times in milliseconds.
    fn list_request_times(
        pacer: &mut Pacer,
        start_ms: u64,
        estimate: DownloadEstimate,
    ) -> Vec<u64> {
        let mut now = Duration::from_millis(start_ms);
        let request_range = |_| {
            pacer.plan_download(now, estimate);
            now = pacer.poll_delay(now, now).unwrap_or(now);
            pacer.record_request(now);
            now.as_millis() as u64
        };
        (0..estimate.range_count).map(request_range).collect()
    }

    #[test]
    fn request_interval_grows_with_the_number_of_lagging_peers() {
        for (range_count, lagging_ratio, interval_ms) in [
            (40, 0.0, 0),
            (40, 0.5, 50),
            (40, 1.0, 100),
            (40, 2.0, 100),
            (2000, 1.0, 2),
            (3, 1.0, 300),
        ] {
            let estimate = build_estimate(range_count, lagging_ratio);
            let expected = Vec::from_iter((0..range_count).map(|index| 500 + index * interval_ms));
            assert_eq!(
                list_request_times(&mut Pacer::default(), 500, estimate),
                expected
            );
        }
    }

    #[test]
    fn old_target_and_single_range_are_not_paced() {
        let old_target = DownloadEstimate {
            target_age: 2 * MAX_TARGET_AGE,
            ..build_estimate(3, 1.0)
        };
        for estimate in [old_target, build_estimate(1, 1.0)] {
            let mut pacer = Pacer::default();
            pacer.plan_download(Duration::ZERO, estimate);
            pacer.record_request(Duration::ZERO);
            assert_eq!(pacer.poll_delay(Duration::ZERO, Duration::ZERO), None);
        }
    }

    #[test]
    fn delay_ends_when_the_peers_stop_finalizing() {
        let (mut pacer, now) = (Pacer::default(), Duration::from_millis(900));
        pacer.plan_download(now, build_estimate(3, 1.0));
        pacer.record_request(now);
        assert_eq!(pacer.poll_delay(now, now), Some(now + MAX_REQUEST_INTERVAL));
        assert_eq!(
            pacer.poll_delay(now, Duration::ZERO),
            Some(MAX_PROGRESS_INTERVAL)
        );
    }

    #[test]
    fn continued_download_is_not_paced_again_but_a_later_one_is() {
        let (mut pacer, estimate) = (Pacer::default(), build_estimate(3, 1.0));
        list_request_times(&mut pacer, 0, build_estimate(40, 1.0));
        assert_eq!(list_request_times(&mut pacer, 3950, estimate), [4000; 3]);
        assert_eq!(
            list_request_times(&mut pacer, 8000, estimate),
            [8000, 8300, 8600]
        );
    }
}
