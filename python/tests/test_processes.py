"""Stored payments survive a fork, and a copy of the state directory by the process itself."""

import asyncio
import os
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress

import pytest
from conftest import TIMEOUT_S

from saltmarsh import Participant, open_outbox

# It prints "open", and stores a payment after a line of input. No validator is running.
APPLICATION = """
import asyncio, multiprocessing, os, shutil, sys, time
from saltmarsh import Client, Participant, Transfer, UnresolvedError, open_outbox

config_file, state_directory, mode = sys.argv[1:]
context = multiprocessing.get_context("fork")
may_pay = context.Event()

def open_own_outbox():
    return open_outbox(Participant(Client(config_file, read_timeout_s=0.1)), state_directory)

async def store_payment(outbox):
    try:
        await outbox.send_payment(Transfer(0, 700, 1250, "INV-1"))
    except UnresolvedError:
        os._exit(0)

async def run_worker(is_open):
    async with open_own_outbox() as outbox:
        is_open.set()
        may_pay.wait()
        await store_payment(outbox)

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
        await store_payment(outbox)

asyncio.run(run_application())
input("open\\n")
may_pay.set()
"""


def list_resumed_amounts(config_file, state_directory):
    async def open_and_close():
        async with open_outbox(Participant(config_file), state_directory) as outbox:
            for _, result in outbox.resumed_payments:
                result.cancel()
            return [transfer.amount for transfer, _ in outbox.resumed_payments]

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


@pytest.mark.parametrize("mode", ["paying_child", "surviving_child", "copy"])
def test_resumes_the_stored_payment_of_an_ended_process(stopped_devnet, tmp_path, mode):
    paths = (stopped_devnet / "client.toml", tmp_path / "state")
    with run_application(*paths, mode) as process:
        assert list_resumed_amounts(*paths) == []
        process.stdin.write(b"\n")
        assert process.wait(TIMEOUT_S) == 0
        if mode != "surviving_child":
            assert list(tmp_path.glob("state/*/*.record.sqlite-wal")), "the WAL in use was deleted"
        assert list_resumed_amounts(*paths) == [1250]
