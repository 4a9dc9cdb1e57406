# A moved archive kept a gap, and a reversed chain stayed in it

- **Found by** independent tests of storage and of the operator's procedures, each, by a model.
- **Symptom.** Windows that were uploaded between the copy and the restart never reached the new location. After a restart with data loss, the archive kept the reversed certificates and failed its audit.
- **Cause.** Catalogs were never compared with the archive, and an upload trusted any object of the right size.
- **Fix.** A start compares the unpruned windows with their listings. An upload compares metadata and certificates by content, and trusts the sizes of blocks only under its own last header. Reversed certificates become tombstones. Every replaced object is first copied to `replaced/`.
- **Cost.** After each start, the writer lists every unpruned window and reads its certificates, when it has no other work.
- **First attempt.** An independent review showed that a validator that returned with the reversed chain then replaced the current one. Timestamps then decided which chain is the later one, which [did not suffice](reversed-chain-returns.md).
- **Tests.** `validator_with_a_reversed_chain_changes_no_object_of_the_current_one`, `uploads_the_objects_that_a_new_location_lacks`, `replaces_a_reversed_chain_and_keeps_copies_of_its_objects`.
