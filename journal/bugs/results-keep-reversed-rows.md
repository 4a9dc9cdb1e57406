# A running payment file reported reversed rows as settled

**Finder.** An independent test of earlier leads, by a model.

**Symptom.** A restart with data loss fell between two batches. The command failed, but its results had 15,000 settled rows that the ledger lacked.

**Cause.** The run reset its rows only for one error of one step. The client reported this reversal as a timeout.

**Fix.** The run asks its client after every step whether [its chain is replaced](../one-incarnation-per-client.md), whatever the step has returned.

Test: `reports_no_row_as_paid_once_its_client_has_seen_the_reversal`.
