import gc
import json
from decimal import Decimal
from itertools import islice
from pathlib import Path
from uuid import UUID, uuid4

import pytest

import saltmarsh
from saltmarsh import Batch, Client, Participant, Transfer, verify_proof

INITIAL_BALANCE = 100_000_000


def test_returns_receipts_in_order_across_batches(bank):
    transfers = [Transfer(1, 301, 1)] * 2500
    transfers[1700] = Transfer(1, 301, 2**64 - 1)
    receipts = bank.send_transfers(iter(transfers))
    expected = ["settled"] * 1700 + ["insufficient_funds"] + ["settled"] * 799
    assert [receipt.outcome for receipt in receipts] == expected
    (proven,) = bank.client.get_proof(receipts[1700]).contents.receipts
    assert (proven.transfer, proven.height) == (transfers[1700], receipts[1700].height)
    assert bank.client.get_balance(301) == INITIAL_BALANCE + 2499
    assert bank.send_transfers([]) == []


def test_stored_batch_executes_once(bank, devnet):
    batch = bank.sign_transfers([Transfer(2, 302, 5)])
    assert bank.client.get_batch_status(bank.id, batch.batch_id).status == "unknown"
    execution = bank.client.submit_batch(batch)
    client = Client(devnet / "client.toml")
    assert client.submit_batch(Batch(bytes(batch))) == execution
    assert client.wait_for_batch(bank.id, batch.batch_id).digest == batch.digest
    assert client.get_batch_status(bank.id, batch.batch_id).outcomes == ["settled"]
    with pytest.raises(saltmarsh.ConflictError) as raised:
        client.submit_batch(bank.sign_transfers([Transfer(2, 302, 6)], batch.batch_id))
    assert (raised.value.code, raised.value.batch_id) == ("conflict", batch.batch_id)
    assert client.get_balance(302) == INITIAL_BALANCE + 5
    assert client.get_status().finalized_height >= execution.height


def test_old_batch_id_expires(bank):
    batch_id = UUID(int=saltmarsh.generate_batch_id().int - (3_600_000 << 80))
    with pytest.raises(saltmarsh.ExpiredError):
        bank.client.submit_batch(bank.sign_transfers([Transfer(3, 303, 1)], batch_id))


@pytest.mark.parametrize(
    ("amount", "error_class"),
    [
        (12.5, TypeError),
        (12.0, TypeError),
        (Decimal(12), TypeError),
        ("12", TypeError),
        (True, TypeError),
        (-1, ValueError),
        (2**64, ValueError),
    ],
)
def test_sends_nothing_if_an_amount_is_not_an_integer_in_range(bank, amount, error_class):
    with pytest.raises(error_class, match=r"transfers\[1000\].amount"):
        bank.send_transfers([Transfer(4, 304, 1)] * 1000 + [Transfer(4, 304, amount)])
    assert bank.client.get_balance(304) == INITIAL_BALANCE


def test_verifies_a_proof_only_against_its_own_network(bank, devnet, stopped_devnet):
    transfer = Transfer(5, 305, 7, uuid4())
    receipt = bank.send_transfer(transfer)
    client, genesis_file = bank.client, devnet / "genesis.json"
    client.raise_min_height(48)
    proof = client.get_proof(batches=[(bank.id, receipt.batch_id)], heights=[1], accounts=[999])
    assert proof.contents.receipts[0].transfer == transfer
    assert proof.contents.balances[0].balance == INITIAL_BALANCE
    assert verify_proof(proof.encoding, genesis_file=genesis_file) == proof.contents
    assert (
        verify_proof(proof.encoding, network_id=client.network_id, chain=client.export_chain())
        == proof.contents
    )
    for encoding, options in [
        (proof.encoding.replace(transfer.reference.bytes, uuid4().bytes), {}),
        (proof.encoding, {"genesis_file": stopped_devnet / "genesis.json"}),
        (proof.encoding, {"pin": "1:" + "00" * 32}),
    ]:
        with pytest.raises(saltmarsh.InvalidProofError):
            verify_proof(encoding, **{"genesis_file": genesis_file, **options})
    with pytest.raises(ValueError, match="trust anchor"):
        verify_proof(proof.encoding)


def test_verifies_the_vectors_with_restart_records():
    directory = Path(__file__).parents[2] / "test-vectors" / "restarts"
    vectors = json.loads((directory / "manifest.json").read_text())["vectors"]
    assert {"error" in vector for vector in vectors} == {False, True}
    for vector in vectors:
        encoding = (directory / vector["file"]).read_bytes()
        options = {
            "validators_file": directory / vector["anchor"]["validators"],
            "restarts": (directory / vector["restarts"]).read_bytes(),
            "links": [(directory / link).read_bytes() for link in vector.get("links", [])],
        }
        if "error" in vector:
            with pytest.raises(saltmarsh.InvalidProofError):
                verify_proof(encoding, **options)
        else:
            contents = verify_proof(encoding, **options)
            assert contents.certified_height == vector["expected"]["certified_height"]


def test_feed_resumes_from_its_cursor_and_matches_the_statement(bank):
    receipts = bank.send_transfers(Transfer(6, 306, amount) for amount in range(1, 11))
    feed = bank.client.open_feed(account=306)
    entries = list(islice(feed, 4))
    feed = bank.client.open_feed(account=306, cursor=feed.cursor, confirm_completeness=True)
    entries += islice(feed, 6)
    assert [entry.amount for entry in entries] == list(range(1, 11))
    assert feed.read_page() == []
    statement = bank.client.get_statement(306, from_height=receipts[0].height)
    assert [entry.cursor for entry in statement.entries] == [entry.cursor for entry in entries]
    assert statement.closing_balance == statement.entries[-1].balance == INITIAL_BALANCE + 55
    assert bank.client.get_statement_csv(306).count(",transfer,") == 10


@pytest.mark.parametrize("is_collector_enabled", [False, True])
def test_feed_sets_every_field_and_restores_the_garbage_collector(bank, is_collector_enabled):
    reference = uuid4()
    receipt = bank.send_transfers([Transfer(7, 307, 1), Transfer(7, 308, 2, reference)])[1]
    feed = bank.client.open_feed(reference=reference)
    (gc.enable if is_collector_enabled else gc.disable)()
    entry = next(feed)
    assert gc.isenabled() == is_collector_enabled
    gc.enable()
    assert entry.cursor.startswith(f"{receipt.height}:")
    assert entry == saltmarsh.FeedEntry(
        entry.cursor, receipt.timestamp_ms, 0, receipt.batch_id, 1, 7, 308, 2, reference, "settled"
    )


def test_onboards_a_participant_and_rotates_its_key(bank, devnet):
    def load_participant(key_name):
        path = devnet / "new.toml"
        path.write_text(
            f'genesis_file = "genesis.json"\nparticipant = {number}\nkey_file = "{key_name}"'
        )
        return Participant(path)

    authority = Participant(devnet / "authority.toml")
    number = authority.register_participant(
        "Example Bank", saltmarsh.generate_key(devnet / "1.key")
    )
    first, second = authority.open_accounts(number, 2)
    assert authority.client.get_participant(number).accounts[0].first_account == first
    assert authority.issue_funds(first, 2**63 + 1).outcome == "settled"
    with pytest.raises(saltmarsh.RefusedError, match="possession_proof"):
        load_participant("1.key").rotate_key(number, saltmarsh.generate_key(devnet / "2.key"))
    load_participant("1.key").rotate_own_key(devnet / "2.key")
    assert load_participant("2.key").send_transfer(Transfer(first, second, 9)).outcome == "settled"
    assert authority.redeem_funds(second, 4).outcome == "settled"
    assert authority.client.get_supply().total == 1000 * INITIAL_BALANCE + 2**63 - 3
    with pytest.raises(saltmarsh.OperationRejectedError) as raised:
        bank.open_accounts(0, 1)
    assert raised.value.code == "not_authorized"
    with pytest.raises(saltmarsh.RefusedError):
        load_participant("authority.key").send_transfer(Transfer(first, second, 1))
