"""Times individual payments through the outbox, which arrive at a fixed rate.

Usage: python -I outbox_benchmark.py CONFIG_FILE PAYMENTS_PER_SECOND DURATION_S, with the
configuration of a devnet. A latency starts at the scheduled arrival, so it includes any backlog.
"""

import asyncio
import sys
import tempfile
import time
from uuid import uuid4

from saltmarsh import Outbox, Participant, Transfer, open_outbox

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
    latencies_s.sort()
    p50_ms, p99_ms = (1000 * latencies_s[payment_count * rank // 100] for rank in (50, 99))
    print(f"{payment_count / duration_s:.0f} payments/s, {cpu_time_s / duration_s:.2f} cores")
    print(f"latency: p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms")


config_file, rate, duration_s = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
with tempfile.TemporaryDirectory() as directory:
    asyncio.run(run_benchmark(Participant(config_file), directory, rate, rate * duration_s))
