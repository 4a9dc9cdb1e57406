# One value for the rules of a protocol version

**Problem.** Consensus, the ledger and governance compared version numbers in 14 files. Nobody could list what
a version changes: the comment on version 4 named two of its six rules. The next version adds about ten more.

| Option | Result |
|---|---|
| Keep the comparisons, and list them in the manual | Not built. The manual's list was already incomplete. |
| One method per rule, each with its comparison | Not built. It names the rules, but does not show a version's changes together. |
| One struct with a field per rule, and a constant per version that names only its changes | Chosen: 16 fields. It also joined two copies of the payload limit. |

Encodings still refer to versions, because they differ in format and not in a rule.

**Do the tests pin each rule to its version?** Each of the 15 flags was inverted in the version that introduced it,
and separately in the one before. The tests of the ledger, the types and consensus detected 21 of these 30 changes.

| Undetected change | Cause | Action |
|---|---|---|
| `protects_rotated_keys`, both sides | Its test used only the latest version. | It now runs versions 2, 3 and the latest. |
| `has_configurable_limits` in version 1 | No test executed a version 1 block beyond the limit. | Added. |
| `has_attested_block_time`, both sides | Its tests are in the simulator, which this check did not run. | None |
| Four rules of version 2, in version 2 alone | Their tests use a later version, which inherits the value from version 2's constant. | None |

The guess that a refactoring without changed behavior needs no new test was wrong: a typo in the first two rows would
have changed how old blocks execute, and no ledger test would have failed.
