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

## Details of release 0.5.0

These add to [the manual](../docs/operators/node.md).

### Open files

Connections must never take the file descriptors that storage needs. The process therefore raises its soft
limit of open files to the hard limit, and divides it at its start:

| Share | At least | With a high limit |
|---|---|---|
| Storage, the archive and threads | 512, plus 4 per `blocking_threads` | the same |
| Each validator's connections; with `[followers]`, 65 times that too | 16 | the same |
| Unauthenticated connections to the peer port | 16 | 1,024 |
| API connections | 16 | `max_connections` |
| New API connections that wait for their turn | 64 | 4,096 |
| Evicted API connections that are not yet closed | 16 | 1,024 |

A limit below the sum of the minimums stops the start with exit code 78. For four validators, that sum is 696.
Of the descriptors above it, the API gets up to three quarters, in the order of the table. The peer port gets the rest,
and validators that join later take their share from it. With a limit of 1,024, the API thus serves 262 connections.

The systemd unit's 65,536 suffices for any validator set. With fewer than 4,096 waiting connections, a flood from one address
can fill the kernel's listen queue of the API.
