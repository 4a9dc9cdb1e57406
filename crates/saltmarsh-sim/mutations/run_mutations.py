#!/usr/bin/env python3
"""Removes one safety rule at a time from a copy of the source, and expects a violation.

Prints one Markdown table row per mutation. Exits with status 1 if the simulator misses one.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[2]
BUILD_COMMAND = [
    *["cargo", "build", "--quiet", "--release", "--package", "saltmarsh-sim"],
    *["--target-dir", "target"],
    *["--config", "profile.release.lto=false"],
    *["--config", "profile.release.incremental=true"],
]


@dataclass(frozen=True)
class Mutation:
    name: str
    # Each edit is a path below crates/, the original code and its replacement.
    edits: list[list[str]]

    def build_sources(self, root: Path) -> dict[Path, str]:
        """Returns the mutated contents of each affected file below root."""
        sources: dict[Path, str] = {}
        for relative_path, original, replacement in self.edits:
            path = root / "crates" / relative_path
            source = sources.get(path) or path.read_text()
            pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", original)))
            parts = re.split(pattern, source)
            if len(parts) != 2:
                sys.exit(
                    f"{self.name}: {relative_path} contains {original!r} "
                    f"{len(parts) - 1} times; expected 1"
                )
            sources[path] = replacement.join(parts)
        return sources


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutations to run (default: all)")
    parser.add_argument("--seeds", default="0..50000", help="default: %(default)s")
    parser.add_argument("--threads", help="default: one per core")
    parser.add_argument(
        "--promise-seeds",
        help="also search this range with the simulator's --skip-rule-checks",
    )
    parser.add_argument("--check", action="store_true", help="only check that the mutations apply")
    return parser.parse_args()


def load_mutations(names: list[str]) -> list[Mutation]:
    table = tomllib.loads((DIRECTORY / "mutations.toml").read_text())
    if unknown_names := sorted(set(names) - set(table)):
        sys.exit(f"unknown mutations {unknown_names}; expected some of {list(table)}")
    return [Mutation(name, table[name]) for name in names or table]


def build_simulator(root: Path, sources: dict[Path, str], output_name: str) -> Path:
    """Builds the simulator with sources temporarily written below root."""
    originals = {path: path.read_text() for path in sources}
    for path, source in sources.items():
        path.write_text(source)
    result = subprocess.run(BUILD_COMMAND, cwd=root, capture_output=True, text=True, check=False)
    for path, source in originals.items():
        path.write_text(source)
    if result.returncode != 0:
        sys.exit(f"the build failed:\n{result.stderr}")
    return Path(shutil.copy(root / "target/release/saltmarsh-sim", root / output_name))


def find_failure(program: Path, options: list[str]) -> tuple[str, str] | None:
    """Returns the lowest failing seed and the name of its violation."""
    result = subprocess.run([program, *options], capture_output=True, text=True, check=False)
    if match := re.search(r"^seed (\d+) failed: ([^:\n]*)", result.stdout, re.MULTILINE):
        return match[1], match[2]
    if result.returncode != 0:
        sys.exit(f"{program.name} exited with {result.returncode}:\n{result.stderr}")
    return None


def detect_mutant(mutant: Path, baseline: Path, options: list[str]) -> str | None:
    """Describes the first violation in the seed range options[0] that baseline lacks."""
    failure = find_failure(mutant, options)
    if failure is None:
        return None
    seed, violation = failure
    if find_failure(baseline, [seed, *options[1:]]):
        sys.exit(f"seed {seed} also fails without a mutation")
    return f"seed {seed}: {violation}"


def main() -> int:
    arguments = parse_arguments()
    mutations = load_mutations(arguments.names)
    for mutation in mutations:
        mutation.build_sources(REPOSITORY)
    if arguments.check:
        return 0
    thread_options = ["--threads", arguments.threads] if arguments.threads else []
    searches = [[arguments.seeds, *thread_options]]
    if arguments.promise_seeds:
        searches.append([arguments.promise_seeds, "--skip-rule-checks", *thread_options])

    missed_count = 0
    with tempfile.TemporaryDirectory(prefix="saltmarsh-mutations-") as directory:
        root = Path(directory) / "source"
        ignore = shutil.ignore_patterns("target", ".git", ".venv", "node_modules")
        shutil.copytree(REPOSITORY, root, symlinks=True, ignore=ignore)
        baseline = build_simulator(root, {}, "baseline")
        for mutation in mutations:
            mutant = build_simulator(root, mutation.build_sources(root), "mutant")
            results = [detect_mutant(mutant, baseline, options) for options in searches]
            missed_count += results[0] is None
            cells = " | ".join(result or "not detected" for result in results)
            print(f"| `{mutation.name}` | {cells} |", flush=True)
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
