# Connecting 601 validators

## Problem

With 601 validators on 76 machines, finality took 0.5 to 2 s and clients never drained their
backlog. On 14 to 18 machines the validators barely connected; 301 validators showed the same on one
to six machines. One such machine had counted 1.6 million connects, 1.9 million SYN retransmissions
and 790,000 SYN cookies.

Each side repeats an unanswered connect every 400 ms, which is what heals a partition within a second.
With 600 peers and eight validators per machine, that is 12,000 connects per second in each direction.
Once the delay exceeded the connect timeout, the retries sustained themselves.

## Change

Above 160 peers, the connect interval and timeouts grow in proportion, and first dials are spread over
a period. Smaller networks are unaffected. A global limit on dials was rejected without a measurement:
dead peers with low IDs would use all of it.

In one run afterwards, all 601 validators finalized blocks, and three machines instead of 14 were
poorly connected. Finality did not improve.
The tunnel process of a sampled machine used a whole core, and the floor on the same 76 machines had a
finality p50 of 3.2 s, so that setup cannot carry the votes.

## One machine per validator

The next guess was that 601 machines of one core would remove that limit. The mesh formed within about
9 s, but empty blocks took 0.6 to 1.3 s to finalize, and loaded ones 0.8 to 2.8 s. Two machines had
unresponsive links afterwards. Neither a profile nor the floor was recorded there. Repair is a suspect:
its 100 ms grace period is short against these delays, and one certificate is 267 KB.

## Three validators per machine

The suspicion of repair was wrong. The same code on 201 machines of three cores sent no repair request
at the median validator, and met the target:

| Setup | Floor finality, ms | Finality, ms | p99, ms | CPU per block, ms |
|---|---|---|---|---|
| `343a1a2`, no added delay, one run | 200 | 245 | 791 | 46.8 |
| `343a1a2`, WAN, one run | 258 | 286 | 917 | 44.1 |
| `efebe6e`, WAN, other machines | 257, 257, 256 | 262, 267, 269 | 763, 755, 773 | 35.7, 36.2, 35.4 |

In a profile of the first run, the tunnel and its kernel workers used 41% of a machine, and the
validators 23%. Above 256 machines, that emulated network delays packets to peers without recent
traffic. This may explain the run on 601 machines, which was not repeated.
