# Slow responses of faulty peers disabled hedging in catch-up

**Found by** an independent review of the consensus fixes, by a model. No release had this bug.

**Symptom.** A lagging validator reached only faulty peers, which sent valid responses after 9 s. When the partition ended, they stopped voting and answering.
Finality needed the lagging validator, and stalled for 20 to 40 s although all honest peers were connected.

**Cause.** The [fix for slow links](catch-up-on-a-slow-link.md) raised the hedge delay to at least twice the median of the last 15 response times, whoever had supplied them.
At 18 s it exceeded the request timeout, so each silent peer cost 10 s. Untried peers were also assumed to take twice the median, and so ranked behind the faulty ones.

**Fix.** Above its default of 125 ms, the median is limited to a time that the latest responses of more than f connected peers reach, and hence an honest one's.
The common hedge delay is at most 2.5 s again, because one slow honest peer would lift that limit. The longer delay that a slow link needs applies only to a hedge to a peer that was slow itself.

**Cost.** On a slow link, the delay adapts only after f + 1 peers have answered. In the simulator, with 19 validators on 10 Mbit/s, 11.8 MB of blocks took
12.8 s and 14.5 MB before, and take 13.2 s and 14.4 MB now. On 5 Mbit/s, 22.5 s and 12.7 MB became 26.6 s and 14.9 MB (one run each).

**Limits.** Slow responses of any peer still shrink the window, to no less than 2. Each quick response enlarges it by one.

**Tests.** `slow_responses_of_f_peers_do_not_delay_requests_to_others` (4.5 s before, 0.9 s now) and `slow_responses_of_more_than_f_peers_do_not_disable_hedging` (14.4 s, 0.6 s).
