# Another invoice causes the refusal of a correction

**Found by** an independent test of the duplicate check, by a model.

**Symptom.** A row with a corrected payee is refused because that payee has received another invoice of the same amount.

**Cause.** Every corrected row was compared with all references, although only a reference that includes the payee can differ for one invoice.

**Fix.** That comparison omits a reference that is no hash, or that is the hash of one field of its row.

**Limit.** Results of release 0.5.0 do not state whether a reference includes the payee, so the comparison remains for any reference with parts.

**Test.** `pays_a_correction_whose_payee_has_received_another_invoice_of_that_amount`.
