"""Deadlines, message digests, returns, linked groups, account restrictions and holds."""

import asyncio
import hashlib
from uuid import uuid4

import pytest
from conftest import run_devnet

from saltmarsh import (
    OperationRejectedError,
    Participant,
    ReferenceConflictError,
    RefusedError,
    Transfer,
    compute_message_digest,
    derive_message_salt,
    open_outbox,
)

BALANCE = 100_000_000


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_devnet(tmp_path_factory.mktemp("version-5") / "devnet") as directory:
        yield directory


@pytest.fixture
def payer(network):
    return Participant(network / "client.toml")


def test_options_reach_feeds_statements_and_proofs(payer):
    client, reference, original = payer.client, uuid4(), uuid4()
    salt = derive_message_salt(reference, b"<Document/>")
    digest = compute_message_digest(b"<Document/>", salt)
    assert digest == hashlib.sha256(b"SM5:MESG" + salt + b"<Document/>").hexdigest()
    options = (client.compute_deadline_ms(600), digest, original, True)
    transfers = [Transfer(0, 250, 7, reference, *options), Transfer(0, 251, 1)]
    batch = payer.sign_transfers(transfers)
    assert batch.transfers == transfers
    assert client.submit_batch(batch).outcomes == ["settled"] * 2

    feed_entry = next(iter(client.open_feed(original_reference=original)))
    for entry in (feed_entry, client.get_statement(0).entries[0]):
        fields = (entry.deadline_ms, entry.message_digest, entry.original_reference)
        assert (*fields, entry.is_linked) == options
    proof = client.find_transfers(reference).proof
    assert [receipt.transfer for receipt in proof.contents.receipts] == transfers[:1]
    assert payer.send_transfer(Transfer(0, 250, 7, deadline_ms=1)).outcome == "deadline_passed"


def test_outbox_pays_a_linked_group_entirely_or_not_at_all(payer, tmp_path):
    async def pay_groups():
        async with open_outbox(payer, tmp_path) as outbox:
            fee = Transfer(1, 251, 20, "FEE")
            rejected = await outbox.send_linked_payments([Transfer(1, 250, BALANCE, "PAY"), fee])
            assert [paid.outcome for paid in rejected] == ["linked_failed", "insufficient_funds"]
            group = [Transfer(1, 250, BALANCE - 20, "PAY"), fee]
            # The two references then have their latest rejections in different batches.
            excessive = Transfer(1, 250, BALANCE + 1, "PAY")
            rejected[0] = await outbox.retry_payment(excessive, rejected[0].receipt.batch_id)
            batch_ids = [paid.receipt.batch_id for paid in rejected]
            assert batch_ids[0] != batch_ids[1]
            with pytest.raises(ValueError, match="one item for each"):
                await outbox.send_linked_payments(group, rejected_batch_ids=batch_ids[:1])
            for is_repeated in (False, True):
                results = await outbox.send_linked_payments(group, rejected_batch_ids=batch_ids)
                assert {(paid.outcome, paid.is_repeated) for paid in results} == {
                    ("settled", is_repeated)
                }
            assert results[0].transfer.is_linked
            with pytest.raises(ReferenceConflictError):
                await outbox.send_linked_payments([Transfer(2, 250, 1, "OTHER"), fee])
            with pytest.raises(ReferenceConflictError):
                await outbox.send_payment(fee._replace(original_reference="PAY"))

    asyncio.run(pay_groups())
    assert [payer.client.get_balance(account) for account in (1, 2)] == [0, BALANCE]


def test_status_and_freeze(payer, network):
    authority = Participant(network / "authority.toml")
    assert payer.client.get_account(5).status == "open"
    payer.set_account_status(5, "closed")
    authority.set_account_frozen(6, is_frozen=True)
    receipts = payer.send_transfers([Transfer(4, 5, 1), Transfer(6, 4, 1)])
    assert [receipt.outcome for receipt in receipts] == ["payee_closed", "payer_blocked"]
    accounts = map(payer.client.get_account, (5, 6))
    assert [(item.status, item.is_frozen) for item in accounts] == [
        ("closed", False),
        ("open", True),
    ]
    with pytest.raises(OperationRejectedError):
        payer.set_account_status(250, "closed")
    with pytest.raises(ValueError, match="status"):
        payer.set_account_status(5, "frozen")


def test_an_earlier_protocol_version_refuses_options(tmp_path):
    with run_devnet(tmp_path / "devnet", "--protocol-version=4") as directory:
        bank = Participant(directory / "client.toml")
        with pytest.raises(RefusedError, match="protocol_version 5"):
            bank.send_transfer(Transfer(0, 250, 1, deadline_ms=2**60))
        with pytest.raises(ValueError, match="message_digest"):
            bank.send_transfer(Transfer(0, 250, 1, message_digest="abc"))


def test_holds_are_accepted_rejected_or_expire(payer, network, tmp_path):
    payee = Participant(network / "participants" / "1.toml")
    _, cursor = payee.list_incoming_holds()
    feed = payee.client.open_feed(cursor=cursor, participant=payee.id, include_holds=True)

    async def pay_invoice():
        deadline_ms = payer.client.compute_deadline_ms(55)
        transfer = Transfer(10, 260, 7, "HOLD", deadline_ms, is_hold=True)
        async with open_outbox(payer, tmp_path) as outbox:
            payment = asyncio.create_task(outbox.send_payment(transfer))
            hold = await asyncio.to_thread(next, feed)
            assert payee.list_incoming_holds()[0] == [hold]
            assert payer.client.get_account(10).held_amount == 7
            with pytest.raises(TypeError, match="reason"):
                payee.reject_hold(hold, None)
            outcome = payee.reject_hold(hold, "AC04")
            rejected = await payment
            assert (rejected.outcome, rejected.hold_outcome) == ("hold_rejected", outcome)
            resolution = next(feed)
            assert (resolution.hold_cursor, resolution.rejection_reason) == (hold.cursor, "AC04")

            payment = asyncio.create_task(outbox.retry_payment(transfer, rejected.receipt.batch_id))
            hold = await asyncio.to_thread(next, feed)
            outcome = payee.accept_hold(hold)
            paid = await payment
            assert (paid.outcome, paid.hold_outcome) == ("settled", outcome)
            assert paid.transfer.is_hold and outcome.resolution.participant == payee.id
            assert payer.wait_for_hold(hold.cursor) == outcome
            with pytest.raises(ValueError, match="deadline_ms"):
                await outbox.send_payment(Transfer(10, 260, 7, "OTHER", is_hold=True))

    asyncio.run(pay_invoice())
    receipt, cursor = payer.send_hold(Transfer(10, 260, 1, uuid4()), 3)
    assert receipt.outcome == "held"
    assert payee.wait_for_hold(cursor) == ("deadline_passed", None, None)
    assert payer.client.get_balance(260) == BALANCE + 7
