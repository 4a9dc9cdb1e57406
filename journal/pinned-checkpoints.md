# Linking a proof to a pinned checkpoint

## Problem

A quorum of retired keys can sign another history and another transition chain from the same
genesis. `pin_rejects_every_fork_that_retired_keys_sign` first confirms that such forgeries verify
without a pin. An archived proof predates the auditor's pin, and most blocks keep no certificate.

## Options

| Rule | Result |
|---|---|
| The proof must be certified by the pinned block | Sound, but every archived proof must be issued again, and only blocks with a kept certificate can be pins. |
| The certified history tree must contain the pinned block | **Unsound.** A forger builds the tree, and can put the real pinned block after forged ones. |
| The transition chain must match the pin's validator set | **Unsound** alone. Retired keys can still sign another block inside their own epoch. |
| The tree must contain the pinned block and extend that block's own history | Chosen. |

The chosen rule costs no digests: the left siblings on the path of leaf h are exactly the peaks of
the tree of h leaves, so they must fold to the `history_root` of header h. The verifier checks this
for every full header of every proof. A link is therefore an ordinary block proof of two heights,
with no format or endpoint of its own. The vectors `pin-spliced-into-forged-link` and
`pin-spliced-into-forged-history` are forgeries that only this check rejects.

Hashes cannot cover blocks after the pin, and retired keys can extend the real pinned block. So the
signers of a later block must be the set that the pin names, or a successor
(`pin-extended-by-retired-set`, `pin-extended-by-forked-chain`). Keys that retire after the pin can
still forge blocks after it; the remedy is a newer pin.
