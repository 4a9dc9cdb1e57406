# Two hosts paid a row without a reference twice

**Found by** an independent review of payment files, by a model.

**Symptom.** Two hosts that ran one file at once, as in a failover during an outage, both paid it. And a file that resumed paid an invoice that another host's export had paid meanwhile.

**Cause.** Each host generated random references, and neither saw the other's transfers before sending. A resumed file disregarded single matches on the chain, because a refusal would have stopped its other rows.

**Fix.** `shared_references.rs` derives the references from the file's payments and details, with the first attempt number that neither a journal nor the chain has used. So the guard stops the second
host. Its rows are `unconfirmed`, because an equal file can be other payments. The derivation is keyed with the participant's secret key, which all its hosts share and no payee has.
The references are chosen before the comparison with the chain; in the other order, a payment between the two steps would pass both. A resumed file withholds each single match as `unconfirmed`, and pays its other rows.

| Option, compared by analysis only | Why not |
|---|---|
| References from the content, without a key | A payee can test guesses of the other rows, such as a colleague's salary. |
| A reference per row, from its content and the count of equal payments | The comparisons of retries and of unknown files need the common prefix. |
| A transfer of 0 to the payer as a lock | It adds a round of consensus and a statement line to every file. |
| A signature as the shared secret | The signatures of key files are randomized. |

**Costs.** A new file looks its references up once before it is sent. Another invoice with an equal amount, paid by another host while a file is unfinished, needs `--allow-duplicate`. A journal that
lacks its last batches, on a host without their copy in the state directory, reports their rows as `unconfirmed`.

**Further cases.** An independent review of this fix, by a model, found the first four.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A host that started after the other's first batch paid an equal file again. | It took the next attempt number, and left the refusal to a heuristic. | A derived ID that an unknown file has used refuses the file, unless all rows were rejected. | `refuses_an_equal_file_whose_first_batch_another_host_had_rejected` |
| So did one with a sorted copy of a mostly rejected file. | One later receipt, even a rejection, showed that the unknown file was larger. | Its settled payments are counted, up to the height of the comparison. | `refuses_a_copy_of_a_mostly_rejected_file_on_another_host` |
| After `import-journals`, an unfinished file paid the other host's rows. | Every known file counted as compared with it. | Each manifest names the files that its admission saw (`compared_files.rs`). | `does_not_resume_a_file_after_the_import_of_another_host_that_has_paid_its_invoice`, `resumes_a_file_after_the_payments_of_files_that_were_compared_with_it` |
| After `import-journals`, an `unconfirmed` payroll was `settled` by the other host's equal one. | Instructions with one ID shared their batches. | They also need the same random nonce. | `does_not_settle_a_payroll_after_the_import_of_an_equal_one_from_another_host` |
| Hosts with a token generated random references. | The secret key is not in the process. | The hash of a deterministic signature replaces it. | `signs_with_participant_authority_and_administration_keys_in_a_token`, with Kryoptic |
| So did hosts whose records lack pruned payments. | Those blocks can have the derived references. | A file with a date derives them anyway: an equal one is a copy. | `pays_one_of_two_dated_copies_that_two_hosts_with_incomplete_records_send_at_once` |

A list of all compared files would grow quadratically, so a manifest has only those that no other member names, as a commit has parents. A host ID would be copied with the state directory, and separates two users of one directory.
These fixes cost a token one signature per new file and per earlier equal one, and a second scan of the record if an unknown file has paid the accounts and amount of a row.

A second independent review, by a model, found three more; the last by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A resumed export paid an invoice whose retry another host had paid. | The retry has the reference of a compared file, whose rejected row the comparison had skipped. | Such a payment counts unless a compared file has sent its batch. | `does_not_resume_an_invoice_whose_retry_another_host_has_paid`, `resumes_a_file_after_a_local_retry_of_another_invoice_with_an_equal_amount` |
| After the loss of the state directory, a resumed file withheld a row because of a later file beside it. | That file named it only through a journal in another directory. | A manifest also names the latest files of its own directory. | `resumes_a_file_after_a_later_one_in_its_directory_and_the_loss_of_the_state_directory` |
| A transient error of a token gave random references. | Every error counted as a refusal of deterministic signatures. | A refusal must recur after a successful hedged signature; if that one fails, so does the run. | `does_not_take_an_outage_for_a_refusal_of_deterministic_signatures` |

Another host's retry of another invoice with an equal amount now withholds the row too, because the chain lacks the notes. A token that refuses deterministic signatures gets two more requests per new file.
One that fails both deterministic requests by chance, but not the one between them, still gives random references.

**Open.** Hosts still generate different references if the files differ, or if a token refuses deterministic signatures. So they do for an undated file if a record lacks pruned payments: that host cannot tell the file from the next month's
equal payroll, which would repeat the references of a pruned one. Expected to fail: `pays_a_row_without_a_reference_once_that_two_hosts_send_at_once_in_different_files`,
`pays_one_of_two_undated_copies_that_two_hosts_with_incomplete_records_send_at_once`.
A new host also pays a copy whose first payments [all its endpoints have pruned](outage-hides-copy.md). Expected to fail: `refuses_an_undated_copy_on_a_new_host_while_its_first_payment_appears_pruned`.
For tokens, two unit tests with a mock show the differing digests, but make no payment: `token_and_key_file_derive_the_same_digest`, `tokens_that_refuse_deterministic_signatures_derive_the_same_digest`.

**Tests.** `pays_one_of_two_copies_without_references_that_two_hosts_send_at_once`, `generates_new_references_for_a_copy_of_a_rejected_file_on_any_host`,
`does_not_resume_a_file_after_another_host_has_paid_one_of_its_invoices`.
