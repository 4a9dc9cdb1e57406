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
| A signature as the shared secret | Signatures are randomized. |

**Costs.** A new file looks its references up once before it is sent. Another invoice with an equal amount, paid by another host while a file is unfinished, needs `--allow-duplicate`. A journal that
lacks its last batches, on a host without their copy in the state directory, reports their rows as `unconfirmed`.

**Open.** Hosts still generate different references if the files differ, if the key is in a hardware token, or if a record lacks pruned payments. Expected to fail:
`pays_a_row_without_a_reference_once_that_two_hosts_send_at_once_in_different_files`.

**Tests.** `pays_one_of_two_copies_without_references_that_two_hosts_send_at_once`, `generates_new_references_for_a_copy_of_a_rejected_file_on_any_host`,
`does_not_resume_a_file_after_another_host_has_paid_one_of_its_invoices`.
