# The payee's bank read the payer's `insufficient_funds`

**Symptom.** The payee's token got a rejected transfer from the feed, from a search by reference and as a proof. The owner of a payer account also saw other signers' attempts to debit it.

**Cause.** The feed and the prover each decided who is a party to a transfer, from its accounts alone.

**Fix.** `may_see_transfer` is the only rule: the signer's scope sees a transfer, and an account's owner sees it if it is settled. The feed applies it to the token and to the filter
`participant`. A participant's feed is therefore the same for its own token and for an operator's, which lets clients with different tokens compare it.
A request for another signer's rejection gets the same 403 as one for a batch that does not exist.

Replacing the outcome by a generic rejection was the alternative. The receipt's proof contains the outcome, so such an entry could not be proven. It would also still reveal a failed payment.

**Other routes.** Statements have only settled transfers. Batch statuses, batch proofs and reference logs need the signer's scope, and block contents an operator's.
Headers count settled and rejected transfers together.

**During an upgrade,** a validator of release 0.4.0 still returns these entries. The SDK drops them from a participant's feed, so that the result does not depend on which validators answer.

**The end of a page.** The account index lists every block that names an account, and a page ended just before the next listed block.
A statement with `limit=1` thus gave the height of each rejection. A page now ends after its last visible block, or at a bound of an index window.
Blocks without a visible match have their own work limit, and a scan for an account skips no unavailable block.

Removing rejections from the index was the alternative. Signers and operators would then have to read every block, and the archived index files would still have them.
Not counting such blocks at all would let another signer make a page arbitrarily slow.

**Limit.** The duration of a page still depends on those blocks. So does its end after 256 MiB of them, or after a read error.

**Tests.** `crates/saltmarsh-node/tests/node/rejections.rs`.
