# A new client took f from genesis

**Found by.** An independent test of the SDKs, by a model.

**Symptom.** After a network grew from 4 to 7 validators, two faulty ones confirmed a false owner and the absence of a
settled transfer. With protocol version 2, a new outbox host paid a reference again.

**Cause.** Only the heights that the answering validators stated advanced the client's epoch, and so its f.

**Fix.** `confirmation.rs` has the one rule for unproven answers. Before it applies, `epoch.rs` asks all endpoints for
their latest block. All but f must answer. With 2f + 1 endpoints, that includes an honest one even if the known f is too
low. A read whose epoch changes starts again. Expiries, refusals and errors such as `account_not_found` follow the same
rule.

**Rejected options.** A certificate near the local time alone: the last seconds of the old epoch satisfy it, and a wrong
clock defeats it. It remains as a fallback after 2 s, for clients that reach only f + 1 members. Saving the transitions
helps no first run.

**Costs.** One small request per endpoint, at most once per second, while a client makes unproven reads. With more than
f validators down, those reads time out. A client whose clock is wrong waits 2 s if any endpoint is down.

**Limits.** Faulty validators that are a quorum of a past epoch can forge its certificates, so no client-side rule stops
them. f + 1 faulty members of an epoch that ended within `max_clock_skew_ms` of the client's clock succeed if no honest
validator answers within 2 s.

**Tests.** `new_client_takes_f_from_the_current_epoch`, `few_validators_with_an_old_block_confirm_nothing`.

**Expected failure.** `faulty_members_of_an_epoch_that_has_just_ended_confirm_nothing`.