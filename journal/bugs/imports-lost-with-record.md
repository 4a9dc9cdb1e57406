# Imported references were lost with the payment record

**Found.** An independent test of the operator's procedures and upgrades, by a model, truncated the record. `transfer --reference` then paid an imported reference again.

**Cause.** The record is a cache that is discarded when it is damaged, but it had the only copy of the imports that a single payment could find.

**Fix.** Each import is also a file in `participant-N.imported/`, named by its digest. The record lists the files that it has, and every outbox adds the missing ones before
a lookup, or fails. The first use of a record of release 0.3.0 saves its imports in the same way. If that record was already lost, `import-journals` must be repeated.

**Tests.** `imported_payments_outlive_the_record`.
