# An import of old journals omitted references

**Found by** an independent test of payments, by a model.

**Symptom.** After a successful import, a reference was paid again if its column had a repeated value, it was not UTF-8, or
the mapping added parts.

**Cause.** The import discarded such columns and values, and had no key for a reference with parts.

**Fix.** Every value is imported. The old rows also become a manifest, so a reference that consists of their values refuses
the file. Reporting such a row as paid was rejected, since the match is not exact.

**Tests.** `does_not_pay_an_imported_reference_again_if_it_was_repeated_undecodable_or_gains_parts`
