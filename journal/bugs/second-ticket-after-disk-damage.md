# A validator revealed a second ticket after it lost its replaced secrets

**Found** by the simulator during the mutation check, with seeds 5822 and 6095 and `--unlimited-disk-loss`. It was a regression from
[keeping the tickets of a replaced key](key-rotation-invalidates-tickets.md).

**Cause.** The file `ticket-secrets` held both the replaced secrets and the periods that use them. Without it, a validator did not know
that its key had changed. It derived those periods from the new key, and so revealed another ticket for the same term.

**Fix.** The transitions in the block store determine which key each period uses. A secret comes from the key directory, from the previous
epoch's state machine or from the file. Without the secret, or with a missing transition, the validator abstains and makes no commitment.

**Rejected.** Revealing only tickets whose commitment peers have echoed: after a restart of all validators, they echo a new one.

**Cost.** The start of an epoch reads the transitions of the last two periods, if the validator's entry has ever changed.

**Tests.** `damaged_disk_after_a_key_change_causes_no_second_ticket`, `wiped_validator_reveals_the_committed_tickets_or_none`, and the test in `leaders/ticket_secrets.rs`.
