# Slow connections exclude a client with tokens

**Found by** an independent test of the API and the client, by a model.

**Symptom.** New connections take over 2 s, and a participant has tokens but no `url`. Every request fails.

**Cause.** The timeout of the probes that confirm an address is fixed, and each retry opens new connections.

**Open.** No fix was tried.

**Expected failure.** `participant_without_urls_reads_although_each_response_takes_over_2_s`.