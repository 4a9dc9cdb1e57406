# A client with one endpoint refused its own cursors

**Found by** an independent test of reversals in the SDK, by a model.

**Symptom.** A restart was followed by key rotations. A new client with one endpoint then failed with `chain_replaced` for a valid cursor.

**Cause.** A round dropped a record of retired keys for lack of f + 1 confirmations, which that client can never get. Only a response's header made it adopt one.

**Fix.** Both paths share `adopt_undisputed_answer`. A client that lists too few validators adopts a signed record that reverses nothing which it has, unless one of them lacks it. An outbox still stores only confirmed records.

Tests: `client_of_one_validator_fetches_a_record_of_retired_keys`.
