#!/usr/bin/env bash
# Builds the release archive, the Python wheel and SHA256SUMS for this machine's platform.
#
# Usage: tools/build_release.sh [OUTPUT_DIRECTORY]    (by default, dist/ in the repository)
# Needs Cargo, Git, GNU tar, and Python 3.10 or later with pip. tools/check_release.sh and
# tools/check_upgrade.sh test the result.
set -euo pipefail

output_directory=$(realpath -m "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."
CARGO_TARGET_DIR=$(realpath -m "${CARGO_TARGET_DIR:-target}")
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}
export CARGO_TARGET_DIR SOURCE_DATE_EPOCH
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

cargo build --locked --profile dist --package saltmarsh
MATURIN_PEP517_ARGS=--locked python3 -m pip wheel --quiet --disable-pip-version-check --no-deps \
    --wheel-dir "$work_directory/output" ./python

program=$CARGO_TARGET_DIR/dist/saltmarsh
name=$("$program" --version | tr ' ' -)-$(rustc --print host-tuple)
mkdir "$work_directory/$name"
cp "$program" "$work_directory/$name"
git ls-files -z LICENSE '*.md' ':!journal' deploy docs test-vectors tools/verify_proof.py |
    xargs -0 cp --parents --target-directory "$work_directory/$name"

cd "$work_directory/output"
tar --create --gzip --file "$name.tar.gz" --sort=name --mtime="@$SOURCE_DATE_EPOCH" \
    --owner=0 --group=0 --numeric-owner --directory .. "$name"
sha256sum saltmarsh-* >SHA256SUMS
mkdir -p "$output_directory"
cp --verbose -- * "$output_directory"
