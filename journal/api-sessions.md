# API sessions

## Problem

A read without a proof needs f + 1 validators, and each validator needed a token that its operator had installed by hand.
With 2,000 banks and 151 validators, that is up to 302,000 entries. The ledger already has a key for every bank.

## Rule

A participant signs a server's nonce and the URL that it has dialed, and gets a token for an hour. [api.md](../docs/reference/api.md#sessions) has the format.

| Attempt | Why it fails |
|---|---|
| A server hands out another server's nonce, and relays the signature | The signature names the first server's URL. |
| Anyone repeats a signed request | The server records the nonces that each signer has used. After a restart, its MAC key differs. |
| A server makes the client sign a batch | The message starts with its own tag, and the server chooses only 32 bytes of it. |
| A party takes over a validator's previous address | It gets neither a signature nor the token without the [proof of address](token-address-proof.md). |
| A participant opens many sessions | They share one rate limit and one fair share. |
| A faulty server ends every session at once | The client opens at most two per second there. |

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Nonces | A table of issued nonces. Strangers fill it, and evict those of participants. | The time and a MAC. Only a valid signature stores anything: at most 64 times per signer. Older nonces than those are refused. |
| Tokens | A table needs a limit per participant, at which one host's session evicts another's. | The signer, the time and a MAC. The server keeps one key per signer, and compares it with the ledger's on each request. |
| The signed address | The origin, as first specified. One host can forward two paths to different servers. | The whole base URL |
| Default addresses | Always the listen address too. Many validators listen on `127.0.0.1:7401` behind a proxy, so one that a client reaches through a tunnel could relay to the others. | The `api_url`. The listen address counts only for a server without any other URL. |
| The request body | The memory for requests without a token. Slow bodies of a few hundred connections would hold all of it. | At most 8 KiB, within the connection's own budget |
| Some endpoints have tokens | Sessions at the others. That raises the confirmations that such a client needs, which validators of release 0.4.0 cannot give it. | A client with any token opens no session. |
| The end of the hour | It ends a batch stream, whose pending batches the client then sends again. | A batch stream needs only the key. It shows nothing but the results of its own batches. |
| The offline key | The participant's scope | Its own signer's. A thief of that key still cannot read payments. |

A rotation ends the old key's stream before the rotation's own acknowledgement. The client therefore keeps the last four keys, and gets the new one before it submits.
For the same reason `session_expired` is a code of its own: `unauthenticated` counts as a validator's final refusal.

A suspension ends no session, because a suspended bank must still read its feed. The thief of its key reads too, until that key is replaced.

## Cost

These are from a shared machine, with an optimized debug build, Falcon-512 and no TLS. Each row is the mean of 2,000 requests on new connections, in one run.

| Request without a token | API thread | Low-priority thread |
|---|---|---|
| Health check | 153 µs | |
| Nonce | 182 µs | |
| Session with a wrong signature | 180 µs | 49 µs |

The connection dominates. Connections take turns on the low-priority thread, so a flood delays a first session by one verification per open connection.
A renewal carries the old token, and uses the participant's own share.

`saltmarsh balance` with four validators took 48 to 114 ms with sessions, and 29 to 99 ms with a token, in five alternating runs.
A first request to a server costs two more round trips and one signature. A confirmed read signs once for every validator that it asks, which is all of them:
with 151, that is 0.24 s of a token that signs in 1.6 ms, by calculation. Health checks never wait for a signature.

## Limits

A first session needs three requests on a connection without a token, and such connections are evicted first. A connection flood from the participant's own address can therefore prevent it.
