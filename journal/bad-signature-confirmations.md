# Confirming a bad signature

## Problem

The SDK reports `Refused` only after f + 1 validators have refused a batch. In a run with 151 validators, about 600 batches with a bad signature
caused about 30,000 attempts. Each client that sent one opened TLS connections to 51 validators or more.

`Refused` states two facts. The signer's **current** key does not verify the batch, and the batch has **not executed** under an earlier key.
The client can verify a signature itself. The question was whether that replaces the confirmations.

## Options

All were rejected on paper; none was built.

| Rule | Why it fails |
|---|---|
| One refusal, and the signature fails under a key that f + 1 validators confirmed earlier | The key can have been rotated since. A faulty validator then refuses a valid batch, gets `Refused` reported, and forwards the batch. |
| The same, and the signer's proven feed has no rotation since | The authority can rotate the key. That receipt is in the authority's feed, which a participant cannot read. No head or entry has the key. |
| The same, with a cache of a few seconds | It only shortens the window of the first rule. A client with a rare bad batch misses the cache and asks f + 1 validators anyway. |
| One refusal, and the signature fails under the client's own key | The caller can have signed with the new key of a rotation. `Participant` also verifies each signature that it makes, so its batches never meet this rule. |
| Report `Unresolved` after one refusal and the local check | It is safe, but tells the caller to send the same batch again, without end. One faulty validator could also fail every batch after a rotation. |
| Concurrent refusals share one read of the key from f + 1 validators, which starts after them | It is exact for the first submission of a new ID. Any other batch can have executed under the old key. It opens the same connections, and saves nothing when each client has one bad batch at a time, as in that run. |

## Decision

The rule stays. The cached key is wrong exactly when a real application gets `invalid_signature`: around a rotation.

Two things remain open:

- An application with an outdated key gets every batch refused, at f + 1 attempts each. The last option would bound that by one read per round trip.
- An exact rule with one validator needs the key's digest in each [head](../docs/reference/proof-format.md#13-entries-and-heads), which is a protocol change.
  A head after the batch's time would then prove the key, and the feed up to it the absence of an execution.

`traffic.invalid_signature_ratio` of the peak workloads is 0.001, so their figures include this cost.
