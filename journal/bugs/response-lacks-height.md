# A successful response lacked the finalized height

**Found by** an independent test under faults, by a model, in one feed response. The cause is from reading; it was not reproduced.

**Cause.** The header was added only if the validator was still serving when the response was complete. One that stopped serving
during the request returned its result without it.

**Fix.** A result shows the height at which it was read. Only server errors, such as `not_ready`, show none then.

**Test.** `result_keeps_its_height_if_the_validator_stops_serving_during_the_request` covers the rule, not the race.
