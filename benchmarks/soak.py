#!/usr/bin/env python3
"""Runs `workloads/soak.toml`, and checks that memory, local disk use and latency stay flat.

The first third of the load fills the retained history. Each figure of the last third may then
exceed that of the second third by 25%. Arguments that this script does not know go to
`saltmarsh-bench run`. The exit code is 0 if the history check and these checks pass.
"""

import argparse
import contextlib
import json
import statistics
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from trace_cpu import read_start_time

BENCHMARK_DIRECTORY = Path(__file__).resolve().parent
SAMPLE_INTERVAL_S = 2
MAX_GROWTH_FACTOR = 1.25
MAX_RSS_BYTES = 2_000_000_000


@dataclass
class Sample:
    """The largest figures of any validator."""

    unix_time_s: float
    rss_bytes: int
    disk_bytes: int


def measure_rss_bytes(output_directory: Path) -> int:
    """Returns the largest RSS of a process that has a configuration file in `output_directory`."""
    sizes = [0]
    for process in Path("/proc").glob("[0-9]*"):
        # A process can exit at any time.
        with contextlib.suppress(OSError, IndexError):
            command = (process / "cmdline").read_text(errors="replace")
            if f"{output_directory}/" in command and "node.toml" in command:
                status = (process / "status").read_text()
                sizes.append(int(status.split("VmRSS:")[1].split()[0]) << 10)
    return max(sizes)


def measure_disk_bytes(data_directory: Path) -> int:
    size_bytes = 0
    for path in data_directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            size_bytes += path.stat().st_blocks * 512
    return size_bytes


def sample_run(process: subprocess.Popen[bytes], output_directory: Path) -> list[Sample]:
    """Samples the validators until `process` exits."""
    samples: list[Sample] = []
    while process.poll() is None:
        time.sleep(SAMPLE_INTERVAL_S)
        directories = output_directory.glob("data-*/validators/*/data")
        disk_bytes = max(map(measure_disk_bytes, directories), default=0)
        samples.append(Sample(time.time(), measure_rss_bytes(output_directory), disk_bytes))
    return samples


def check_growth(name: str, values: list[float]) -> bool:
    """Prints `values`, one per third of the load, and returns whether they are flat."""
    is_flat = values[1] > 0 and values[2] <= MAX_GROWTH_FACTOR * values[1]
    print(name, *(f"{value:.0f}" for value in values), "flat" if is_flat else "GROWS")
    return is_flat


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--output-directory", type=Path, required=True)
    default_program = BENCHMARK_DIRECTORY.parent / "target/dist/saltmarsh-bench"
    parser.add_argument("--program", type=Path, default=default_program)
    options, further_arguments = parser.parse_known_args()
    output_directory = options.output_directory.resolve()
    workload = BENCHMARK_DIRECTORY / "workloads/soak.toml"
    command = [options.program.absolute(), "run", workload, *further_arguments]
    with subprocess.Popen([*command, "--output-directory", output_directory]) as process:
        samples = sample_run(process, output_directory)
    if process.returncode not in (0, 1):
        return process.returncode
    timeline = json.loads((output_directory / "report.json").read_text())["timeline"]
    third_s = len(timeline) // 3
    # The load starts minutes after the validators, because its batches are signed in advance.
    started_at = read_start_time(output_directory)
    rss_mb: list[float] = []
    disk_mb: list[float] = []
    latencies_ms: list[float] = []
    for start_s in (0, third_s, 2 * third_s):
        third = [
            sample for sample in samples if 0 <= sample.unix_time_s - started_at - start_s < third_s
        ]
        rss_mb.append(max((sample.rss_bytes for sample in third), default=0) / 1e6)
        disk_mb.append(max((sample.disk_bytes for sample in third), default=0) / 1e6)
        entries = timeline[start_s : start_s + third_s]
        latencies_ms.append(statistics.median(entry["ack_p99_ms"] for entry in entries))
    results = [
        check_growth("max_rss_mb", rss_mb),
        check_growth("max_disk_mb", disk_mb),
        check_growth("median_p99_ms", latencies_ms),
    ]
    if max(rss_mb) * 1e6 > MAX_RSS_BYTES:
        print(f"RSS exceeds {MAX_RSS_BYTES} bytes")
        return 1
    return process.returncode or int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
