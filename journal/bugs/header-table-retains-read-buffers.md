# Idle HTTP/2 connections retain memory beyond the limit

**Found by** an independent test of the API and the client, by a model.

**Symptom.** A participant fills the header tables of 700 HTTP/2 connections. They retain 1.4 GB, beyond `max_memory_bytes`, so it can exhaust a node's memory.

**Cause.** h2 0.4.21 stores `:path`, `:authority`, `:scheme` and `:protocol` as slices of its read buffer or its Huffman buffer (`hpack/decoder.rs`, `take`), and copies only other fields. So each of 110 entries can retain a buffer, which no budget counted.

**Fix.** `header_table.rs` finds those entries in the input, and charges the connection for their buffers. Above the limit, the largest connection of the largest owner closes.
A request's URI is copied, because it is such a slice too.

**Rejected.** A smaller `SETTINGS_HEADER_TABLE_SIZE` binds only honest clients: h2 checks it only if the client announces a new size. A fixed charge for the worst case would be over 10 MB per connection.

**Test.** `header_tables_stay_within_the_memory_bound`. The copy of the URI has none.

**Cost.** Each header byte is scanned once more, and each HTTP/2 request allocates its URI. Neither was measured. A client that indexes paths between large bodies, as Go's does, is charged up to about 8 MB per connection.
