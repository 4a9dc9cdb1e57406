# Shards of failed terms displaced an honest leader's proposals

**Found by** an independent test with one faulty validator, by a model, as a lead from reading. A consensus test confirmed it; it was not run on real processes.

**Cause.** Each sender has a quota of 64 items or more that wait for a block. An equivocating leader can make honest voters send 16 shards per term that never decode, and as many
headers. Without a finalization they stayed for four terms, and a full quota refused the newest item, so honest terms failed too.

**Fix.** When the quota is full, an item of the current or a later term displaces its sender's items of earlier terms. Repair supplies any that were needed.

**Test.** `shards_of_failed_terms_do_not_displace_a_proposal_of_their_sender`.
