"""Times individual payments through the outbox, which arrive at a fixed rate.

Usage: python -I outbox_benchmark.py CONFIG_FILE PAYMENTS_PER_SECOND DURATION_S [direct], with the
configuration of a devnet. A latency starts at the scheduled arrival, so it includes any backlog.
`direct` is the baseline: threads send the same rate in ready-made batches, without an outbox.
"""

import asyncio
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

from saltmarsh import Outbox, Participant, Transfer, open_outbox

DIRECT_BATCHES_PER_S = 250
latencies_s: list[float] = []


async def send_payment(outbox: Outbox, index: int, scheduled_at: float) -> None:
    paid = await outbox.send_payment(Transfer(index % 250, index % 1000, 1, uuid4()))
    assert paid.outcome == "settled" and not paid.is_repeated
    latencies_s.append(time.monotonic() - scheduled_at)


async def run_benchmark(bank: Participant, directory: str, rate: int, payment_count: int) -> None:
    async with open_outbox(bank, directory) as outbox:
        await outbox.send_payment(Transfer(0, 0, 0, uuid4()))
        tasks = set()
        started_at, cpu_started_at = time.monotonic(), time.process_time()
        for index in range(payment_count):
            scheduled_at = started_at + index / rate
            delay_s = scheduled_at - time.monotonic()
            if delay_s > 0 or index % 100 == 0:
                await asyncio.sleep(delay_s)
            task = asyncio.create_task(send_payment(outbox, index, scheduled_at))
            tasks.add(task)
            task.add_done_callback(tasks.discard)
        await asyncio.gather(*tasks)
        duration_s, cpu_time_s = time.monotonic() - started_at, time.process_time() - cpu_started_at
    assert len(latencies_s) == payment_count
    print(f"{payment_count / duration_s:.0f} payments/s, {cpu_time_s / duration_s:.2f} cores")


def send_batch(bank: Participant, transfers: list[Transfer], scheduled_at: float) -> None:
    receipts = bank.send_transfers(transfers)
    latencies_s.append(time.monotonic() - scheduled_at)
    assert all(receipt.outcome == "settled" for receipt in receipts)


def run_baseline(bank: Participant, rate: int, duration_s: int) -> None:
    bank.send_transfer(Transfer(0, 0, 0))
    with ThreadPoolExecutor(DIRECT_BATCHES_PER_S) as executor:
        started_at, futures = time.monotonic(), []
        for batch_index in range(1, 1 + duration_s * DIRECT_BATCHES_PER_S):
            indexes = range(max(1, rate // DIRECT_BATCHES_PER_S))
            transfers = [Transfer(index % 250, index % 1000, 1, uuid4()) for index in indexes]
            scheduled_at = started_at + batch_index / DIRECT_BATCHES_PER_S
            time.sleep(max(0, scheduled_at - time.monotonic()))
            futures.append(executor.submit(send_batch, bank, transfers, scheduled_at))
    for future in futures:
        future.result()


config_file, rate, duration_s = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
if sys.argv[4:] == ["direct"]:
    run_baseline(Participant(config_file), rate, duration_s)
else:
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_benchmark(Participant(config_file), directory, rate, rate * duration_s))
latencies_s.sort()
p50_ms, p99_ms = (1000 * latencies_s[len(latencies_s) * rank // 100] for rank in (50, 99))
print(f"latency: p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms")
