#!/usr/bin/env bash
# Records local validators under combined faults, and checks the record against docs/guarantees.md.
# Half of f are Byzantine throughout. The rest of f crash and lose or restore their disks. Two more
# have wrong clocks, half prune to an archive, and one participant overloads the network. Meanwhile
# parameters and keys change, and the authority issues, redeems and resumes a suspended participant.
#
# Usage: check_combined_faults.sh [SEED [ROUND_COUNT [TRANSFERS_PER_S]]]
# It reads the same variables as check_guarantees.sh. A round takes about a minute. Needs curl and libfaketime.
set -euo pipefail
shopt -s inherit_errexit
cd "$(dirname "$0")/.."

round_count=${2:-1}
# shellcheck source=tools/guarantees/network.sh
source tools/guarantees/network.sh
RANDOM=$seed
crash_count=$((max_faulty_count / 2))
quorum=$((validator_count - max_faulty_count))
honest_count=$((quorum + crash_count))
honest_validators=0-$((honest_count - 1))
program=$(realpath "$SALTMARSH")
export SALTMARSH=$run_directory/saltmarsh SALTMARSH_STATE_DIRECTORY=$run_directory/state
export SALTMARSH_CONFIG=$network/client.toml no_proxy='*'

# Applies the file clock-offset beside a validator's node.toml, also when it changes.
cat > "$SALTMARSH" <<END
#!/bin/sh
export FAKETIME_TIMESTAMP_FILE="\${3%/*}/clock-offset" FAKETIME_CACHE_DURATION=1 DONT_FAKE_MONOTONIC=1
[ ! -f "\$FAKETIME_TIMESTAMP_FILE" ] || export LD_PRELOAD='/usr/\$LIB/faketime/libfaketimeMT.so.1'
exec "$program" "\$@"
END
chmod +x "$SALTMARSH"

# Usage: set_clock_offset VALIDATOR SECONDS
set_clock_offset() {
    echo "$2" > "$run_directory/clock-offset"
    mv "$run_directory/clock-offset" "$run_directory/data/$1"
}

run_client() {
    (cd "$run_directory" && "$program" "$@" >> client.log 2>&1)
}

is_voting() {
    [[ $(curl --silent --max-time 5 --oauth2-bearer "$(< "$network/operator.token")" \
        "http://$address_prefix.1:$((base_port + 2 * $1 + 1))/v1/status") == *'"is_voting":true'* ]]
}

wait_until_all_vote() {
    local validator
    for ((validator = 0; validator < honest_count; validator++)); do wait_until is_voting $validator; done
    echo "$SECONDS s: all honest validators vote"
    sleep 2
}

# Sets victims to crash_count honest validators.
select_victims() {
    local first=$((RANDOM % (honest_count - crash_count + 1)))
    victims=$first-$((first + crash_count - 1))
}

# Each Byzantine validator changes its behavior every 15 s. Only the last commits offenses, because
# a suspended validator can do nothing else.
generate_network_with_adversary() {
    local behaviors=(equivocate silent_leader slow_leader withhold_votes invalid_block censor withhold_shards
        oversized_block byte_flood junk_signatures request_flood)
    local hosts=() faults=() duration_s=$((round_count * 600)) validator at_s behavior IFS=,
    for ((validator = 0; validator < validator_count; validator++)); do
        hosts+=("$address_prefix.$((validator < honest_count ? 1 : 2))")
        for ((at_s = 0; validator >= honest_count && at_s < duration_s; at_s += 15)); do
            behavior=${behaviors[RANDOM % (${#behaviors[@]} - (validator + 1 < validator_count ? 2 : 0))]}
            faults+=("{at_s=$at_s,duration_s=15,kind='byzantine',validators='$validator',behavior='$behavior'}")
        done
    done
    generate_network --hosts "${hosts[*]}" --set "fault=[${faults[*]}]" --set phase.0.duration_s=$duration_s \
        --set network.batch_ttl_ms=15000 --set network.term_duration_ms=5000
}

# Usage: change_parameters NAME=VALUE...
change_parameters() {
    local validator approvals=()
    echo "$SECONDS s: set $*"
    run_client export validators
    run_client governance propose --parameter "$@"
    for ((validator = 0; validator < quorum; validator++)); do
        approvals+=("approval-$validator.json")
        run_client governance approve proposal.json --output "${approvals[-1]}" \
            --administration-key "network/administration/$validator.key"
    done
    # It refuses while fewer than a quorum vote.
    wait_until run_client governance submit proposal.json "${approvals[@]}"
}

# Usage: execute_proposal ACTION ARGUMENT...
# Submits the proposal twice at once, and it must execute once.
execute_proposal() {
    local directory key
    echo "$SECONDS s: authority $1"
    directory=$(mktemp -d -p "$run_directory")
    run_client authority propose "$@" --output "$directory/proposal.json"
    for key in "${authority_keys[@]}"; do
        run_client authority approve "$directory/proposal.json" --genesis network/genesis.json --authority-key "$key"
    done
    run_client authority submit "$directory"/proposal{,.approval-*}.json &
    run_client authority submit "$directory"/proposal{,.approval-*}.json
    wait $!
}

generate_network_with_adversary
control_validators init "$honest_validators"
mkdir "$run_directory/archive"
for ((validator = 0; validator < honest_count; validator += 2)); do
    sed -i "s|^\[storage\]|[archive]\nlocation = '$run_directory/archive'\n&\nmax_payload_bytes = 1000000|" \
        "$run_directory/data/$validator/node.toml"
done
set_clock_offset 1 +0
set_clock_offset 2 +0
"$binary_directory/saltmarsh-bench" host "$network" --hosts "$address_prefix.2" --start-at $(($(date +%s) + 5)) \
    --output-directory "$run_directory/adversary" &
adversary_pid=$!
control_validators start "$honest_validators"
start_recorder --byzantine "$honest_count-$((validator_count - 1))" --overload-rate $((rate * 15))
wait_until_all_vote

for name in offline authority-{0..2}; do run_client key generate --output "$name.key"; done
authority_keys=(network/authority.key)
execute_proposal set-keys --threshold 2 --public-keys authority-{0..2}.key.pub
authority_keys=(authority-{0,2}.key)
run_client participant set-offline-key --public-key offline.key.pub

for ((round = 0; round < round_count; round++)); do
    # Without a spare vote, two clocks step and the capacity falls below the overload.
    select_victims
    control_validators save "$victims"
    sleep 3
    control_validators kill "$victims"
    set_clock_offset 1 +3600
    set_clock_offset 2 -8
    change_parameters max_payload_bytes_per_s=$((rate * 250 + round)) view_timeout_ms=$((500 + RANDOM % 300))
    execute_proposal issue --account 0 --amount 500000
    sleep 10
    control_validators start-saved "$victims"
    wait_until_all_vote

    # Disks are lost while the busiest participant is suspended.
    select_victims
    control_validators start-empty "$victims"
    run_client participant suspend --participant 0 --offline-key offline.key
    execute_proposal redeem --account 0 --amount 1
    execute_proposal resume --participant 0
    run_client participant require-guards
    wait_until_all_vote
    run_client participant require-guards --off

    # All crash. A start adopts the wrong clocks at once.
    control_validators kill "$honest_validators"
    control_validators start "$honest_validators"
    record_healing
    wait_until_all_vote

    # Some miss a key rotation, and the quorum is lost meanwhile.
    control_validators kill "$quorum-$((honest_count - 1))"
    sleep 10
    control_validators pause "0-$((max_faulty_count - crash_count))"
    sleep 5
    control_validators resume "$honest_validators"
    record_healing
    wait_until control_validators rotate 3 >> "$run_directory/client.log" 2>&1
    control_validators start-empty "$quorum-$((honest_count - 1))"
    set_clock_offset 1 +0
    set_clock_offset 2 +0
    wait_until_all_vote
done

kill -0 "$adversary_pid"
stop_recorder
check_record "$honest_validators"
