# A file that release 0.2.0 did not finish was paid again

**Found by** an independent test of upgrades, by a model.

**Symptom.** A sorted copy was paid in full, and a journal restored from before the upgrade paid the later rows again.

**Cause.** The copy was compared with the signed batches only. A journal without an instruction got new random references.

**Fix.** All rows come from the old results, and the references are derived from the journal's first batch ID. Results with
other generated references refuse the run.

**Tests.** `does_not_pay_an_unfinished_file_again_from_a_sorted_copy_or_a_restored_journal`
