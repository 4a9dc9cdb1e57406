"""Signers that Python implements, and encrypted key files."""

import asyncio

import pytest

from saltmarsh import (
    ConfigError,
    Key,
    Participant,
    SignerError,
    Transfer,
    generate_batch_id,
    generate_key,
    open_outbox,
)


class RemoteSigner:
    def __init__(self, key):
        self.public_key = key.public_key
        self.compute_signature = key.sign_message

    def sign_message(self, message):
        return self.compute_signature(message)


def test_rotates_to_an_external_signer_and_reports_its_failures(devnet, tmp_path):
    path = tmp_path / "bank.key"
    public_key = generate_key(path, "ml-dsa-44", passphrase="correct horse")
    for passphrase, expected in ((None, "needs a passphrase"), ("other", "passphrase is wrong")):
        with pytest.raises(ConfigError, match=expected):
            Key(path, passphrase)
    signer = RemoteSigner(Key(path, "correct horse"))
    assert signer.public_key == public_key

    authority = Participant(devnet / "authority.toml")
    owner = authority.register_participant("Bank", generate_key(tmp_path / "first.key"))
    (account,) = authority.open_accounts(owner, 1)
    authority.issue_funds(account, 1000)
    config_file = devnet / "external.toml"
    config_file.write_text(f'genesis_file = "genesis.json"\nparticipant = {owner}\n')
    first = Participant(config_file, signer=Key(tmp_path / "first.key"))
    first.rotate_own_key(signer)
    bank = Participant(first.client, signer=signer)

    async def pay_invoices():
        async with open_outbox(bank, tmp_path) as outbox:
            transfers = [Transfer(account, 670, 1, f"INV-{number}") for number in range(100)]
            return await asyncio.gather(*map(outbox.send_payment, transfers))

    assert {paid.outcome for paid in asyncio.run(pay_invoices())} == {"settled"}
    for signer.compute_signature, expected in (
        (lambda message: 1 / 0, "ZeroDivisionError"),
        (lambda message: bytes(2420), "does not verify"),
        (lambda message: None, "TypeError"),
    ):
        with pytest.raises(SignerError, match=expected):
            bank.send_transfer(Transfer(account, 670, 1))
    assert bank.client.get_balance(account) == 900
    with pytest.raises(TypeError, match="sign_message"):
        Participant(config_file, signer=object())


@pytest.mark.parametrize("exception", [KeyboardInterrupt, SystemExit])
def test_an_interrupt_of_the_signer_is_no_signer_error(bank, devnet, exception):
    def raise_exception(message):
        raise exception

    signer = RemoteSigner(Key(devnet / "participants/0.key"))
    participant = Participant(bank.client, signer=signer)
    for signer.compute_signature, expected in (
        (raise_exception, exception),
        (lambda message: 1 / 0, SignerError),
    ):
        with pytest.raises(expected):
            participant.sign_transfers([Transfer(0, 670, 1)], generate_batch_id())
