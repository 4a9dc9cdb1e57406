# Earlier versions of a file were forgotten

**Found by** an independent test of payments, by a model.

**Symptom.** A recurring UUID was `settled` but unpaid. After a crash, an extended file reported its paid rows as not paid.

**Cause.** The evidence was a results file, which was renamed and not read again.

**Fix.** The [journal](../payment-file-history.md) is only appended to, and keeps every version.

**Tests.** `remembers_every_version_of_a_file_without_results_or_state_directory`
