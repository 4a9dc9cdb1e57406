# Reversed members continue their chain after a key rotation

**Found by** an independent test of coordinated restarts, by a model.

**Symptom.** A reversal undoes a change of members together with a key rotation, or a change of all signers. The reversed members continue their chain although they can reach the current one.

**Cause.** A validator offers and accepts only the transport keys of its two latest sets, so the groups do not connect. A dispute also needs a stating peer that is still a member.

The current chain did not know the added members, and a start did not wait once all members were connected.

**Fix.**

- Until a validator serves, it accepts removed validators and members' earlier keys, and sends them nothing. It presents an earlier own key to a dialer that expects it.
- If the members have changed, every start waits 2 s for them.
- A signer keeps the reversed set of `peers.json` as `reversed-peers.json`, and serves its members the records.
- `recover plan` names the added members. If they alone are a quorum, `sign` requires `--confirm-stopped`.

**What no program can tell apart.** Take a validator whose set has replaced 0 and 1, and to which they state a restart of the earlier set.
In one history they have restarted from a backup. In the other, they have stolen a third retired voting key. Every byte that it receives is equal, so it must stop in both or in neither.
It continues, because parties that are no longer members must not stop a network. That fork [stays open](reversed-members-continue-their-chain.md). Likewise, a reversed quorum that reaches nobody else sees what it would see without any restart. Only operators can stop it, hence the confirmation.

**Failed attempt.** The fix first required no member among the stating peers, and reversed the test case that demanded one. Removed validators could then [stop a healthy network](removed-validators-stop-the-network.md), so that part was undone.

**Cost.** Once the members have changed, every start takes 2 s longer. Whoever holds a quorum of an earlier set's voting keys, and more than f of its transport keys (at least two), can, together with one faulty member, stop validators until their operators block it.
More than f signers that are still connected members prevent that. Signers dial the reversed members until their operators delete the file.

**Limits.** A start searches 16 epochs and 16 changes of members, and presents only its four latest keys, unless `retire-keys` has deleted them. The tools read no later set from reports or the archive.

**Test.** `member_whose_rotation_is_reversed_stops_and_keeps_its_earlier_keys`, `reversed_quorum_needs_a_confirmation`, `member_whose_admission_is_reversed_learns_of_the_restart`.

**Expected failure.** `reversed_members_stop_although_they_reach_only_removed_signers`.
