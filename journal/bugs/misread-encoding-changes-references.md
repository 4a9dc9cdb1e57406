# A misread encoding changed references and IDs

**Found.** An independent test of payment files, by a model. A UTF-8 export under a windows-1252 mapping paid an invoice again. A message in ISO-8859-1 got garbled IDs in its report.

**Cause.** Neither a single-byte decoding nor the lossy one of XML could fail.

**Fix.** A non-ASCII reference, part or run ID is refused if the file, or its row, is also valid UTF-8 in the legacy encoding. That covers concatenated files, and text that a spreadsheet has garbled and saved.
XML is decoded as declared, without replacement. A legacy declaration on valid UTF-8 is refused, because honoring it would change a `MsgId` that was read as UTF-8 before.
Two legacy encodings cannot be told apart.

**Tests.** `refuses_an_identifier_that_was_decoded_with_another_encoding`, `text_has_the_declared_encoding_or_is_refused`.
