#!/usr/bin/env bash
# Records local validators under kills, pauses, wiped and restored disks and a key rotation, and
# checks the record against docs/guarantees.md. A round takes about a minute.
#
# Usage: check_guarantees.sh [SEED [ROUND_COUNT [TRANSFERS_PER_S]]]
# BINARY_DIRECTORY names prebuilt programs. VALIDATOR_COUNT (default 7, at least 7) and
# BLOCK_INTERVAL_MS (default 50) describe the network, which uses two loopback ports per validator
# from BASE_PORT. RUN_DIRECTORY names a new directory that keeps the record, the logs and the data.
# PROTOCOL_VERSION (default 6) is the version of the genesis.
set -euo pipefail
cd "$(dirname "$0")/.."

round_count=${2:-1}
# shellcheck source=tools/guarantees/network.sh
source tools/guarantees/network.sh

# Usage: list_validators FIRST COUNT
list_validators() {
    seq "$1" $(($1 + $2 - 1)) | awk -v count="$validator_count" '{ print $1 % count }' | paste -s -d ,
}

protocol_version=${PROTOCOL_VERSION:-6}
version_options=(--set "network.protocol_version=$protocol_version")
((protocol_version < 5)) || version_options+=(--set network.max_block_transfers=32000)
generate_network --hosts "$address_prefix.1" --set network.batch_ttl_ms=4000 "${version_options[@]}"
control_validators init all
control_validators start all
start_recorder
wait_until_ready
((protocol_version < 5)) || restrict_accounts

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

stop_recorder
check_record all
