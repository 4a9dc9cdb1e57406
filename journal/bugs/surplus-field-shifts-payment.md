# A surplus field paid another payee another amount

**Found** by an independent test of payment files, by a model. Under
`payer;description;payee;amount_EUR;note`, the row `0;Invoices 217; 218;157;2500,00;` paid 157.00 to account 218.

**Cause.** Surplus fields were accepted if they were empty. The two checks for shifted fields each covered one layout.

**Fix.** `payment_file/field_counts.rs` tries every shift of the columns after each text column, in both directions.
A row that is then also a payment is refused, unless the field counts of the whole file exclude that shift. Refusing
every surplus field was rejected, because some exports end each row, but not the header, with a delimiter.

The cost is that a file with rows of unequal length and numbers in an ignored column can now be refused. An independent test
of this fix then split a value in an export that omits trailing empty fields, so that the row had exactly the header's count.
Such a row is now refused if the shift leaves a decimal amount in a note or reference, or a space before only one number.
Without either, and without a shorter row, it cannot be told from a correct row.

**Tests.** `refuses_a_row_whose_field_count_allows_another_payment`, and
`an_export_without_quotes_is_refused_or_read_as_intended`, which generates 10,000 layouts.
