# Auditing a history

## Problem

An audit must check 1 million transfers/s. The ledger's `validate_block` takes 3.3 ms per 4,000
transfers and a state root 520 ms per 1,024 blocks, which gives a calculated 1.05 million/s on one
thread with 2 million accounts, and 0.48 million/s with 20 million.

## Design

Only execution is sequential, at 0.31 ms per block. Workers receive each block with its parent's
immutable state, and check signatures, receipts and header fields. At a checkpoint, execution
continues with the certified state root while a worker recomputes it. This measured 1.7-2.8 million
transfers/s with six workers on an overloaded machine, and 0.94 CPU seconds per million transfers.
Signatures use the library's verifier, not the validators' faster one, so that a bug in the latter
cannot hide in both.

Deferring checks means that a substituted payload can execute before a worker rejects it, and every
later state root then differs. Reporting those as invalid would accuse honest validators, so results
that depend on a corrupt block are discarded.

## The independent verifier

`tools/verify_proof.py` was written from the specification and the vectors' manifest, before reading
any Rust code. Its first run gave the expected verdict on all 150 vectors. The specification had left
five points to assumption, and now states them: the form of JSON numbers, the length of a transport
key, that a receipt's batch ID must be a UUIDv7, the number bases of a pin, and the message and signer
range of evidence.
