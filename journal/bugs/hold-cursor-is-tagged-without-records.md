# A hold's cursor was tagged before the records were fetched

**Found by** an independent test of reversals in the SDK, by a model.

**Symptom.** After a reversal, a new client sent a hold to validators of release 0.5.0, or to validators that had since rotated their keys. It then took another hold for a reversed one, and returned untagged cursors.

**Cause.** `get_hold_cursor` marked the restart records as checked, although nothing had fetched them. Also, a response's header never made a client adopt a record of retired keys.

**Fix.** `prepare_hold_cursors` fetches the records, and again once block time has advanced by `batch_ttl_ms`, as it does at a restart. `send_hold`, searches, the commands and every check of a cursor call it.
A header makes the client [ask the other validators](retired-keys-record-disables-client.md).

**Cost.** A client that uses holds asks all validators before the first one, and then once per `batch_ttl_ms`.

Tests: `client_that_has_made_a_hold_cursor_refuses_a_reversed_one`, `running_client_refuses_a_reversed_hold_cursor_although_no_response_names_the_restart`, `response_makes_a_client_adopt_a_true_record_of_retired_keys`.
