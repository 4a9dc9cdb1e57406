# An unchanged row from results is refused after another row's correction

**Found by** an independent test of the latest fixes of payment files, by a model.

**Symptom.** References had the parts employee and month. After January's payee was corrected, February's uncorrected row was refused. Release 0.5.0 pays it.

**Cause.** `can_include_payee` cannot distinguish new results from those of release 0.5.0.

**Open.** No fix was tried, and no test shows it.
