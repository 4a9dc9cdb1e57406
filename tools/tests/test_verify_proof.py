"""Conformance of the independent verifier with the proof and signature test vectors."""

import contextlib
import io
import json
import random
import subprocess
import sys
import unittest
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "tools"))

import verify_proof as verifier  # noqa: E402

VECTOR_DIRECTORY = REPOSITORY / "test-vectors"
SIGNATURE_DIRECTORY = REPOSITORY / "crates/saltmarsh-crypto/tests/data"


def load_vectors(prefix):
    """Return the vectors of one manifest, with paths relative to `VECTOR_DIRECTORY`."""
    vectors = json.loads((VECTOR_DIRECTORY / f"{prefix}manifest.json").read_text())["vectors"]
    for vector in vectors:
        vector["file"] = prefix + vector["file"]
        if "restarts" in vector:
            vector["restarts"] = prefix + vector["restarts"]
        vector["links"] = [prefix + link for link in vector.get("links", [])]
        for name in vector["anchor"].keys() - {"network_id"}:
            vector["anchor"][name] = prefix + vector["anchor"][name]
    return vectors


PREFIXES = ("", "version-2/", "version-3/", "version-5/", "falcon-1024/", "authority/", "restarts/")
VECTORS = [vector for prefix in PREFIXES for vector in load_vectors(prefix)]


def list_requirements():
    """Return the arguments and the exit status of each vector of an expiry, a hold or a message."""
    directory = VECTOR_DIRECTORY / "version-5"
    manifest = json.loads((directory / "manifest.json").read_text())
    cases = []
    for vector in manifest["expiries"] + manifest["messages"]:
        arguments = [directory / vector["file"], "--validators", directory / vector["validators"]]
        if "batch" in vector:
            arguments += ["--expect-expired", "{participant}:{id}".format(**vector["batch"])]
        else:
            arguments += ["--message", directory / vector["message"]]
            arguments += ["--message-salt", vector["salt"]] if vector["salt"] else []
        is_met = vector.get("is_expired") or vector.get("is_bound")
        cases.append((list(map(str, arguments)), 0 if is_met else verifier.EXIT_NOT_SETTLED))
    for vector in VECTORS:
        for hold in vector.get("expected", {}).get("range", {}).get("holds", []):
            arguments = [*build_arguments(vector), "--expect-expired-hold", hold["hold_cursor"]]
            is_met = hold["result"] == "expired"
            cases.append((arguments, 0 if is_met else verifier.EXIT_NOT_SETTLED))
    return cases


# An invalid vector must fail the check that it was built for, not an unrelated one.
ERROR_PATTERNS = {
    "entries_mismatch": "entries_root",
    "head_mismatch": "heads_root|neighbors",
    "header_mismatch": "votes are for",
    "history_mismatch": "history",
    "incomplete_range": "may omit or repeat",
    "invalid_evidence": "votes differ|do not conflict|signature of",
    "invalid_signature": "signature of",
    "invalid_transition": r"transition \d",
    "malformed_claim": "claim|certified_height|receipt indexes",
    "malformed_file": "truncated|trailing|outside|varint|bitmap|start with|chain has version"
    "|does not follow|linked|a hold lacks|rejection_reason|content kind",
    "malformed_json": "has the hash",
    "malformed_range": "of another|no such start|lacks its entry|do not follow|more than one claim"
    "|does not continue|no page|heads_root",
    "missing_link": "no link",
    "outside_epoch": "outside epoch",
    "pin_conflict": "conflicts with the pin",
    "receipts_mismatch": "receipt",
    "retired_signers": "do not descend",
    "reversed": "has reversed",
    "state_mismatch": "account",
    "unknown_epoch": "no validator set for epoch",
    "unknown_signer": "signer index .* not below",
    "wrong_network": "network ID",
    "wrong_scheme": "certificate scheme",
    "wrong_signer_count": "signer count",
    "wrong_validator_set": "names the set",
    "wrong_vote_epoch": "vote epoch",
    "wrong_vote_kind": "vote kind",
}


def build_arguments(vector):
    arguments = [str(VECTOR_DIRECTORY / vector["file"])]
    for name, value in vector["anchor"].items():
        is_hash = name == "network_id"
        arguments += ["--network-id", value] if is_hash else [f"--{name}", VECTOR_DIRECTORY / value]
    if "pin" in vector:
        arguments += ["--pin", vector["pin"]]
    if "restarts" in vector:
        arguments += ["--restarts", VECTOR_DIRECTORY / vector["restarts"]]
    for link in vector["links"]:
        arguments += ["--link", VECTOR_DIRECTORY / link]
    return [str(argument) for argument in arguments]


def get_expected_status(vector):
    receipts = vector["expected"].get("receipts", [])
    results = {(receipt["outcome"], bool(receipt["transfer"])) for receipt in receipts}
    return 0 if results == {("settled", True)} else verifier.EXIT_NOT_SETTLED


def find_vector(name):
    return next(vector for vector in VECTORS if vector["name"] == name)


def run_verifier(arguments):
    output, errors = io.StringIO(), io.StringIO()
    with contextlib.redirect_stdout(output), contextlib.redirect_stderr(errors):
        status = verifier.main(arguments)
    return status, output.getvalue(), errors.getvalue()


class VectorTests(unittest.TestCase):
    def test_reports_expected_values_of_valid_vectors(self):
        vectors = [vector for vector in VECTORS if "expected" in vector]
        self.assertGreaterEqual(len(vectors), 40)
        for vector in vectors:
            with self.subTest(vector["name"]):
                arguments = [*build_arguments(vector), "--json", "--require-settled"]
                status, output, errors = run_verifier(arguments)
                self.assertEqual(status, get_expected_status(vector), errors)
                report, expected = json.loads(output), vector["expected"]
                self.assertEqual({key: report[key] for key in expected}, expected)
                outcomes = {receipt["outcome"] for receipt in expected.get("receipts", [])}
                pattern = "^HELD, NOT PAID" if "held" in outcomes else "^VERIFIED"
                pattern = pattern if outcomes <= {"settled", "held"} else "^REJECTED"
                arguments = [*build_arguments(vector), "--allow-rejected"]
                self.assertRegex(run_verifier(arguments)[1], pattern)

    def test_proves_only_the_recorded_expiries_and_messages(self):
        cases = list_requirements()
        self.assertGreaterEqual(len(cases), 21)
        for arguments, expected_status in cases:
            self.assertEqual(run_verifier(arguments)[0], expected_status, arguments)

    def test_accepts_only_the_expected_payment(self):
        reference = "--expect-reference 01010101-0101-0101-0101-010101010101"
        for name, options, expected in [
            ("bundle", f"--expect-payer 0 --expect-payee 19 --expect-amount 100 {reference}", 0),
            ("bundle", "--expect-payee 19 --expect-amount 110", 3),
            ("rejected-transfer", "--expect-payee 16", 3),
            ("transfer-in-ancestor", reference, 3),
            ("validator-change-batch", "--require-settled", 3),
        ]:
            with self.subTest(name=name, options=options):
                status, output, _ = run_verifier(
                    build_arguments(find_vector(name)) + options.split()
                )
                self.assertEqual(status, expected)
                self.assertEqual(output.startswith("NOT ACCEPTED"), expected != 0)

    def test_does_not_count_a_transfer_that_moves_no_funds(self):
        for payee, amount, expected in [(1, "5", True), (1, "0", False), (0, "5", False)]:
            transfer = {"payer": 0, "payee": payee, "amount": amount}
            receipt = {"outcome": "settled", "transfer": transfer}
            self.assertEqual(verifier.is_payment(receipt), expected)

    def test_names_a_retired_set_unless_a_pin_is_given(self):
        for name, expected in [
            ("chain-epoch-0", True),
            ("chain-epoch-3-ml-dsa", False),
            ("pin-after-proof-with-link", False),
        ]:
            _, output, _ = run_verifier(build_arguments(find_vector(name)))
            self.assertEqual("are retired" in output, expected, name)

    def test_refuses_an_endless_file(self):
        status, _, errors = run_verifier(["/dev/zero", *build_arguments(find_vector("bundle"))[1:]])
        self.assertEqual(status, verifier.EXIT_NOT_VERIFIED)
        self.assertIn("exceeds the limit", errors)

    def test_rejects_invalid_vectors_with_expected_reason(self):
        vectors = [vector for vector in VECTORS if "error" in vector]
        self.assertGreaterEqual(len(vectors), 110)
        for vector in vectors:
            with self.subTest(vector["name"]):
                status, output, errors = run_verifier(build_arguments(vector))
                self.assertEqual((status, output), (verifier.EXIT_NOT_VERIFIED, ""))
                _, _, reason = errors.split(": ", 2)
                self.assertRegex(reason, ERROR_PATTERNS[vector["error"]])

    def test_agrees_with_signature_vectors(self):
        for name, scheme in zip(("falcon", "ml-dsa", "falcon-1024"), verifier.SCHEMES, strict=True):
            lines = (SIGNATURE_DIRECTORY / f"{name}-vectors.jsonl").read_text().splitlines()
            vectors = [json.loads(line) for line in lines]
            self.assertEqual({vector["valid"] for vector in vectors}, {False, True})
            for vector in vectors:
                with self.subTest(scheme=name, case=vector["case"]):
                    keys = ("public_key", "message", "signature")
                    inputs = [bytes.fromhex(vector[key]) for key in keys]
                    self.assertEqual(scheme.verify_signature(*inputs), vector["valid"])


class InputTests(unittest.TestCase):
    def test_rejects_every_mutation_of_a_proof(self):
        generator = random.Random(1)
        for name, mutation_count in (("mixed-claims", 1500), ("ml-dsa-batch", 150)):
            vector = find_vector(name)
            anchor = verifier.load_anchor(verifier.parse_arguments(build_arguments(vector)))
            original = (VECTOR_DIRECTORY / vector["file"]).read_bytes()
            for offset in generator.sample(range(len(original)), mutation_count):
                flipped = bytearray(original)
                flipped[offset] ^= 1 << generator.randrange(8)
                for data in (bytes(flipped), original[:offset]):
                    with self.assertRaises(verifier.VerificationError, msg=f"{name} at {offset}"):
                        verifier.verify_proof(data, anchor)

    def test_rejects_malformed_validator_files(self):
        original = (VECTOR_DIRECTORY / "anchors/validators-epoch-0.json").read_text()
        for old, new, reason in [
            ('"epoch": 0', '"epoch": 0, "epoch": 0', "repeated key"),
            ('"epoch": 0', '"epoch": 0, "quorum": 1', "quorum"),
            ('"epoch": 0', '"epoch": false', "epoch is not a u64"),
            ('"epoch": 0', '"epoch": 0.0', "epoch is not a u64"),
            ('"id": 1', '"id": 0', "ascending"),
            ('"validator-1"', '"\\ud800"', "string"),
            ("falcon-512:09", "falcon-512:", "896 bytes, expected 897"),
            ("{", "[" * 100_000, "malformed JSON"),
        ]:
            with self.subTest(reason), self.assertRaisesRegex(verifier.VerificationError, reason):
                verifier.parse_validators_json(original.replace(old, new, 1).encode())

    def test_does_not_ignore_an_empty_pin(self):
        status, _, errors = run_verifier([*build_arguments(find_vector("balance")), "--pin", ""])
        self.assertEqual(status, verifier.EXIT_NOT_VERIFIED)
        self.assertIn("HEIGHT:DIGEST", errors)


class ProcessTests(unittest.TestCase):
    def run_without_site_packages(self, arguments):
        command = [sys.executable, "-I", "-S", verifier.__file__, *arguments]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def test_marks_a_rejected_transfer(self):
        result = self.run_without_site_packages(build_arguments(find_vector("rejected-transfer")))
        self.assertEqual(result.returncode, verifier.EXIT_NOT_SETTLED)
        self.assertIn("REJECTED", result.stdout)
        self.assertNotIn("SETTLED", result.stdout)

    def test_refuses_a_repeated_option(self):
        arguments = build_arguments(find_vector("bundle"))
        for option, values in [("--pin", [f"1:{'0' * 64}"] * 2), ("--expect-payee", ["1", "19"])]:
            options = [f"{option}={value}" for value in values]
            result = self.run_without_site_packages([*arguments, *options])
            self.assertEqual((result.returncode, result.stdout), (2, ""))

    def test_requires_a_trust_anchor(self):
        result = self.run_without_site_packages(build_arguments(find_vector("balance"))[:1])
        self.assertEqual((result.returncode, result.stdout), (2, ""))
