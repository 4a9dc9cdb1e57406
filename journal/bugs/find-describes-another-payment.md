# `find` succeeded for another participant's payment

**Fault.** `find` exited with 0 if any transfer with the reference had settled. Any participant can use any reference, and text references
such as `INV-1001` also collide by accident. A rejected or unsent payment thus looked paid.

The SDKs had the same fault. Any settled entry ended the search without the confirmation of f + 1 validators, and replaced `history_pruned`
with a result. A caller that checked the signer then concluded that its own payment was absent.

| Option | Fault |
|---|---|
| Disregard zero transfers | One cent has the same effect. |
| Describe the own transfers if there are any, and otherwise those of the only signer | An unsent payment still looks paid. |
| Describe only the own transfers | A payee's script gets "not found" for a payment that arrived. |
| Describe one signer's transfers, and refuse if only others have some and none is named | **Chosen.** A payee must add `--participant`. |

`find_payment` takes the signer, and only that signer's settled transfer ends its search early.

**Tests.** `exit_code_describes_the_payment_of_one_signer`, `settled_transfer_of_another_signer_ends_no_search_for_a_payment`.

## Similar answers about the wrong subject

- **`status --all`** checked the configured endpoints instead of the members. Failing for each member without an endpoint would make the command
  useless to an operator with one token, so it reads their public readiness. A first version failed whenever it could not read the transitions,
  which a token with the scope `metrics` never can. The epoch in a status now shows that the set is current.
  Test: `checks_every_member_whatever_the_endpoints_are`.
- **A balance under an old `certified_height`** got 503 although its snapshot was deleted. It gets 410 once a later checkpoint is certified and a later
  snapshot is stored. Without both, the snapshot may still be written, or the same request may succeed under the next checkpoint.
  Test: `balance_under_a_replaced_snapshot_is_pruned`.
- **The status page** chose one reading of a query. It now searches all of them. It derives text references itself, which repeats the SDK's rule in
  JavaScript; a browser test compares both. The API has no search by bare batch ID, so the page asks for each of up to 1,000 participants, and says
  if there are more.
