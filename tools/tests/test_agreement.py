"""Agreement of the Python verifier, `saltmarsh verify` and @noble/post-quantum.

tools/check_verifiers.sh runs these tests and sets the two environment variables that they need.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from test_verify_proof import (
    VECTOR_DIRECTORY,
    VECTORS,
    build_arguments,
    list_requirements,
    run_verifier,
    verifier,
)

PROGRAM = os.environ.get("SALTMARSH_PROGRAM")
NOBLE_SCRIPT = os.environ.get("SALTMARSH_NOBLE_SCRIPT")
COMPARED_KEYS = ("certified_height", "certified_digest", "blocks", "receipts", "balances")
TIMEOUT_S = 300


@unittest.skipUnless(PROGRAM and NOBLE_SCRIPT, "run tools/check_verifiers.sh")
class AgreementTests(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = directory.name

    def run_process(self, command, expected_status=0):
        result = subprocess.run(
            command, cwd=self.directory, capture_output=True, text=True, timeout=TIMEOUT_S
        )
        self.assertEqual(result.returncode, expected_status, f"{command}: {result.stderr}")
        return result.stdout

    def run_program(self, arguments):
        return self.run_process([PROGRAM, *arguments.split()])

    def verify_with_both(self, arguments):
        options = [] if "--require-settled" in arguments else ["--allow-rejected"]
        commands = ([PROGRAM, "verify", *options], [sys.executable, verifier.__file__, *options])
        rust_report, python_report = (
            json.loads(self.run_process([*command, *arguments, "--json"])) for command in commands
        )
        for receipt in rust_report.get("receipts", []):
            receipt.pop("operation", None)
            if receipt["transfer"]:
                receipt["transfer"].setdefault("reference", None)
        for key in ("validator",) if "validator" in python_report else COMPARED_KEYS:
            self.assertEqual(rust_report[key], python_report[key], key)
        self.assertEqual(rust_report.get("range"), python_report.get("range"))
        return python_report

    def assert_equal_statuses(self, arguments):
        command = [PROGRAM, "verify", *arguments]
        status = subprocess.run(command, capture_output=True, timeout=TIMEOUT_S).returncode
        self.assertEqual(status, run_verifier(arguments)[0], arguments)
        return status

    @contextlib.contextmanager
    def run_devnet(self, *extra_options):
        options = ["--block-interval-ms", "50", "--checkpoint-interval-blocks", "8", *extra_options]
        with subprocess.Popen(
            [PROGRAM, "devnet", *options], cwd=self.directory, stdout=subprocess.PIPE, text=True
        ) as process:
            try:
                self.assertTrue(any("is ready" in line for line in process.stdout))
                yield
            finally:
                process.terminate()
                process.wait()

    def migrate_to_ml_dsa(self):
        """Change the running network's scheme, and return the last height of epoch 0."""
        self.run_program("export validators")
        keys = [f"--administration-key devnet/administration/{index}.key" for index in range(4)]
        for index, key in enumerate(keys):
            config = f"--config devnet/validators/{index}/node.toml"
            self.run_program(f"validator request replace --scheme ml-dsa-44 {config}")
            self.run_program(f"validator sign request.json {key} --output {index}.json")
        descriptors = "0.json 1.json 2.json 3.json"
        self.run_program(f"governance propose --scheme ml-dsa-44 --replace {descriptors}")
        for key in keys[:3]:
            self.run_program(f"governance approve proposal.json {key}")
        files = "proposal.json approval-0.json approval-1.json approval-2.json"
        return json.loads(self.run_program(f"governance submit {files} --json"))["height"]

    def test_verifiers_agree_on_every_vector(self):
        for vector in VECTORS:
            with self.subTest(vector["name"]):
                if "error" in vector:
                    self.run_process([PROGRAM, "verify", *build_arguments(vector)], 1)
                else:
                    self.verify_with_both(build_arguments(vector))
                    self.assert_equal_statuses(build_arguments(vector))
        for arguments, expected_status in list_requirements():
            self.assertEqual(self.assert_equal_statuses(arguments), expected_status, arguments)

    def test_verifiers_agree_on_malformed_trust_anchors(self):
        anchors = {
            next(iter(vector["anchor"].items())): vector["file"]
            for vector in VECTORS
            if "expected" in vector and len(vector["anchor"]) == 1
        }
        path = Path(self.directory, "anchor.json")
        for (option, anchor_file), proof_file in anchors.items():
            document = json.loads((VECTOR_DIRECTORY / anchor_file).read_text())
            optional_keys = ("authority", "authority_key", "protocol", "protocol_version", "digest")
            variants = [{**document, key: None} for key in (*optional_keys, "network_id")]
            variants += [list(document.values()), document]
            for key, value in document.items():
                if isinstance(value, dict):
                    variants.append({**document, key: list(value.values())})
                elif isinstance(value, list):
                    variants.append({**document, key: [list(item.values()) for item in value]})
            negative_zero = json.dumps(document).replace('"id": 0', '"id": -0')
            statuses = set()
            for index, text in enumerate([*map(json.dumps, variants), negative_zero]):
                path.write_text(text)
                with self.subTest(anchor_file, index=index):
                    arguments = [str(VECTOR_DIRECTORY / proof_file), f"--{option}", str(path)]
                    statuses.add(self.assert_equal_statuses([*arguments, "--allow-rejected"]))
            self.assertEqual(statuses, {0, 1})

    def test_verifiers_derive_the_same_reference_from_text(self):
        uuid_text = "8a562c67-ca16-48ba-b074-65581be6f001"
        spellings = {
            "000" + "12345678" * 4: ["12345678" * 4],
            "008\x1f01": ["8\x1f1"],
            "007": ["7.0", " 7 "],
            "M\u00fcller-1": ["Mu\u0308ller-1"],
            uuid_text: [f"{{{uuid_text.upper()}}}", uuid_text.replace("-", "")],
            uuid_text.replace("-", "", 1): [],
        }
        proof_file = str(Path(self.directory, "proof.bin"))
        arguments = [proof_file, "--genesis", str(Path(self.directory, "devnet/genesis.json"))]
        with self.run_devnet():
            for reference, other_spellings in spellings.items():
                command = "transfer --from 0 --to 9 --amount 7 --proof proof.bin --reference"
                self.run_process([PROGRAM, *command.split(), reference])
                for text in [*spellings, *other_spellings]:
                    status = self.assert_equal_statuses([*arguments, "--expect-reference", text])
                    self.assertEqual(status, 0 if text in (reference, *other_spellings) else 3)

    def test_noble_agrees_on_the_signatures_of_the_vectors(self):
        vectors = [
            vector
            for vector in VECTORS
            if "validators" in vector["anchor"]
            and vector["file"].endswith(".proof")
            and vector.get("error") in (None, "invalid_signature")
        ]
        self.assertEqual({"error" in vector for vector in vectors}, {False, True})
        for vector in vectors:
            files = [vector["file"], vector["anchor"]["validators"]]
            command = ["node", NOBLE_SCRIPT, *(VECTOR_DIRECTORY / file for file in files)]
            self.run_process(command, expected_status=int("error" in vector))

    def test_all_accept_the_proof_of_a_fresh_demo(self):
        self.run_program("demo --output-directory .")
        self.verify_with_both(["proof.bin", "--validators", "validators.json", "--require-settled"])
        self.run_process(["node", NOBLE_SCRIPT, "proof.bin", "validators.json"])

    def test_all_accept_fresh_proofs_across_a_scheme_change(self):
        with self.run_devnet():
            output = self.run_program("transfer --from 0 --to 9 --amount 7 --proof old.bin --json")
            batch_id = json.loads(output)["batch_id"]
            min_height = f"--min-height {self.migrate_to_ml_dsa() + 16} --timeout-s 120"
            self.run_program(f"export chain {min_height}")
            self.run_program(f"export validators {min_height}")
            anchor = ["--genesis", "devnet/genesis.json", "--chain", "chain.bin"]
            old = self.verify_with_both(["old.bin", *anchor])
            claims = f"--batch 0:{batch_id} --balance 9 --block {old['certified_height']}"
            self.run_program(f"proof bundle {claims} {min_height} --output new.bin")
        new = self.verify_with_both(["new.bin", *anchor])
        self.assertEqual((old["certified_epoch"], new["certified_epoch"]), (0, 1))
        self.assertEqual(new["receipts"], old["receipts"])
        pin = f"{new['certified_height']}:{new['certified_digest']}"
        self.verify_with_both(["old.bin", *anchor, "--pin", pin, "--link", "new.bin"])
        output = self.run_process(["node", NOBLE_SCRIPT, "new.bin", "validators.json"])
        self.assertIn("ml-dsa-44", output)

    def test_verifiers_agree_on_range_proofs(self):
        with self.run_devnet():
            payment = "transfer --from 0 --amount 7 --json --to"
            payments = [json.loads(self.run_program(f"{payment} {to}")) for to in (250, 0, 1)]
            first, _, last = (payment["height"] for payment in payments)
            self.run_program(f"proof block {last} --min-height {last + 32} --timeout-s 120")
            for name, subject in {
                "feed": f"feed 0 --to-height {last}",
                "statement": f"statement 0 --to-height {last}",
                "balance": f"statement 0 --from-height {first + 1} --to-height {first}",
            }.items():
                self.run_program(f"proof {subject} --output {name}.bin")
        anchor = ["--genesis", str(Path(self.directory, "devnet/genesis.json"))]
        for name, receipt_count in (("feed", 3), ("statement", 3), ("balance", 0)):
            path = Path(self.directory, f"{name}.bin")
            report = self.verify_with_both([str(path), *anchor])
            self.assertEqual(len(report["receipts"]), receipt_count)
            data = path.read_bytes()
            for offset in range(len(data) - 1, len(data) - 700, -11):
                path.write_bytes(data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :])
                self.assert_equal_statuses([str(path), *anchor])
            path.write_bytes(data)
        # The range covers the validity of the first batch ID, but not that of the executed one.
        feed = [str(Path(self.directory, "feed.bin")), *anchor, "--expect-expired"]
        old_id = "00000000-0001-7000-8000-000000000000"
        for key, status in (
            (f"0:{old_id}", 0),
            (f"1:{old_id}", 3),
            (f"0:{payments[0]['batch_id']}", 3),
        ):
            self.assertEqual(self.assert_equal_statuses([*feed, key]), status)

    def test_verifiers_agree_on_protocol_version_5(self):
        Path(self.directory, "message.xml").write_text("<Document/>")
        Path(self.directory, "other.xml").write_text("<Document/>\n")
        salt = "5a" * 32
        payment = "transfer --from 0 --to 250 --amount 7 --message message.xml --json"
        with self.run_devnet("--profile", "high-throughput"):
            options = "--reference A --original-reference B --deadline-in-s 600"
            output = self.run_program(f"{payment} {options} --link 0:251:1:C --proof derived.bin")
            self.run_program(f"{payment} --message-salt {salt} --proof salted.bin")
            closure = json.loads(self.run_program("account set-status 9 closed --json"))
            min_height = f"--min-height {closure['height'] + 16} --timeout-s 120"
            batches = f"--batch 0:{json.loads(output)['batch_id']} --batch 0:{closure['batch_id']}"
            self.run_program(f"proof bundle {batches} --balance 9 {min_height} --output bundle.bin")
            for limit in (4000, 5000):
                self.run_program("export validators")
                change = f"--parameter max_block_transfers={limit}"
                self.run_program(f"governance propose {change} --output {limit}.json")
                for index in range(3):
                    key = f"--administration-key devnet/administration/{index}.key"
                    self.run_program(
                        f"governance approve {limit}.json {key} --output {limit}-{index}.json"
                    )
                files = " ".join(f"{limit}{suffix}.json" for suffix in ("", "-0", "-1", "-2"))
                height = json.loads(self.run_program(f"governance submit {files} --json"))["height"]
            self.run_program(f"export chain --min-height {height + 1}")
            self.run_program(f"export validators --min-height {height + 1}")
            self.run_program("transfer --from 0 --to 1 --amount 1 --proof last.bin")
        anchor = ["--genesis", "devnet/genesis.json"]
        report = self.verify_with_both(["bundle.bin", *anchor])
        transfer = report["receipts"][0]["transfer"]
        self.assertTrue(transfer["is_linked"] and transfer["original_reference"])
        self.assertEqual(report["balances"][0]["status"], "closed")
        self.verify_with_both(["last.bin", *anchor, "--chain", "chain.bin"])
        self.verify_with_both(["last.bin", "--validators", "validators.json"])
        for arguments, expected_status in [
            ("derived.bin --message message.xml --expect-original-reference B", 0),
            ("derived.bin --message message.xml --expect-original-reference A", 3),
            ("derived.bin --message other.xml", 3),
            ("derived.bin --message missing.xml", 1),
            ("salted.bin --message message.xml", 3),
            (f"salted.bin --message message.xml --message-salt {salt}", 0),
            (f"salted.bin --message other.xml --message-salt {salt}", 3),
        ]:
            for command in ([PROGRAM, "verify"], [sys.executable, verifier.__file__]):
                self.run_process([*command, *arguments.split(), *anchor], expected_status)
