"""Writes the outbox's compatibility fixture with the installed SDK. README.md describes it.

Usage: faketime --exclude-monotonic '2025-01-15 12:00:00 UTC' \\
    python generate_outbox.py SALTMARSH_PROGRAM OUTPUT.tar.xz
"""

import asyncio
import shutil
import subprocess
import sys
import tarfile
import tempfile
from contextlib import chdir, contextmanager

from saltmarsh import Client, Participant, Transfer, open_outbox


@contextmanager
def run_network(program):
    arguments = ["devnet", "--output-directory=.", "--validators=1", "--block-interval-ms=20"]
    with subprocess.Popen([program, *arguments], stdout=subprocess.PIPE, text=True) as process:
        try:
            next(line for line in process.stdout if "is ready" in line)
            yield
        finally:
            process.terminate()
            process.communicate()


async def send_payments(amounts, concurrent_amounts=()):
    """The outbox of `concurrent_amounts` has another slot of the queue."""
    async with open_outbox(Participant(Client("client.toml", read_timeout_s=2)), "state") as outbox:
        for amount in amounts:
            payment = outbox.send_payment(Transfer(0, 700, amount, f"INV-{amount}"))
            print(await asyncio.gather(payment, return_exceptions=True))
        if concurrent_amounts:
            await send_payments(concurrent_amounts)


def write_fixture(program, archive):
    with run_network(program):
        asyncio.run(send_payments([1, 10**12]))
    shutil.copytree("validators/0/data", "earlier-data")
    with run_network(program):
        asyncio.run(send_payments([20]))
    asyncio.run(send_payments([300, 4000], [50_000]))
    archive.add(".", "single", filter=lambda entry: None if "node.log" in entry.name else entry)


with (
    tarfile.open(sys.argv[2], "x:xz") as output,
    tempfile.TemporaryDirectory() as directory,
    chdir(directory),
):
    write_fixture(sys.argv[1], output)
