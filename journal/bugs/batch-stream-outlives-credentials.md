# An open batch stream ignored a replaced CA or token file

**Found by** an independent test from public reports, by a model.

**Symptom.** A client sent 94 further payments to a server that its new `ca_file` no longer covered.

**Cause.** Only a new request read the files, and a busy client appends every batch to one request.

**Fix.** Each batch compares the files' contents with those of the open stream, and closes it after a change. The batches in it still get their answers.

**Tests.** `open_batch_stream_ends_with_its_token_or_ca_file` failed before.
