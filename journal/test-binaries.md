# Fewer test binaries

**Problem.** Cargo runs test binaries one after another. The simulator had 15, so all but one core were idle while
the longest test of each finished. Each binary is also linked separately.

| Option | Result |
|---|---|
| One binary for the simulator, and one for the crypto crate | Chosen. The scheme registry's test keeps its own process, because it changes a global. |
| `cargo nextest`, which runs all binaries at once | Not tried. Tests of real processes would compete with simulations that use every core, and contention has failed them before. |

The gain was not measured by itself, because no idle machine was available. The table has the first run after the change,
on 32 cores at a load average of 50 to 78 from other work. It took 1,170 s without the linters; the previous release took
1,250 to 1,550 s with them on an idle machine.

| Part | Time, s |
|---|---|
| Build of the workspace's crates | 254 |
| `sim` | 222 |
| `cli` | 172 |
| `bench`, without its `wan_` tests | 147 |
| The `wan_` tests, which run alone | 101 |
| All other binaries | 276 |

The mutations, the ignored tests and the tool checks ran beside those, and ended earlier.
The next candidates are `audit` and `governance`, which could join `cli`, and took 70 s.
