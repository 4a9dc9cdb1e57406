#!/usr/bin/env bash
# Builds the Python SDK's wheel, lints and type-checks it, and tests it against validator processes.
#
# Usage: tools/check_python_sdk.sh [SALTMARSH_PROGRAM]
# Needs Cargo and Python 3.10 or later. Without an argument it also builds the program.
set -euo pipefail

program=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
CARGO_TARGET_DIR=$(realpath -m "${CARGO_TARGET_DIR:-target}")
export CARGO_TARGET_DIR
if [[ -z $program ]]; then
    cargo build --locked --package saltmarsh
    program=$CARGO_TARGET_DIR/debug/saltmarsh
fi
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# PyO3 is rebuilt whenever the interpreter's path changes, so the environment has a fixed one.
python3 -m venv "$CARGO_TARGET_DIR/python-tools"
export PATH=$CARGO_TARGET_DIR/python-tools/bin:$PATH PIP_DISABLE_PIP_VERSION_CHECK=1
pip install --quiet maturin==1.17.3 mypy==2.5.0 pytest==9.2.0 ruff==0.17.9

cd python
source_directory=$PWD
ruff format --no-cache --check .
ruff check --no-cache .
mypy --cache-dir "$work_directory/mypy" saltmarsh benchmark.py outbox_benchmark.py
cargo fmt --check
cargo clippy --locked -- -D warnings
maturin build --locked --profile dev --out "$work_directory"
pip install --quiet --force-reinstall "$work_directory"/*.whl

# Outside the source directory, `import saltmarsh` finds the installed wheel.
cd "$work_directory"
stubtest saltmarsh._native
SALTMARSH_PROGRAM=$program python -B -m pytest -p no:cacheprovider "$source_directory/tests"
