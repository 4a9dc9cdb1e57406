# Faulty peers with the best ranks stalled catch-up for a time that grew with f

**Found by** an independent review of the consensus fixes, by a model. Release 0.3.0 has the same ranking.

**Symptom.** Faulty peers answered a needed validator fastest, and then fell silent. Finality stalled for about 10 s with 13 validators.

**Cause.** Catch-up asked peers in the order of their earlier failures and response times, which faulty peers control. Each of them cost a hedge delay.
Peers that answered `Busy` just before that delay had the same effect, and kept their ranks.

**Fix.** A failed, refused or overdue request invalidates all earlier results for its kind of data. The next peer is then a random one.

**Failed attempt.** Doing so only for overdue requests left the refusals open.

**Result.** With 31 validators in virtual time, a rejoin took 12.6 s with silent peers and 7.9 s with refusing ones. It now takes 2.3 s and 0.7 s (one run each).
With 151 validators and no snapshot, it takes 4.1 s and 3.3 s.

**Cost.** After a failure, the nearest peers are not preferred until they have answered again. The bound is probabilistic.

**Tests.** `best_ranked_peers_that_fall_silent_are_not_asked_one_after_another` and `best_ranked_peers_cannot_retain_a_request_by_refusing_it_in_turn`.
