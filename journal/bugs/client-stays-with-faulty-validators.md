# A client without a connection budget stays with faulty validators

**Found by** an independent test at scale, by a model.

**Symptom.** With 13 of 40 validators faulty, including a whole region, a few transfers took 10 to 32 s while finality was normal.

**Cause.** Failovers among near validators spend the budget in about 3 s. Only a timely batch refills it, so the client then opens one connection per 10 s.

**Open.** No fix was tried. Some connections could be reserved for random validators.

**Expected failure.** `client_that_spends_its_budget_on_faulty_validators_recovers_within_10_s`.