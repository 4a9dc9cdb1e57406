"""Signers that Python implements, and encrypted key files."""

import asyncio
import subprocess
import sys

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


EXITING_PROGRAM = """
import asyncio, atexit, sys, threading, time

# It runs after every callback that the SDK registers.
atexit.register(lambda: print(bank.send_transfer(Transfer(0, 700, 0)).outcome))

from saltmarsh import Key, Participant, Transfer, open_outbox

class SlowSigner:
    key, has_started = Key(f"{sys.argv[1]}/participants/0.key"), threading.Event()
    public_key = key.public_key

    def sign_message(self, message):
        if not self.has_started.is_set():
            self.has_started.set()
            for _ in range(1000):
                time.sleep(0.001)
            print("signed")
        return self.key.sign_message(message)

async def start_payment():
    async with open_outbox(bank, sys.argv[2]) as outbox:
        task = asyncio.create_task(outbox.send_payment(Transfer(0, 700, 0, "EXIT-1")))
        await asyncio.to_thread(SlowSigner.has_started.wait)
        task.cancel()

bank = Participant(f"{sys.argv[1]}/client.toml", signer=SlowSigner())
asyncio.run(start_payment())
"""


def test_exits_normally_while_a_signer_is_running(devnet, tmp_path):
    command = [sys.executable, "-c", EXITING_PROGRAM, devnet, tmp_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert (result.returncode, sorted(result.stdout.split())) == (0, ["settled", "signed"]), (
        result.stderr
    )
