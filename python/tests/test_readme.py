"""Runs every example of the README, with its failure path."""

import re
import threading
from pathlib import Path

import pytest
from conftest import TIMEOUT_S, run_devnet

from saltmarsh import Client, Participant, RefusedError, Transfer

README = (Path(__file__).parents[1] / "README.md").read_text(encoding="utf-8")
FIRST_PAYMENT, PAY_ONCE, RECEIVE, SUSPEND = re.findall(r"```python\n(.*?)```", README, re.DOTALL)


class EntrySavedError(Exception):
    """Ends the endless loop of the example."""


class FeedDatabase:
    def __init__(self, cursor):
        self.cursor = cursor

    def load_cursor(self):
        return self.cursor

    def save_entry_and_cursor(self, entry, cursor):
        raise EntrySavedError(entry)


def test_first_example_settles_a_payment(devnet, monkeypatch, capsys):
    monkeypatch.chdir(devnet.parent)
    exec(FIRST_PAYMENT, {})
    assert capsys.readouterr().out.count("settled") == 2


def test_outbox_example_pays_once(bank, devnet, tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(devnet.parent)
    monkeypatch.setenv("SALTMARSH_STATE_DIRECTORY", str(tmp_path))
    for expected in ("settled now", "settled earlier"):
        exec(PAY_ONCE, {})
        assert capsys.readouterr().out.count(expected) == 100
    bank.send_transfer(Transfer(30, 30, 0))
    assert bank.client.get_statement(701).total_credits == 125_000


def test_receive_loop_outlasts_an_outage_longer_than_the_read_timeout(tmp_path):
    directory = tmp_path / "devnet"
    with run_devnet(directory):
        height = Client(directory / "client.toml").get_status().finalized_height
    bank = Participant(Client(directory / "client.toml", read_timeout_s=1))
    entries = []

    def receive_entry():
        with pytest.raises(EntrySavedError) as raised:
            exec(RECEIVE, {"bank": bank, "database": FeedDatabase(f"{height + 1}:0")})
        entries.extend(raised.value.args)

    receiver = threading.Thread(target=receive_entry, daemon=True)
    receiver.start()
    receiver.join(4)
    assert receiver.is_alive()
    # Starting the network sends a transfer.
    with run_devnet(directory):
        receiver.join(TIMEOUT_S)
    assert [entry.payee for entry in entries] == [249]


def test_suspension_example_stops_payments(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with run_devnet(tmp_path / "devnet") as directory:
        bank = Participant(directory / "client.toml")
        variables = {"bank": bank}
        exec(SUSPEND, variables)
        with pytest.raises(RefusedError, match="is suspended"):
            Participant(variables["client"]).send_transfer(Transfer(0, 700, 1))
