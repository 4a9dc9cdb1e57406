# A validator proves its address before it gets a token

**Problem.** A new client knows only genesis. It sent its token to the address there, whoever held it by then, because every route that could
[reveal a move](bugs/moved-validator.md) needed the token.

**Rule.** An endpoint without `url` gets the token only on a connection on which the validator has signed a nonce and the dialed address.

| Party at a previous address | Why it gets no token |
|---|---|
| Relays the nonce to the validator | The signature names the current address. |
| Replays a signature from before the move | The nonce differs. |
| Serves stale transitions | It still needs the key of that epoch. |
| Has a retired key, and serves stale transitions | The client first follows the transitions of f + 1 validators. |
| Takes over the address while a client runs | A verified connection is never reopened. Its replacement gets a new nonce. |

**Options and wrong guesses.**

- *Make `/v1/transitions` public.* That was the plan, but the chain starts with genesis, which has every participant's initial balances. Only single transitions are public.
- *Sign with the voting key.* Anonymous parties could then time any number of Falcon signatures of that key. The transport key already signs their handshakes.
  A TLS signature starts with 64 spaces, and ours has 40 bytes that start with its own tag, so neither can stand for the other or for a vote.
- *Verify once per endpoint.* The HTTP library reconnects by itself, and would send the token to the next holder. A connector that connects once prevents that.
- *Sign the address of the finalized state.* A validator with an empty disk would sign its address of genesis, which a relay could use. It signs the latest set that it
  knows, including its peer cache. That also works while it recovers, when operators need its status.
- *Reload the keys once per second.* A client then failed just after a key rotation, which an existing test caught. A newly named key is now read at once.
- *Accept the key of the epoch that the validator states.* That would serve a lagging validator, but keep a stolen key valid forever. The client names the key instead.
- *Fail unless f + 1 validators answer.* An operator could then not read the last running validator. The client waits up to 2 s instead, [except with a participant's tokens](bugs/token-sent-after-probe-timeout.md).

**Load.** Signatures and transitions for clients without a token run on a low-priority thread, with their own queue and memory. They use no lock of the voting key.

- *The first version had one queue of 1,024 jobs on the scan thread.* 200 connections with 15 requests each filled it, and other clients were refused.
  Each connection now queues one job at a time. A share per address would not help behind a proxy, or against many addresses.
- *It also shared that thread equally with every feed consumer,* so all new connections together got one consumer's share. They now have their own thread.
- *Unread responses held their memory.* Responses for one epoch now share one body. A party can still hold one body per epoch, which exhausts the 12 MiB in a large network with many epochs.

A proof took 111 µs of that thread and 21 µs more of the API thread than a health check, over 2,000 new connections without TLS on a loaded machine.

**Costs.** A new connection takes one more round trip. A client without a recent block also opens one short connection to each endpoint, at most every 10 s.
A client needs `url` for validators of release 0.4.0.

**Limits.** A party with a previous address and a key of that time gets the token if no other endpoint reveals the move within 2 s.
The witness does not check addresses: it shares no code with the SDK, and runs only on a generated network whose secret keys it holds.

**Tests.** `crates/saltmarsh-client/tests/client/moves.rs` and `crates/saltmarsh-node/tests/node/address_proofs.rs`.
