#!/usr/bin/env bash
# Records seven local validators under kills, pauses, wiped and restored disks and a key rotation,
# and checks the record against docs/guarantees.md. It takes about a minute.
#
# Usage: check_guarantees.sh [SEED [ROUND_COUNT [TRANSFERS_PER_S]]]
# BINARY_DIRECTORY names prebuilt programs. BASE_PORT is the first of 14 loopback ports.
set -euo pipefail
cd "$(dirname "$0")/.."

seed=${1:-1}
round_count=${2:-1}
rate=${3:-2000}
if [[ -z ${BINARY_DIRECTORY:-} ]]; then
    cargo build --locked -p saltmarsh -p saltmarsh-bench -p saltmarsh-witness
fi
binary_directory=${BINARY_DIRECTORY:-${CARGO_TARGET_DIR:-target}/debug}
export SALTMARSH=$binary_directory/saltmarsh
run_directory=$(mktemp -d)
network=$run_directory/network
recorder_pid=

control_validators() {
    echo "$SECONDS s: $1 $2"
    benchmarks/validators.sh "$1" "$network" "$run_directory/data" "$2"
}

clean_up() {
    local exit_code=$?
    [[ -z $recorder_pid ]] || kill -KILL "$recorder_pid" || true
    control_validators kill all
    if ((exit_code == 0)); then
        rm -rf "$run_directory"
    else
        echo "seed $seed failed; the record and logs are in $run_directory" >&2
    fi
}
trap clean_up EXIT

# Waits until every validator is ready, then lets the load run without a fault.
wait_until_ready() {
    local deadline=$((SECONDS + 120))
    until "$SALTMARSH" status --all --config "$network/client.toml" >"$run_directory/status" 2>&1; do
        if ((SECONDS > deadline)); then
            cat "$run_directory/status" >&2
            return 1
        fi
        sleep 0.5
    done
    sleep 2
}

"$binary_directory/saltmarsh-bench" generate benchmarks/workloads/reference.toml \
    --hosts 127.0.0.1 --base-port "${BASE_PORT:-17400}" --output-directory "$network" \
    --set network.validators=7 --set network.accounts=5000 --set network.participants=10 \
    --set network.block_interval_ms=50 --set network.batch_ttl_ms=4000 \
    --set network.checkpoint_interval_blocks=32
control_validators init all
control_validators start all
"$binary_directory/saltmarsh-witness" record "$network" --output-directory "$run_directory" \
    --seed "$seed" --rate "$rate" --duration-s 86400 &
recorder_pid=$!
wait_until_ready

for ((round = 0; round < round_count; round++)); do
    first=$(((seed + round) % 7)) second=$(((seed + round + 2) % 7)) third=$(((seed + round + 3) % 7))
    control_validators save "$first"

    # f validators crash; then the quorum is lost for longer than batch_ttl_ms.
    control_validators kill "$first,$second"
    sleep 2
    control_validators pause "$third"
    sleep 5
    control_validators resume "$third"
    control_validators start all
    wait_until_ready

    # One validator misses an epoch change.
    control_validators kill "$second"
    control_validators rotate "$third" | sed -n "1p;\$p"
    control_validators start all
    wait_until_ready

    # All crash, and again during recovery.
    control_validators kill all
    control_validators start all
    sleep 0.3
    control_validators kill all
    control_validators start all
    wait_until_ready

    control_validators start-saved "$first"
    wait_until_ready
    control_validators start-empty "$second,$third"
    wait_until_ready
done

kill -TERM "$recorder_pid"
wait "$recorder_pid"
recorder_pid=
control_validators status all
"$binary_directory/saltmarsh-witness" check "$network" --output-directory "$run_directory" --interval-s 10
