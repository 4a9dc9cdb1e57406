# Known failures of other BFT engines

Before the engine was written, 54 defects were collected from the issues and fixes of Commonware,
Ava Labs' Simplex, Alpenglow, Malachite, Tempo, TON, Prysm, Tendermint and CometBFT. They were read,
not reproduced upstream. This entry maps each to the tests that would show it here.

- **consensus** tests drive one state machine and script all its peers. Every step checks that no two
  own votes conflict, that each sent vote is journaled and that each certificate verifies; an
  unexpected suspension fails the test.
- **sim** tests run whole engines in the simulator, mostly exactly three of four validators.
- **engine**, **node**, **storage**, **net** and **types** tests are those crates' own.

| # | Failure | Crate and test |
|---|---|---|
| 1 | Retransmission signs a new vote | consensus `nullify_vote_prevents_finalize_through_retries_pruning_and_restart` |
| 2 | A proposal skips a view without proof | consensus `proposal_gets_no_vote_until_its_skipped_view_is_nullified` |
| 3 | The vote record is deleted with the block | consensus `certificate_for_another_block_permits_no_second_notarize_vote` |
| 4 | Execution continues after a WAL error | sim `failure_of_each_disk_operation_stops_all_messages_until_a_restart`; storage `refuses_all_writes_after_failed_sync` |
| 5 | Timeout after a replayed finalize | consensus `replayed_finalize_vote_prevents_nullify_on_timeout` |
| 6 | One signer is counted twice | consensus `replayed_own_vote_and_each_peer_count_exactly_once` (n = 151) |
| 7 | Incomplete certificate checks | types `certificate_needs_exactly_a_quorum`, `repeated_signer_counts_once`, `every_signature_of_a_certificate_is_checked` |
| 8 | The key outlives its signing state | storage `missing_wal_stays_lost_through_every_fault`; consensus `lost_validator_neither_votes_nor_answers_for_two_terms` |
| 9 | An own vote is not counted after a restart | the test of 6, for each vote kind |
| 10 | A replayed vote overrides a certificate | consensus `certified_block_is_extended_despite_a_replayed_vote_for_another` |
| 11 | A restarted leader builds a second block | consensus `restarted_leader_nullifies_instead_of_building_a_second_block` |
| 12 | Delivery precedes a durable finalization | sim `served_height_survives_power_loss_between_any_two_disk_operations`; storage `flushed_blocks_keep_their_finalization_through_every_fault` |
| 13 | The application is ahead of the journal | the sim test of 12, which restarts from 160 durable states |
| 14 | A partial WAL record prevents recovery | storage `drops_unsynced_suffix_torn_at_every_byte` |
| 15 | A WAL length field is trusted | storage `corruption_of_any_byte_is_harmless_or_marks_wal_lost`; the WAL [fuzz target](fuzzing.md) |
| 16 | Peers are not redialed | net `running_node_redials_restarted_peers_after_a_long_outage` |
| 17 | Only some validators get the notarization | consensus `validator_that_nullified_obtains_only_the_missing_signature_and_advances` |
| 18 | Notarized for one group, nullified for another | consensus `parent_of_a_proposal_is_repaired_although_its_view_is_nullified`, `skipped_view_is_repaired_although_it_is_complete` |
| 19 | A certificate is requested only from its withholder | consensus `each_of_51_advertisers_is_asked_within_two_seconds` (n = 151) |
| 20 | Finalize votes are lost | sim `batch_whose_finalize_votes_were_lost_becomes_final_without_client_activity`; consensus `finalize_vote_is_sent_again_while_the_view_is_stalled` |
| 21 | A lagging validator is not informed | consensus `finalized_height_is_advertised_periodically_and_not_per_obsolete_vote` |
| 22 | A late notarization restarts the view | consensus `late_notarization_causes_no_second_proposal_and_no_timer_reset` |
| 23 | Catch-up starts no timer | consensus `every_way_of_entering_a_view_starts_its_timer` |
| 24 | The certificate omits the last vote | consensus `validator_that_receives_no_vote_follows_the_responses_of_another` |
| 25 | Recovery traffic prevents recovery | sim `egress_stays_constant_through_ten_minutes_of_views_without_finality` |
| 26 | Backoff resets on the wrong event | consensus `twelve_failed_terms_raise_the_timeout_despite_timely_messages_until_blocks_are_final`; sim `timeouts_grow_until_a_delay_above_the_initial_timeout_permits_finality` |
| 27 | Fast skips are unbounded | consensus `disconnected_validator_and_forged_or_copied_tickets_never_win`, `rotation_leads_the_even_terms_after_six_short_ones` |
| 28 | A stale verdict skips a live leader | consensus `suspicion_outlasts_a_late_proposal_by_t_and_censorship_by_4t`, `suspicions_of_another_term_or_of_a_disconnected_peer_do_not_count` |
| 29 | A minority excludes an honest leader | consensus `leader_that_missed_a_term_keeps_the_next_despite_a_byzantine_nullify_vote`, `leader_keeps_its_view_when_its_predecessor_withholds_the_proposal` |
| 30 | Bounded channels deadlock | net `mutual_stall_with_minimal_queues_overflows_and_recovers_without_gaps` |
| 31 | Genesis has no certificate | sim `validators_that_start_minutes_apart_serve_genesis_and_then_finalize`; engine `requests_for_nonexistent_data_are_answered_as_unavailable`; node `height_zero_is_answered_before_the_first_finalization` |
| 32 | An invalid vote replaces a valid one | consensus `forged_votes_do_not_displace_an_unverified_valid_vote` |
| 33 | A shard index differs from its proof index | consensus `shard_under_another_index_is_rejected_and_the_real_one_is_accepted` |
| 34 | A signed payload crashes the decoder | consensus `committed_shards_of_the_wrong_size_get_no_vote`, `non_codeword_is_nullified_without_suspending_its_voters`, `every_subset_of_a_small_set_gives_the_same_verdict` |
| 35 | The shard signature omits the header | consensus `proposal_with_any_changed_header_byte_gets_no_vote` |
| 36 | The leader withholds one shard | consensus `validator_without_a_proposal_repairs_the_block_and_votes_for_it` |
| 37 | A false height persists | engine `false_claims_during_a_stall_raise_no_target_and_cause_few_requests` |
| 38 | A range is lost from the request set | engine `truncated_and_refused_ranges_are_requested_again` |
| 39 | A maximum-size block cannot be synced | engine `range_that_ends_in_the_largest_block_fits_a_transport_message`; consensus `largest_proposal_and_response_fit_the_message_limit` |
| 40 | A pruned peer is selected | engine `one_slow_peer_with_payloads_suffices`, `snapshot_and_headers_replace_payloads_that_all_peers_pruned` |
| 41 | A real block has false metadata | engine `rejects_finalization_with_a_false_height`, `rejects_modified_header_at_either_end_of_a_range` |
| 42 | Request IDs repeat after a restart | engine `response_from_before_a_restart_is_ignored_without_a_penalty`; consensus `intact_wal_needs_two_fresh_answers_whose_views_it_has_reached` |
| 43 | Live traffic starves backfill | sim `validator_that_is_an_hour_behind_rejoins_and_backfills_under_load` |
| 44 | The future-vote buffer is bounded in one dimension | consensus `flood_of_future_votes_is_retained_within_a_bound_and_honest_votes_count` |
| 45 | Valid data bypasses the sync window | consensus `unsolicited_responses_are_neither_verified_nor_stored`; engine `rejects_range_with_too_many_items` and the test of 42 |
| 46 | A leader floods block verification | consensus `proposal_flood_is_not_validated_but_the_notarized_block_is` |
| 47 | Duplicate votes grow the WAL | consensus `duplicate_votes_cause_no_write_and_no_verification` |
| 48 | A signer index is out of range | consensus `out_of_range_index_is_rejected_in_every_message_type`; types `signer_index_out_of_range_is_rejected_without_a_panic` |
| 49 | Stale votes trigger expensive work | consensus `replayed_messages_of_a_finalized_view_cause_no_work` |
| 50 | An old WAL is replayed into a new epoch | sim `epoch_never_decreases_after_power_loss_at_each_step_of_a_transition`, `votes_of_a_later_epoch_are_replayed_after_a_rollback_of_the_block_store_alone` |
| 51 | One response mixes epochs | consensus `each_vote_and_certificate_is_checked_against_its_own_epoch` |
| 52 | Two valid finalizations at one height | types `two_epochs_cannot_finalize_the_same_height`; consensus `last_block_of_an_epoch_is_accepted_again_but_its_child_is_not` |
| 53 | A validator misses the epoch's last finalization | sim `validator_that_misses_the_last_finalization_of_an_epoch_joins_the_next`, `removed_validator_supplies_the_finalization_that_only_it_holds` |
| 54 | A future parent timestamp delays leaders | consensus `future_parent_timestamp_and_clock_steps_do_not_delay_the_proposal`, `timestamp_beyond_the_skew_gets_a_vote_only_if_it_equals_the_parents` |

## What the first implementation got wrong

It was written with this list at hand, and still had one failure exactly and four close variants.

- **22.** A late notarization built no second block, but it moved the pacing reference, which
  postponed the current view's timeout by 600 ms in the test.
- **29.** No accusation is exchanged, but a leader could withhold its proposal from its successor.
  That one then held a finalization without the block, and nullified its own view at once.
- **44.** Votes were bounded in number, not in size. A stored signature shares its message's
  allocation, and a proposal could be padded to 12 MiB before its shard was checked.
- **50.** The reverse case: with only the block store rolled back, the old epoch consumed the new
  epoch's WAL records.
- **53.** A validator that the new set removed fell silent, even as the only holder of the last
  finalization.

## What applies only in part

- **11.** A leader journals its vote, not its payload, so after a restart it cannot serve the block.
  The voters decode it from their shards, or the view is nullified.
- **25.** The simulator has no bandwidth limit, so the test compares the egress of each minute.
- **30.** Vote counting and the rules run on one thread, with no channel between them. Only the
  transport has bounded queues in both directions.
- **43.** Virtual time has no CPU cost. In the node, backfill has its own thread; the `rejoin`
  workload measures it.
- **49.** The test shows that no work is done, and does not measure latency.
