# One address kept every new client from connecting

**Found by** an independent test of the promises, by a model.

**Symptom.** One participant sent costly requests on four connections per validator, and opened and reset TCP connections in a loop. Every transfer of a new
client at another address failed after its timeout of 15 s, and so did a suspension with an offline key.

**Cause.** The API accepted one connection per round of its runtime, so that the handshakes of a mass reconnection leave the thread to open connections.
A busy client makes a round last a millisecond or more. The kernel's listen queue is one FIFO for all addresses, so it stayed full, and every limit per address came after it.

**Fix.** A thread drains the kernel's queue into one with a turn per address. When that is full, the address with the most entries loses its newest one.
Connections that were reset use no turn. The runtime admits connections one at a time, between other tasks. In the same scenario, three transfers took 0.4 s each.

Admitting connections on the new thread was not built: a burst would evict unauthenticated connections before their handshakes, and evicted ones would hold
their descriptors until the runtime ran them.

The first version kept connections that their clients had closed normally. Four HTTP/1.1 floods from the victim's own address filled the queue with those, and most of its
requests were reset, where they had taken about 1 s before. Above half of the capacity, closed connections are now dropped from the front of the queue.

A fair queue alone was not enough. Under HTTP/2 floods with 300 requests per connection, a client at another address still waited 2 to 5 s or timed out. The admission loop ran in
`block_on`, which polls its future after a fixed number of tasks, not after a round, so new connections added tasks faster than they ran. As a spawned task, it yields to the whole
run queue. That client's slowest request then took 0.53 s in five such floods, and 4.8 s if it shared the flood's address. Each figure is one run on a loaded machine.

That change was undone. An independent test, by a model, saturated the API with plain reads of 128 clients: it then admitted about 10 connections per second, and 442 of 600 new ones
timed out, against none before. The same test found that a low `RLIMIT_NOFILE` left a queue of 64, which closed up to 178 of 250 simultaneous connections on an idle validator.
A queue that is smaller than the kernel's now stops accepting while it is full.

**Costs.** One thread, which a flood can keep busy. 72 more descriptors are reserved, and up to 4,096 are used if the limit allows. Beyond the queue, a connection is closed,
where the kernel dropped its SYN. Clients that share an address with a flood share its turns, since nothing identifies them before the handshake.

**Tests.** `connection_flood_of_one_address_does_not_delay_another_address`, `addresses_alternate_and_the_longest_queue_overflows` and
`address_that_reconnects_after_each_turn_does_not_starve_a_queued_one`. All fail if the queue is one FIFO.
`closed_connections_do_not_displace_a_live_one_of_the_same_address` covers closed connections.
`busy_runtime_receives_several_connections_per_round` and `burst_waits_in_the_listen_queue_while_a_small_queue_is_full` cover the two regressions.
`connection_flood_does_not_delay_another_client_of_the_same_address` and `tasks_of_one_connection_run_before_the_next_one_is_received` are expected to fail.

**Open.** The HTTP/2 floods above delay other clients' new connections. Even with the undone change, one of 15 kinds of flood delayed a client at another address: batch proofs on many HTTP/2 connections with a window of 0. Its requests took up to 4.3 s, and one timed out
after 5 s. That is one run on a loaded machine.

The proofs are not the cause: unread `GET /v1/supply` requests delayed that client as much, and 20 connections with 300 unread proofs each delayed no request beyond 0.2 s.
Each new connection has a credit of 16 KiB that needs no turn of its owner, so a participant that keeps connecting gets that many turns per round.
`new_connections_of_one_owner_share_its_turns` is expected to fail.

**Not kept.** A trial ended that credit at the first valid token, which passes that test. In two runs each, the slowest health check of a client at another address fell from up to 2 s to 0.04 s. Its slowest
payment took 0.1 s beside the flood of `/v1/supply`, but still 3 s beside that of proofs, which is not traced. By analysis, a participant that connects for each payment would then get one payment per round,
about 10 per second on a saturated API. That is the regression of the undone change above.
