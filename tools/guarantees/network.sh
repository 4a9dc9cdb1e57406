# shellcheck shell=bash disable=SC2034
# A local network and its witness. The check_*.sh scripts that inject faults source this file.

seed=${1:-1}
rate=${3:-2000}
validator_count=${VALIDATOR_COUNT:-7}
max_faulty_count=$(((validator_count - 1) / 3))
base_port=${BASE_PORT:-17400}
# On 127.0.0.1, another process could take the port of a validator that is down.
address_prefix=127.$((RANDOM % 250 + 1)).$((RANDOM % 250))
if [[ -z ${BINARY_DIRECTORY:-} ]]; then
    cargo build --locked -p saltmarsh -p saltmarsh-bench -p saltmarsh-witness
fi
binary_directory=${BINARY_DIRECTORY:-${CARGO_TARGET_DIR:-target}/debug}
export SALTMARSH=$binary_directory/saltmarsh
run_directory=$(realpath -m "${RUN_DIRECTORY:-$(mktemp -d)}")
mkdir -p "$run_directory"
network=$run_directory/network
# Background loops end once this file exists.
stop_file=$run_directory/stop
recorder_pid=
adversary_pid=
healed_options=()

control_validators() {
    echo "$SECONDS s: $1 $2"
    benchmarks/validators.sh "$1" "$network" "$run_directory/data" "$2"
}

clean_up() {
    local exit_code=$?
    [[ -z $recorder_pid ]] || kill -KILL "$recorder_pid" || true
    [[ -z $adversary_pid ]] || { kill -TERM "$adversary_pid" && wait "$adversary_pid"; } || true
    touch "$stop_file"
    control_validators kill all
    wait
    if ((exit_code == 0)); then
        [[ -n ${RUN_DIRECTORY:-} ]] || rm -rf "$run_directory"
    else
        echo "seed $seed failed; the record and logs are in $run_directory" >&2
    fi
}
trap clean_up EXIT

wait_until() {
    local deadline_s=$((SECONDS + 120))
    until "$@"; do
        ((SECONDS < deadline_s)) || { echo "timeout: $*" >&2 && return 1; }
        sleep 0.2
    done
}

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

# Restricts accounts that the witness pays often. Participant 0 owns the first 500.
restrict_accounts() {
    "$SALTMARSH" account set-status 1 closed --config "$network/client.toml"
    "$SALTMARSH" account set-status 2 acceptance_required --config "$network/client.toml"
    "$SALTMARSH" account freeze 3 --config "$network/authority.toml"
}

# Makes the witness require that finality resumes from now on.
record_healing() {
    healed_options+=(--healed-at "$(date +%s.%3N)")
}

# There is no leader while the lottery is open.
find_leader() {
    local deadline=$((SECONDS + 120))
    until "$SALTMARSH" status --json --config "$network/client.toml" | grep -oP '^  "leader": \K[0-9]+'; do
        ((SECONDS < deadline)) || { echo "the status has no leader" >&2 && return 1; }
        sleep 0.1
    done
}

# Usage: generate_network OPTION...
generate_network() {
    "$binary_directory/saltmarsh-bench" generate benchmarks/workloads/reference.toml \
        --base-port "$base_port" --output-directory "$network" \
        --set network.validators="$validator_count" --set network.accounts=5000 --set network.participants=10 \
        --set network.block_interval_ms="${BLOCK_INTERVAL_MS:-50}" --set network.checkpoint_interval_blocks=32 "$@"
}

# Usage: start_recorder [OPTION...]
# shellcheck disable=SC2120
start_recorder() {
    "$binary_directory/saltmarsh-witness" record "$network" --output-directory "$run_directory" \
        --seed "$seed" --rate "$rate" --duration-s 86400 "$@" &
    recorder_pid=$!
}

stop_recorder() {
    kill -TERM "$recorder_pid"
    wait "$recorder_pid"
    recorder_pid=
}

# Usage: check_record HONEST_VALIDATORS
check_record() {
    control_validators status "$1"
    "$binary_directory/saltmarsh-witness" check "$network" --output-directory "$run_directory" --interval-s 10 \
        "${healed_options[@]}" | tee "$run_directory/report.txt"
}
