# shellcheck shell=bash
# Causes each incident of docs/operators/incidents.md, follows its procedure and checks the result.
# tools/check_operations.sh sources this file.

export PARTICIPANT=1 ACCOUNT=2 SIGNER_ID=3 FORK_COPY=forked-data

# Usage: assert_output PATTERN COMMAND...
# The command may fail.
assert_output() {
    local output
    output=$("${@:2}" 2>&1) || true
    [[ $output =~ $1 ]] || { echo "expected '$1' from '${*:2}', got: $output" >&2 && return 1; }
}

run_as_south() {
    SALTMARSH_CONFIG=$PWD/south.toml "$@"
}

# Usage: execute_proposal HEADING BLOCK_NUMBER PROPOSER_INDEX [AUTHORITY_KEY_INDEX...]
# Without authority keys, validators 0 to 2 approve.
execute_proposal() {
    local index
    local -x SHARED
    SHARED=$(mktemp -d -p "$PWD")
    run_block "$1" "$2" "$3"
    if (($# > 3)); then
        for index in "${@:4}"; do KEY=$PWD/authority-$index.key run_block 'Acting by quorum' 2 0; done
        run_block 'Acting by quorum' 3 0
    else
        run_block "The validators' approval" 1 0 1 2
        run_block "The validators' approval" 2 0
    fi
}

# Usage: publish_authority_keys KEY_INDEX...
publish_authority_keys() {
    local index
    rm -rf bank-0/authority-keys
    mkdir bank-0/authority-keys
    for index in "$@"; do cp "authority-$index.key.pub" bank-0/authority-keys; done
}

# Usage: check_issuance EXPECTED_BALANCE AUTHORITY_KEY_INDEX...
check_issuance() {
    check_network
    execute_proposal 'Acting by quorum' 1 0 "${@:2}"
    check_network
    assert_output "\"balance\": \"$1\"" saltmarsh balance "$ACCOUNT" --json
}

# Usage: check_protocol_upgrade VERSION
check_protocol_upgrade() {
    VERSION=$1 execute_proposal 'A protocol upgrade' 1 0
    check_network
    assert_output "\"version\": $1" run_block 'A protocol upgrade' 2 0
}

check_authority() {
    publish_authority_keys 0 1 2
    execute_proposal 'Changing the keys' 1 0 0
    check_issuance 500000 0 2

    publish_authority_keys 1 2 3
    execute_proposal 'Changing the keys' 1 0 1 2
    check_issuance 1000000 1 3

    rm authority-*
    for index in 0 1 2; do saltmarsh key generate --output "authority-$index.key" > /dev/null; done
    publish_authority_keys 0 1 2
    execute_proposal 'A stolen authority key' 1 0
    check_issuance 1500000 0 1
    assert_output "5000.00 EUR issued to account $ACCOUNT" run_block 'A stolen authority key' 2 0
}

check_participant_keys() {
    local payment=(run_as_south saltmarsh transfer --from "$ACCOUNT" --to 0 --amount 7)
    run_as_south run_block Suspension 1 0
    # The holder of the stolen key pays, and locks the participant out.
    "${payment[@]}"
    saltmarsh key generate --output unauthorized.key
    run_as_south saltmarsh participant rotate-key --public-key unauthorized.key.pub
    cp unauthorized.key south.key
    check_network

    run_as_south run_block 'A stolen participant key' 1 0
    check_network
    assert_output 'participant 1 is suspended' "${payment[@]}"
    execute_proposal 'A stolen participant key' 2 0 0 1
    assert_output '0.07 EUR from account 2' run_as_south run_block 'A stolen participant key' 3 0
    execute_proposal 'A stolen participant key' 4 0 0 1
    execute_proposal 'A stolen offline key' 1 0 0 1
    check_network
    execute_proposal 'A stolen participant key' 5 0 0 1
    check_network
    assert_output invalid_signature "${payment[@]}"
    assert_output invalid_signature run_as_south run_block 'A stolen participant key' 1 0
    cp bank-0/new.key south.key
    "${payment[@]}"
}

# Usage: retire_keys VALIDATOR_INDEX
retire_keys() {
    sleep 10 # The documented delay
    BACKUP=backup-after-rotation run_block 'Rotating keys' 2 "$1"
    [[ ! -e bank-$1/keys/voting-0.key ]]
}

check_validator_keys() {
    local old_token
    run_block 'Rotating keys' 1 1
    check_network
    retire_keys 1

    execute_proposal 'A stolen administration key' 1 3
    check_network
    retire_keys 3
    grep --quiet --fixed-strings --file bank-3/new-administration.key.pub bank-3/validators.json

    old_token=$(< operator.token)
    for index in 0 1 2 3; do
        cp operator.token "bank-$index/stolen.token"
        run_block 'A stolen access token or TLS key' 1 "$index"
        sed -i "/^validator = $index/ { n; s|operator.token|bank-$index/new.token|; }" client.toml south.toml
    done
    for index in 0 1 2 3; do
        wait_until assert_output unauthenticated curl --silent --oauth2-bearer "$old_token" \
            "https://${address_prefix:?}.1$index:7401/v1/status" 2> /dev/null
    done
    check_network
}

check_wrong_clock() {
    (cd bank-2 && echo +1h > clock-offset && systemctl restart)
    wait_until assert_output clock_skew run_block 'A clock is wrong' 1 2 2> /dev/null
    run_block 'A clock is wrong' 2 2
    check_network
}

read_height() {
    awk '/^  "height"/ { print $2 + 0 }'
}

# Usage: extend_chain HEIGHT
# Settles a transfer that changes no balance, and succeeds if its block is above HEIGHT.
extend_chain() {
    local height
    height=$(saltmarsh transfer --from 0 --to 0 --amount 1 --json | read_height) || exit
    ((height > $1))
}

get_stored_height() {
    (cd "bank-$1" && saltmarsh audit data --genesis genesis.json --json) | awk '/^  "tip_height"/ { print $2 + 0 }'
}

# Usage: fork_chain BLOCK_COUNT [without-record]
# Stops validator 3, and restarts the network without it from a backup that lacks at least BLOCK_COUNT blocks.
fork_chain() {
    local index height
    local -x SHARED BACKUP DIGEST
    SHARED=$(mktemp -d -p "$PWD")
    BACKUP=$SHARED/backup
    # A backup of a running validator may lack the latest transfers.
    (cd bank-0 && systemctl stop && saltmarsh validator backup "$BACKUP" && systemctl start)
    height=$(saltmarsh transfer --from 0 --to 0 --amount 1 --json | read_height)
    wait_until extend_chain $((height + $1))
    check_network
    (cd bank-3 && systemctl stop)
    erase_disks 0 1 2
    for index in 0 1 2; do cp -a "$BACKUP/." "bank-$index/data"; done
    transfer_count=$((transfer_count - 1))

    run_block 'Losing more than f disks' 1 0 1 2
    DIGEST=$(run_block 'Losing more than f disks' 2 0 | awk '/^Restart block/ { print $3 }')
    for index in 0 1 2; do (
        cd "bank-$index" || exit
        saltmarsh validator recover sign "$SHARED"/*.report --block "$DIGEST" --output-directory "$SHARED" --accept-data-loss
    ) done
    if [[ ${2:-} != without-record ]]; then
        run_block 'Losing more than f disks' 4 0 1 2
        return
    fi
    # As after a restart by release 0.4.0, only the earlier records remain.
    for index in 0 1 2; do (
        cd "bank-$index" || exit
        cp keys/restarts.bin data/blocks/restart-history "$SHARED"
        saltmarsh validator recover finish "$SHARED"/*.vote > "$SHARED/finish.log"
        cp "$SHARED/restarts.bin" keys/
        cp "$SHARED/restart-history" data/blocks/
        systemctl start
    ) done
    restart_height=$(awk -F '[ :]+' '/^Pin/ { print $2 }' "$SHARED/finish.log")
}

# Usage: read_evidence_digest VALIDATOR_INDEX stored|other
read_evidence_digest() {
    grep --after-context 1 "\"$2\"" "bank-$1/data/fork-evidence.json" | grep --only-matching --extended-regexp '[0-9a-f]{64}'
}

# Usage: assert_block_digest HEIGHT DIGEST VALIDATOR_INDEX
assert_block_digest() {
    HEIGHT=$1 assert_output "$2" run_block 'A forked chain' 2 "$3"
}

# Usage: resolve_fork DETECTOR_INDEX [RESTARTED_INDEX...]
# Checks the exit code and the evidence of the detector, and that all end with the chain of validators 0 to 2.
resolve_fork() {
    local index height digest chosen_chain=stored
    (cd "bank-$1" && assert_exit_code 76)
    (($1 != 3)) || chosen_chain=other
    height=$(run_block 'A forked chain' 1 "$1" | read_height)
    digest=$(read_evidence_digest "$1" $chosen_chain)
    [[ $(read_evidence_digest "$1" stored) != "$(read_evidence_digest "$1" other)" ]]
    PERMITTED_EXIT_CODE=76 run_block 'A forked chain' 3 3
    PERMITTED_EXIT_CODE=76 run_block 'A forked chain' 4 "${@:2}"
    check_network
    for index in 0 1 2; do assert_block_digest "$height" "$digest" "$index"; done
    # It may still backfill that block.
    wait_until assert_block_digest "$height" "$digest" 3
}

# The quorum's chain is shorter. Its validators recognize the reversed one, and must keep running.
check_longer_survivor_without_record() {
    fork_chain 40 without-record
    wait_until extend_chain 0
    (cd bank-3 && systemctl start)
    FORK_COPY=second-forked-data resolve_fork 3
    sign_earlier_restart
}

# The quorum's chain is longer, so validator 3 downloads it and exits. The others must keep running too.
check_shorter_survivor_without_record() {
    local height
    fork_chain 0 without-record
    height=$(get_stored_height 3)
    wait_until extend_chain $((height + 1))
    (cd bank-3 && systemctl start)
    resolve_fork 3
    sign_earlier_restart
}

sign_earlier_restart() {
    local -x SHARED
    SHARED=$(mktemp -d -p "$PWD")
    HEIGHT=$restart_height run_block 'Restart records' 1 0 1 2
    run_block 'Restart records' 2 0
    wait_until has_records_of_first_validator 1 2 3
    check_network
}

has_records_of_first_validator() {
    local index
    for index in "$@"; do cmp --silent bank-{0,"$index"}/keys/restarts.bin || return; done
}

# The quorum's chain is shorter. Validator 3 moves its reversed blocks aside, and no validator exits.
check_returning_survivor() {
    fork_chain 40
    wait_until extend_chain 0
    (cd bank-3 && systemctl start)
    wait_until has_records_of_first_validator 3
    check_network
    test -d bank-3/data/reversed
}

check_double_signing() {
    saltmarsh export validators
    (cd bank-0 && systemctl stop)
    "${example_directory:?}/record_double_vote" validators.json bank-3/keys bank-0/data
    (cd bank-0 && systemctl start)
    check_network
    assert_output bank-3 run_block 'Double signing' 1 0
    run_block 'Double signing' 2 3
    execute_proposal 'Double signing' 3 0
    saltmarsh export validators --min-height "$(saltmarsh transfer --from 0 --to 1 --amount 1 --json | read_height)"
    [[ $(< validators.json) != *bank-3* ]]
}
