# A slow follower starves the other followers of its source

**Found by** an independent test of followers, by a model.

**Symptom.** One follower had 20 Mbit/s on a chain of 40 Mbit/s. Another, on loopback, had only 3 of 362 blocks after 40 s.

**Cause.** The pacer writes to its first peer until that queue is empty, and the source keeps refilling it. The shared rate then follows that peer's link.

**Open.** No fix was tried. The pacer must rotate its peers, and measure congestion per connection.

**Expected failure.** `paced_lane_serves_a_peer_while_the_queue_of_another_stays_filled`.