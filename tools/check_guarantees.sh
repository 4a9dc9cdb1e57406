#!/usr/bin/env bash
# Records local validators under kills, pauses, wiped and restored disks and a key rotation, and
# checks the record against docs/guarantees.md. A round takes about a minute.
#
# Usage: check_guarantees.sh [SEED [ROUND_COUNT [TRANSFERS_PER_S]]]
# BINARY_DIRECTORY names prebuilt programs. VALIDATOR_COUNT (default 7, at least 7) and
# BLOCK_INTERVAL_MS (default 50) describe the network, which uses two loopback ports per validator
# from BASE_PORT.
set -euo pipefail
cd "$(dirname "$0")/.."

seed=${1:-1}
round_count=${2:-1}
rate=${3:-2000}
validator_count=${VALIDATOR_COUNT:-7}
max_faulty_count=$(((validator_count - 1) / 3))
base_port=${BASE_PORT:-17400}
if [[ -z ${BINARY_DIRECTORY:-} ]]; then
    cargo build --locked -p saltmarsh -p saltmarsh-bench -p saltmarsh-witness
fi
binary_directory=${BINARY_DIRECTORY:-${CARGO_TARGET_DIR:-target}/debug}
export SALTMARSH=$binary_directory/saltmarsh
run_directory=$(mktemp -d)
network=$run_directory/network
recorder_pid=
healed_options=()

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

# Usage: list_validators FIRST COUNT
list_validators() {
    seq "$1" $(($1 + $2 - 1)) | awk -v count="$validator_count" '{ print $1 % count }' | paste -s -d ,
}

# There is no leader while the lottery is open.
find_leader() {
    local deadline=$((SECONDS + 120))
    until "$SALTMARSH" status --json --config "$network/client.toml" | grep -oP '^  "leader": \K[0-9]+'; do
        ((SECONDS < deadline)) || { echo "the status has no leader" >&2 && return 1; }
        sleep 0.1
    done
}

# Makes the witness require that finality resumes from now on.
record_healing() {
    healed_options+=(--healed-at "$(date +%s.%3N)")
}

"$binary_directory/saltmarsh-bench" generate benchmarks/workloads/reference.toml \
    --hosts 127.0.0.1 --base-port "$base_port" --output-directory "$network" \
    --set network.validators="$validator_count" --set network.accounts=5000 --set network.participants=10 \
    --set network.block_interval_ms="${BLOCK_INTERVAL_MS:-50}" --set network.batch_ttl_ms=4000 \
    --set network.checkpoint_interval_blocks=32
control_validators init all
control_validators start all
"$binary_directory/saltmarsh-witness" record "$network" --output-directory "$run_directory" \
    --seed "$seed" --rate "$rate" --duration-s 86400 &
recorder_pid=$!
wait_until_ready

for ((round = 0; round < round_count; round++)); do
    first=$(list_validators $((seed + round)) $((max_faulty_count - 1)))
    second=$(list_validators $((seed + round + max_faulty_count)) 1)
    third=$(list_validators $((second + 1)) 1)
    control_validators save "$first"

    # f validators crash; then the quorum is lost for longer than batch_ttl_ms.
    control_validators kill "$first,$second"
    sleep 2
    control_validators pause "$third"
    sleep 5
    control_validators resume "$third"
    control_validators start all
    record_healing
    wait_until_ready

    # Three consecutive leaders fail, and the last one loses its disk.
    for commands in pause:resume stop:start kill:start-empty; do
        leader=$(find_leader)
        control_validators "${commands%:*}" "$leader"
        sleep 3
        control_validators "${commands#*:}" "$leader"
        wait_until_ready
    done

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
    record_healing
    wait_until_ready

    control_validators start-saved "$first"
    wait_until_ready
    control_validators start-empty "$(list_validators "$second" $max_faulty_count)"
    wait_until_ready
done

kill -TERM "$recorder_pid"
wait "$recorder_pid"
recorder_pid=
control_validators status all
"$binary_directory/saltmarsh-witness" check "$network" --output-directory "$run_directory" --interval-s 10 \
    "${healed_options[@]}"
