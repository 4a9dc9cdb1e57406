# `verify_proof.py` ignored all but the last `--pin`

**Found** by an independent test of the clients and verifiers, by a model. A contradicting pin before a matching one gave exit code 0.

**Cause.** argparse keeps the last value of a repeated option.

**Fix.** A repeated option is a usage error, as in `saltmarsh verify`.

**Tests.** `test_refuses_a_repeated_option`.
