"""Feeds across a restart with data loss."""

import os
import pickle
import re
import shutil
import subprocess
import uuid

import pytest
from conftest import TIMEOUT_S, run_devnet

from saltmarsh import (
    Client,
    Participant,
    RequestError,
    ReversedCursorError,
    Transfer,
    UnresolvedError,
)

PAYEE = 250
VALIDATOR_INDEXES = range(4)


def run_validator_command(directory, index, *arguments):
    program = os.environ.get("SALTMARSH_PROGRAM", "saltmarsh")
    command = [program, "validator", "--config", f"validators/{index}/node.toml", *arguments]
    return subprocess.check_output(command, cwd=directory, text=True, timeout=TIMEOUT_S)


def restart_from_backups(directory):
    for index in VALIDATOR_INDEXES:
        data_directory = directory / f"validators/{index}/data"
        shutil.rmtree(data_directory)
        (directory / f"backup-{index}").rename(data_directory)
        run_validator_command(directory, index, "recover", "report")
    reports = [f"{index}.report" for index in VALIDATOR_INDEXES]
    plan = run_validator_command(directory, 0, "recover", "plan", *reports)
    block = re.search(r"Restart block +(\w+)", plan)[1]
    votes = [f"{index}.vote" for index in VALIDATOR_INDEXES]
    for step in [["sign", *reports, "--block", block, "--accept-data-loss"], ["finish", *votes]]:
        for index in VALIDATOR_INDEXES:
            run_validator_command(directory, index, "recover", *step)


def connect_bank(directory):
    return Participant(Client(directory / "client.toml", read_timeout_s=TIMEOUT_S))


def test_feed_refuses_a_cursor_that_was_saved_on_a_reversed_chain(tmp_path):
    directory = tmp_path / "devnet"
    with run_devnet(directory):
        bank = connect_bank(directory)
        bank.send_transfer(Transfer(0, PAYEE, 1))
    for index in VALIDATOR_INDEXES:
        run_validator_command(directory, 0, "backup", f"backup-{index}")
    with run_devnet(directory):
        bank = connect_bank(directory)
        # The restart keeps the blocks that were notarized before the backup.
        for _ in range(3):
            bank.send_transfer(Transfer(0, 0, 0))
        bank.send_transfer(Transfer(0, PAYEE, 2))
        running_feed = bank.client.open_feed(participant=bank.id, account=PAYEE)
        assert [next(running_feed).amount, next(running_feed).amount] == [1, 2]
        receipt, reversed_hold_cursor = bank.send_hold(Transfer(0, PAYEE, 5, uuid.uuid4()), 50)
        old_client, buffered_feed = bank.client, bank.client.open_feed(participant=bank.id)
        next(buffered_feed)
    restart_from_backups(directory)

    with run_devnet(directory):
        bank = connect_bank(directory)
        bank.send_transfers([Transfer(0, PAYEE, 3), Transfer(0, PAYEE, 4)])

        def open_feed(cursor):
            return bank.client.open_feed(cursor=cursor, participant=bank.id, account=PAYEE)

        with pytest.raises(ReversedCursorError) as raised:
            open_feed(running_feed.cursor).read_page()
        error = pickle.loads(pickle.dumps(raised.value))
        assert (error.code, error.resume_cursor) == ("chain_replaced", f"{error.restart_height}:0")

        # Cursors within a page and after it are both valid on the new chain.
        feed = open_feed(error.resume_cursor)
        assert next(feed).amount == 3
        feed = open_feed(feed.cursor)
        assert next(feed).amount == 4
        assert open_feed(feed.cursor).read_page() == []

        for call in [
            lambda: old_client.get_balance(0),
            lambda: old_client.get_owner(PAYEE),
            lambda: next(buffered_feed),
            lambda: bank.wait_for_hold(reversed_hold_cursor),
        ]:
            with pytest.raises(RequestError) as raised:
                call()
            assert raised.value.code == "chain_replaced"
        with pytest.raises(UnresolvedError) as raised:
            old_client.wait_for_batch(bank.id, receipt.batch_id)
        assert raised.value.code == "chain_replaced"

        deadline_ms = bank.send_transfer(Transfer(0, 0, 0)).timestamp_ms + 50_000
        bank.send_transfer(Transfer(0, PAYEE, 6, uuid.uuid4(), deadline_ms, is_hold=True))
        payee = Participant(directory / "participants/1.toml")
        [hold], _ = payee.list_incoming_holds()
        assert "@" in hold.cursor
        assert payee.accept_hold(hold) == bank.wait_for_hold(hold.cursor)
