# Slow connections exclude a client with tokens

**Found by** an independent test of the API and the client, by a model.

**Symptom.** New connections take over 2 s, and a participant has tokens but no `url`. Every request fails.

**Cause.** The timeout of the probes that confirm an address is fixed, and each retry opens new connections.

**Fix.** If the answers are required, the probe waits for 9 s, which is nearly as long as a server keeps a connection without a token. A refusal with silent validators now takes that long.

**Test.** `participant_without_urls_reads_although_each_response_takes_over_2_s`.
