# The manual told payees to run a forbidden command

**Found** by an independent test of the command line, by a model. `batch BATCH_ID --participant SIGNER` answers
`forbidden` to a payee's token.

**Cause.** The manual and the command's hint were tried only with an operator's token. The API is right: a batch shows
other payees' transfers.

**Fix.** Both now name `find` and `proof transfer`.

**Tests.** None is new, since only text changed. `participant_sees_only_its_own_data` shows which of the requests a payee may make.
