# A pending `retire-keys` deleted the current keys

**Found by** an independent test of the operator's tools, by a model. The fix that let [a later epoch](retired-keys-block-restart.md) complete a retirement caused it.

**Symptom.** An operator requested a replacement with new keys, rotated while it awaited approvals, and ran `retire-keys`. The replacement then became final, and the next backup deleted
its keys. After its next start, the validator could not vote.

**Cause.** Every key file with a lower generation than that of `--validators` counted as retired, but changes can become final in another order than that of their requests.

**Fix.** Keys that a later set names, at the tip of the backup or of the data directory, are kept. The same change had let `retire-keys` succeed with an export from before
the rotation, and delete nothing. It now fails if one of those sets names other keys.

**Incomplete at first.** An independent review, by a model, ran the backup before the replacement was submitted, and lost the same keys. A file is now deleted only if a set of an earlier epoch in the backup names its key.
If an older file is unreadable, or matches no set while one is missing, the retirement fails and stays pending.

A second independent review, by a model, found that a retired generation above the current one stayed, although the command said that none remained. Every generation is now compared with the earlier sets.

**Cost.** The keys of an abandoned request stay until the operator deletes them. The command names them.

**A replacement that reuses keys.** One with a new administration key survives a rotation, and so made deleted keys current if another client than `governance submit`
[sent it](scheme-change-reinstates-retired-keys.md). `request replace` now leaves a copy in the key directory, and the retirement fails until a membership change has revoked that request, or the
operator deletes the copy. An abandoned request therefore delays a retirement. Requests of release 0.3.0, or from another copy of the key directory, leave no record. The ledger still accepts such a replacement.

**Tests.** `retirement_keeps_older_key_files_that_a_later_epoch_names`, `retirement_keeps_the_keys_of_a_pending_replacement`, `retirement_deletes_no_key_that_a_valid_replacement_reuses`
and `retirement_fails_with_a_stale_export_or_an_unreadable_key_file`.
