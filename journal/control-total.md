# Control totals, and rows copied from results

## Totals

**Problem.** Release 0.4.0 guessed which rows were totals, from words and from sums ([history](bugs/total-row-paid.md)). It still paid
`0,103,9.00,Carried forward` after 4.00 and 5.00, and refused a correct `Trailer rental`. Both files have the bytes of the opposite case.
A file that was cut between two rows was paid in part, with exit code 0. Mapping its total did not help if the cut followed a section's sum,
because the role `"total"` accepted the sum of a section too.

| Option | Result |
|---|---|
| More rules about labels and sums | Five rounds of rules left four expected failures. Their two modules had 382 lines. |
| Require `--expect-rows` | Detects a cut. It misses an unmapped total, if the author counts the lines of the file. |
| Require the author's total | Detects both, without reading any label. **Chosen.** |

The role `"total"` now matches exactly one row, with the sum of the whole file. `"subtotal"` takes over sections, and proves nothing about the end.
`no_prefix_of_a_file_with_sections_passes_its_control_total` tries every prefix of four layouts.

**Details.**

- "Exactly one row" applies to each pattern. A file with its total both above and below the rows can map both, and each is checked.
- A row with both accounts is a total only if the pattern has all its words. If any match counted, `"Total *"` would refuse every payment to
  `Total Energies`. Release 0.4.0 also accepted a match whose amount equaled the running sum, which is a guess.
- Payments may follow an unmapped `Total` row. Release 0.4.0 refused that, which the control total makes unnecessary.
- `--expect-total` could not be written as `1012.50` for a file with decimal commas, nor as `1250` without a unit. It now tries the file's
  notation and then major units. A wrong reading can only differ from the sum, so it causes a refusal.

**What remains.** A total that a script computes from the file itself proves nothing. Neither does `"total"` on the sums of sections, if the first
file that uses that mapping is already cut after its first section. Any complete file with two sections refuses such a mapping.

## Rows copied from results

**Problem.** A copied row must keep the reference that was sent. A mapping with parts would derive another one from it. Release 0.4.0 recognized
copies by the leading columns `line,status,reason`. It thus refused an ordinary export with those columns, and advised removing
`references_per_payee`, which changed every reference and paid rows again.

| Option | Fault |
|---|---|
| Recognize a copy by the new column `run_tag` | Still a guess from a name. It misses earlier results, and a UUID that is pasted into an export. |
| Write a prefix before the UUID in the results | Breaks programs that read that column. |
| Never combine a UUID with parts | Changes the references of exports with UUIDs and parts, and so pays them again. |
| Never combine a UUID of version 8 | The same fault, for exports with such UUIDs. |
| The user declares a copy, and a version 8 UUID with parts is refused | **Chosen.** |

`--from-results` selects the fixed format of results, and takes no mapping. That replaces the adaptation of an export's mapping to its retry.
Under parts, each reference in the results is of version 8, so the refusal covers every pasted one. An export with its own UUIDs of that version declares
them with `has_version_8_references`, and keeps the references of release 0.4.0. No path changes a reference silently.

The comparison is limited to the hyphenated form. One in 64 hexadecimal hashes of 32 digits also has that version and variant.

## Measurements

The parser of release 0.4.0 and this one read a million rows and then refused them for `--expect-rows 1`. Both were release builds, run
alternately three times on a loaded machine.

| Rows | CPU time, 0.4.0 | CPU time, now | Peak memory, 0.4.0 | Peak memory, now |
|---|---|---|---|---|
| With a note | 2.6 to 2.8 s | 0.7 to 0.9 s | 143 MiB | 129 MiB |
| With a note, a date and a text reference | 4.9 to 6.0 s | 2.7 to 3.8 s | 262 MiB | 258 MiB |

Both parsers gave the same digest for a file with text, numeric and UUID references, without parts and under three mappings with parts.
