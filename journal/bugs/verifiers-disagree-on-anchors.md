# The verifiers disagreed on malformed trust anchors

**Found** by an independent test of the verifiers, by a model. `saltmarsh verify` accepted an array in place of an object, and
`"authority": null`. `verify_proof.py` accepted `-0`.

**Cause.** Serde's derived structures accept sequences and `null` for optional keys, and Python reads `-0` as 0.

**Fix.** `read_trust_anchor` compares the document's keys and types with those of its canonical form. The Python
parser refuses signs.

**Tests.** `test_verifiers_agree_on_malformed_trust_anchors`.
