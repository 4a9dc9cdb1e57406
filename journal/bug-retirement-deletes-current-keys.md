# A pending `retire-keys` deleted the current keys

**Found by** an independent test of the operator's tools, by a model. The fix that let [a later epoch](bug-retired-keys-block-restart.md) complete a retirement caused it.

**Symptom.** An operator requested a replacement with new keys, rotated while it awaited approvals, and ran `retire-keys`. The replacement then became final, and the next backup deleted
its keys. After its next start, the validator could not vote.

**Cause.** Every key file with a lower generation than that of `--validators` counted as retired, but changes can become final in another order than that of their requests.

**Fix.** Keys that a later set names, at the tip of the backup or of the data directory, are kept. The same change had let `retire-keys` succeed with an export from before
the rotation, and delete nothing. It now fails if one of those sets names other keys.

**Test.** `retirement_keeps_older_key_files_that_a_later_epoch_names`.
