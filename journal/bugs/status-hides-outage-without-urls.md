# `status` shows nothing during an outage if the configuration has no URLs

**Found by** an independent test of reversals in the SDK, by a model.

**Symptom.** With three of four validators down, `status --all` and `status --validator` showed only that the token was not sent.

**Cause.** A participant's token needs f + 1 validators that confirm the address. A previous address would get it otherwise.

**Fix.** The token stays withheld. The command reads the public readiness instead, and names it with the height and the reason. The exit code is 1, and the details need `url` or `operator.token`.

**Test.** `participant_without_urls_sees_the_readiness_of_the_last_running_validator`.
