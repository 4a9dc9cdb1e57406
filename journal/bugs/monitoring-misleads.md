# Alerts, the dashboard and a follower's page were wrong

**Found by** an independent test from public reports, and a review of the pages, by a model.

**Symptom.** No alert fired for a validator that restarted without a quorum. The dashboard showed a lag of up to 31 blocks on a healthy network.
A healthy follower's page called itself a validator, warned of the quorum, and blamed its own absence for failed terms.

**Cause.** The alerts used series that exist only while a validator serves reads. The panel subtracted samples of different times. The page took a follower's lack of peers for their failure.

**Fix.** `validators` and `quorum` always exist, and the stall alert uses `executed_height`. Both alerts are silent during catch-up. The panel plots `sync_blocks_behind`, which each node measures.
A follower's page and status state nothing about votes or causes.

**Tests.** `recovering_validator_lists_the_members_only_on_request_and_without_a_position` failed before. `deploy/alerts.test.yml` and the browser tests have new cases.
