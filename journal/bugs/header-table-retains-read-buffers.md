# Idle HTTP/2 connections retain memory beyond the limit

**Found by** an independent test of the API and the client, by a model.

**Symptom.** A participant fills the header tables of 700 HTTP/2 connections. They retain 1.4 GB, beyond `max_memory_bytes`, so it can exhaust a node's memory.

**Cause.** h2 0.4.21 stores `:path`, `:authority`, `:scheme` and `:protocol` as slices of its read buffer or its Huffman buffer (`hpack/decoder.rs`, `take`), and copies only other fields. So each of 110 entries can retain a buffer, which no budget counted.

**Failed attempt.** A scanner found those entries in the input, and charged the connection for their buffers. It kept the 700 connections to 32 MB. An independent test, by a model, found two faults, and it was undone:

- A HEADERS frame whose stream depends on itself is reset without being decoded. The scanner counted its fields as evictions, so 665 connections retained 1.3 GB again.
- It overcharged ordinary clients. Of 40 connections that alternated a batch of 9 kB and a read, 11 were closed although the node had grown by 10 MB.

A second model of h2's decoder can always differ from it. The fix belongs in h2, which should copy these fields too.

**Rejected.** A smaller `SETTINGS_HEADER_TABLE_SIZE` binds only honest clients: h2 checks it only if the client announces a new size. A fixed charge for the worst case would be over 10 MB per connection.

**Expected failure.** `header_tables_stay_within_the_memory_bound`.
