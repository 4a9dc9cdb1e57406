# A copy was paid during an outage of the only validator that retained its first payments

**Found by** an independent test of the clients, by a model.

**Symptom.** One validator had an archive, and the others pruned. While it restarted, a new host paid a copy of a file without references.

**Cause.** A new file without references implies `accept_pruned_history`, which disregards validators that are down.

**Fix.** Without the explicit option, such a file accepts a gap only after every endpoint has answered and the gap was searched again. The state directory records that gap, so later outages refuse nothing.

**Test.** `refuses_a_new_file_until_every_endpoint_has_answered_for_its_pruned_history`.

**Cost.** After each new gap, one silent endpoint refuses such files until it answers, is omitted, or the user passes `--accept-pruned-history`. Files with references need that option in this state anyway.

**A returned validator was not read** if it had pruned older blocks, or was the only holder of blocks before protocol version 3, as two independent reviews, by models, found. The copy was paid after the error's advice was followed.
The file now reads the gap from the f + 1 longest histories before it records the gap as answered, which costs that many scans once per gap.
Test: `refuses_a_copy_whose_payments_a_returned_validator_retains_after_pruning_older_ones`.
