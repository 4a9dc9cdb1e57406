# Chained backups inherited a damaged header

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** One flipped bit in the older backup's headers, in a window that the validator had pruned, left a gap in the new backup and in every later one.

**Cause.** The backup took the headers of a pruned window only from the older backup.

**Fix.** It reads those that the older backup lacks from the archive, where the catalog authenticates them. During an outage the gap remains, with a warning, until the next backup.

**Test.** `backup_keeps_the_neighbors_of_a_damaged_header_in_a_pruned_window`.
