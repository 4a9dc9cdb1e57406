# A false claim of pruning hid the transfers of release 0.2.0

**Found by** an independent test of the clients, by a model.

**Symptom.** A client listed two of four validators. One answered `history_pruned`, and then an empty page. A second host then paid a file of release 0.2.0 again.

**Cause.** When a merged page failed as pruned, the scan for transfers without a reference read it from any one validator, and cached the result.

**Fix.** The scan needs f + 1 validators if the client lists that many. After any failure, it reads the remaining blocks from every validator separately, each skipping only what
it has pruned itself, and uses the union. It fails unless f + 1 of those scans finish, or all for which the client has an endpoint and a token. The other reads from one validator are
safe: the outbox's are checked by the count of the reference log, and a search by reference accepts only a settled transfer from one.

**An outage hid them too**, as an independent test of the outbox, by a model, found: f + 1 pruned scans sufficed while the only validator with the blocks was down, and the result was cached.
If no scan is complete, all endpoints must now finish; see `an_outage_of_the_only_validator_with_the_history_hides_no_old_transfer`.

**Transfers that all validators had pruned** refused nothing, so a host with a complete payment record paid their references again. The cache now stores the end of that gap. Rows with references and without a later date
are refused until one run passes `--accept-pruned-history`; see `refuses_references_until_the_user_accepts_that_the_old_transfers_are_pruned`. That costs each host of such a network one refusal.
`transfer --reference` disregarded the gap at first, and now uses the same check and acceptance: `refuses_a_single_reference_until_the_user_accepts_that_the_old_transfers_are_pruned`. Before protocol version 3, it also scans up to its own payment,
whose pruning would otherwise refuse the next one: `refuses_to_pay_if_the_record_lacks_pruned_payments`. Rows without references still disregard the gap.

**Open: the refusal recurs before protocol version 3**, as an independent review of payment files, by a model, found. Only the command line extends the cache, so a host that runs it less often than the validators prune has a new gap each time,
even if an SDK keeps its payment record complete. Expected to fail: `pays_a_new_reference_after_a_second_pruning_with_protocol_version_2`. A permanent acceptance would pay twice what release 0.2.0 pays afterwards, which
`refuses_a_reference_that_an_old_release_has_paid_after_the_acceptance_of_pruned_blocks` excludes. A fix needs the payment record to store the transfers without references.

**Cost.** On a pruned network, a host's first scan reads from all its endpoints, and waits for the slowest unless f + 1 have every block. If none has, it fails while one is down.

**Test.** `a_false_claim_of_pruning_hides_no_old_transfer_from_a_client_with_two_endpoints`.
