# The SDKs and the program derived different references from one text

**Found.** An independent test of the SDKs, by a model, paid a zero-padded number with 32 significant digits twice. An independent test of the clients, by a model, noted that the Rust SDK accepted empty text
and `NOTPROVIDED`, so that a second equal payment counted as paid.

**Cause.** The program removed the zeros before it tried to parse a UUID, and the SDKs afterwards. Each had its own check for placeholders, or none.

**Fix.** All use the program's order. Either UUID may be on a chain, but the hashed one follows from the other, so the outbox looks up both. Refusing such
text would have refused valid ISO 20022 identifiers. A search finds a payment of an older SDK only by its UUID. Placeholders give the nil UUID.

**Tests.** `a_zero_padded_number_has_one_reference_and_finds_the_payment_of_the_old_sdk`, `refuses_the_reference_of_a_placeholder_text`.
