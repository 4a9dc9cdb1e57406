# Testing payment runs against a model

Release 0.4.0 inferred a payment's identity, and each fix of that inference caused another double payment. Runs replace it with a declared
identity. Their rules had been checked by reasoning only, so they were modelled before the old code was deleted.
The model and the tests were written from the rules and the announced interface, before the implementation was read. They are in `crates/saltmarsh/tests/cli/runs/`.

## The model

The model has a chain with guards, three hosts with payment records, and invocations whose steps interleave. A seed selects edits, options, kills,
lost batches, lost and restored records, time jumps, pruning and reversals. Amounts and references come from small ranges, so that they collide.

It checks these properties after each step:

1. A settled reference is never sent again.
2. A row follows the registration of its own set of payments.
3. Each reported status is true of the whole chain, including its pruned part.
4. A run repeats its rejected row only with `--retry-rejected`.
5. An invocation has the effect that it would have with a complete record and reversed rows, or it refuses because of a gap.
6. No payment is repeated inside the duplicate window, except by different files that overlap in time.

The first design broke them in nine ways. Seven were found by reading it while writing the model, one was already suspected, and the last came from the model.
`violates_an_invariant_without_any_one_rule` omits each repair, and expects a violation.

| Sequence that broke the first design | Repair | First seed without it |
|---|---|---|
| Runs A and B have one reference rejected. A sees only B's rejection, and sends the row again without a retry. | A run reads every attempt of a reference. | 6 |
| Two rows have one reference, or a row has a derived reference of its own run. One transfer settles both. | Such a file is refused. | 3 |
| A restart reverses the registration of a running invocation. It sends its rows, and an edited file registers the same run ID. | A reversal ends the invocation. | 0 |
| A batch of the reversed chain executes on the new one. | The restart block's time expires every such batch. | 0 |
| A host accepts pruned history for a new run. The stored height then lets it pay an old, pruned run again. | Each invocation needs the option. | 4 |
| A record has a rejection, and its settled retry is pruned. The row is reported as `rejected`. | A gap refuses the invocation, not only its attempts. | 1,106 |
| An accepted gap hides the payments that the duplicate check needs. | A gap inside the window refuses. | 0 |
| The accepted height is above the gap, so the record skips payments that it could read. | The record reads every available block. | 170 |
| A copied derived reference was recognized by its registration, which a host with a gap lacks. | A derived reference contains a constant. | 3,543 |

The last flaw was in a repair: the first 3,000 seeds passed with it. The default is now 5,000 seeds.

A tenth repair has no model: a rejected registration must be attempted again, or its run ID would be unusable.
The model also omits hash collisions, faulty validators, the 64-block guard window and the journals that `migrate` imports.
Property 5 exempts a host that has accepted a gap with payments of an earlier release, which it cannot compare.

One reported violation was a wrong check. It measured "overlap in time" by height, which a reversal lowers.

## Real processes

`agrees_with_the_model_and_the_feed` runs the same kinds of steps with the program and one validator. Every invocation gets a newly formatted file,
with another separator, encoding, column order, note and path. A proxy holds signed batches, so a kill or a race happens at a known step, not after a delay.

A command's result is not compared with a list of acceptable ones. The test searches the model's interleavings for one that has exactly the feed's entries, the
exit codes and the statuses. A needless refusal therefore fails like a double payment. Each result's position is also looked up in the feed, without the model.

The proxy emulates pruning in that test. One fixed test uses a validator that really prunes.
`RUN_SEQUENCE_SEEDS=START..END` selects other seeds for the model and for the processes.

### What they found

| Fault | Test |
|---|---|
| A batch of a reversed chain paid its reference a second time, until the restart block's time expired such batches. | `executes_no_batch_of_a_reversed_chain` |
| A run's registration was only in memory while its rows were sent. After a kill and pruning, the same host did not know it, and `--accept-pruned-history` paid the rows again. The registration is now synced first. | `refuses_a_killed_run_after_pruning_despite_the_accepted_height` |

The model could not find the second fault, because its records are always durable. It came from porting an old reproduction.

The program and the model disagreed twice, and the model was changed both times. The program refuses an unaccepted gap even if every row is known to be settled.
It also does not compare registrations for a row whose reference has a legacy rejection, which is safe because equal files then send that same reference.
One apparent fault was the proxy's: it reported that a validator had all blocks, although that validator had pruned some.

### Campaign

The model passed 300,000 seeds of 400 steps. On real processes, 18 seeds and 12 seeds after an upgrade had no disagreement.
With other builds running on the machine, a seed took 26 to 31 s, or 14 to 17 s after an upgrade.
Five of the 18 lacked some expected event. Races change a sequence, so a fixed seed cannot guarantee its events. The test now adds seeds until all have occurred.

Faults were then planted in the program, one at a time. The column "Seeded" is for seeds 0 and 1.

| Planted fault | Fixed test fails | Seeded test fails |
|---|---|---|
| `settled` ignores the run tag | Yes | Yes |
| Only a reference's latest rejection is read | Yes | Yes |
| No second check after the registration | Yes | Yes |
| The digest tag is not compared | Yes | Yes |
| Rows are not sorted | Yes | Yes |
| The digest omits dates | Yes | Yes |
| A gap inside the window is ignored | Yes | Yes |
| Paid references do not refuse a new run | Yes | Yes |
| Rejected rows are always retried | Yes | Yes |
| Equal registrations are not compared | No, so `refuses_a_copy_of_a_run_whose_rows_are_in_flight` was added | Yes |
| A retry accepts any rejection | Yes | No |
| The window starts at the latest block, not at the registration | Yes | No |
| Legacy payments are not checked | Not run | Yes, after an upgrade |

A fourteenth fault, which skipped the refusal of a gap, made both tests run into the campaign's timeout without a verdict.

## The known issues of release 0.4.0

A **limit** is behavior that no rule can avoid without references. Its test pins the behavior, and does not count as a fix.

| Trigger in release 0.4.0 | Now | Test |
|---|---|---|
| An equal payroll with recurring UUIDs, dates or references | Paid, or `duplicate`; never `settled` by the earlier one | `never_settles_an_equal_payroll_by_the_previous_one` |
| A payroll with recurring references gains a row | Nothing is sent | `pays_new_rows_beside_paid_references_only_with_skip_duplicates` |
| An equal or sorted payroll within an hour | Refused | `never_settles_an_equal_payroll_by_the_previous_one` |
| Two hosts send one file, with any keys or with incomplete records | Paid once | `pays_once_if_two_hosts_register_at_once`, `pays_one_of_two_copies_that_two_hosts_with_incomplete_records_send_at_once` |
| Two hosts send different files that share a row without a reference | Limit | `pays_a_shared_row_twice_if_different_files_without_references_overlap` |
| A copy has other notes, rows, format or directory | Refused inside the window; a limit after it | `refuses_any_copy_inside_the_window`, `pays_a_copy_without_references_again_after_the_window` |
| A total or subtotal has both accounts and an unknown label; a file is cut between rows | Refused | `refuses_a_cut_file_and_an_unmapped_total_by_the_control_total` |
| An export lists a retried row again, with any date, note or changing column (three rows of the list) | Refused inside the window; a limit after it | `refuses_an_export_that_lists_a_retried_row_again`, `pays_a_copy_without_references_again_after_the_window` |
| A retry follows an export that paid its row; an unfinished file with references resumes after a payment without one | Refused at any age | `refuses_a_retry_or_resumption_weeks_after_another_run_paid_the_row` |
| A new host pays a copy whose first payments are pruned | Refused | `accepts_pruned_history_for_one_invocation_and_one_gap` |
| An extended copy with text references has another name; an extended file gains a title or a footer | `--skip-duplicates` pays the new rows in a new run | `pays_new_rows_beside_paid_references_only_with_skip_duplicates`, `pays_ordinary_files_whatever_their_notes_say` |
| Another invoice has the accounts and amount of a recent one | Limit: needs `--allow-duplicate` inside the window | `needs_allow_duplicate_for_another_invoice_with_an_equal_amount` |
| The next undated payroll differs only in its notes | Paid after the window | `never_settles_an_equal_payroll_by_the_previous_one` |
| Daily files after a rejected day; a constant number after a retry; a dated row after an undated or `unconfirmed` one; a week without references after one with them | Paid after the window | `pays_recurring_rows_that_are_outside_the_window` |
| A payment has a word such as `Total` or `Trailer` | Paid | `pays_ordinary_files_whatever_their_notes_say` |
| A finished file is copied without its modification time | Exit code 9 | `repeats_a_run_after_any_change_that_keeps_its_payments` |
| A mapping names a column of the results. An export begins with `line,status,reason`, or a retry has composite references (the regressions of `fbc1e537`). | Paid once, with an unchanged mapping | `pays_and_retries_an_export_with_composite_references_once` |
| Pruning under protocol version 2 | Gone: paying needs version 3 | |

The rows about files that an earlier release paid belong to the tests of `migrate`. `agrees_with_the_model_after_an_upgrade` runs sequences on the files of release 0.4.0.

Three further limits have tests: `pays_a_row_again_whose_reference_and_run_id_have_changed`, `continues_an_unfinished_run_whose_id_an_equal_payroll_reuses`,
and, for a file that is extended in place, `refuses_other_payments_under_a_registered_run_id`.

## The faults that users' sequences found in release 0.3.0

| Sequence | Test |
|---|---|
| A spreadsheet or a mapping changes the references of a paid file | `refuses_a_run_whose_mapping_or_title_changes_its_payments`; under a new run ID, the limit `pays_a_row_again_whose_reference_and_run_id_have_changed` |
| The correct total hides a cut payee; a surplus field shifts a payment | `refuses_a_cut_or_shifted_field_despite_the_control_total` |
| The next payroll has its date only in a title | `refuses_a_run_whose_mapping_or_title_changes_its_payments` |
| A resumed file claims another file's payment | `finishes_a_run_after_other_runs_took_its_references`, `repeats_a_rejected_row_only_for_a_retry_or_another_run` |
| A UUID or a text reference recurs under a reused file name | `never_settles_an_equal_payroll_by_the_previous_one`, `pays_new_rows_beside_paid_references_only_with_skip_duplicates` |
| A quoted line break, numbered extensions and concatenated files are refused | `pays_ordinary_files_whatever_their_notes_say` |
| A sorted file with mixed references is refused | `repeats_a_run_after_any_change_that_keeps_its_payments` |
| A second user pays a copy | `refuses_any_copy_inside_the_window`, with a second state directory |
| A row labeled `Total` is paid; a file is cut after a subtotal | `refuses_a_cut_file_and_an_unmapped_total_by_the_control_total` |
| A killed run is paid again after pruning | `refuses_a_killed_run_after_pruning_despite_the_accepted_height`, `pays_a_new_run_but_not_an_old_one_after_the_validator_has_pruned` |
| Two simultaneous files share one payment | `pays_once_if_two_hosts_register_at_once` |
| After a failed write, a file disowns its paid rows | `reports_true_statuses_after_the_results_could_not_be_written` |
| A time with an attached `PM` is paid early | `every_part_of_a_time_of_day_is_read_or_refused`, in the parser |
| A payee is told to run a forbidden command | `the_status_of_an_absent_batch_names_the_signer_that_was_searched` |
| An import omits references of release 0.2.0, or another host lacks the import | The tests of `migrate` |
