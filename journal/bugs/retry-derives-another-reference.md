# A retry derived another reference, and the invoice was paid twice

**Found by** an independent review of the [retries of mapped exports](retry-of-mapped-export-refused.md), by a model. Release 0.3.0 pays twice too.

**Symptom.** An export with built-in column names had a mapping with `references_per_payee` or a `reference_part`. The retry of a rejected row, with that mapping or with the draft
in an error, settled under another reference. The next export listed the invoice again, and paid it.

**Cause.** The column `reference` of results has the sent reference, which already includes the parts. They were added to it again.

**Fix.** A mapping that would extend the sent references of a retry is refused. It is not corrected silently, because a retry that has already run would then get new references.

**Costs.** Such a retry needs a mapping of its own. One that an earlier release began with derived references cannot be resumed with its mapping.

**Open, without a test.** Release 0.3.0 paid such a retry under the derived references, so the sent ones are still unpaid. Without the settings, the retry is refused under its own name, but a copy in another directory
or on another host is paid again. A developer, a model, measured this once for each. Before this fix, a run with the old mapping succeeded, and the same host then refused the copy; another host paid it too.
The fix stays, because the defect that it removes needed only the documented use.

**Test.** `refuses_to_derive_a_reference_from_the_sent_one_of_a_retry`.
