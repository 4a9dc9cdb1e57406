# Review against libraries and the design guide

Tests show that the code agrees with its own assumptions. This review read it against the source or
specification of what it relies on, then looked for wrong answers, data loss and leaks under default
settings. It did not cover the consensus rules or catch-up.

## Defects

| Area | Finding | Change |
|---|---|---|
| `fn-dsa` 0.3.0 | Its overflow check, `norm1 < norm2.wrapping_neg()`, also rejects `s2 = 0`; the batch verifier did not. A difference needs a message that hashes to a short vector, so no differential test could find it and nobody could exploit it. | Reject it too. |
| RFC 8446 | The record layer enforced the ciphertext limit only, which admits 239 more plaintext bytes than section 5.4. | Enforce the plaintext limit. |
| `fsync(2)` | The entry of a new key directory was never synced, nor those of a data directory's new ancestors. A power loss could remove keys after they were published. | Sync the parent of each new directory. |
| `rename(2)` | Genesis, configuration and token files were truncated in place and not synced. A running validator could load an empty token file. A failed key write left a partial file that blocked the retry. | Temporary file, sync, rename, directory sync. |
| `O_DIRECT` | The fallback covered a failing `open` only. Where `open` succeeds and the alignment exceeds 4,096 bytes, the write fails with `EINVAL`, which stopped the validator. | Repeat that write through the page cache. Other errors remain fatal. |
| `toml` | Its errors quote the offending line, so the node printed a key or token that was passed as a configuration file. | Report only the line number and the key. |
| Permissions | Every local user could read a new data directory. | Mode 0700. |
| Transport key | It kept a copy of its seed that only a test read and nothing zeroized. | Remove the copy. |
| API heights | The height of an error or binary response was read after the handler. `batch_not_found` could carry a height at which the batch is final. | Report the snapshot that the request read. |
| API access | The default API accepted any `Host`, so a web page could read it by DNS rebinding. | Without tokens, require `localhost` or an IP address. |
| API limits | One participant's long polls or feed streams could occupy a whole limit, so that every other client got `overloaded`. | A participant gets three quarters of each. |
| Client | `get_proof` sent `min_height` but did not check it, so one validator could answer with a proof of any age. | Check and raise `min_height`. |

Each change has a regression test, except that no test observes the added syncs or the removed seed,
and `EINVAL` is injected rather than produced by a file system.

## Assumptions that hold

- Falcon: the header, length, magnitude limit, negative zero, padding, sampling threshold and norm
  bound equal the library's. Every `unsafe` block in `saltmarsh-crypto` runs after detection of its
  features and stays within its buffers.
- `ml-dsa` 0.1.3 rejects repeated hint indexes, nonzero hint padding and a large `z`, and zeroizes keys.
- `rustls`: client authentication is mandatory by default, and both verifiers check the pinned key and
  the handshake signature. Secret extraction discards buffered input, but the handshake never reads
  past a record. Our limit of 2^23 records per key is below its 2^24.
- `reed-solomon-simd` 3.1.0: the high-rate decoder sets and reads erasures only below
  `truncated_size`. The low-rate decoder does not, so `ShortCodeEngine` must not be used with it.
- After a failed sync, Linux marks the pages clean. The WAL and the block store refuse further writes,
  and rewrite the last frame and the commit files at the next open.
- `expired` requires stored headers at both ends of the validity range and every payload between them.
  `conflict` compares digests. Every route that names a participant or account checks the token's
  scope. No defect was found in ledger execution, deduplication, the account index or the Rust proof
  verifier, and no panic on client input.

## Limits that remain

- One token can occupy every API connection, and two participants together every other API resource.
- `ml-dsa` states that it has not been audited.

The review also found unsalted Merkle leaves, and that the client checked neither the feed's
`participant` filter nor a balance proof's checkpoint. See [leaf-salts.md](leaf-salts.md).

## Design

No Rust file had more than 500 lines. `tools/verify_proof.py` has about 1,300, and remains one file so
that an auditor can copy it. File helpers existed in four crates with different durability, which
caused three of the defects above; they are now in `saltmarsh_api::files`. The three rate limiters stay
separate, because they differ in behavior and their crates share no suitable dependency.
