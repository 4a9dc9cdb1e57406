# `governance submit --validator` missed its own transition

- **Found by** a rerun of the test of a missed key rotation, by a model. It showed once, on a busy machine.
- **Symptom.** The command exited with 1 and "the change is final, but no transition has its result", although the change had taken effect.
- **Cause, by reading.** Any validator can acknowledge the batch, but the transitions were then read from the pinned one, and pinned reads ignore `min_height`.
  That validator was still below the block.
- **Fix.** `sync_transitions` requests a finalization at or above `min_height` from a pinned validator too, as its documentation says.
- **Cost.** With `--validator` and `--min-height`, `export` fails if that validator does not reach the height, instead of writing an older set.
- **Test.** `pinned_client_follows_transitions_up_to_its_min_height`. The race was not reproduced on real processes.
