# After `retire-keys`, the latest backup could not restart the network

**Found by** an independent test of the operator tools, by a model.

**Symptom.** More than f validators rotated and deleted their old keys, and all data disks were lost before the next backup. No quorum could sign a restart block in the backup's epoch.

**Cause.** `retire-keys` deleted a voting key without evidence that any backup could do without it.

**Fix.** It deletes keys only with `--backup`, a directory outside `data/` whose last block is in an epoch of the current keys. Without it, the command records the request, and the next
such `validator backup` deletes them. At first it only warned, so a script of 0.3.0 never deleted a key. Failing instead broke those scripts in the middle of an incident.

A first version kept only the voting keys. The restart could then be signed, but the validators could not connect to each other.
Letting a later key sign for an earlier epoch was rejected: no verifier could authenticate that key without the lost transition.

An independent test of that fix, by a model, found that a second rotation before the backup left the request pending forever. A later epoch now suffices.

**Test.** `restarts_after_the_retired_keys_are_deleted`, which now also covers the refusals, and
`next_backup_with_the_new_keys_completes_their_retirement`.
