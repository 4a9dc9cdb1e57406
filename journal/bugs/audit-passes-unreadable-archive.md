# The audit passed an unreadable archive

- **Found by** an independent test of storage and a code review, each, by a model.
- **Symptom.** A flipped bit after the headers of a metadata object, or in a certificate's epoch, passed a full audit.
- **Cause.** The writer, the reader and the audit each had their own check. The audit decoded only the headers, skipped the blocks above the last certificate, and ignored an unknown epoch.
- **Fix.** All three use `Metadata::decode` and `Metadata::decode_block`. The audit applies them to every metadata object, and ignores an unknown epoch only after a missing transition.
- **Tests.** `finds_damage_in_every_part_of_an_archive_that_validators_read`.

A later test, by a model, found by reading that a missing window above the last certificate passed, although later windows existed. The audit now reads every height up to the
last described one (`passes_an_archive_whose_last_windows_a_restart_has_reversed`).
