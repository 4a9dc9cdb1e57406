#!/usr/bin/env python3
"""Prints Markdown tables of where the time of a benchmark run went. It needs `zstd`."""

import argparse
import json
import subprocess
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

Record = dict[str, Any]
LAST_VALIDATOR_COUNT = 3


@dataclass
class HostRecords:
    """The records of all hosts. The dictionaries are keyed by validator."""

    finalizations: list[Record] = field(default_factory=list)
    resources: dict[int, Record] = field(default_factory=dict)
    machine_ticks: dict[int, Record] = field(default_factory=dict)


def read_host_records(directory: Path) -> HostRecords:
    records = HostRecords()
    for path in directory.rglob("history-host-*.jsonl.zst"):
        lines = subprocess.check_output(["zstd", "-dc", path]).splitlines()
        validators = json.loads(lines[0])["start"]["validators"]
        for record in map(json.loads, lines[1:-1]):
            if "finalization" in record:
                records.finalizations.append(record["finalization"])
            elif "resources" in record:
                records.resources[record["resources"]["validator"]] = record["resources"]
            elif "machine" in record:
                records.machine_ticks |= dict.fromkeys(validators, record["machine"]["ticks"])
    return records


def get_percentile(values: Iterable[float], percent: int) -> float:
    ordered = sorted(values)
    return ordered[max(0, -(-len(ordered) * percent // 100) - 1)]


def print_table(columns: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for cells in [columns, ["---"] * len(columns), *rows]:
        print("|", " | ".join(cells), "|")
    print()


def print_requests(report: Record) -> None:
    stages = {**report["ack_stages_ms"], "total": report["ack_latency_ms"]}
    keys = ["p50", "p99", "tail_mean"]
    print_table(
        ["Stage of a request, ms", "p50", "p99", "Mean of the slowest 1% of requests"],
        (
            [name, *(f"{stage[key]:,.0f}" if key in stage else "" for key in keys)]
            for name, stage in stages.items()
        ),
    )


def print_timeline(report: Record) -> None:
    """Prints each stage's p50, and its mean over the slowest 1% of that second."""
    timeline = report["timeline"]
    print_table(
        ["Second", "Acknowledged", "Blocks", "p99", *report["ack_stages_ms"]],
        (
            [
                str(entry["second"]),
                str(entry["acknowledged"]),
                str(entry["finalized_height"] - previous["finalized_height"]),
                f"{entry['ack_p99_ms']:.0f}",
                *(
                    f"{stage['p50']:.0f}; {stage['tail_mean']:.0f}"
                    for stage in entry["ack_stages_ms"].values()
                ),
            ]
            for previous, entry in pairwise(timeline)
        ),
    )


def print_block_phases(blocks: Sequence[Sequence[Record]]) -> None:
    rows = []
    for name, key in [("Voted", "voted_us"), ("Finalized", "time_us")]:
        delays_ms = [
            [(event[key] - event["proposed_us"]) / 1000 for event in events if event[key]]
            for events in blocks
        ]
        cells = []
        for percent in [50, 90, 100]:
            times_ms = [get_percentile(delays, percent) for delays in delays_ms if delays]
            cells.append("; ".join(f"{get_percentile(times_ms, rank):,.0f}" for rank in [50, 99]))
        rows.append([name, *cells])
    print_table(["ms after the proposal: median block; p99", "Half", "90%", "Last"], rows)


def format_validator(records: HostRecords, validator: int, duration_s: float) -> list[str]:
    usage = records.resources[validator]
    threads, ticks = usage["threads"], records.machine_ticks[validator]

    def sum_counters(name: str) -> float:
        return float(sum(value for series, value in usage["counters"].items() if name in series))

    def format_share(time_s: float) -> str:
        return f"{time_s / duration_s:.0%}"

    computing_s = threads["consensus"]["computing_us"] / 1e6
    runnable_s = threads["consensus"]["waiting_us"] / 1e6
    busiest = max(threads, key=lambda name: threads[name]["computing_us"])
    return [
        f"{usage['cpu_us'] / 1e6 / duration_s:.2f}",
        f"{busiest} {format_share(threads[busiest]['computing_us'] / 1e6)}",
        format_share(computing_s),
        format_share(runnable_s),
        format_share(duration_s - computing_s - runnable_s),
        format_share(sum_counters('stage_latency_seconds_sum{stage="commit"}')),
        format_share(sum_counters('stage_latency_seconds_sum{stage="send"}')),
        f"{sum_counters('socket_sent_bytes_total') * 8 / 1e6 / duration_s:.0f}",
        f"{ticks['busy'] / sum(ticks.values()):.0%}; {ticks['steal'] / sum(ticks.values()):.0%}",
    ]


def print_validators(
    report: Record, records: HostRecords, blocks: Sequence[Sequence[Record]], duration_s: float
) -> None:
    by_cpu = sorted(records.resources, key=lambda index: records.resources[index]["cpu_us"])
    roles = {
        "Median CPU time": by_cpu[len(by_cpu) // 2],
        "90% CPU time": by_cpu[len(by_cpu) * 9 // 10],
        "Most CPU time": by_cpu[-1],
    }
    if leader := report["cpu_us_per_transfer"]["leader"]:
        roles["Leader"] = leader["validator"]
    rows = [(f"{role}: {validator}", validator) for role, validator in roles.items()]
    last_counts = Counter(
        max(events, key=lambda event: event["time_us"])["validator"] for events in blocks
    )
    for validator, count in last_counts.most_common(LAST_VALIDATOR_COUNT):
        rows.append((f"Last in {count / len(blocks):.0%} of blocks: {validator}", validator))
    print_table(
        [
            "Validator",
            "Cores",
            "Busiest threads",
            "Consensus thread computes",
            "lacks a core",
            "sleeps",
            "In commits",
            "In socket writes",
            "Sent Mbit/s",
            "Machine busy; steal",
        ],
        ([label, *format_validator(records, validator, duration_s)] for label, validator in rows),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="the output directory of `run` or `check`")
    parser.add_argument("--network", type=Path, help="that of `generate`, after `check`")
    parser.add_argument("--histories", type=Path, help="the collected histories, after `check`")
    options = parser.parse_args()
    report = json.loads((options.results / "report.json").read_text())
    workload_file = (options.network or options.results) / "resolved-workload.toml"
    phases = tomllib.loads(workload_file.read_text())["phase"]
    duration_s = sum(phase["duration_s"] for phase in phases)
    records = read_host_records(options.histories or options.results)
    # A restarted validator reports a block again. The reverse order keeps its first report.
    events_by_height: dict[int, dict[int, Record]] = defaultdict(dict)
    for event in reversed(records.finalizations):
        if 0 <= event["proposed_us"] < duration_s * 1e6:
            events_by_height[event["height"]][event["validator"]] = event
    blocks = [list(events.values()) for events in events_by_height.values()]
    print_requests(report)
    print_timeline(report)
    print_block_phases(blocks)
    print_validators(report, records, blocks, duration_s)


if __name__ == "__main__":
    main()
