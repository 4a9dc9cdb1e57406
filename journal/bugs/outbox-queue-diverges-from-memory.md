# The queue's file and its outbox diverged

**Found.** An independent test of the SDKs, by a model, deleted the state directory under an outbox. Two processes then overwrote each other's rows, and 5 of 10 were lost.
An independent test of the clients, by a model, filled the disk for a moment. A payment was then "stored" but not on disk, and a rejected one was resumed and paid.

**Cause.** Row IDs came from a small slot number, whose lock file was gone. A failed insertion or deletion was never repeated.

**Fix.** Each outbox has a random session ID, and creates its lock file again if that is replaced. Its writer keeps the intended rows in memory, compares
their checksum with the file's in every transaction and once a second, and writes what differs. "Stored" means that such a transaction has succeeded since the call.

**Tests.** `keeps_the_rows_of_two_outboxes_after_their_directory_is_deleted`, `a_successful_write_includes_the_rows_of_a_failed_one`.
