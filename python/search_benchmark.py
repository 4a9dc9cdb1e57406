"""Times searches by reference, with their proofs, with and without the page cache.

Usage: python -I search_benchmark.py CONFIG_FILE DATA_DIRECTORY, on the machine
of a network's only validator. The SDK's example `transfer_benchmark` builds a history.
"""

import os
import random
import sys
import time
from contextlib import suppress
from pathlib import Path

from saltmarsh import Client

SEARCH_COUNT = 100


def evict_files(directory: Path) -> None:
    for path in filter(Path.is_file, directory.rglob("*")):
        with suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


client, data_directory = Client(sys.argv[1]), Path(sys.argv[2])
final_height = client.get_status().finalized_height or 0
for name in ("warm", "cold"):
    durations_ms: list[float] = []
    while len(durations_ms) < SEARCH_COUNT:
        entries = client.open_feed(cursor=f"{random.randrange(final_height)}:0").read_page()
        if not entries or (reference := entries[0].reference) is None:
            continue
        if name == "cold":
            evict_files(data_directory)
        else:
            client.find_transfers(reference)
        started_at = time.monotonic()
        found = client.find_transfers(reference)
        durations_ms.append(1000 * (time.monotonic() - started_at))
        assert entries[0] in found.entries and found.proof
    durations_ms.sort()
    p50_ms, p90_ms = (durations_ms[SEARCH_COUNT * rank // 100] for rank in (50, 90))
    print(f"{name}: p50 {p50_ms:.1f} ms, p90 {p90_ms:.1f} ms, maximum {durations_ms[-1]:.1f} ms")
