# `status` showed nothing in an outage

**Found by** an independent test of reversals in the SDK, by a model.

**Symptom.** With three of four validators down for 7 s, `saltmarsh status` timed out. Release 0.5.0 showed the stalled validator.

**Cause.** A status's height needed a block of the current chain, which takes f + 1 validators during a stall.

**Fix.** A validator's report about itself needs only a valid certificate. Its height raises `min_height` only if that is of the current chain.
After 2 s, `status --all` takes the transitions of any one validator. `export chain` still needs `--validator` in such an outage, because others rely on its file.

Tests: `status_needs_one_validator_during_a_stall_and_confirms_no_height`, `shows_the_only_validator_that_runs`.
