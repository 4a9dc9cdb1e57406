# Three leaks that remain

**Problem.** A review of the recorded limits listed three ways in which a client learns more than it needs. Each was examined for a fix without a new format.

| Leak | Why it remains |
|---|---|
| A suspended key still reads. | The ledger does not record when a key was set, so a node cannot tell the stolen key from its replacement during a suspension. Refusing both would stop the participant from reconciling its feed and checking its new key, which the procedure needs before it is resumed. The authority's rotation ends the thief's sessions. |
| The proof of an expired hold has all receipts of its bank up to the deadline. | An expiry has no receipt, so only the absence of a resolution shows it. Hiding the other receipts needs another proof format. The proof of a hold that is resolved while the command waits now [ends with its resolution](bugs/proof-of-hold-does-not-wait.md). |
| The duration of a page depends on other signers' rejections. | That needs a second index, also in the archive. See [the fix of the payee's view](bugs/payee-reads-rejection.md). |
