# The faults of release 0.2.0

A regression test proves nothing until it has failed. Each test below passes today, and was copied into a checkout of
aac3101 and run there. † marks a port, which drops options, fields and error variants that 0.2.0 lacks. Without the ports, the tests of
A3, B1, B2, E1 and F5 also failed, but on an unknown option, field or file.

| Row | Test | Result on aac3101 |
|---|---|---|
| A1 | `refuses_a_new_run_whose_references_recur` | Exit code 0, and the second payroll is unpaid |
| A2 | `every_unknown_column_and_title_needs_a_decision_that_the_draft_leaves_open` † five inputs, through the program | All five settle |
| A3 | `pays_a_text_reference_once_from_a_sorted_copy_without_the_record` † | 0 of 2 paid rows are recognized |
| A4 | `the_command_pays_once_after_each_kind_of_damage` † | A second batch after the record is deleted |
| A5 | `two_workers_sign_expired_payments_again_and_pay_them_once` † the Python README's recipe in two threads | 20 transfers for 10 instructions |
| A6 | `batch_succeeds_only_for_a_settled_batch`, `accepts_only_the_expected_payment_and_names_a_retired_set`, `the_cli_pays_once_with_a_wrong_clock_and_while_block_time_is_ahead`; `detects_every_cut_that_changes_the_last_payment` † one input, through the program | Exit code 0 in each; 1.25 settles |
| A7 | `start_on_a_newer_format_fails_before_any_write` †; `fails_if_committed_blocks_lie_above_the_tip` | Files change; the audit passes |
| A8 | `signer_of_a_restart_block_finalizes_no_conflicting_block` † | Another block is final at the restart height |
| A9 | `block_without_a_certificate_is_durable_before_it_is_served` | D2 is violated at height 53 |
| A10 | `fork_is_detected_whichever_chain_is_higher_or_in_a_later_epoch` | The survivor stays idle |
| A11 | `pending_response_is_not_an_acknowledgement` † the old rule as a function | The last responder is credited |
| B1 | `connection_without_a_valid_token_closes_after_a_few_streams`; `trailers_stay_within_the_memory_bound` † | 4,000 streams; 531 MB |
| B2 | The first of B1; `costly_frames_of_an_authenticated_client_alternate_with_other_requests` † | A health check waits for 1,092 frames in the median |
| B3 | `answers_soon_after_a_pause_in_which_clients_timed_out` | 65 s |
| B4 | `payment_data_on_loopback_needs_the_owner_only_token_file` † | Status 200 for a request of the validator's user without a token, as a proxy sends it |
| B5 | `refuses_a_body_that_arrives_after_its_token_was_revoked` † | No response, and the transfer settles |
| B6 | `only_the_owner_can_read_outputs_with_payment_data` | Mode 0644 |
| B7 | `tunnels_https_but_not_http_through_a_proxy` † | The proxy gets no connection |
| F1 | `busy_leader_does_not_stall_finality_after_a_voter_pauses` † | No block in 5 s. A port to real processes did not stall in eight attempts. |
| F2 | `timeout_far_below_the_round_trip_grows_until_blocks_are_final` †; `governance_refuses_a_view_timeout_below_the_measured_latency` | No block in 60 s; the change is final |
| F3 | `batches_are_relayed_around_a_failed_link_to_the_leader` | A batch is not final after 1 s |
| F4 | `terms_are_stable_on_narrow_links` † | 238 censorship votes, and 11 honest leaders demoted |
| F5 | `leader_hands_over_its_term_on_sigterm` † | The alert level rises |
| F6 | `transfer_after_a_suspend_has_the_current_time` | The timestamp precedes the resumption |
| F7 | `refuses_to_add_a_needed_validator_whose_process_has_other_keys` | The change is final |
| F8 | `upgrade_accepts_the_fixed_parameters_and_keeps_the_account_limit` | The proposal is refused |
| E1 | `pays_a_windows_1252_export_with_its_completed_draft` and its neighbors † seven exports, through the program | All are refused; all settle today, six with a mapping |
| E2 | `accepted_connection_keeps_its_window_or_the_error_names_the_setting` † the measurement below | 403 ms |
| E3 | `forbidden_tcp_algorithm_is_logged_once_with_its_remedy` | No warning |
| E4 | `status_metrics_and_log_name_a_blocked_disk` | Not named in 120 s |
| E5 | `validator_counts_log_lines_that_standard_error_refuses`; `idle_http1_connection_stays_open_until_its_token_is_revoked` † | The count stays 0; the connection closes |
| E6 | Status page: "states who failed, when and why, and who leads now" | No such sentence |
| E7 | Status page: "reports a quorum at risk, a stall, an outage and the recovery", "names a connected validator that has restarted during a stall" | No tile is marked as stale; no validator is named |
| E8 | `tools/check_test_names.sh` | Six missing tests. The changelog and the alert step have no test. |
| E9 | `wan_replaces_a_silent_leader` and its neighbors assert that the faulty validator led | No port: the fault was in these tests, and the old runner cannot select the leader. |

## Slow start (E2)

`/v1/openapi.json` on one connection, every 2 s, between two network namespaces with a round trip of 100 ms and an MTU
of 1,500. The system's algorithm was Reno, which restarts like CUBIC. The first request, with the handshake, took 510 to 531 ms in each case.

| Release, bytes | `net.ipv4.tcp_slow_start_after_idle` | Second request, ms | The next six, ms |
|---|---|---|---|
| 0.2.0, 102,345 | 1 | 404 | 403 |
| 0.3.0, 111,639 | 1, so the API selects BBR | 171 | 152 to 158 |
| 0.3.0, 111,639 | 0, as deployed | 202 | 102 to 103 |

## Open

- E3's test emulates the kernel's refusal. The unit has not run under systemd.
- E6's test failed once when it ran alone, and then passed nine times alone and once in its suite. Alone it kills the leader that the page
  shows in the network's first seconds, when one or two terms usually fail, so that leader was probably outdated.
