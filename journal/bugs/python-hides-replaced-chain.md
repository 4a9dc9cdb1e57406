# Python reported a replaced chain as `unresolved`

**Found by** an independent test of the clients, by a model.

**Symptom.** An outbox that stayed open across a restart with data loss raised `UnresolvedError` for every payment. Its documented remedy, repeating the call, never succeeds.

**Cause.** A durable outbox wraps the error in `Pending`, and the binding ignored the cause.

**Fix.** That cause gives the documented `OutboxError` with the code `chain_replaced`. Other causes stay `unresolved`, because the outbox's retries can succeed.

**Test.** `test_reports_a_replaced_chain`.
