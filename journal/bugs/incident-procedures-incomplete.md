# Three incident procedures were incomplete

**Found by** independent tests of the operator tools and of the operating procedures, each by a model.

| Procedure | Symptom and cause | Fix |
|---|---|---|
| A stolen administration key | Its holder set `api_url`, clients without a configured `url` sent their tokens there, and the tokens stayed valid. | The procedure replaces every token of that validator. |
| A stolen authority key | Its holder set a participant's key, paid and restored the key. The review read only the authority's feed. | Every participant reconciles its own feed, and sets its guard policy again. |
| A forked chain | `cp -a data` failed on root's `lost+found`, which left the validator stopped with the other chain. | The copy omits it. |

**Tokens.** The procedure alone left the tokens disclosed until their replacement. A client now sends no token to an address that the administration key alone
has set; see [moved validators](moved-validator.md). Clients of 0.3.0 still do. The test is `client_without_url_sends_no_token_to_a_changed_api_url`.

**Limits.** No command lists the authority's operations.

**Test.** `tools/check_operations.sh` runs the changed commands, and the replacement of tokens after that of an administration key. It reproduces none of the three faults.
