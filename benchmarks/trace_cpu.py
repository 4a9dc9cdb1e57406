#!/usr/bin/env python3
"""Runs a workload locally, and prints its CPU time by thread beside its latency, for each second.

Usage: trace_cpu.py BENCH_PROGRAM OUTPUT_DIRECTORY WORKLOAD [ARGUMENTS OF `run`]

Columns are cores. The prefix `g.` means the load generators, `v.` validators and `r.` restarted
validators. `wait` is the time that threads were runnable without a core.
"""

import collections
import contextlib
import json
import re
import subprocess
import sys
import time
from pathlib import Path

MIN_PRINTED_CORES = 0.5


def list_children(pid: int) -> list[str]:
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    return [child for path in paths for child in path.read_text().split()]


class Sampler:
    def __init__(self) -> None:
        self.groups: dict[str, str] = {}
        self.commands: set[str] = set()
        self.threads: dict[Path, tuple[str, int, int]] = {}

    def get_group(self, pid: str) -> str:
        if pid not in self.groups:
            command = Path(f"/proc/{pid}/cmdline").read_text()
            if "\0run\0" in command:
                raise ProcessLookupError("the child has not called exec yet")
            is_restart = command in self.commands
            self.groups[pid] = "g" if "generator" in command else "r" if is_restart else "v"
            self.commands.add(command)
        return self.groups[pid]

    def add_process(self, pid: str, sample: collections.defaultdict[str, float]) -> None:
        """Adds the seconds that the threads of `pid` have used since the previous call."""
        group = self.get_group(pid)
        if group == "g":
            sample["g.open_files"] += len(list(Path(f"/proc/{pid}/fd").iterdir()))
        for thread in Path(f"/proc/{pid}/task").iterdir():
            if thread not in self.threads:
                name = re.sub(r"[-\d]+$", "", (thread / "comm").read_text().strip())
                self.threads[thread] = ("main" if thread.name == pid else name, 0, 0)
            name, previous_run_ns, previous_wait_ns = self.threads[thread]
            run_ns, wait_ns, _ = map(int, (thread / "schedstat").read_text().split())
            sample[f"{group}.{name}"] += (run_ns - previous_run_ns) / 1e9
            sample[f"{group}.wait"] += (wait_ns - previous_wait_ns) / 1e9
            self.threads[thread] = (name, run_ns, wait_ns)

    def take_sample(self, root_pid: int) -> dict[str, float]:
        sample = collections.defaultdict[str, float](float)
        try:
            pids = list_children(root_pid)
        except OSError:
            pids = []
        for pid in pids:
            # The process or one of its threads may have exited.
            with contextlib.suppress(OSError, ValueError):
                self.add_process(pid, sample)
        return sample


def read_start_time(output_directory: Path) -> float:
    path = next(output_directory.glob("history-host-*"))
    history = subprocess.run(["zstdcat", path], capture_output=True, check=True).stdout
    return float(json.loads(history.split(b"\n", 1)[0])["start"]["start_unix_ms"]) / 1000


def format_sample(sample: dict[str, float], minimum: float, digits: int) -> str:
    items = sorted(sample.items())
    return " ".join(f"{name}={round(value, digits):g}" for name, value in items if value >= minimum)


def main() -> int:
    program, output_directory, *arguments = sys.argv[1:]
    command = [program, "run", *arguments, "--output-directory", output_directory]
    process, sampler, samples = subprocess.Popen(command, stdout=sys.stderr), Sampler(), []
    while process.poll() is None:
        sampled_at = time.time()
        samples.append((sampled_at, sampler.take_sample(process.pid)))
        time.sleep(max(0, sampled_at + 1 - time.time()))

    report = json.loads(Path(output_directory, "report.json").read_text())
    started_at, timeline = read_start_time(Path(output_directory)), report["timeline"]
    total, sample_count = collections.defaultdict[str, float](float), 0
    for sampled_at, sample in samples:
        second = round(sampled_at - started_at) - 1
        if 1 <= second < len(timeline) - 2:
            for name, value in sample.items():
                total[name] += value
            sample_count += 1
            p99_ms = timeline[second]["ack_p99_ms"] or 0
            print(f"{second} p99={p99_ms:.0f}", format_sample(sample, MIN_PRINTED_CORES, 1))
    mean = {name: value / sample_count for name, value in total.items()}
    print("mean", format_sample(mean, 0.01, 2))
    for name in ["ack_latency_ms", "client_count", "failed_attempts", "max_finality_gap_ms"]:
        print(name, json.dumps(report[name]))
    print("worst_second_p99_ms", max(entry["ack_p99_ms"] or 0 for entry in timeline))
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
