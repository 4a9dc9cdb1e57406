# An error said that `--accept-pruned-history` is needed once

**Found by** a review of payment files, by a model.

**Symptom.** On a pruning network with protocol version 2, the error for pruned old transfers said to pass the option "once", but later runs were refused again.

**Cause.** An acceptance covers only the blocks that were pruned until then. Release 0.2.0 can still pay a file in later ones, so a lasting acceptance would pay its references again.

**Fix.** The error and the manual say when the option is needed again. The repeated refusal remains: `pays_a_new_reference_after_a_second_pruning_with_protocol_version_2` is expected to fail.

**Test.** `refuses_a_reference_that_an_old_release_has_paid_after_the_acceptance_of_pruned_blocks` checks the message.
