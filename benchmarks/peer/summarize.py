#!/usr/bin/env python3
"""Print medians and maxima across validators. All FILE arguments must belong to one run."""

import json
import statistics
import sys
from pathlib import Path

Report = dict[str, float]

# (label, JSON field, scale factor)
ABSOLUTE_METRICS = [
    ("blocks finalized", "blocks_finalized", 1),
    ("views nullified", "views_nullified", 1),
    ("latency p50 ms", "latency_p50_ms", 1),
    ("latency p99 ms", "latency_p99_ms", 1),
    ("peak RSS MB", "peak_rss_bytes", 1e-6),
    ("rate-limited messages", "messages_rate_limited", 1),
]
RATE_METRICS = [
    ("blocks", "blocks_finalized", 1),
    ("sent kB", "bytes_sent", 1e-3),
    ("received kB", "bytes_received", 1e-3),
    ("messages sent", "messages_sent", 1),
    ("verifications", "signature_verifications", 1),
    ("CPU ms", "cpu_seconds", 1e3),
    ("system CPU ms", "system_cpu_seconds", 1e3),
    ("disk kB", "disk_bytes_written", 1e-3),
    ("journal kB", "journal_bytes_written", 1e-3),
    ("journal syncs", "journal_syncs", 1),
]


def read_reports(paths: list[str]) -> list[Report]:
    reports: list[Report] = []
    for path in paths:
        with Path(path).open(encoding="utf-8") as file:
            reports.extend(json.loads(line) for line in file if line.startswith("{"))
    return reports


def format_columns(
    reports: list[Report], field: str, scale: float, divisor_field: str | None = None
) -> str:
    """Format the median and maximum of field * scale / divisor_field, omitting zero divisors."""
    values = []
    for report in reports:
        divisor = report[divisor_field] if divisor_field else 1
        if report.get(field) is not None and divisor:
            values.append(report[field] * scale / divisor)
    if not values:
        return f"{'n/a':>15}" * 2
    return f"{statistics.median(values):15.2f}{max(values):15.2f}"


def print_header(*titles: str) -> None:
    print(f"{'per validator':22}" + "".join(f"{title:>15}" for title in titles))


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit("usage: summarize.py FILE...")
    reports = read_reports(sys.argv[1:])
    if not reports:
        sys.exit(f"error: no JSON lines in {sys.argv[1:]}")
    core_count = sum(report["cpu_seconds"] / report["duration_s"] for report in reports)
    print(
        f"reports={len(reports)} validators={reports[0]['validators']}"
        f" min_blocks_finalized={min(report['blocks_finalized'] for report in reports)}"
        f" min_connected_peers={min(report['connected_peers'] for report in reports)}"
        f" total_cpu_cores={core_count:.2f}"
    )
    print_header("median", "max")
    for label, field, scale in ABSOLUTE_METRICS:
        print(f"{label:22}{format_columns(reports, field, scale)}")
    print_header("median/block", "max/block", "median/second", "max/second")
    for label, field, scale in RATE_METRICS:
        per_block = format_columns(reports, field, scale, "blocks_finalized")
        per_second = format_columns(reports, field, scale, "duration_s")
        print(f"{label:22}{per_block}{per_second}")


if __name__ == "__main__":
    main()
