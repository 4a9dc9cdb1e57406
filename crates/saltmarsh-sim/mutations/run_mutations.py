#!/usr/bin/env python3
"""Removes one safety rule at a time from a copy of the source, and expects a violation.

One build contains every mutation, and an environment variable selects the active one. Prints one
Markdown table row per mutation. Exits with status 1 if the simulator misses one.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[2]
BUILD_COMMAND = [
    *["cargo", "build", "--quiet", "--release", "--package", "saltmarsh-sim"],
    *["--config", "profile.release.lto=false"],
]
VARIABLE = "SALTMARSH_MUTATION"
ACTIVE_MUTATION = (
    "({ static NAME: std::sync::LazyLock<String> = "
    f'std::sync::LazyLock::new(|| std::env::var("{VARIABLE}").unwrap_or_default()); '
    "NAME.as_str() })"
)

Span = tuple[int, int]


@dataclass(frozen=True)
class Edit:
    mutation_name: str
    # Relative to crates/.
    path: str
    original: str
    replacement: str

    def find_span(self, source: str) -> Span:
        """Returns the offsets in source of the code that replacement replaces."""
        marked = self.original if "«" in self.original else f"«{self.original}»"
        before, code, after = (
            r"\s*".join(map(re.escape, re.findall(r"\w+|\S", part)))
            for part in re.split("[«»]", marked)
        )
        pattern = r"\s*".join(filter(None, [before, f"({code})", after]))
        matches = list(re.finditer(pattern, source))
        if len(matches) != 1:
            sys.exit(
                f"{self.mutation_name}: {self.path} contains {self.original!r} "
                f"{len(matches)} times; expected 1"
            )
        return matches[0].span(1)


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


def apply_edits(source: str, edits: list[Edit]) -> str:
    """Returns source with a switch between the original code and its replacements at each edit."""
    edits_by_span: dict[Span, list[Edit]] = defaultdict(list)
    for edit in edits:
        edits_by_span[edit.find_span(source)].append(edit)
    next_start = len(source)
    for (start, end), alternatives in sorted(edits_by_span.items(), reverse=True):
        if end > next_start:
            sys.exit(f"{alternatives[0].mutation_name}: its code overlaps that of another edit")
        code, next_start = source[start:end], start
        arms = "".join(
            f'"{edit.mutation_name}" => {{ {edit.replacement} }} ' for edit in alternatives
        )
        switch = f"(match {ACTIVE_MUTATION} {{ {arms} _ => {{ {code} }} }})"
        source = source[:start] + switch + (";" if code.endswith(";") else "") + source[end:]
    return source


def mutate_sources(edits: list[Edit]) -> dict[str, str]:
    """Returns the new contents of each affected path."""
    return {
        path: apply_edits(
            (REPOSITORY / "crates" / path).read_text(),
            [edit for edit in edits if edit.path == path],
        )
        for path in {edit.path for edit in edits}
    }


def build_simulator(sources: dict[str, str]) -> Path:
    """Builds a copy of the workspace that has sources, and returns the program."""
    target_directory = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")).resolve()
    build_directory = target_directory / "mutations"
    root = build_directory / "source"
    shutil.rmtree(root, ignore_errors=True)
    # New modification times keep Cargo from reusing a crate that has other mutations.
    shutil.copytree(REPOSITORY / "crates", root / "crates", copy_function=shutil.copy)
    for name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(REPOSITORY / name, root)
    for path, source in sources.items():
        (root / "crates" / path).write_text(source)
    command = [*BUILD_COMMAND, "--target-dir", str(build_directory)]
    result = subprocess.run(command, cwd=root, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(f"the build failed:\n{result.stderr}")
    return build_directory / "release/saltmarsh-sim"


def find_failure(program: Path, mutation_name: str, options: list[str]) -> tuple[str, str] | None:
    """Returns the lowest failing seed and the name of its violation."""
    result = subprocess.run(
        [program, *options],
        env={**os.environ, VARIABLE: mutation_name},
        capture_output=True,
        text=True,
        check=False,
    )
    if match := re.search(r"^seed (\d+) failed: ([^:\n]*)", result.stdout, re.MULTILINE):
        return match[1], match[2]
    if result.returncode != 0:
        sys.exit(
            f"{mutation_name}: the simulator exited with {result.returncode}:\n{result.stderr}"
        )
    return None


def detect_mutation(program: Path, mutation_name: str, options: list[str]) -> str | None:
    """Describes the first violation in the seed range options[0], which the mutation must cause."""
    failure = find_failure(program, mutation_name, options)
    if failure is None:
        return None
    seed, violation = failure
    if find_failure(program, "", [seed, *options[1:]]):
        sys.exit(f"seed {seed} also fails without a mutation")
    return f"seed {seed}: {violation}"


def main() -> int:
    arguments = parse_arguments()
    table = tomllib.loads((DIRECTORY / "mutations.toml").read_text())
    if unknown_names := sorted(set(arguments.names) - set(table)):
        sys.exit(f"unknown mutations {unknown_names}; expected some of {list(table)}")
    sources = mutate_sources([Edit(name, *edit) for name in table for edit in table[name]])
    if arguments.check:
        return 0
    common_options = ["--unlimited-disk-loss", "--protocol-version", "3"]
    if arguments.threads:
        common_options += ["--threads", arguments.threads]
    searches = [[arguments.seeds, *common_options]]
    if arguments.promise_seeds:
        searches.append([arguments.promise_seeds, "--skip-rule-checks", *common_options])

    program, missed_count = build_simulator(sources), 0
    for name in arguments.names or table:
        results = [detect_mutation(program, name, options) for options in searches]
        missed_count += results[0] is None
        cells = " | ".join(result or "not detected" for result in results)
        print(f"| `{name}` | {cells} |", flush=True)
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
