# `find` reported an outage of the only archive as pruned history

**Found by** an independent test of the clients, by a model.

**Symptom.** The error was `history_pruned`, although a later attempt could succeed.

**Cause.** The search of single validators discarded their errors.

**Fix.** It returns `history_unavailable` if one answers so in time. A validator that stays silent still leaves `history_pruned`.

**Tests.** `reports_an_outage_of_the_only_archive`.
