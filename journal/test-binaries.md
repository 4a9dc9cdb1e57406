# The duration of the tests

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

## Two phases in CI

**Problem.** A cold run took 2,346 s. The linters and the package installation ran before the build, one at a time. The simulator's tests took
about 490 s, although most cores were idle for most of that time. Meanwhile the mutations and the builds of the Python SDK and of the PKCS#11 token
competed with the tests of real processes.

**Decision.** `.ci/run` first runs everything that is CPU-bound and independent of real time, concurrently. The tests of real processes start after that.
A new test target belongs to the second phase unless it is listed as deterministic. Both phases together listed the same 2,224 tests as `cargo test --workspace`.

Each figure is one run, at a load average above 100 from other work:

| Change | Result |
|---|---|
| mimalloc in the simulator's tests, as in its program | CPU time of an overload test: 54 → 36 s, and 2.8 → 3.2 GB. Of 200 runs of seeds: 27.5 → 26.7 s. |
| The ingress faults of the SDK's p99 test run in parallel | It was the longest test on one thread, with 127 s of CPU time. It takes 26 s on six. |
| `codegen-units = 1` only in the profile `dist` | Not measured. CI never used it. |

- **Wrong guess: the simulator's tests need 490 s of all cores.** They need about 2,200 s of CPU time with mimalloc, or 70 s of 32 cores. The rest was the wait for the longest ones.
- `audit`, `governance` and `node_process` stay separate, because inside `cli` they would run beside its tests of real processes.
- Libraries without tests keep their harnesses, so that a test which is added later runs.
