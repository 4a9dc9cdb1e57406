# Order of a bundle's claims

## Problem

The client commands were timed on a devnet with 2 million accounts and 1 million transfers. Two bundles
of 10,000 random claims took about half of the 15 s read timeout. The prover handled claims in request
order, so almost each one rebuilt a block's receipts tree, or read and checksummed a 1 MiB snapshot chunk.

## Attempts

One run each, at load averages of 45 to 100. Salted leaves, which add hashing, arrived in between.

| Change | Command | Before | After |
|---|---|---|---|
| Sort claims by batch ID, which starts with a time | `proof bundle`, transfers | 8.2 s | 0.41 s |
| Sort by account and keep the last chunk | `proof bundle`, balances | 6.2 s | 3.1 s |
| One write per page instead of per line | `feed`, 1 million entries | 15.6 to 16.6 s | 15.8 s |

The last change halved the system time (1.8 to 0.9 s), but the wall time did not move. The feed fetches,
proves and verifies one page of 1,000 entries after another; overlapping pages was not tried. Each
balance claim still decodes its chunk and hashes 1,024 leaves.
