"""The payment record survives a fork, and a copy of the state directory by the process itself."""

import asyncio
import os
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress

import pytest
from conftest import TIMEOUT_S

from saltmarsh import Transfer, open_outbox

# It prints "open", and pays after a line of input.
APPLICATION = """
import asyncio, multiprocessing, os, shutil, sys, time
from saltmarsh import Participant, Transfer, open_outbox

config_file, state_directory, mode, payee = sys.argv[1:]
context = multiprocessing.get_context("fork")
may_pay = context.Event()

def open_own_outbox():
    return open_outbox(Participant(config_file), state_directory)

async def send_payment(outbox):
    paid = await outbox.send_payment(Transfer(46, int(payee), 1250, mode))
    os._exit(paid.is_repeated)

async def run_worker(is_open):
    async with open_own_outbox() as outbox:
        is_open.set()
        may_pay.wait()
        await send_payment(outbox)

async def run_application():
    async with open_own_outbox() as outbox:
        if mode == "paying_child":
            is_open = context.Event()
            context.Process(target=lambda: asyncio.run(run_worker(is_open))).start()
            return is_open.wait()
        if mode == "surviving_child":
            is_running = context.Event()
            context.Process(target=lambda: (is_running.set(), time.sleep(600))).start()
            is_running.wait()
        else:
            shutil.copytree(state_directory, state_directory + ".backup")
        input("open\\n")
        await send_payment(outbox)

asyncio.run(run_application())
input("open\\n")
may_pay.set()
"""


def use_outbox(bank, state_directory, call):
    async def open_and_close():
        async with open_outbox(bank, state_directory) as outbox:
            return await call(outbox)

    return asyncio.run(open_and_close())


@contextmanager
def run_application(*arguments):
    with subprocess.Popen(
        [sys.executable, "-I", "-c", APPLICATION, *arguments],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
        start_new_session=True,
    ) as process:
        try:
            assert process.stdout.readline() == b"open\n"
            yield process
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.parametrize(
    ("mode", "payee"), [("paying_child", 346), ("surviving_child", 347), ("copy", 348)]
)
def test_pays_once_beside_a_fork_or_a_copy(bank, tmp_path, mode, payee):
    state_directory = tmp_path / "state"
    with run_application(bank.client.config_file, state_directory, mode, str(payee)) as process:
        assert use_outbox(bank, state_directory, lambda outbox: outbox.find_payment(mode)) is None
        assert list(tmp_path.glob("state/*/*.record.sqlite-wal")) or mode == "surviving_child", (
            "the WAL in use was deleted"
        )
        process.stdin.write(b"\n")
        assert process.wait(TIMEOUT_S) == 0
        transfer = Transfer(46, payee, 1250, mode)
        paid = use_outbox(bank, state_directory, lambda outbox: outbox.send_payment(transfer))
        assert (paid.outcome, paid.is_repeated) == ("settled", True)
    assert bank.client.get_statement(payee).total_credits == 1250
