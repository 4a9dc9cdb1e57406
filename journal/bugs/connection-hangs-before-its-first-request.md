# A stalled handshake or a SOCKS proxy failed reads at their timeout

**Found by** independent tests of the clients and of proxies, by a model.

**A stalled handshake.** A balancer accepted one connection and never forwarded it. The read failed after 15 s without a second attempt, because the timeout covered only TCP,
and keepalives start after the handshake. The tunnel and TLS now share a timeout of 10 s with it. A shorter one would add connections on a host that is short of CPU time.

**A SOCKS URL** passed the library's strict parser, although the connector cannot use it. An endpoint that needs such a proxy is now unusable, and the error at the timeout names the cause.
The first fix refused the variable itself. An independent test, by a model, showed that this stopped hosts whose `NO_PROXY` covers every endpoint.

**Tests.** `closes_a_connection_whose_handshake_stalls`, `socks_proxy_is_refused_only_for_the_addresses_that_need_it`.
