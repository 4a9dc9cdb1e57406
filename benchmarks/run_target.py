#!/usr/bin/env python3
"""Runs the one-machine set-up of a performance target, and prints one line of its figures last.

Each run has new validator keys, and therefore a new leader schedule. Arguments that this script
does not know go to `saltmarsh-bench run`, after the target's own. The exit code is that command's.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

BENCHMARK_DIRECTORY = Path(__file__).resolve().parent
SINGLES = "traffic.batch_size={min=1,mean=1,max=1}"
S10_CORE_COUNT = 22
PROFILE = "network.profile=high-throughput"


def build_arguments(workload: str, validator_count: int, *overrides: str) -> list[str]:
    assignments = [f"network.validators={validator_count}", *overrides]
    path = BENCHMARK_DIRECTORY / "workloads" / f"{workload}.toml"
    return [str(path), *(f"--set={assignment}" for assignment in assignments)]


def emulate(workload: str, validator_count: int, *overrides: str, mbit_s: int = 1000) -> list[str]:
    link = f"links.validator_mbit_s={mbit_s}"
    return [*build_arguments(workload, validator_count, link, *overrides), "--wan"]


def list_overload_targets(capacity: float) -> dict[str, list[str]]:
    """Returns the targets that offer twice `capacity`, and half of it before and afterwards."""
    rates = [capacity / 2, capacity * 2, capacity / 2]
    phases = [f"phase.{index}.transfers_per_s={rate}" for index, rate in enumerate(rates)]
    targets = {}
    for name, mbit_s in [("O1", 1000), ("O1-100", 100), ("O2", 20), ("O2-8", 8)]:
        overrides = [*phases, PROFILE] if mbit_s == 1000 else phases
        targets[name] = emulate("overload", 13, *overrides, mbit_s=mbit_s)
        targets[f"{name}-singles"] = emulate("overload", 13, *overrides, SINGLES, mbit_s=mbit_s)
    return {**targets, "O3": targets["O1-singles"], "O4": targets["O1"]}


def list_targets() -> dict[str, list[str]]:
    contention = "contention=[{at_s=20,duration_s=10,thread_count=64}]"
    wiped_disk = 'fault=[{at_s=10,duration_s=5,kind="wipe_disk",validators="random:1"}]'
    # The second follower has one source, at a round trip of 100 ms.
    followers = "follower=[{sources=[0,1,2],outage_s=[15,45]},{sources=[3]}]"
    # 13 validators tolerate four faults, so these are four of the seven of `byzantine`.
    behaviors = ["equivocate", "slow_leader", "withhold_votes", "request_flood"]
    byzantine_faults = ",".join(
        f'{{at_s=10,kind="byzantine",validators="{3 * index + 1}",behavior="{behavior}"}}'
        for index, behavior in enumerate(behaviors)
    )
    return {
        "S1": emulate("instant_payments", 16),
        "S2": emulate("peak_singles", 13),
        "S3": emulate("peak_mix", 13),
        "S4": emulate("bulk", 13),
        "S5": emulate("peak_singles", 7, "phase.1.transfers_per_s=40000"),
        "S5-bulk": emulate("bulk", 7, "phase.1.transfers_per_s=750000"),
        "S6": emulate("peak_outage", 13, "fault.0.validators=random:4"),
        "S7": emulate("peak_singles", 13),
        "S7-bulk": emulate("bulk", 13),
        "S8": emulate("reference", 151),
        "S8-50ms": emulate("reference", 151, "network.block_interval_ms=50"),
        "S9": emulate(
            "reference", 7, "network.accounts=100000000", "phase.0.duration_s=90", wiped_disk
        ),
        "S10": build_arguments("signed_singles", 4),
        "O4-contention": emulate("reference", 13, contention),
        "O5": emulate("byzantine", 151),
        "O5-attack": emulate("attack", 151),
        "O6": emulate(
            "peak_singles", 13, "phase.1.transfers_per_s=12500", f"fault=[{byzantine_faults}]"
        ),
        "O7": emulate("next_leaders", 151),
        "O7-partition": emulate("partition_restart", 151),
        "H1": emulate("held_payments", 13),
        "R2": emulate("peak_reads", 13),
        "R3": emulate("feed_resumption", 13),
        "R4": emulate("peak_singles", 13, followers),
    }


def format_figures(report: dict[str, Any]) -> str:
    """Returns `name=value` pairs. Those of a phase are from the one with the highest rate."""
    phase = max(report["phases"], key=lambda phase: phase["offered_per_s"])
    cpu, latency = report["cpu_us_per_transfer"], report["ack_latency_ms"]
    figures = {
        "check": "passed" if report["passed"] else "FAILED",
        "run": "VOID" if report["void_reasons"] else "valid",
        "p50_ms": latency["p50"],
        "p99_ms": latency["p99"],
        "max_ms": latency["max"],
        "offered_per_s": phase["offered_per_s"],
        "goodput_per_s": phase["goodput_per_s"],
        "unacknowledged": report["transfers"]["submitted"] - report["transfers"]["acknowledged"],
        "small_p99_ms": phase["small_participant_ack_latency_ms"]["p99"],
        "refusals": report["refusal_count"],
        "refusal_p99_ms": phase["refusal_latency_ms"]["p99"],
        "attempts_per_batch": phase["attempts_per_batch"],
        "gap_ms": report["max_finality_gap_ms"],
        "failed_terms": report["leadership"]["failed_term_count"],
        "leader_us": (cpu["leader"] or {}).get("total"),
        "non_leader_us": (cpu["non_leader"] or {}).get("total"),
        "ingress_us_per_batch": cpu["ingress_us_per_batch"],
        "generator_us": cpu["generators"]["total"],
        "generator_delay_p99_ms": report["generator_delay_ms"]["p99"],
        "sent_mbit_s": report["per_validator"]["sent_mbit_s"]["max"],
        "busy_share": report["machines"]["busy_share"]["max"],
        "steal_share": report["machines"]["steal_share"]["max"],
    }
    if "feed_latency_ms" in report:
        figures["feed_p99_ms"] = report["feed_latency_ms"]["p99"]
    if "feed_catch_up_ms" in report:
        figures["feed_catch_up_max_ms"] = report["feed_catch_up_ms"]["max"]
    if holds := report.get("holds"):
        figures["hold_p50_ms"] = holds["latency_ms"]["p50"]
        figures["hold_p99_ms"] = holds["latency_ms"]["p99"]
        figures["unresolved_holds"] = holds["unresolved_count"]
    for index, follower in enumerate(report.get("followers", [])):
        for name in ["p50", "p99", "max"]:
            figures[f"follower.{index}.lag_{name}_ms"] = follower["lag_ms"][name]
        figures[f"follower.{index}.catch_up_ms"] = follower["catch_up_ms"]
    for index, fault in enumerate(report["faults"]):
        if fault["undone_at_s"] is not None:
            figures[f"fault.{index}.resume_ms"] = fault["resume_ms"]
            figures[f"fault.{index}.rejoin_ms"] = fault["rejoin_ms"]
    for recovery in report["recoveries"]:
        for name in ["backlog_ms", "normal_latency_ms"]:
            figures[f"{recovery['disturbance']}.{name}"] = recovery[name]
    return " ".join(f"{name}={format_value(value)}" for name, value in figures.items())


def format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"
    return "none" if value is None else str(value)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("target", choices=[*list_targets(), *list_overload_targets(0)])
    parser.add_argument("--capacity", type=float, help="transfers/s that the set-up carries")
    parser.add_argument("--output-directory", type=Path, help="default: delete the results")
    default_program = BENCHMARK_DIRECTORY.parent / "target/dist/saltmarsh-bench"
    parser.add_argument("--program", type=Path, default=default_program)
    options, further_arguments = parser.parse_known_args()
    targets = list_targets()
    if options.target not in targets:
        if options.capacity is None:
            parser.error(f"{options.target} offers twice the capacity, so add --capacity")
        targets = list_overload_targets(options.capacity)
    if not options.program.is_file():
        parser.error(
            f"{options.program} is missing; run `cargo build --profile dist -p saltmarsh-bench`"
        )
    if options.target == "S10":
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:S10_CORE_COUNT])
    # The system's temporary directory can be a tmpfs, on which a sync costs nothing.
    with tempfile.TemporaryDirectory(prefix="results-", dir=".") as temporary_directory:
        output_directory = options.output_directory or Path(temporary_directory)
        program = options.program.absolute()
        command = [program, "run", *targets[options.target], *further_arguments]
        result = subprocess.run([*command, "--output-directory", output_directory], check=False)
        if result.returncode in (0, 1):
            report = json.loads((output_directory / "report.json").read_text())
            print(options.target, format_figures(report))
    return result.returncode


if __name__ == "__main__":
    sys.exit(main())
