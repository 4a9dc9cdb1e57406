#!/usr/bin/env bash
# Records four validators and a follower at the peak load, under kills, pauses, partitions, congestion
# and lost disks, and checks the record against docs/guarantees.md. The load has singly signed
# transfers and every feature of protocol version 5. Two banks use the outbox, payment files and feeds.
#
# Usage: check_peak_faults.sh [SEED [ROUND_COUNT [SINGLE_TRANSFERS_PER_S]]]
# BINARY_DIRECTORY and RUN_DIRECTORY are those of check_guarantees.sh. The default rate of 25,000
# takes about 16 cores, and 6 GB per minute in RUN_DIRECTORY or TMPDIR. The script needs jq, iproute2
# and the permission to create a network namespace.
set -euo pipefail
shopt -s inherit_errexit
if [[ -z ${HAS_OWN_NETWORK_NAMESPACE:-} ]]; then
    [[ -n ${BINARY_DIRECTORY:-} ]] || (cd "$(dirname "$0")" && cargo build --locked --workspace --bins)
    export HAS_OWN_NETWORK_NAMESPACE=1 BINARY_DIRECTORY=${BINARY_DIRECTORY:-${CARGO_TARGET_DIR:-target}/debug}
    ((EUID == 0)) || user_options=(--map-root-user)
    exec unshare --net "${user_options[@]}" "$0" "$@"
fi
cd "$(dirname "$0")/.."

round_count=${2:-1}
single_rate=${3:-25000}
VALIDATOR_COUNT=4 BLOCK_INTERVAL_MS=100
# shellcheck source=tools/guarantees/network.sh
source tools/guarantees/network.sh

get_api_url() {
    echo "http://$address_prefix.$(($1 + 1)):$((base_port + 2 * $1 + 1))"
}

rate=$((single_rate / 10))
participant_count=200
accounts_per_participant=500
follower=$validator_count
follower_url=$(get_api_url "$follower")
program=$(realpath "$SALTMARSH")
# shellcheck source=tools/guarantees/applications.sh
source tools/guarantees/applications.sh
export SALTMARSH=$run_directory/saltmarsh no_proxy='*'
RANDOM=$seed

# validators.sh starts every node with the command `node`.
cat > "$SALTMARSH" <<END
#!/bin/sh
[ "\$*" != "node --config $run_directory/data/$follower/node.toml" ] || exec "$program" follow --config "\$3"
exec "$program" "\$@"
END
chmod +x "$SALTMARSH"

# Node N has the address $address_prefix.(N + 1), also for its outgoing connections.
configure_nodes() {
    local node directory follower_directory=$network/validators/$follower
    mkdir -m 700 "$follower_directory"{,/keys,/data}
    cat > "$follower_directory/node.toml" <<END
genesis_file = "../../genesis.json"
[peer]
[api]
listen_address = "${follower_url#http://}"
access_tokens_file = "../../access-tokens.toml"
END
    for ((node = follower; node >= 0; node--)); do
        directory=$network/validators/$node
        "$program" key generate --scheme ml-dsa-44 --output "$directory/keys/replication.key" > /dev/null
        sed -i "/^\[peer\]/a source_address = '$address_prefix.$((node + 1))'" "$directory/node.toml"
        ((node < follower)) || continue
        mkdir "$directory/followers"
        cp "$follower_directory/keys/replication.key.pub" "$directory/followers/follower.pub"
        cp "$directory/keys/replication.key.pub" "$follower_directory/source-$node.pub"
        printf '%s\n' "[followers]" "listen_address = '$address_prefix.$((node + 1)):$((base_port - 1))'" \
            >> "$directory/node.toml"
        printf '%s\n' "[[source]]" "address = '$address_prefix.$((node + 1)):$((base_port - 1))'" \
            "public_key_file = 'source-$node.pub'" >> "$follower_directory/node.toml"
    done
    printf '%s\n' "[[follower]]" "url = '$follower_url'" "token_file = 'operator.token'" >> "$network/client.toml"
}

# Usage: partition_nodes DURATION_S FIRST_SIDE SECOND_SIDE
# Drops the packets between two lists of nodes. Clients reach both sides.
partition_nodes() {
    local first second
    echo "$SECONDS s: partition $2 from $3"
    for first in $2; do
        for second in $3; do
            ip rule add priority 1 from "$address_prefix.$((first + 1))" to "$address_prefix.$((second + 1))" blackhole
            ip rule add priority 1 from "$address_prefix.$((second + 1))" to "$address_prefix.$((first + 1))" blackhole
        done
    done
    sleep "$1"
    ip rule flush priority 1
    record_healing
}

# Usage: congest_links DURATION_S
# All connections share a rate that is below their demand, so validators measure a queue delay.
congest_links() {
    echo "$SECONDS s: congest the links"
    tc qdisc add dev lo root tbf rate $((single_rate * 25))kbit burst 256kb latency 60ms
    sleep "$1"
    tc qdisc delete dev lo root
    record_healing
}

list_other_validators() {
    seq 0 $((validator_count - 1)) | grep -vx "$1" | paste -s -d ' '
}

# Usage: read_from_node NODE PATH
read_from_node() {
    curl --silent --fail --max-time 5 --oauth2-bearer "$(< "$network/operator.token")" "$(get_api_url "$1")$2"
}

has_complete_history() {
    read_from_node "$1" /v1/status | jq --exit-status --slurp '.[0].first_available_height | . and . <= 1' > /dev/null
}

# A node stays ready for the first seconds of a stall, so this also waits for new blocks.
wait_until_all_ready() {
    local height
    height=$(wait_until read_from_node "$follower" /v1/status | jq .finalized_height)
    wait_until read_from_node "$follower" "/v1/supply?min_height=$((height + 10))" > /dev/null
    wait_until_ready
    echo "$SECONDS s: all nodes are ready; load average $(cut -d ' ' -f 1 /proc/loadavg)"
}

# The rule for local addresses must follow those of a partition.
ip link set lo up
ip rule add priority 2 table local
ip rule delete priority 0
# Short terms make planned changes of the leader coincide with the faults.
generate_network --hosts "$(seq -s , -f "$address_prefix.%g" "$validator_count")" --set network.profile=high-throughput \
    --set network.participants=$participant_count --set network.accounts=$((participant_count * accounts_per_participant)) \
    --set network.term_duration_ms=5000 --set network.batch_ttl_ms=20000 --set network.checkpoint_interval_blocks=64
configure_nodes
configure_banks
control_validators init all
control_validators start all
wait_until_all_ready
restrict_accounts
# More signing threads would take the CPU time of the nodes on a busy machine.
RAYON_NUM_THREADS=8 start_recorder --single-rate "$single_rate" --application-participants 2 --api-sessions
run_applications 2> "$run_directory/applications.log" &
applications_pid=$!
sleep 10

for ((round = 0; round < round_count; round++)); do
    # The leader and the follower lose their disks, so the later faults interrupt their backfill.
    control_validators start-empty "$(find_leader),$follower"
    wait_until_all_ready
    victim=$((RANDOM % validator_count))
    control_validators save "$victim,$follower"

    # The leader crashes together with the follower, and the next one is paused.
    control_validators kill "$(find_leader),$follower"
    sleep 3
    control_validators start all
    wait_until_all_ready
    leader=$(find_leader)
    control_validators pause "$leader"
    sleep 3
    control_validators resume "$leader"
    wait_until_all_ready

    # Two nodes miss an epoch change, and return with old disks.
    control_validators kill "$victim,$follower"
    wait_until control_validators rotate $(((victim + 1) % validator_count)) >> "$run_directory/client.log" 2>&1
    control_validators start-saved "$victim,$follower"
    wait_until_all_ready

    # The follower returns with an old disk just as one of its sources lags.
    control_validators save "$follower"
    control_validators pause "$victim"
    sleep 1
    control_validators start-saved "$follower"
    control_validators resume "$victim"
    wait_until_all_ready

    # The follower reaches only a leader that is cut off. Then no side has a quorum.
    leader=$(find_leader)
    partition_nodes 4 "$leader $follower" "$(list_other_validators "$leader")"
    wait_until_all_ready
    partition_nodes 3 "0 1" "2 3"
    wait_until_all_ready
    congest_links 4
    wait_until_all_ready

    control_validators kill all
    control_validators start all
    record_healing
    wait_until_all_ready

    # Two nodes lose the history of the whole round.
    control_validators start-empty "$(find_leader),$follower"
    wait_until_all_ready
done

touch "$stop_file"
stop_recorder
wait $applications_pid
echo "$SECONDS s: wait for the backfill"
for ((node = 0; node <= follower; node++)); do wait_until has_complete_history $node; done
echo "$SECONDS s: repeat the payments"
finish_jobs 2>> "$run_directory/applications.log"
echo "$SECONDS s: read the feeds"
finish_feeds 2>> "$run_directory/applications.log"
check_record all
for name in linked_failed deadline_passed held hold_rejected hold_not_open payee_closed acceptance_required \
    payer_blocked duplicate_reference proven_feed proven_statement proven_past_balance \
    acknowledgement "API sessions" "payment files"; do
    grep -qw "$name" "$run_directory/report.txt" || { echo "the run did not exercise $name" >&2 && exit 2; }
done
echo "$SECONDS s: passed"
