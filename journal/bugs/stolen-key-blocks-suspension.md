# A stolen key blocked its own suspension

**Found by** an independent test of the API, by a model.

**Symptom.** The thief opened 12,400 long polls. `participant suspend --offline-key` then got `overloaded` until its timeout, and the stolen key kept paying.

**Cause.** All tokens and sessions of a participant, including those of its offline key, had one share of each resource. The sessions also had one rate limit.

**Fix.** The configured tokens, the signing key's sessions and the offline key's sessions are separate owners. Each keeps the small share of 1/128, and together they have one large share as before.
A thief can have the token too, so an offline key first tries a session even in a client with tokens. It uses the token if the server refuses that.

**Rejected.** Three independent owners. One participant could then take seven eighths of a limit, which took two before.

**Costs.** A participant can hold 2/128 more of a limit, and use three shares of the threads' time.

**Tests.** `offline_key_suspends_a_participant_whose_thief_uses_its_whole_share` failed before.
