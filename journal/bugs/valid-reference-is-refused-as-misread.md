# Valid references were refused as misread UTF-8

**Found.** An independent test of payment files, by a model. `CAFÉ–12` in UTF-8 and `Р–15` in windows-1251 were refused. Release 0.5.0 paid them.

**Cause.** In a legacy encoding, a capital letter and a typographic dash or apostrophe form a valid UTF-8 sequence, which the [check of encodings](misread-encoding-changes-references.md) took as proof.

**Fix.** Such pairs are accepted if they spell only rare characters, as `CAFɖ12` does. A pair with `–` or `№` that spells a Cyrillic letter is accepted if the rest of its row is not UTF-8.

**Limit.** The bytes cannot decide every case. `Р–15` in an otherwise ASCII row is refused, and a misread `Ж15` beside valid windows-1251 text is accepted.

**Test.** `accepts_a_letter_before_typographic_punctuation`.
