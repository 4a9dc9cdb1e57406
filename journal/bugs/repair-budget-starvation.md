# One peer used up the shared repair budget

**Found by** an independent test with one faulty validator, by a model.

**Symptom.** A returning validator needed 10 MB of unfinalized blocks, and the quorum needed its vote. A faulty validator requested a block
of 1.3 MB every 7 ms. Finality did not resume in 120 s.

**Cause.** The shared budget of C4 went to whoever asked first after each refill. A response cost it up to 2 s, but its requester only 1 s.

**Fix.** Refused peers take turns, the one with the least recent use first. A turn charges the shared budget and gives that peer a credit
for its later requests. Ties are broken differently at each validator, so f fresh peers cannot precede an honest one everywhere.

Fairness alone would have halved a rate at which the same repair took 7 s without any competitor. So during a stall, each peer's first copy of a block
costs the shared budget a quarter, and cannot exhaust the peer's own.

**Rejected by reasoning.** A queue of requests sends a requester one copy from every validator that it has tried meanwhile. Reserving the budget until
a refused peer returns lets a faulty peer idle it. Charging peers the full cost still lets f of them take one turn each first: 100 s with 151 validators.

**Failed attempt.** With turns of up to 2 s, flooders accumulated the longest turns, and the honest one of 51 requesters got 29 blocks in 5 s. A turn is now
0.5 s, or one response.

**Cost.** During a stall, a validator sends up to 3 MiB/s of blocks instead of 768 KiB/s, until each requester has each block once.

**Tests.** `quorum_resumes_while_a_peer_keeps_requesting_the_largest_unfinalized_block` in the simulator, and
`f_peers_that_ask_first_do_not_starve_another`. Seeded runs cannot find this bug, because their blocks are too small.
