# A stalled handshake or a SOCKS proxy failed reads at their timeout

**Found by** independent tests of the clients and of proxies, by a model.

**A stalled handshake.** A balancer accepted one connection and never forwarded it. The read failed after 15 s without a second attempt, because the timeout covered only TCP,
and keepalives start after the handshake. The tunnel and TLS now share a timeout of 10 s with it. A shorter one would add connections on a host that is short of CPU time.

**A SOCKS URL** passed the library's strict parser, although the connector cannot use it. It is now refused when the variable is read.

**Tests.** `closes_a_connection_whose_handshake_stalls`, `proxy_variable_is_used_or_refused_but_never_ignored`.
