# Speed of the SDKs

The expected gap was between Python and Rust when sending. The measured one was the feed, in both: a
million transfers took 1.1 to 2.6 s to send from Rust and 27 s to read back with proofs.

All runs used release builds and four validators on a 32-core machine with a load average of 35 to 230,
so small differences in wall time mean nothing.

| Change | Before | After | Decision |
|---|---|---|---|
| Feed pages of 4,000 instead of 1,000 (200,000 entries) | 3.3, 3.9, 3.6 s | 2.7, 4.6, 4.2 s | Wrong guess: the cost is per entry. Not kept. |
| `add_receipt` skips whole batches instead of visiting every preceding receipt (200,000) | 4.0, 3.3, 4.7 s | 3.3, 3.9, 3.6 s | Wrong guess at the main cost. Kept, because it removes a quadratic term. |
| The prover reuses the previous claim's batch and history path (200,000; the old validators had more history) | 3.5, 4.5, 5.3 s | 2.2, 2.5, 2.4 s | Kept. Both lookups ran once per entry. |
| The same (1,000,000; not alternated) | 27.4, 26.9, 27.3 s | 11.7, 12.6, 13.4 s | |
| 16 batches in flight instead of 8 (sending 200,000) | 0.97, 1.02, 0.91 s | 0.87, 1.03, 0.63 s | Kept. One run of 500,000 took 2.7 s with 8, 2.0 s with 16 and 1.9 s with 32. |
| Python decodes results by column instead of by row (CPU per million entries) | 5.2, 5.0, 5.0 s | 3.9, 3.8, 3.8 s | Kept. `json.loads` is 2 s of the rest. |
| Python builds receipts with `tuple.__new__` (CPU per million) | 0.85, 0.75, 0.98 s | 0.60, 0.65, 0.70 s | Not kept: it loses type checking. |

One consumer then read about 80,000 entries per second. The remaining time was serial: scan, JSON, proof request,
verification. The next changes were timed on a million entries with references, at a load average of 30 to 90:

| Change | Before | After | Decision |
|---|---|---|---|
| Pages of 10,000 alone, against a validator of 0.2.0 (one run each) | 18.3 s, the program | 22.3 s, Rust | No gain |
| A binary page that is its own proof, with Merkle paths only for the ends of each range (Rust) | 22.3 s | 2.3, 2.4, 1.9 s | Kept. JSON pages are still verified, for validators of 0.2.0. |
| The program prints one page while it downloads the next (not alternated) | 3.4, 3.2, 2.5 s | 2.3, 2.2, 1.9 s | Kept |
| Python prefetches a page and bypasses the constructor of `UUID`, and receipts are hashed together (not timed separately) | 5.6, 5.2, 4.4 s | 2.5, 2.8, 2.7 s | Kept |

`python/benchmark.py` still needed about 3 s, because it holds three million other objects. Collections during the conversion of a page
promoted its entries, which caused collections of the whole heap. The conversion now pauses the collector and sets the slots without
`__init__`. Alternating runs at a load average of 16 to 27:

| A million entries | Before | After |
|---|---|---|
| `python/benchmark.py` | 3.18, 3.82, 2.89 s | 2.42, 2.05, 2.28 s |
| A process that only reads | 1.99, 1.67, 2.01 s | 1.72, 1.70, 1.69 s |
| Its main thread's CPU time | 1.44, 1.39, 1.66 s | 0.97, 1.15, 1.05 s |

The two changes were not timed separately. In the old code, `gc.disable()` alone took the reading process from 2.38 and 2.33 s to 2.12 and
2.04 s. What remains is the time of the Rust SDK, which requests a page only after it has verified the previous one.

The Python module passes JSON, so that the API's types are the only schema in Rust. Transfers, feed entries and
receipts bypass JSON, and the receipts of a batch share its ID, height and outcome objects.

## The command line

One run against a devnet with 2 million accounts and 1 million transfers, on a busy 32-core machine.
Other reads, single proofs, exports and `key generate` take 10 to 30 ms. A submission waits for one block.

| Command | Input | Seconds |
|---|---|---|
| `feed` | 1 million entries, each proven | 2.2 |
| `statement --csv` | 100,000 entries | 0.6 |
| `proof bundle` | 10,000 random transfers; 10,000 random balances | 0.4; 3.1 |
| `verify` | either bundle | 0.1 |
| `validator backup` | the whole chain | 0.2 |
