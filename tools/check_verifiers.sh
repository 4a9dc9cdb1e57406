#!/usr/bin/env bash
# Lints the independent verifiers, and compares them with `saltmarsh verify` on the test vectors and
# on fresh proofs from running validators.
#
# Usage: tools/check_verifiers.sh [SALTMARSH_PROGRAM]
# Needs Python 3.10 and Node.js 20.19 or later. Without an argument it builds the program with
# Cargo. Everything else is installed in a temporary directory.
set -euo pipefail

program=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
if [[ -z $program ]]; then
    cargo build --locked --package saltmarsh
    program=$(realpath "${CARGO_TARGET_DIR:-target}/debug/saltmarsh")
fi
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

python3 -m venv "$work_directory/python"
python=$work_directory/python/bin/python
"$python" -m pip install --quiet --disable-pip-version-check mypy==2.5.0 ruff==0.17.9
"$python" -m ruff format --no-cache --check tools/verify_proof.py tools/tests
"$python" -m ruff check --no-cache tools/verify_proof.py tools/tests
"$python" -m mypy --cache-dir "$work_directory/mypy" --strict tools/verify_proof.py

mkdir "$work_directory/noble"
cp tools/noble/*.js tools/noble/*.json "$work_directory/noble"
(cd "$work_directory/noble" && npm ci --ignore-scripts --no-audit --no-fund && node_modules/.bin/eslint .)

unset SALTMARSH_CONFIG
SALTMARSH_PROGRAM=$program SALTMARSH_NOBLE_SCRIPT=$work_directory/noble/check_certificate.js \
    "$python" -B -m unittest discover --start-directory tools/tests --verbose
