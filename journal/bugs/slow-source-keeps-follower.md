# A slow, faulty source keeps its follower

**Found by** an independent test with a faulty member, by a model.

**Symptom.** It sent one block per 700 ms, and repeated the previous one. The follower stopped serving after 23 s, although its second source was current.

**Cause.** `Stream::is_late` excuses a source while anything is queued, and the repeated block stays queued.

**Open.** No fix was tried. Only blocks above the tip should count.

**Expected failure.** `follower_replaces_a_slow_source_that_keeps_a_message_queued`.