# Release checks of 0.5.0

These checks ran after protocol version 5 was frozen. They found no wrong answer, and four defects of the checking tools.
The machine had 32 cores and a load average of 80 to 200, so no timing here is a benchmark.
Most runs kept their data in memory (tmpfs), which suffices for killed processes but says nothing about power loss.

## Reproductions of earlier bugs

Each of the 137 scripts shows one bug of release 0.3.0 or 0.4.0 on real processes. They ran on a development build of 36acc10f.

| Result | Scripts |
|---|---|
| Passed unchanged | 99 |
| Ported and passed | 34 |
| Not applicable | 4 |
| Failed | 0 |

Six further variants passed: four of damaged storage or a slow archive, CPU contention, and an overload of single transfers.
After that overload, latency recovered in 13 s, against a limit of 15 s.
All but the nine scripts of network and catch-up speed passed again on a release build of e677c91d.
One of them cannot pause a backup on tmpfs, and ran on a disk. The control runs, which omit each trigger, were not repeated.

Three of the inapplicable scripts damage, restore or resume the outbox's queue. The fourth extends a payment file in place. Both features are deleted.
One unchanged script pays under protocol version 2, and passes because that is now refused.

| Ported scripts | Change |
|---|---|
| All that pay a file | Each name and content gets a new run ID, which is the worst case for a double payment. |
| Two whose references change | They keep their run ID. With a new one, paying again is an [accepted loss](payment-identity.md). |
| A sorted copy that must be accepted | It keeps its run ID, and passes `--accept-already-paid`. |
| A total row with accounts | It passes the author's total. |
| A file that meets an outage | Exit code 1 is valid too, because the run is not registered yet. |
| Eight upgrades from 0.1.0 and 0.2.0 | They run `migrate`, and accept the pruned height that each refusal names. |
| A killed run whose batch is pruned | A run of 250,000 rows is killed, because no client sends while two of four validators are paused. The repetition is refused. |
| Six with forks or lost state directories | The application repeats its payments, instead of resuming a queue. |
| A copy whose first journal is unreadable | There is no journal. A second user must still be refused. |
| A rejection that another host repeats | It expects the rejection, and then calls `retry_payment`. |
| Two that damage an archive | Larger batches fill the first segment, and their setup may take longer. |
| The rate of backfill | Backfill ended before the validator was ready, so the script measures from its start: 22.7 MiB/s, against a minimum of 3. |

## Stored data and upgrades

`tools/check_upgrade.sh` passed all 28 scenarios with 36acc10f. Each upgrades seven validators, changes to protocol version 5,
verifies the old proofs, and audits every data directory and a backup of the old release.

| Release | Commit | Scenarios |
|---|---|---|
| 0.1.0 | 8686918 | `stopped`, `running`, `pipelined`, `one-down`, `nullified`, `stalled`, `mixed`, `payments` |
| 0.2.0 | aac3101 | The same |
| 0.3.0 | 22edde8 | `rolling`, `stopped`, `running`, `pipelined`, `stalled`, `payments` |
| 0.4.0 | 314c72d | The same |

In the rolling upgrade of 0.4.0, the offered load was 2,000 transfers per second, and a checkpoint was pending at the version change.
All 232,433 transfers in the witness's latency report were acknowledged, and P1 to P9 held. The longest gap in finality was 859 ms.
That scenario, and `payments` from 0.1.0 and 0.4.0, passed again with e677c91d.

## Simulator

| Options | Seeds | Failed | Without the liveness check |
|---|---|---|---|
| `--protocol-version 5 --holds` | 50000000..50004000 | 0 | 114 |
| `--protocol-version 5` | 51000000..51004000 | 0 | 74 |
| The default of 29e87464 | 52000000..52006000 | 0 | 161 |

The default campaign never reached version 5. Now consecutive seeds take version 5 with holds, 5, 4, and the former default.
A random draw would have changed the run of every seed, including those that tests keep for a past bug.
The former default is `--protocol-version 3`. The tests' campaigns and the mutations name it, so their runs are unchanged, and no mutation is searched under version 5.

The command that replays a failed seed omitted `--holds`, and now has it.

## Fuzzers

Each target ran for 180 s from its seed inputs, with AddressSanitizer and debug assertions. None failed.

| Target | `batch` | `consensus` | `forward` | `proof` | `stream` | `sync` | `wal` |
|---|---|---|---|---|---|---|---|
| Inputs | 147,981 | 17,227 | 299,540 | 889,138 | 503,144 | 860,551 | 122,972 |

`stream` is new. It covers `PageFrame` and both directions of a batch stream. It found a planted off-by-one error of the frame decoder within about 10,000 inputs.

## Installation

These passed from clean clones of e677c91d:

- The README's `demo`, `cargo install --path`, and its devnet commands.
- `cargo install --git` and `pip install git+URL#subdirectory=python`, with a `file://` URL.
- `tools/build_release.sh`. The archive has no `journal/`.
- `tools/check_release.sh`, with the archive and the wheel, and with the dependencies' licenses, sources and bans.

**The dependencies' advisories were not checked,** because the machine cannot reach the RustSec database.

`tools/check_release.sh` had two defects:

- It passed `--config` to `cargo deny check`, which cargo-deny 0.22 refuses. It now runs in the repository, where cargo-deny finds the file.
- It gave `cargo install --git` the repository's target directory. If that held a build of an older commit, Cargo reused the old output of
  `saltmarsh-api`'s build script, and the build failed. It now uses Cargo's default. The same can happen to anyone who sets `CARGO_TARGET_DIR`.

## The peak check, and two cores

`tools/check_peak_faults.sh 2` passed on 12d22a6f, after the last change of the product, with its data on a disk. It executed 24,881 singles per second for 73 s, and all eleven verdicts held.
The longest gap in finality was 3.1 s, during a partition without a quorum. Earlier runs found [a stall](bugs/read-budget-prolongs-a-stall.md), and a follower whose height decreased after the loss of its disk.

The test binaries passed on two cores each, at commits up to ef7a64a3. Those of the command line and the simulator were split among several pairs of cores.
