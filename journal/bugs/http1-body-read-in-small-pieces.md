# A batch over HTTP/1.1 timed out while other clients were reading

**Found by** a developer, a model, while it measured a change to the API's read credit. Release 0.3.0 has the same defect.

**Symptom.** 128 clients kept the API's thread busy with plain reads. Another client's batch of 81 KB then got `request_timeout` after 10 s. Of 600 requests with a body of 1,000 bytes,
on 40 new connections per second, none was answered within 5 s. The SDKs use HTTP/2, whose library reads all available input at once.

**Cause.** Each read was limited to 256 bytes, and the library passes on one piece of an HTTP/1.1 body per round of the runtime. The time between two pieces also counted against the
turn's limit of 1 ms, so each piece used a whole turn of its client.

**Fix.** After a valid token, the bytes that `Content-Length` announces are read in pieces as large as the credit, and the time between them is not counted. The batch then took 0.42 and 0.55 s,
and in two runs all 600 requests were answered within 0.2 s.

**A regression,** found by an independent review of that fix, by a model. With one byte per TLS record, such a piece decrypted thousands of records at once, and 400 connections delayed other clients by up to 3.4 s.
A piece is now joined from reads of 256 bytes, and 1 ms within those reads ends the turn: `slow_read_of_a_body_ends_the_turn`. In one run on a busy machine, the delay was then at most 0.5 s,
against 0.13 s before both changes, and the batch of 81 KB took 0.4 s.

**Costs.** A flood of uploads by one participant delayed another one by at most 0.09 s, against 0.06 s before. The validator's peak memory in such floods rose by 13 to 61 MB.

**Chunked bodies** were at first still read in small pieces, because tiny chunks are costly to parse. HAProxy forwards an open batch stream in that form, so they are now read like any body,
and each chunk costs 128 bytes of credit after the fact: `chunked_http1_body_takes_few_rounds_of_the_runtime` and `small_chunks_of_a_body_use_the_credit`.
One turn can thus parse 2,700 tiny chunks, after which the connection waits for 21 turns. A flood of them was not measured.

**Tests.** `http1_body_takes_few_rounds_of_the_runtime`, which counts 4,119 polls without the fix, and `body_gets_its_whole_credit_but_no_more_while_other_tasks_run`.
