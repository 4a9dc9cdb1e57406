# `--validator` failed after that validator had moved

**Found by** a review of the client, by a model.

**Symptom.** After a change of `api_url`, every pinned read of a new client without a `url` failed with a connection error or a timeout.

**Cause.** A new client has the addresses of genesis. A pinned read followed the transitions only for a validator that it did not know.

**Fix.** After a connection error, a refused token, a response that is not the API's, or 2 s of silence, the client polls its validators. If that moves the endpoint, the
request is repeated there, under the usual [rule for tokens](moved-validator.md).

**Costs.** A pinned read from a stopped validator without a `url` causes one poll in 10 s, which can delay its error by 2 s.

**Limit.** A previous address that answers as the validator is believed until an unpinned read reveals the move. A poll before each pinned read would delay the reads that an outage needs.

**Tests.** `pinned_read_of_a_new_client_follows_a_move`, `pinned_read_sends_no_token_to_an_address_with_other_keys`.
