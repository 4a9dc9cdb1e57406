# The confirmation of an address counts the wrong endpoints

**Found by** an independent test of the [confirmation of addresses](later-member-disables-address-confirmation.md), by a model. Release 0.5.0 has both leaks too.

**Symptom.** A validator had moved, the others were silent, and a party held its previous address and transport key. That party got the participant's token in two cases.

| Case | Cause |
|---|---|
| The genesis has seven validators, and the participant lists all four current ones. | A new process compares their number with 2f + 1 of the genesis, so it requires no confirmation. |
| The participant also lists a follower, which relays `/v1/identity` to the previous address. | `probe_epochs` counted every endpoint with a configured `url`, even a follower. |

**Fix.** A follower's answer no longer counts (`follower_confirms_no_address`).

**Open.** No fix of the first case was tried. It needs a threshold that does not depend on a validator set which the previous address can keep outdated.
