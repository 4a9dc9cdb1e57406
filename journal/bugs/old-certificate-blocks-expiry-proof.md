# One validator's old certificate blocked a proof of expiry

**Found by** an independent test of the proofs, by a model.

**Symptom.** One of four validators answered the first request with a true page of over 32 blocks ago, and refused the second. The three honest ones could not continue it.

**Cause.** All pages use the closing page's certificate. A range from a time without a receipt needs the head in its first page too, and validators keep heads for 32 blocks.

**Fix.** A range from a time first requests the whole range with a certificate of its own. Only if that page has receipts and does not end the range does a closing page follow. No later page then needs a head.

**Rejected.** Requiring a recent certificate. A faulty server can still delay its answers until the heads are gone.

**Costs.** A range of one page takes one request instead of two. A longer one downloads its first page twice.

**Tests.** `expiry_is_proven_although_the_first_page_has_an_old_certificate` failed before.
