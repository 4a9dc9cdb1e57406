#!/usr/bin/env python3
"""Print a Markdown table of the median and range over the run directories of compare.sh."""

import json
import sys
from pathlib import Path
from statistics import median

COLUMNS = ["Program", "Finality p50 (ms)", "CPU per block (ms)", "Sent per block (kB)"]

Figures = tuple[float, float, float]


def read_floor(directory: Path) -> Figures:
    report = json.loads((directory / "floor.json").read_text())
    return (
        report["p50_ms"],
        report["cpu_ms_per_block"],
        report["sent_bytes_per_block"] / 1000,
    )


def read_peer(directory: Path) -> Figures:
    lines = (directory / "peer.jsonl").read_text().splitlines()
    rows = [json.loads(line) for line in lines if line.startswith("{")]
    return (
        median(row["latency_p50_ms"] for row in rows),
        median(row["cpu_seconds"] * 1000 / row["blocks_finalized"] for row in rows),
        median(row["bytes_sent"] / 1000 / row["blocks_finalized"] for row in rows),
    )


def read_saltmarsh(directory: Path) -> Figures:
    report = json.loads((directory / "saltmarsh/report.json").read_text())
    return (
        report["finality_latency_ms"]["p50"],
        report["per_validator"]["cpu_ms_per_block"]["median"],
        report["per_validator"]["sent_bytes_per_block"]["median"] / 1000,
    )


def format_range(values: tuple[float, ...]) -> str:
    return f"{median(values):,.1f} ({min(values):,.1f} to {max(values):,.1f})"


def main() -> None:
    rows = [COLUMNS, ["---"] * len(COLUMNS)]
    for label, read_figures in [
        ("Floor, 200 kB blocks", read_floor),
        ("Commonware Simplex, empty blocks", read_peer),
        ("Saltmarsh, 10,000 transfers/s", read_saltmarsh),
    ]:
        runs = [read_figures(Path(argument)) for argument in sys.argv[1:]]
        rows.append([label, *map(format_range, zip(*runs, strict=True))])
    for row in rows:
        print(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    main()
