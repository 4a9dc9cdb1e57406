# The outbox took an outage of an archive for pruned history

**Found by** an independent test of operations, by a model.

**Symptom.** One validator of four had an archive, which was down or took 6 s per request. A new host got `HistoryPruned`. With `accept_pruned_history` it paid a reference again, also after the outage.

**Cause.** A read ends with `history_pruned` once f + 1 validators state it, although another one answers `history_unavailable`. The outbox then asked only the validators whose
status was slow, which an archive does not affect, ignored their errors, and recorded a gap. Blocks without guards had the same defect with f + 1 archives.

**Fix.** Before it records a gap, the outbox reads from every validator that claims one of the skipped blocks. If one fails in a way that can pass, the error is `HistoryUnavailable`, and no gap is recorded.
Without guards, that applies if f + 1 validators claim the block, because fewer cannot complete it.

An independent review of that fix, by a model, found three more defects:

- The scan of a holder followed the record's shared position. If another process advanced that, the scan ended without a request, a gap was recorded, and references were paid again.
  Each scan of a repair now has its own cursor. Test: `outboxes_that_share_a_record_take_no_archive_outage_for_pruned_history`. Its first version only ran eight outboxes at once, and passed without the fix; now a proxy holds a page of one scan while another outbox stores its position. The review's script with 24 commands paid twice in 4 of 48 rounds before the fix, and in none of 51 after it.
- A position above the end of the log with a lower count caused a panic. Test: `a_position_above_the_end_of_the_log_with_a_lower_count_is_incomplete`.
- A holder that lagged below the block returned empty pages forever. Its scan now ends at a page that does not advance. `authority submit` and the search for old transfers of a payment file had the same loop;
  there the validator fails after the read timeout. Test: `a_validator_that_lags_below_a_pruned_payment_does_not_hang_a_scan`.

The review also noted that one failed status request hid a holder, with the same result. A failed request is now repeated for 2 s, and a validator that answers only with retryable errors counts as a holder.
Blocks without guards use the same list. A stopped validator thus delays a gap by 2 s, and a silent one by a second timeout.
Tests: `one_failed_status_request_does_not_hide_an_archive`, `a_status_error_does_not_hide_an_archive_without_guards`.

An independent test of the clients, by a model, found that a gap outlasted the outage of its holder: an outbox with `accept_pruned_history`, which a new file without references implies, never searched it again, and paid a reference and a copy twice.
Such an outbox now reads, before its first payment, from the validators that claim the whole gap. It returns to the gap's start if one has an unknown payment or all the blocks, and fails with `HistoryUnavailable` if they fail temporarily.
That costs a host with a gap one status request per validator at each start. The search of an outbox without the option was not reused, because it scans all retained blocks, which every command would repeat for a permanent gap.
An outbox that stays open does not search again, and an archive that begins inside the gap is read only without the option.
Tests: `an_accepted_gap_is_closed_after_the_only_archive_has_returned`, `an_accepted_gap_is_closed_after_two_archives_have_returned_without_guards`.

That test found two more. Without guards, a gap was recorded without a read of the holders if they were fewer than f + 1, so one liar of two endpoints hid a file, which was paid again. Their payments, which are proven, are now stored
before the gap is recorded, and a holder's outage is `HistoryUnavailable` there too. Test: `finds_a_payment_without_a_guard_that_only_one_validator_has`. And a proxy's 502 counted as the answer of a running validator, which
blocked a new host. Other errors of a proxy still do, because they can hide a running holder. Test: `the_proxy_of_a_stopped_validator_claims_no_blocks`.

A liar and failed status requests of all other endpoints also caused a gap, as that test suspected. A gap now needs the answers of f + 1 validators. Test: `the_status_of_a_single_validator_causes_no_gap`.
An independent review, by a model, found that a liar's empty page reopened an accepted gap, which was then recorded up to the current height, so stored payments ended with `HistoryPruned`.
Since protocol version 3, only a proven payment reopens it. Test: `an_empty_page_of_one_validator_does_not_extend_an_accepted_gap`.

That review found two more double payments before protocol version 3. With the option, the only holder was not read after its return. An outbox now reads such a gap from each validator that answers at its start.
The record stores each completed scan, which is repeated only if the gap grows or the validator claims more of it. Tests: `finds_a_payment_without_a_guard_after_the_only_archive_has_returned`,
`needs_the_only_archive_of_a_gap_without_guards_until_it_has_been_read`. And an archive that lacked one later block was not read, because a status has only the start of the last range of blocks.
Every running validator is now read before the gap is recorded. Test: `finds_a_payment_without_a_guard_in_an_archive_that_lacks_a_later_block`.
**Cost:** the next start scans the holders once more, and until its scan is complete, one validator can delay or fail the start of a host with such a gap.

**Open.** That review found the last two of these, and an analysis of the fix found the first. No fix was built.

- Before protocol version 3, blocks between two missing ranges of the only archive are not read, so an outbox with `accept_pruned_history` pays their references again. After a missing block, a scan continues at the start of the last range,
  the only one that a status has. Reproduced with a proxy that emulates the archive. Expected to fail: `finds_a_payment_without_a_guard_between_two_missing_ranges_of_an_archive`.
- Before protocol version 3, a faulty holder can serve its blocks slowly. A time limit would exclude a slow honest archive. Expected to fail: `one_validator_cannot_slow_the_scan_of_pruned_blocks_without_guards`.
- A host with an accepted gap and only f + 1 endpoints cannot start paying while one is paused. That one can be the holder, so this refusal is kept.
  Expected to fail: `pays_with_an_accepted_gap_while_one_of_two_endpoints_is_down`.

**Rejected option.** Letting `history_unavailable` outrank `history_pruned` in every read would let one faulty validator stop each scan of pruned blocks, also if the record lacks nothing.

**Costs.** If a record does lack pruned payments, a faulty validator that claims them stops that host until its endpoint is omitted; the error names it. It could already [slow that search](few-validators-hang-client.md) at will.

**Limit.** A holder that is down still leaves a gap, because waiting for every endpoint would let one stopped validator block each new host.

**Tests.** `an_outage_of_the_only_archive_is_not_taken_for_pruned_history`, `an_outage_of_two_archives_is_not_taken_for_pruned_history`, and the latter's variant `_without_guards`.

**A cost of reading returned validators,** found by an independent review, by a model. A lost archive answers like one that is down, so it stops a host whose gap begins before protocol version 3, even if that host had read
the archive when it accepted the gap. The change stays, because the earlier behavior paid twice. Expected to fail: `pays_with_an_accepted_gap_without_guards_beside_a_lost_archive`.
