# Ctrl-C in a Python signer became SignerError

**Found.** An independent test of the SDKs, by a model. The documented reaction to that error is to call again, which made the interrupted payment.

**Cause.** Every exception of the signer was converted to text. Only `sign_transfers` runs it on the calling thread, where signals arrive.

**Fix.** `sign_transfers` raises anything again that is not an `Exception`.

**Tests.** `test_an_interrupt_of_the_signer_is_no_signer_error`.
