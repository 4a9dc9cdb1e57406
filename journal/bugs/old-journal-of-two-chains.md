# A journal of release 0.2.0 reported reversed rows as settled

**Found by** an independent test of the clients, by a model, by reading.

**Symptom.** After a restart with data loss, a file that release 0.2.0 had continued on the new chain ended with exit code 0, although rows were unpaid.

**Cause.** Only the journal's last batch was compared with the chain. Rows that another file had paid first were not compared at all.

**Fix.** Each batch is compared, and the reference of each such row must be settled, unless its block is in a gap of the record.

**Tests.** `reports_no_row_as_settled_whose_reversed_batch_precedes_one_of_the_current_chain`, `reports_no_row_as_already_paid_whose_first_payment_was_reversed`.
