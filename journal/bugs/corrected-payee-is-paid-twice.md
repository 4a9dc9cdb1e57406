# An invoice with a corrected payee was paid twice

**Found.** An independent test of payment files, by a model. With `references_per_payee`, a row was corrected from results, and the next export listed it with the new payee.

**Cause.** The correction keeps the reference with the former payee, so that its first run cannot pay it too. The export derives another one, and the duplicate check does not compare two own references.

**Fix.** For such a mapping, a run lists the equal payments of any age, and reads their attempts. If one was attempted with another payee, and the row's text gives its reference with that payee, the row is `duplicate`.
In the other order, a correction of the payee is compared with every payment in the window. An `unknown` row has no attempt that names its former payee, so its payee cannot be changed.
Deriving a new reference for the correction was rejected, because a retry of the first run would pay again. A scan of the whole record for corrections was rejected for its time.

**Cost.** With that mapping, one more search of the record, and one lookup for each earlier equal payment. An export that has the new payee and another amount is still taken for a new invoice.

**Tests.** `export_recognizes_an_invoice_whose_payee_was_corrected`, `refuses_the_correction_of_a_payee_that_an_export_has_paid`.
