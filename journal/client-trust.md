# What the client accepts from one validator

## Problem

A false `final` makes a bank release goods, and a false `expired` or refusal makes it pay twice. A
proof with each acknowledgement is 68 KB: 680 MB/s at 10,000 batches/s. The figures here are
calculated, not measured.

## Decisions

**Final.** The response carries the batch's Merkle paths without a certificate, so it needs no further
round trip once the block's certificate is known. The client downloads that once per block: 170 KB/s
at any load.

The shared download had a flaw. A validator could announce the next height, start the download, and
never answer it. The others answered "not found", and honest acknowledgements of that block then
waited for the same download. A shared download now fails without waiting for overdue attempts. The
first regression test passed without the fix, because the scheduler cancelled the attempt after about
3 s; it now uses two endpoints, where nothing cancels it.

`ingress-redundancy.md` replaces that download with an attachment.

**Expired.** Absence has no proof, so it needs f + 1 reports. Each counts only with a certificate of a
block past the batch's validity. That check also updates the validator set, and thus f. Requests for
confirmation double each round, so one false report costs one request, not 50.

**Refused.** A refusal depends on ledger state that can change. It therefore needs f + 1 reports, none
below a height that the caller has seen, and never permits a new batch ID. "Not yet valid" is retried:
a validator could keep that batch and submit it later.

**Heights.** One false height, sent as `min_height`, would block all later reads. Trusting a height
until another validator lacks it saves a download, but loses monotonicity when the first validator
crashes. Instead, a read returns only after a certificate covers its height. The first read after each
block pays one round trip.

**Feed.** A bundle proof per page excludes invented entries. Nothing in a header excludes omitted
ones, short of downloading every block (500 KB/s, and other participants' data). Because entries are
proven, the union of f + 1 validators' pages is complete. That costs 51 times the traffic at n = 151,
so it was off by default at first. `bugs/one-validator-falsifies-reads.md` reverses that.

**Balances** have no proof, because the state root exists only at checkpoints. The same entry confirms them.
