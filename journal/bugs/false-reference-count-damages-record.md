# One false reference count damaged the payment record

**Found by.** An independent test of the SDKs, by a model.

**Symptom.** After an understated count, `find_payment` missed a settled payment in every later process. With pruning,
an overstated one made a complete record fail with `history_pruned`.

**Cause.** A position above the log's end counted as complete without a comparison of the counts. A repair took the
highest stated count, and no longer counted stored payments whose blocks were pruned.

**Fix.** The counts are compared. A gap needs a confirmed count, and a repair counts the stored payments first.

**Failed attempt.** Requiring a confirmed count for every repair stopped a client with exactly f + 1 endpoints, of which
one lied. Such a client repairs up to the highest count.

**Tests.** The first also passes without the comparison, because the proof of the record's anchors raises `min_height`.
`finds_a_payment_below_a_position_that_a_false_count_has_advanced`,
`an_overstated_count_does_not_invalidate_a_record_of_pruned_payments`.
