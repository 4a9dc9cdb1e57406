#!/usr/bin/env bash
# Runs the floor, Commonware Simplex and Saltmarsh alternately on this machine, and prints a table.
set -euo pipefail
if (($# < 1)); then
    echo "usage: $0 OUTPUT_DIRECTORY [VALIDATOR_COUNT=151] [RUN_COUNT=3] [DURATION_S=60]" >&2
    exit 2
fi
mkdir -p "$1"
output_directory=$(realpath "$1")
validator_count=${2:-151}
run_count=${3:-3}
duration_s=${4:-60}
cd "$(dirname "$0")"
CARGO_TARGET_DIR=$(realpath -m "${CARGO_TARGET_DIR:-../target}")
export CARGO_TARGET_DIR

cargo build --release --locked --manifest-path floor/Cargo.toml
cargo build --release --locked --manifest-path peer/Cargo.toml
cargo build --profile dist --locked --package saltmarsh-bench

# All three programs sync to the file system of output_directory.
data_directory=$(mktemp -d "$output_directory/data-XXXXXX")
trap 'rm -rf "$data_directory"' EXIT
run_directories=()
for ((run_number = 1; run_number <= run_count; run_number++)); do
    run_directory=$output_directory/run-$run_number
    run_directories+=("$run_directory")
    mkdir -p "$run_directory"
    floor/run-local.sh "$CARGO_TARGET_DIR/release/floor" "$validator_count" --crypto \
        --views $((duration_s * 1000 / 400)) \
        --data-shards $(((validator_count - 1) / 3 + 1)) \
        --wal-directory "$data_directory" >"$run_directory/floor.json"
    DURATION_S=$duration_s TMPDIR=$data_directory \
        peer/run-local.sh "$validator_count" "$run_directory/peer.jsonl" >"$run_directory/peer.txt"
    "$CARGO_TARGET_DIR/dist/saltmarsh-bench" run workloads/reference.toml \
        --set "network.validators=$validator_count" --set "phase.0.duration_s=$duration_s" \
        --output-directory "$run_directory/saltmarsh" >&2
done
./tabulate.py "${run_directories[@]}" | tee "$output_directory/comparison.md"
