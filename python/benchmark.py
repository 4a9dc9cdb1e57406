"""Times `send_transfers`, the feed and searches, like the Rust example `transfer_benchmark`.

Usage: python -I benchmark.py CONFIG_FILE TRANSFER_COUNT, with the configuration of a devnet.
"""

import random
import statistics
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice
from uuid import uuid4

from saltmarsh import Participant, Transfer


@contextmanager
def print_duration(phase: str) -> Iterator[None]:
    started_at, cpu_started_at = time.monotonic(), time.process_time()
    yield
    duration_s, cpu_time_s = time.monotonic() - started_at, time.process_time() - cpu_started_at
    print(f"{phase}: {duration_s:.3f} s, CPU {cpu_time_s:.3f} s")


bank, transfer_count = Participant(sys.argv[1]), int(sys.argv[2])
with print_duration("build"):
    transfers = [Transfer(index % 250, index % 1000, 1, uuid4()) for index in range(transfer_count)]
with print_duration("send"):
    receipts = bank.send_transfers(transfers)
assert all(receipt.outcome == "settled" for receipt in receipts)
feed = bank.client.open_feed(cursor=str(min(receipt.height for receipt in receipts)))
with print_duration("feed"):
    assert sum(entry.amount for entry in islice(feed, transfer_count)) == transfer_count

durations_ms = []
for height in random.choices(range(receipts[0].height), k=100):
    if reference := next(bank.client.open_feed(cursor=str(height))).reference:
        started_at = time.monotonic()
        assert bank.client.find_transfers(reference).proof
        durations_ms.append(1000 * (time.monotonic() - started_at))
print(f"find: median {statistics.median(durations_ms):.1f} ms, maximum {max(durations_ms):.1f} ms")
