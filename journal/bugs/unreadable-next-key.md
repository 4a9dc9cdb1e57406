# An unreadable next key file disabled the current key

**Found by** an independent test of the consensus core, by a model.

**Symptom.** Two of four validators had an unsubmitted `voting-1.key` with mode 0644. At the next epoch change both stopped
voting, although `voting-0.key` was intact.

**Cause.** Every lookup decoded all key files and failed for any one of them. So did a start. The digests on which
`governance submit` relies skipped such a file, but were cached by modification time, which `chmod` does not change.

**Fix.** A lookup skips unusable files, and reports one only if it does not find its key. A start logs it. The digests are cached
by change time. An unclaimed WAL still needs every file, because an unreadable key may have voted elsewhere (R1).

**Test.** `unreadable_next_keys_do_not_disable_the_current_keys`.
