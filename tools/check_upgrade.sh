#!/usr/bin/env bash
# Upgrades seven running validators from any earlier release by the steps of CHANGELOG.md, and
# checks that no acknowledged transfer is lost, that old proofs verify and that every history passes the audit.
#
# Usage: tools/check_upgrade.sh OLD_PROGRAM NEW_PROGRAM [SCENARIO...]    (default: every scenario of that release)
#
#   stopped    All validators get SIGTERM at once.
#   running    All validators are killed at once, in the middle of a term.
#   pipelined  The same with a block interval of 1 ms, so that several views are in progress.
#   one-down   Like pipelined, with one validator down before the others are killed.
#   nullified  The others are killed as soon as a view is nullified without one, which stays down
#              until the version change.
#   stalled    Three are down, so the others hold nullify votes without a certificate.
#   mixed      They are replaced one at a time, and all are killed again around the version change.
#   payments   Instead of the load, the old program pays one file and is killed during another. They are
#              migrated and finished, and the old program then refuses them.
#   rolling    Only from 0.3.0 or 0.4.0, instead of mixed. They are replaced one at a time while the old and the new client pay.
#              One returns to 0.4.0 meanwhile. The version changes while a checkpoint is pending, which stops the
#              last old validator. The network then changes to the profile high-throughput.
#
# The directory of OLD_PROGRAM must contain its saltmarsh-bench, and that of NEW_PROGRAM its
# saltmarsh-witness. SEED varies the load and the moments of the kills; TRANSFERS_PER_S is the load.
# Needs curl and jq.
set -euo pipefail
shopt -s inherit_errexit

old_program=$(realpath -e "$1")
new_program=$(realpath -e "$2")
scenarios=("${@:3}")
if ((${#scenarios[@]} == 0)); then
    scenarios=(stopped running pipelined one-down nullified stalled mixed payments)
    [[ $("$old_program" --version) == *' 0.'[12].* ]] || scenarios=(rolling stopped running pipelined stalled payments)
fi
protocol_version=6
control_script=$(realpath "$(dirname "$0")/../benchmarks/validators.sh")
witness=${new_program%/*}/saltmarsh-witness
host=127.$((RANDOM % 250 + 1)).$((RANDOM % 250)).1
base_port=17400
initial_balance=10000000000
seed=${SEED:-1}
RANDOM=$seed
work_directory=$(mktemp -d)
recorder_pid=
export SALTMARSH_CONFIG=network/client.toml SALTMARSH_STATE_DIRECTORY=$work_directory/state no_proxy='*'

# Usage: control_validators PROGRAM COMMAND VALIDATORS
control_validators() {
    SALTMARSH=$1 "$control_script" "$2" network data "$3"
}

clean_up() {
    local exit_code=$?
    [[ -z $recorder_pid ]] || kill -KILL "$recorder_pid" || true
    [[ ! -d data ]] || control_validators "$new_program" kill all
    if ((exit_code == 0)); then
        rm -rf "$work_directory"
    else
        tail output.log >&2
        echo "seed $seed failed; the record and logs are in $PWD" >&2
    fi
}

# Runs a command with its output in output.log.
run_logged() {
    "$@" >> output.log 2>&1 || { echo "failed: $*" >&2 && return 1; }
}

wait_until() {
    local deadline_s=$((SECONDS + 120))
    until "$@" >> output.log 2>&1; do
        ((SECONDS < deadline_s)) || { echo "timeout: $*" >&2 && return 1; }
        sleep 0.02
    done
}

sleep_randomly() {
    sleep "$(printf '0.%03d' $((RANDOM % 1000)))"
}

# Usage: fetch_path VALIDATOR PATH
fetch_path() {
    curl --silent --fail --max-time 5 --oauth2-bearer "$(< network/operator.token)" \
        "http://$host:$((base_port + 2 * $1 + 1))/$2"
}

# Usage: get_metric VALIDATOR NAME
get_metric() {
    fetch_path "$1" metrics | awk -v name="saltmarsh_$2" '$1 == name { print $2; is_found = 1 } END { exit !is_found }'
}

# Usage: is_metric_above VALIDATOR NAME VALUE
is_metric_above() {
    local value
    value=$(get_metric "$1" "$2") && ((value > $3))
}

# Usage: wait_for_increase VALIDATOR NAME [AMOUNT]
wait_for_increase() {
    local value
    wait_until get_metric "$1" "$2"
    value=$(get_metric "$1" "$2")
    wait_until is_metric_above "$1" "$2" $((value + ${3:-1} - 1))
}

wait_until_all_vote() {
    local validator
    for validator in $(seq 0 "$last_validator"); do wait_until is_metric_above "$validator" ready 0; done
    wait_until is_metric_above 0 voting_peers $((last_validator - 1))
}

# Releases before 0.3.0 ignore the token on loopback, so their clients can send it before the upgrade.
add_operator_token() {
    [[ ! -e network/operator.token ]] || return 0
    (umask 077 && tr -d '\n' < /proc/sys/kernel/random/uuid > network/operator.token)
    printf '[[endpoint]]\nvalidator = %s\ntoken_file = "operator.token"\n' {0..6} >> network/client.toml
    printf 'network/validators/%s/keys\n' {0..6} | xargs -n 1 cp -p network/operator.token
}

# Without `url`, the new client sends no token to an old validator, which cannot sign its address.
add_endpoint_urls() {
    local validator
    for validator in {0..6}; do
        sed -i "/^validator = $validator\$/a url = \"http://$host:$((base_port + 2 * validator + 1))\"" network/client.toml
    done
}

# Creates a history with a checkpoint, a snapshot and two epochs, and proofs and a backup of it.
start_old_network() {
    # Only the table `network` is used.
    cat > workload.toml <<END
seed = 1
phase = [{ duration_s = 1, transfers_per_s = 1 }]

[network]
validators = 7
accounts = 5000
participants = 10
initial_balance = $initial_balance
checkpoint_interval_blocks = $checkpoint_interval_blocks
block_interval_ms = $block_interval_ms

[traffic]
account_zipf = 1.0
participant_zipf = 1.0
ingress_zipf = 1.0
duplicate_ratio = 0.0
overdraft_ratio = 0.0
invalid_signature_ratio = 0.0
proofs_per_s = 0
reads_per_s = 0
batch_size = { min = 1, mean = 40, max = 1000 }
amount = { min = 1, mean = 5000, max = 1000000 }
END
    run_logged "${old_program%/*}/saltmarsh-bench" generate workload.toml --hosts "$host" \
        --base-port $base_port --output-directory network
    add_operator_token
    add_endpoint_urls
    control_validators "$old_program" init all
    control_validators "$old_program" start all
    wait_until_all_vote
    if [[ $scenario != payments ]]; then
        "$witness" record network --output-directory . --seed "$seed" --rate "${TRANSFERS_PER_S:-2000}" \
            --duration-s 86400 >> output.log 2>&1 &
        recorder_pid=$!
    fi
    wait_for_increase 0 finalized_height 3
    run_logged "$old_program" proof block 2 --output block.proof
    run_logged control_validators "$old_program" rotate 3
    wait_until "$old_program" proof balance 1 --output balance.proof
    run_logged "$old_program" validator backup backup --config data/0/node.toml
    wait_until_all_vote
    sleep_randomly
}

stop_old_validators() {
    case $scenario in
        running | pipelined | payments) ;;
        stopped) control_validators "$old_program" stop all ;;
        one-down)
            control_validators "$old_program" kill 6
            wait_for_increase 0 finalized_height 20
            sleep_randomly
            ;;
        nullified)
            # Release 0.1.0 masks one failed leader, so a view is nullified only after a stall.
            local nullified_count
            nullified_count=$(get_metric 0 nullified_views_total)
            cause_nullify_votes pause
            control_validators "$old_program" resume 4-5
            wait_until is_metric_above 0 nullified_views_total "$nullified_count"
            last_validator=5
            ;;
        stalled)
            cause_nullify_votes kill
            sleep_randomly
            ;;
        rolling)
            replace_validators_in_turn
            return
            ;;
        mixed)
            local validator
            for validator in {0..5}; do
                control_validators "$old_program" kill "$validator"
                start_new_validators "$validator"
                sleep_randomly
            done
            wait_until grep 'wire protocol version [12], but this build supports' data/validator-{0..5}.log
            grep -h -m 1 'wire protocol version' data/validator-{0..5}.log | sed -n 1p
            ;;
        *) echo "unknown scenario $scenario" >&2 && return 1 ;;
    esac
    control_validators "$old_program" kill all
}

pay_with_both_clients() {
    local program
    for program in "$old_program" "$new_program"; do
        SALTMARSH_STATE_DIRECTORY=$(mktemp -d -p "$PWD") run_logged "$program" transfer --from 0 --to 4000 --amount 1
    done
}

# Validator 6 keeps the old program.
replace_validators_in_turn() {
    local validator
    pay_with_both_clients
    for validator in {0..5}; do
        control_validators "$old_program" stop "$validator"
        start_new_validators "$validator"
        pay_with_both_clients
        wait_until_all_vote
        wait_for_increase 6 finalized_height 3
    done
    run_logged control_validators "$new_program" rotate 2
    wait_until_all_vote
    [[ $("$old_program" --version) != *' 0.4.'* ]] || return_to_old_program
    check_old_client
    last_validator=5
}

# Before the version change, the old program still opens the directory and votes.
return_to_old_program() {
    local program
    for program in "$old_program" "$new_program"; do
        control_validators "$program" stop 1
        control_validators "$program" start 1
        wait_until_all_vote
        wait_for_increase 1 finalized_height 3
    done
}

# The old program pays, reads and verifies with new validators.
check_old_client() {
    local options=(--from 0 --to 4000 --amount 1 --reference upgrade --json)
    mkdir old-client
    SALTMARSH_STATE_DIRECTORY=$PWD/old-client run_logged "$old_program" transfer "${options[@]}" --proof old-client.proof
    run_logged "$old_program" balance 4000
    run_logged "$old_program" export chain --output old-chain.bin
    run_logged "$old_program" verify old-client.proof --genesis network/genesis.json --chain old-chain.bin
}

has_voted_to_nullify() {
    is_metric_above 0 view_timeouts_total "$1" || is_metric_above 0 immediate_skips_total "$2"
}

# Applies the command $1 to f + 1 validators.
cause_nullify_votes() {
    local timeout_count skip_count
    timeout_count=$(get_metric 0 view_timeouts_total) skip_count=$(get_metric 0 immediate_skips_total)
    control_validators "$old_program" "$1" 4-6
    wait_until has_voted_to_nullify "$timeout_count" "$skip_count"
}

# Also deletes the former defaults from each node.toml. The scenario `running` omits that step.
start_new_validators() {
    local validator
    for validator in $(seq "${1%-*}" "${1#*-}"); do
        sed -i -E '/^(timeout_floor_ms|forward_target_count) =/d' "data/$validator/node.toml"
        [[ $scenario == running ]] ||
            sed -i -E '/^([a-z_]+_bytes_per_s|max_connections[a-z_]*) =/d' "data/$validator/node.toml"
    done
    control_validators "$new_program" start "$1"
}

# Usage: approve_proposal NAME OPTION...
approve_proposal() {
    local validator
    run_logged "$new_program" export validators
    run_logged "$new_program" governance propose --genesis network/genesis.json --output "$1.json" "${@:2}"
    for validator in {0..4}; do
        run_logged "$new_program" governance approve "$1.json" --genesis network/genesis.json \
            --administration-key "network/administration/$validator.key" --output "$1-approval-$validator.json"
    done
}

has_new_checkpoint() {
    local height
    height=$(get_metric 0 finalized_height) && ((height % checkpoint_interval_blocks < 2))
}

change_protocol_version() {
    local name=version-$protocol_version
    approve_proposal "$name" --protocol-version "$protocol_version" "${parameter_options[@]}"
    [[ $scenario != rolling ]] || wait_until has_new_checkpoint
    "$new_program" governance submit "$name.json" "$name"-approval-*.json --json > submission.json 2>> output.log &
    local submit_pid=$!
    if [[ $scenario == mixed ]]; then
        sleep_randomly
        control_validators "$new_program" kill all
        control_validators "$new_program" start all
    fi
    wait $submit_pid
    if [[ $scenario == rolling ]]; then
        check_pending_checkpoint "$(jq .height submission.json)"
        check_old_program_stops
    fi
    start_last_validator
    wait_until has_new_version
    fetch_path 0 v1/network | grep -q '"term_duration_ms":60000'
    wait_for_increase 0 term
}

# Usage: get_checkpoint_height HEIGHT
get_checkpoint_height() {
    "$new_program" block "$1" --min-height "$1" --timeout-s 120 --json | jq --exit-status .header.checkpoint_height
}

# Usage: check_pending_checkpoint UPGRADE_HEIGHT
# The root of the old version's last checkpoint enters a header of the new one, and proves a balance.
check_pending_checkpoint() {
    local checkpoint_height=$(($1 / checkpoint_interval_blocks * checkpoint_interval_blocks))
    local root_height=$((checkpoint_height + checkpoint_interval_blocks / 4))
    (($(get_checkpoint_height "$1") < checkpoint_height))
    (($(get_checkpoint_height $root_height) == checkpoint_height))
    run_logged "$new_program" proof balance 1 --min-height $root_height --output pending-balance.proof
    run_logged "$new_program" export chain --min-height $root_height --output chain.bin
    "$new_program" verify pending-balance.proof --genesis network/genesis.json --chain chain.bin --json |
        run_logged jq --exit-status ".balances[0] | .checkpoint_height == $checkpoint_height and .status == null"
    echo "Checkpoint $checkpoint_height was pending at the version change in block $1."
}

# Usage: hash_directory DIRECTORY
hash_directory() {
    find "$1" -type f -print0 | sort -z | xargs -0 sha256sum | sha256sum
}

# It stops at the version change and at each later start. It also refuses a directory of the new version, and pays nothing.
check_old_program_stops() {
    local message="protocol_version $protocol_version is outside the range" digest
    wait_until grep "$message" data/validator-6.log
    wait_until flock --nonblock data/6/data/lock true
    expect_failure 65 "$message" timeout 120 "$old_program" node --config data/6/node.toml
    start_last_validator
    control_validators "$new_program" stop 1
    digest=$(hash_directory data/1/data)
    expect_failure 78 'which a later release wrote' timeout 120 "$old_program" node --config data/1/node.toml
    [[ $(hash_directory data/1/data) == "$digest" ]]
    start_new_validators 1
    SALTMARSH_STATE_DIRECTORY=$PWD/old-client expect_failure 1 'no batch was sent' \
        "$old_program" transfer --from 0 --to 4000 --amount 1 --timeout-s 3
}

change_to_profile() {
    approve_proposal profile --profile high-throughput
    run_logged "$new_program" governance submit profile.json profile-approval-*.json
    wait_for_increase 0 finalized_height 100
    wait_until_all_vote
    fetch_path 0 v1/network | grep -q '"max_block_transfers":32000'
    run_logged "$new_program" transfer --from 0 --to 4000 --amount 1 --deadline-in-s 600 --proof profile.proof
    # The account's range can end only at its next transfer or at a checkpoint.
    wait_until "$new_program" proof statement 4000 --from-height "$(jq '.height + 1' submission.json)" \
        --to-height "$(get_metric 0 finalized_height)" --output statement.proof
}

start_last_validator() {
    last_validator=6
    start_new_validators 6
    wait_until_all_vote
}

has_new_version() {
    [[ $(fetch_path 0 v1/network) == *"\"protocol_version\":$protocol_version"* ]]
}

# Usage: expect_failure EXIT_CODE PATTERN COMMAND...
expect_failure() {
    local output exit_code=0
    output=$("${@:3}" 2>&1) || exit_code=$?
    echo "$output" >> output.log
    [[ $exit_code == "$1" && $output == *"$2"* ]] || { echo "exit code $exit_code, expected $1 and '$2': ${*:3}" >&2 && return 1; }
}

# Usage: get_credit PROGRAM ACCOUNT
get_credit() {
    local height balance
    height=$(get_metric 0 finalized_height)
    balance=$("$1" balance "$2" --json --min-height $((height + 1)) | sed -nE 's/.*"balance": "?([0-9]+).*/\1/p')
    echo $((balance - initial_balance))
}

is_credited() {
    (($(get_credit "$@") > 0))
}

# Each row of the old program's files is paid once.
run_payments() {
    [[ $scenario == payments ]] || return 0
    local row_count=20000 pay_file=("$new_program" transfer --no-control-total --file)
    case $1 in
        old-validators)
            mkdir files
            printf 'payer,payee,amount,reference\n0,4000,1.00,%s\n' "$(< /proc/sys/kernel/random/uuid)" > files/paid.csv
            run_logged "$old_program" transfer --file files/paid.csv
            run_logged "$old_program" transfer --from 0 --to 4000 --amount 10 --proof transfer.proof
            { echo payer,payee,amount_minor_units && seq -f 0,4001,%g $row_count; } > files/interrupted.csv
            "$old_program" transfer --file files/interrupted.csv --sequential >> output.log 2>&1 &
            wait_until is_credited "$old_program" 4001
            kill -KILL $!
            wait $! 2> /dev/null || (($? == 137))
            ;;
        old-version)
            run_logged "$new_program" status
            run_logged "$new_program" transfer --from 0 --to 4000 --amount 20
            ;;
        version-4)
            expect_failure 1 'saltmarsh migrate' "${pay_file[@]}" files/interrupted.csv --run-id old
            run_logged "$new_program" migrate files
            # Release 0.1.0 cannot verify the new blocks, and fails before it reads the journal.
            local old_error='is damaged'
            [[ $("$old_program" --version) != *' 0.1.'* ]] || old_error='this run sent nothing'
            expect_failure 1 "$old_error" "$old_program" transfer --file files/interrupted.csv
            expect_failure 1 'before the upgrade' "${pay_file[@]}" files/interrupted.csv --run-id old --duplicate-window-hours 0
            run_logged "${pay_file[@]}" files/interrupted.remaining.csv --run-id remaining
            expect_failure 8 duplicate "${pay_file[@]}" files/paid.csv --run-id paid
            run_logged "$new_program" transfer --from 0 --to 4000 --amount 1
            (($(get_credit "$new_program" 4000) == 131))
            (($(get_credit "$new_program" 4001) == row_count * (row_count + 1) / 2))
            ;;
        new-version)
            expect_failure 1 'this run sent nothing' "$old_program" transfer --file files/interrupted.csv
            expect_failure 8 duplicate "${pay_file[@]}" files/paid.csv --run-id paid-again
            run_logged "$new_program" transfer --from 0 --to 4000 --amount 2 --reference new-version
            (($(get_credit "$new_program" 4000) == 133))
            ;;
    esac
}

check_history() {
    local proof directory
    if [[ -n $recorder_pid ]]; then
        kill -TERM "$recorder_pid"
        wait "$recorder_pid"
        recorder_pid=
        "$witness" check network --output-directory . --interval-s 10
    fi
    run_logged "$new_program" export chain --output chain.bin
    run_logged "$new_program" proof block 2 --output new-block.proof
    for proof in *.proof; do
        run_logged "$new_program" verify "$proof" --genesis network/genesis.json --chain chain.bin
    done
    control_validators "$new_program" status all
    control_validators "$new_program" stop all
    for directory in backup data/{0..6}/data; do
        run_logged "$new_program" audit "$directory" --genesis network/genesis.json
    done
}

trap clean_up EXIT
for scenario in "${scenarios[@]}"; do
    echo "--- $scenario"
    mkdir "$work_directory/$scenario"
    cd "$work_directory/$scenario"
    last_validator=6 block_interval_ms=400 checkpoint_interval_blocks=16 parameter_options=()
    # A checkpoint is pending for a quarter of the interval.
    [[ $scenario != rolling ]] || checkpoint_interval_blocks=64
    if [[ $scenario =~ pipelined|one-down ]]; then
        block_interval_ms=1 parameter_options=(--parameter block_interval_ms=50)
    fi
    start_old_network
    run_payments old-validators
    stop_old_validators
    start_ms=$(date +%s%3N)
    start_new_validators "0-$last_validator"
    wait_for_increase 0 finalized_height
    echo "A new block was final $(($(date +%s%3N) - start_ms)) ms after the restart."
    wait_until_all_vote
    ((last_validator < 6)) || wait_until "$new_program" status --all
    run_payments old-version
    if [[ $scenario == payments ]]; then
        # Under version 5, no old program would get as far as its journal.
        protocol_version=4 has_new_version || protocol_version=4 change_protocol_version
        run_payments version-4
    fi
    change_protocol_version
    run_payments new-version
    [[ $scenario != rolling ]] || change_to_profile
    check_history
done
echo "Every upgrade passed."
