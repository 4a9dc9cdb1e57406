"""The outbox pays each reference once, through concurrent workers and crashes."""

import asyncio
import shutil
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack
from decimal import Decimal
from uuid import UUID, uuid4

import pytest
from conftest import TIMEOUT_S, run_devnet

from saltmarsh import (
    OutboxError,
    Participant,
    ReferenceConflictError,
    Transfer,
    generate_key,
    open_outbox,
)

PAYMENT_COUNT = 3000
# Each worker pays all instructions in its own order, and prints a line after each payment.
WORKER = f"""
import asyncio, random, sys
from saltmarsh import Participant, Transfer, open_outbox

async def pay_instructions(outbox, payee, numbers):
    for number in numbers:
        paid = await outbox.send_payment(Transfer(40, payee, 1, f"{{payee}}-{{number}}"))
        assert paid.outcome == "settled"
        if not paid.is_repeated:
            print(number, flush=True)

async def run_worker(config_file, state_directory, payee, seed):
    numbers = iter(random.Random(seed).sample(range({PAYMENT_COUNT}), {PAYMENT_COUNT}))
    async with open_outbox(Participant(config_file), state_directory) as outbox:
        await asyncio.gather(*(pay_instructions(outbox, int(payee), numbers) for _ in range(200)))

asyncio.run(run_worker(*sys.argv[1:]))
"""


def run_with_outbox(bank, state_directory, use_outbox):
    async def run_scenario():
        async with open_outbox(bank, state_directory) as outbox:
            return await asyncio.wait_for(use_outbox(outbox), TIMEOUT_S)

    return asyncio.run(run_scenario())


@pytest.mark.parametrize(("payee", "names"), [(340, "aa"), (341, "ab")])
def test_two_workers_pay_each_reference_once_through_kills(bank, tmp_path, payee, names):
    def start_workers():
        command = [sys.executable, "-I", "-c", WORKER, bank.client.config_file]
        return [
            subprocess.Popen(
                [*command, tmp_path / name, str(payee), str(seed)], stdout=subprocess.PIPE
            )
            for seed, name in enumerate(names)
        ]

    for _ in range(2):
        workers = start_workers()
        workers[0].stdout.readline()
        for worker in workers:
            worker.kill()
            worker.communicate()
    for worker in start_workers():
        worker.communicate(timeout=TIMEOUT_S)
        assert worker.returncode == 0
    bank.send_transfer(Transfer(40, 40, 0))
    counts = Counter(entry.reference for entry in bank.client.get_statement(payee).entries)
    assert (len(counts), set(counts.values())) == (PAYMENT_COUNT, {1})


def test_repeats_a_result_refuses_other_content_and_retries_a_rejection(bank, tmp_path):
    async def use_outbox(outbox):
        transfer = Transfer(42, 342, 5, uuid4())
        assert await outbox.find_payment(transfer.reference) is None
        first, second = await asyncio.gather(*(outbox.send_payment(transfer) for _ in range(2)))
        assert (first.transfer, first.receipt) == (transfer, second.receipt)
        assert (await outbox.send_payment(transfer)).is_repeated
        assert (await outbox.find_payment(str(transfer.reference))).receipt == first.receipt
        with pytest.raises(ReferenceConflictError):
            await outbox.send_payment(transfer._replace(amount=6))
        excessive = Transfer(42, 342, 2**60, "INV-342")
        rejection = await outbox.send_payment(excessive)
        assert (rejection.outcome, rejection.is_repeated) == ("insufficient_funds", False)
        assert await outbox.send_payment(excessive) == rejection._replace(is_repeated=True)
        corrected, batch_id = excessive._replace(amount=7), rejection.receipt.batch_id
        with pytest.raises(ReferenceConflictError) as error:
            await outbox.send_payment(corrected)
        assert error.value.batch_id == batch_id
        with pytest.raises(ValueError, match="rejected_batch_id"):
            await outbox.retry_payment(corrected, None)
        for is_repeated in (False, True):
            paid = await outbox.retry_payment(corrected, batch_id)
            assert (paid.outcome, paid.is_repeated) == ("settled", is_repeated)

    run_with_outbox(bank, tmp_path, use_outbox)
    assert bank.client.get_statement(342).total_credits == 12


def test_refuses_invalid_payments_and_a_closed_outbox(bank, tmp_path):
    async def use_outbox(outbox):
        for amount, reference, expected in [
            (1, None, TypeError),
            (1, 17, TypeError),
            (1, "", ValueError),
            (1, UUID(int=0), ValueError),
            (Decimal(1), "A", TypeError),
            (-1, "A", ValueError),
        ]:
            with pytest.raises(expected):
                await outbox.send_payment(Transfer(43, 343, amount, reference))
        return outbox

    outbox = run_with_outbox(bank, tmp_path, use_outbox)
    with pytest.raises(OutboxError, match="closed"):
        asyncio.run(outbox.send_payment(Transfer(43, 343, 1, "A")))
    assert bank.client.get_statement(343).entries == []


def test_refuses_an_accepted_pruned_height_above_the_latest_block(bank, tmp_path):
    async def send_payment():
        async with open_outbox(bank, tmp_path, accepted_pruned_height=2**40) as outbox:
            await outbox.send_payment(Transfer(45, 345, 1, "future height"))

    with pytest.raises(OutboxError) as error:
        asyncio.run(send_payment())
    assert error.value.code == "future_height"


def test_a_cancelled_call_still_pays_and_leaves_the_outbox_usable(bank, tmp_path):
    async def use_outbox(outbox):
        task = asyncio.create_task(outbox.send_payment(Transfer(44, 344, 1, "cancelled")))
        await asyncio.sleep(0)
        task.cancel()
        while await outbox.find_payment("cancelled") is None:
            await asyncio.sleep(0.05)
        await outbox.send_payment(Transfer(44, 344, 2, "after cancellation"))

    run_with_outbox(bank, tmp_path, use_outbox)
    assert bank.client.get_statement(344).total_credits == 3


def test_pays_a_payment_from_an_outage_when_it_is_repeated_and_rotates_the_key(tmp_path):
    directory, transfer = tmp_path / "devnet", Transfer(0, 700, 1, uuid4())

    async def send_during_outage():
        with ExitStack() as network:
            network.enter_context(run_devnet(directory))
            async with open_outbox(Participant(directory / "client.toml"), tmp_path) as outbox:
                network.close()
                task = asyncio.create_task(outbox.send_payment(transfer))
                await asyncio.wait([task], timeout=1)
        with pytest.raises(OutboxError, match="closed"):
            await task

    async def use_outbox(outbox):
        assert await outbox.find_payment(transfer.reference) is None
        assert (await outbox.send_payment(transfer)).outcome == "settled"
        generate_key(tmp_path / "new.key")
        await outbox.rotate_key(tmp_path / "new.key")
        await outbox.send_payment(Transfer(0, 700, 2, "after rotation"))

    asyncio.run(send_during_outage())
    with run_devnet(directory):
        bank = Participant(directory / "client.toml")
        run_with_outbox(bank, tmp_path, use_outbox)
        assert bank.client.get_statement(700).total_credits == 3


def test_reports_a_replaced_chain(tmp_path):
    directory, backup = tmp_path / "devnet", tmp_path / "backup"
    with run_devnet(directory):
        pass
    shutil.copytree(directory, backup)

    async def pay_across_reversal():
        with ExitStack() as network:
            network.enter_context(run_devnet(directory))
            async with open_outbox(Participant(directory / "client.toml"), tmp_path) as outbox:
                paid = await outbox.send_payment(Transfer(0, 700, 1, "reversed"))
                network.close()
                shutil.rmtree(directory)
                backup.rename(directory)
                network.enter_context(run_devnet(directory))
                bank = Participant(directory / "client.toml")
                while bank.send_transfer(Transfer(0, 0, 0)).height <= paid.receipt.height + 20:
                    pass
                with pytest.raises(OutboxError) as error:
                    await outbox.send_payment(Transfer(0, 700, 1, "reversed"))
                assert error.value.code == "chain_replaced"

    asyncio.run(pay_across_reversal())
