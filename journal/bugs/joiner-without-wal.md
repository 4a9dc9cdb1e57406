# `governance submit` admitted needed members that could not vote

**Found by** independent tests of the consensus core and of the operator tools, each by a model.

**Symptom.** New members ran with their keys and an empty data directory. `submit` counted them toward the next quorum, and
finality stopped for good: a lost WAL needs answers from a quorum of others (R4).

**Cause.** `/v1/identity` did not state that the WAL is lost.

**Fix.** It does now, also for a key that was copied beside an unclaimed WAL, and `submit` does not count such a member. A release
that omits the field is not counted either. Reading the same check showed a second case: a new member that knows only the genesis,
after every validator has rotated its transport key, can connect to nobody. The identity therefore also names the epoch of its peers.

Letting a joiner vote at once without a WAL was rejected: it cannot know that no earlier process has voted in its first epoch.

**Tests.** `refuses_to_add_a_needed_validator_without_its_wal` and
`refuses_to_add_a_needed_validator_until_it_knows_a_current_transport_key`.
