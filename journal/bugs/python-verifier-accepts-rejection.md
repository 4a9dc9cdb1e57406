# `verify_proof.py` exited with 0 for a rejected transfer

**Found** by an independent test of the verifiers, by a model. Its text said `REJECTED`, but a caller that checked only the
exit code accepted the proof.

**Cause.** The rule was added only to `saltmarsh verify`. The agreement test passed `--allow-rejected` to that program
alone, and `test_marks_a_rejected_transfer` asserted the wrong code.

**Fix.** The script has the same rule, `--allow-rejected`, and text references in `--expect-reference`.

**Tests.** `test_verifiers_agree_on_every_vector` now compares the default exit codes;
`test_verifiers_derive_the_same_reference_from_text`.
