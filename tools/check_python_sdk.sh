#!/usr/bin/env bash
# Builds the Python SDK's wheel, lints and type-checks it, and tests it against validator processes.
#
# Usage: tools/check_python_sdk.sh [--only-build | --skip-build] [SALTMARSH_PROGRAM]
# --only-build omits the tests, and --skip-build tests the wheel that an earlier run has installed.
# Needs Cargo and Python 3.10 or later. Without SALTMARSH_PROGRAM, the tests also build the program.
set -euo pipefail

option=
if [[ ${1:-} =~ ^--(only|skip)-build$ ]]; then
    option=$1
    shift
fi
program=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
repository=$PWD
CARGO_TARGET_DIR=$(realpath -m "${CARGO_TARGET_DIR:-target}")
export CARGO_TARGET_DIR
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
# PyO3 is rebuilt whenever the interpreter's path changes, so the environment has a fixed one.
environment=$CARGO_TARGET_DIR/python-tools
export PATH=$environment/bin:$PATH PIP_DISABLE_PIP_VERSION_CHECK=1

build_wheel() {
    [[ -x $environment/bin/pip ]] || python3 -m venv "$environment"
    pip install --quiet maturin==1.17.3 mypy==2.5.0 pytest==9.2.0 ruff==0.17.9

    cd "$repository/python"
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
}

test_wheel() {
    if [[ -z $program ]]; then
        cargo build --manifest-path "$repository/Cargo.toml" --locked --package saltmarsh
        program=$CARGO_TARGET_DIR/debug/saltmarsh
    fi
    cd "$work_directory"
    SALTMARSH_PROGRAM=$program "$environment/bin/python" -B -m pytest -p no:cacheprovider "$repository/python/tests"
}

[[ $option == --skip-build ]] || build_wheel
[[ $option == --only-build ]] || test_wheel
