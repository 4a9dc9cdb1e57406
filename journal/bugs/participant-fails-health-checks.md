# One participant made a validator close every health check

**Found by** an independent test of the promises, by a model.

**Symptom.** A participant filled the request memory with responses that it did not accept. 60 of 60 requests without a token then got a closed connection.

**Cause.** At the memory limit, anonymous connections were always evicted first, so a probe of 9 KiB evicted itself while one participant held all the rest.

**Fix.** Anonymous connections go first only while they hold more than 1/128 of the limit. That alone would let the participant fill this share with requests
smaller than a probe, so the anonymous address with the most bytes loses its oldest connection, not its largest. Removing the preference was not built:
a client without a token could then evict any participant that uses more than half of the limit.

**Tests.** `participant_at_the_memory_limit_does_not_exclude_anonymous_requests` and
`small_anonymous_requests_at_the_memory_limit_do_not_exclude_a_larger_one`.
