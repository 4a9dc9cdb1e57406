"""Reading long feeds, finding payments by reference, and confirming payees."""

import asyncio
import pickle
from itertools import islice
from uuid import uuid4

import pytest

from saltmarsh import (
    Client,
    Participant,
    PayeeError,
    RequestError,
    Transfer,
    generate_key,
    open_outbox,
    verify_proof,
)


def test_payee_finds_and_proves_a_payment_by_its_reference(bank, devnet):
    payee, reference = Client(devnet / "participants/2.toml"), uuid4()
    absent = payee.find_transfers(reference)
    assert (absent.entries, absent.proof, absent.from_height) == ([], None, 0)
    receipts = bank.send_transfers(Transfer(60, 660, amount, reference) for amount in (2**63, 5))
    payee.raise_min_height(receipts[0].height)
    found = payee.find_transfers(str(reference))
    assert [(entry.outcome, entry.amount, entry.reference) for entry in found.entries] == [
        ("insufficient_funds", 2**63, reference),
        ("settled", 5, reference),
    ]
    assert found.entries[1].batch_id == receipts[1].batch_id
    assert pickle.dumps(found.entries[1].reference) == pickle.dumps(reference)
    contents = verify_proof(found.proof.encoding, genesis_file=devnet / "genesis.json")
    assert contents.receipts[1].transfer == Transfer(60, 660, 5, reference)
    assert payee.find_payment(0, reference).entries == found.entries
    assert payee.find_payment(1, reference).entries == []
    assert next(payee.open_feed(reference=reference)) == found.entries[1]


def test_payment_to_another_institution_is_not_sent(bank, devnet, tmp_path):
    authority = Participant(devnet / "authority.toml")
    owner = authority.register_participant("Südbank AG", generate_key(tmp_path / "key"))
    (account,) = authority.open_accounts(owner, 1)
    bank.client.raise_min_height(authority.client.min_height)
    institution = bank.client.get_owner(account)
    assert (institution.participant, institution.name) == (owner, "Südbank AG")

    async def pay_through_outbox(transfer, payee_institution):
        async with open_outbox(bank, tmp_path) as outbox:
            return await outbox.send_payment(transfer, payee_institution=payee_institution)

    def send_payment(transfer, payee_institution):
        return asyncio.run(pay_through_outbox(transfer, payee_institution))

    for send, expected in ((bank.send_transfer, owner), (send_payment, "SÜDBANK ag")):
        for payee, code in ((661, "payee_mismatch"), (10**6, "account_not_found")):
            with pytest.raises(PayeeError) as raised:
                send(Transfer(61, payee, 100, uuid4()), payee_institution=expected)
            assert raised.value.code == code
        result = send(Transfer(61, account, 1, uuid4()), payee_institution=expected)
        assert result.outcome == "settled"
    assert bank.client.get_statement(61).total_debits == 2


def test_feed_yields_each_entry_of_prefetched_pages_once(bank):
    references = [uuid4() for _ in range(20_001)]
    transfers = [Transfer(62, 662, 1, reference) for reference in references]
    bank.send_transfers(transfers[:-1])
    feed = bank.client.open_feed(account=662)
    assert {entry.reference for entry in islice(feed, 20_000)} == set(references[:-1])
    # The third page was prefetched before this transfer.
    bank.send_transfer(transfers[-1])
    assert [entry.reference for entry in feed.read_page()] == references[-1:]


def test_pinned_client_reads_from_the_only_validator_that_answers(bank, devnet):
    expected = bank.client.get_balance(63)
    entries = [f'validator = {index}\ntoken_file = "operator.token"' for index in range(4)]
    for index in range(3):
        entries[index] += f'\nurl = "http://127.0.0.1:0/{index}"'
    config_file = devnet / "one-running-validator.toml"
    config_file.write_text("\n[[endpoint]]\n".join(['genesis_file = "genesis.json"', *entries]))
    client = Client(config_file, read_timeout_s=3)
    assert client.pin_validator(3).get_balance(63) == expected
    with pytest.raises(RequestError):
        client.get_balance(63)
