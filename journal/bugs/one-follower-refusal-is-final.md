# One follower's refusal stopped payments, although another one worked

**Finder.** An independent test of the clients, by a model.

**Symptom.** A client listed two followers, and the nearer one no longer accepted its token. Every payment failed at once.

**Cause.** A refusal was final once no validator remained to be asked. Followers did not count, so that held while the other one's first health check was open.

**Fix.** A client without validators waits until each endpoint has got the request, or has failed its health check.

Test: `refusal_by_one_follower_is_not_final_while_a_farther_one_is_unchecked`.
