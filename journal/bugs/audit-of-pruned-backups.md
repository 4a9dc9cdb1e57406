# The audit did not distinguish a pruned backup from a damaged one

- **Found by** an independent test of the operator's procedures, by a model.
- **Symptom.** A backup with half of its payments zeroed had 1,000 findings, all `pruned`, which permitted its restore. An intact one had an `unverified` finding, which forbade it.
- **Cause.** Each run of nonempty blocks was a finding, all kinds shared one limit, and the procedure asked the operator to interpret them.
- **Fix.** Pruned ranges include their empty blocks, the limit applies to each kind, and the report says whether anything is damaged, which the procedure now uses. `extract` also finds a stored batch whose validity starts in a pruned window. `--reference` still needs every block, because a reference need not be unique.
- **First attempt.** It called a pruned backup without a usable snapshot undamaged, which an independent review found. The replay must now reach the tip.
- **Tests.** `reports_pruned_payloads`, `gaps_neither_count_as_damage_nor_displace_it`, `extracts_a_stored_batch_whose_validity_starts_in_a_pruned_window`.
