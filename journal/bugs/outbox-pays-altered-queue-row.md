# The outbox paid an altered row of its queue

**Found.** An independent test of the SDKs, by a model, flipped one bit of a stored payment. The next `open` paid 268,436,706 instead of 1,250.

**Cause.** Queue rows had no checksum, and SQLite has none.

**Fix.** Each row has a checksum that also covers the network, the signer and the row's ID. Each outbox stores the XOR of its rows'
checksums, so a missing row shows too. `open` reports damage once and keeps the intact rows, also after a running outbox has replaced the file. The file has a rollback journal, because
SQLite silently drops a WAL from its first damaged frame on. A write now takes several syncs instead of one; results do not wait for it.

Of 9,144 single bit flips in the used parts of a file with three rows, 3,674 had no effect and 5,470 were reported. None altered or
silently dropped a payment. Seven, in the file's write version, make every `open` fail until the file is moved.
A file that is truncated to nothing counts as lost.

**Open.** Rows that release 0.3.0 wrote cannot be checked. It stored each payment once, without a checksum, so a file with an altered amount has the
bytes of the intact queue of another payment. The chain knows neither, because neither was sent. A reader must therefore pay both or neither, and paying
neither would drop every payment that 0.3.0 confirmed as stored. Holding a row until its caller repeats it has the same effect, because a caller of `enqueue_payments` need not
repeat anything. No other copy exists: the table has no index, that release stored no signed batch, and its record has only final payments. Expected failure: `does_not_pay_an_altered_row_of_a_queue_without_checksums`.

**Tests.** `reports_an_altered_row_once_and_resumes_the_others`, `reports_a_missing_row_and_the_queue_of_another_signer`.
