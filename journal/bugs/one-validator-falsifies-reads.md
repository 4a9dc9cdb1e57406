# One faulty validator could omit feed entries and falsify reads

**Found by.** It was a stated limit. Independent tests of the SDKs and the clients, by models, showed its effects.

**Symptom.** A default feed missed incoming payments, an account did not exist, `export --min-height` wrote a retired
epoch, and `feed` ended early. Balances, statements and blocks were one validator's statement.

**Cause.** Those reads took the first answer. `sync_transitions` did not compare the certificate with `min_height`.

**Fix.** Feeds merge f + 1 pages, and statements need f + 1 with a common prefix. Blocks and headers are proven.
Validators answer state reads at different heights, so a value counts once f + 1 state it at or below a height, and f +
1 at or above it. If it changes with every block, the client asks for a future height, at which they all answer. `feed`
and searches take their end from all validators. A client with fewer than f + 1 endpoints asks those that it has, so
that its configuration keeps working.

**Rejected option.** Comparing values alone lets a faulty validator attach a false height to a true balance.

**Costs.** A feed, a search and a statement take f + 1 times the traffic. A state read takes f + 1 requests if the
heights agree, and otherwise further rounds of up to 2f + 1. History that fewer than f + 1 validators retain needs
`--validator`.

**Limit.** If a value changes and changes back during one read, a faulty validator can name a height in between.

**Tests.** `nearest_validator_cannot_falsify_state_statements_or_blocks`,
`nearest_validator_cannot_empty_or_stall_a_default_feed`, `nearest_validator_cannot_hide_the_latest_epoch_or_height`,
`confirms_a_balance_that_changes_in_every_block_with_its_height`.

**First version.** With exactly f + 1 endpoints, one validator's `account_not_found` ended the read with that error; it is
now `Unconfirmed`. Nearer endpoints without a token could end a read before the one with a token answered. See
`one_of_two_endpoints_cannot_deny_an_account` and `reads_from_the_only_validator_for_which_it_is_configured`.

An independent review of the fix, by a model, found three more holes. An endpoint without a token lowered the required count but
still counted. An old statement was confirmed as a prefix of the honest ones. With f + 1 endpoints, one false `history_pruned`
made the search for old transfers skip blocks; it now reads them from any validator that has them. Tests of the first two are
`endpoint_without_a_token_does_not_replace_the_one_with_a_token` and `nearest_validator_cannot_end_a_statement_early`.

**Measured.** 12 reads each of a balance that changes in every block: 7 validators, dev profile, one loaded machine, one run.
Every result matched the ledger at its height. The first version asked for a future height only in the fourth round, and
in two waves.

| Block interval | Added delay | First version | Final version |
|---|---|---|---|
| 400 ms | None | at most 0.05 s | at most 0.1 s |
| 400 ms | 0 to 240 ms | 0.08 to 0.62 s | 0.08 to 0.37 s |
| 400 ms | 70 to 350 ms, and two near validators lie | 0.21 to 3.9 s | 0.58 to 2.4 s |
| 50 ms | 0 to 240 ms | 4.1 to 7.5 s | 1.0 to 6.1 s |
| 50 ms | 70 to 350 ms, and two near validators lie | not finished | 1.5 to 8.1 s |

## The fix ended failover for clients with few endpoints

**Found by** a review of the fix, by a model. A client with 2 to f + 1 endpoints needed them all, so with one down its balances,
statements and feeds failed. Release 0.3.0 failed over.

**Fix.** A read that has no spare endpoint asks the missing ones for `/v1/network`. A stopped one is among the f faulty validators,
so f + 1 − d answers include an honest one if d are stopped. An unreachable one may be honest, so only one is omitted, and only if two
others agree. An endpoint that has answered the read is never omitted, and an omitted one's votes of earlier rounds do not count.
Otherwise a faulty validator could lie and then pretend to stop. Expiry, owners and absence of a payment still need f + 1.

**First version.** It took `not_ready` for a stopped validator. A faulty peer can cause that during catch-up, by withholding a
finalization, and then lie alone; see `validator_that_is_not_ready_is_omitted_only_if_two_others_agree`. It also waited for a silent
endpoint in every round, which left no time to confirm a changing balance; see `later_read_does_not_wait_for_the_same_silent_endpoint`.

**Second version.** It let one of two endpoints answer alone while the other was stopped. An independent test of the client's trust, by a model, falsified
a balance that way after [a move](moved-validator.md). Two endpoints must now remain.

**Not possible.** With two endpoints, of which one is down, the client cannot tell an honest remaining one from a liar: no proof covers a current
balance, the completeness of a feed, or the absence of a move. That read fails.

**Costs.** With exactly f + 1 endpoints, a false result now needs only f liars and a partition from the honest endpoint, for f ≥ 2;
before, that read failed. A firewall that rejects connections looks like a stopped validator. An explicit `confirmation_count` restores
the strict rule. A silent endpoint delays a read by about 4 s, once in 10 s.

**Tests.** `reads_while_one_of_few_endpoints_is_stopped`, `reads_while_one_of_three_endpoints_is_silent` and
`validator_that_lies_and_then_stops_confirms_nothing` failed before. `one_validator_cannot_falsify_a_balance_while_another_is_unavailable`
bounds the rule, and `check_that_ends_after_an_answer_does_not_omit_its_validator` covers a validator that stops within one round. Python lacked `pin_validator`, the remedy while too few validators answer; see
`test_pinned_client_reads_from_the_only_validator_that_answers`.
