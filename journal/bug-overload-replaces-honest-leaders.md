# An overload replaces honest leaders (open)

**Found by** an independent test of the network, by a model.

**Symptom.** Under an overload, honest terms failed and throughput fell. Finality had a gap of 16 s, and 65% of the transfers expired.

**Cause.** Every validator sends a new leader its backlog at once. On a narrow link, that delays the votes, and the leader misses the expected service rate.

**No fix.** [The attempts](bug-eased-tests.md#attempts-that-failed) either kept the defect or helped a censor.

**Tests.** Expected to fail: `overload_on_narrow_links_replaces_no_honest_leader`, `flood_of_single_transfers_stays_within_the_bounds_for_120_s` and
`late_votes_do_not_limit_the_payload_below_the_capacity`.
