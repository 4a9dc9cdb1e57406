# A file that was still being written was paid in part

**Found by** a review of the documented limits, by a model.

**Symptom.** A run paid the rows that it had read, and exited with 0. Without references, the complete file was then refused.

**Fix.** A run compares the file's size and modification time again before it commits its instruction.

**Limit.** A file that ends between two rows and does not grow during that time has the bytes of a complete, shorter file, so only a total or an `--expect` option can reveal it.

**Test.** `refuses_a_file_that_grows_after_it_was_read`
