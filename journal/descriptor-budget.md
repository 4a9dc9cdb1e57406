# One budget of file descriptors

**Problem.** With a limit of 1,024 open files, 1,100 idle connections to the peer port made a validator exit: storage got `EMFILE`, which is fatal.
The API subtracted a share for storage from the limit, but the peer port accepted 1,024 handshakes whatever the limit was. The documented minimum omitted them too.

Reading the code showed three more faults of the same kind:

- An evicted API connection left the table at once, but kept its socket until its task ran. On a busy runtime, nothing bounded those sockets.
- A limit below the shares was silently raised to 16 connections.
- With one idle connection from each of many addresses, an honest peer that dialed two lanes was the source with the most handshakes, and lost one.

**Options.**

| Option | Result |
|---|---|
| Subtract 1,024 more in the API's formula | It needs a limit of about 1,700, and leaves two formulas that must agree. |
| Retry storage operations after `EMFILE` | A flood would then stall votes instead of ending the process. |
| One semaphore for both listeners | A flood on one port would close the other. |
| Fixed shares from one function | Chosen: `DescriptorBudget`. |

The peer list changes while the process runs. The transport therefore gets all that storage and the API leave, and subtracts 16 per current peer itself.
That is the worst case of three lanes; a connected peer uses two or three. If even the whole share is too small for a new list, it logs an error, and the next start is refused.

**Limits.** Storage's 512 is an estimate that storage does not enforce. Its largest part is the API's 128 concurrent archive reads.
The archive's file operations and name lookups outlive their timeouts, and the runtime's default let 512 of them accumulate. They are now limited to 64, as are its idle connections.
The WAL kept all its files open, and their number grows while blocks are not stored. It now keeps one.
With 240 clients of 12 tokens reading from a bucket that took 3 s per request, storage held at most 178 descriptors, and 48 without them.
A peer whose outgoing address differs from its listed one has no reserved handshakes, and competes like any other source.

**Tests.** `idle_connections_on_both_ports_leave_the_descriptors_of_storage`, `refuses_a_limit_of_open_files_that_cannot_work`
and `handshakes_of_strangers_use_only_the_descriptors_that_the_peers_leave`.
