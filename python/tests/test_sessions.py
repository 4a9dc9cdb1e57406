"""Clients that have only the genesis file and a registered key, and range proofs."""

import shutil

import pytest

from saltmarsh import (
    Client,
    InvalidProofError,
    Key,
    Participant,
    RequestError,
    Transfer,
    verify_proof,
)


@pytest.fixture
def config_file(devnet, tmp_path):
    shutil.copy(devnet / "genesis.json", tmp_path)
    path = tmp_path / "client.toml"
    path.write_text('genesis_file = "genesis.json"\nparticipant = 1\n')
    return path


def test_reader_needs_only_a_key_and_sees_only_its_participant(devnet, config_file):
    with config_file.open("a") as file:
        file.write(f'key_file = "{devnet / "participants/1.key"}"\n')
    client = Client(config_file)
    assert client.get_account(470).owner == 1
    with pytest.raises(RequestError, match="forbidden"):
        client.get_account(0)


def test_external_signer_opens_sessions_and_gets_range_proofs(devnet, config_file):
    key, tags = Key(devnet / "participants/1.key"), set()

    class RecordingSigner:
        public_key = key.public_key

        def sign_message(self, message):
            tags.add(message[:8])
            return key.sign_message(message)

    bank = Participant(config_file, signer=RecordingSigner())
    first, second = (bank.send_transfer(Transfer(471, 472, amount)) for amount in (5, 6))
    assert tags == {b"SM5:SESS", b"SM1:BTCH"}

    proof = bank.client.get_range_proof(account=471, to_height=first.height)
    contents = verify_proof(proof.encoding, genesis_file=devnet / "genesis.json")
    assert contents == proof.contents
    assert [receipt.transfer.amount for receipt in contents.receipts] == [5]
    assert contents.range.opening_balance - contents.range.closing_balance == 5
    with pytest.raises(InvalidProofError):
        verify_proof(proof.encoding[:-1], genesis_file=devnet / "genesis.json")

    bounds = {"from_height": second.height, "to_height": second.height}
    feed = bank.client.get_range_proof(participant=1, **bounds).contents
    assert [receipt.batch_id for receipt in feed.receipts] == [second.batch_id]
    assert (feed.range.participant, feed.range.account) == (1, None)
    with pytest.raises(ValueError, match="to_height or to_time_ms"):
        bank.client.get_range_proof(account=471)
    with pytest.raises(ValueError, match="account or participant"):
        bank.client.get_range_proof(to_height=1)
