# Failure reports from users of other systems

Thirteen public bug reports describe what users of other ledgers and proof systems ran into. Each is
adapted to this design and has a test. Paths are below `crates/`.

| # | Report | Scenario | Tests |
|---|---|---|---|
| 1 | stellar/go-stellar-sdk#2628 | A submission times out, settles and is resent | `saltmarsh/tests/cli/recovery.rs`: `resending_a_batch_that_settled_after_its_timeout_debits_once` |
| 2 | tendermint/tendermint#5281 | A settled transfer is resent elsewhere after a restart | Same file: `every_restarted_validator_returns_the_original_settlement` |
| 3 | mojaloop/project#440, #713 | A rejected transfer is resent, then changed | Same file: `rejected_transfer_stays_rejected_after_funding_and_conflicts_with_another_amount` |
| 4 | XRPLF/rippled#2924, #3750 | Status after pruning, and after expiry in empty blocks | `saltmarsh-node/tests/node/recovery.rs`: `batch_in_a_pruned_segment_is_pruned_and_never_expired`; `saltmarsh/tests/cli/outbox/omission.rs`: `does_not_repeat_a_payment_that_is_pruned_before_its_acknowledgement_arrives` |
| 5 | tendermint/tendermint#6729 | A slow subscriber receives 4,000 credits | `saltmarsh-node/tests/node/feed.rs`: `slow_reconnecting_consumer_gets_each_of_4000_credits_once` |
| 6 | cosmos/cosmos-sdk#13621 | Many workers pay from one account | `saltmarsh/tests/cli/recovery.rs`: `concurrent_clients_spend_one_account_in_any_order` |
| 7 | tendermint/tendermint#3418 | The data directory is deleted and the key kept | Same file: `validator_whose_data_directory_was_deleted_completes_no_quorum_until_it_has_recovered`; `saltmarsh-consensus`: `lost_validator_neither_votes_nor_answers_for_two_terms` |
| 8 | solana-labs/solana#10015 | The disk fills under load | `saltmarsh-sim/tests/sim/known_failures.rs`: `full_disk_under_load_stops_a_validator_until_space_is_freed_and_loses_no_batch`; `saltmarsh-node/tests/node/recovery.rs`: `low_disk_space_refuses_submissions_but_not_reads`, `write_error_stops_the_node` |
| 9 | etcd-io/etcd#14303 | An old backup is restored behind a client's cursor | `saltmarsh/tests/cli/recovery.rs`: `restored_backup_answers_no_read_below_the_height_that_a_client_has_seen` |
| 10 | tendermint/tendermint#1729 | More than f validators stop | `saltmarsh-node/tests/node/recovery.rs`: `stalled_validator_fails_readiness_and_keeps_batches_pending` |
| 11 | cosmos/cosmos-sdk#9304 | One genesis contribution is invalid | `saltmarsh/tests/governance/ceremony.rs`: `names_the_invalid_file` |
| 12 | sigstore/cosign#4454, sigstore/sigstore-python#375 | A proof predates a key rotation | `saltmarsh/tests/governance/rotation.rs`: `verifies_old_proofs_and_pins_after_a_rotation` |
| 13 | golang/vulndb#4309 | A transfer is combined with another one's proof | `saltmarsh/tests/cli/verify.rs`: `rejects_a_transfer_with_the_valid_proof_of_another` |

Two deviations:

- Report 7 expects the validator to name a recovery command. Here none is needed: it reports
  `recovering`, and votes again once a quorum of peers has answered. The test stops a second validator,
  so that any vote of the empty one would finalize a block.
- Report 8 fills the simulator's in-memory disk, because a size-limited volume needs privileges. No test
  fills a real file system.

Reports 4, 5 and 10 to 12 were covered already, and 13 only as a test vector. The added tests passed
without a change to the product.
