# Reads timed out on silent connections

**Finder.** An independent test of users' reports, by a model.

**Symptom.** After a firewall had lost its state, a read timed out although every validator accepted new connections.

**Cause.** A read does not select an endpoint with an open attempt, and only the keepalive of 20 s ended that.

**Fix.** A request that is 1 s late at a silent server causes a health check. If that replaces the connections, the new one gets the request too.
The first is not cancelled, because a slow server looks the same. Relying on the dispatcher's health checks failed the test: they are not always due.

Test: `a_read_succeeds_after_the_open_connections_have_become_silent`.
