#!/usr/bin/env bash
# Writes the compatibility fixture of one release. README.md describes its contents.
#
# Usage: generate.sh SALTMARSH_PROGRAM OUTPUT.tar.gz
# Needs faketime and Python 3.
set -euo pipefail
shopt -s inherit_errexit

# With a date in the past, every batch has expired when the tests first run, as it has in later years.
[[ -n ${FAKETIME:-} ]] || exec faketime --exclude-monotonic '2025-01-15 12:00:00 UTC' "$0" "$@"

program=$(realpath -e "$1")
PATH=${program%/*}:$PATH
output_file=$(realpath -m "$2")
if [[ -e $output_file ]]; then
    echo "$output_file exists, and fixtures are never regenerated" >&2
    exit 1
fi
work_directory=$(mktemp -d)
process_ids=()
unset SALTMARSH_CONFIG
trap 'stop_validators KILL; rm -rf "$work_directory"' EXIT

wait_until() {
    local deadline_s=$((SECONDS + 120))
    until "$@" > /dev/null 2>&1; do
        ((SECONDS < deadline_s)) || { echo "timeout after 120 s: $*" >&2 && exit 1; }
        sleep 0.1
    done
}

get_field() {
    python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"
}

start_validators() {
    local directory
    for directory in validators/*; do
        saltmarsh node --config "$directory/node.toml" >> "$directory/node.log" 2>&1 &
        process_ids+=($!)
    done
    wait_until saltmarsh status --all
}

# Usage: stop_validators SIGNAL
stop_validators() {
    ((${#process_ids[@]} == 0)) || kill "-$1" "${process_ids[@]}"
    process_ids=()
    wait 2> /dev/null
}

# Usage: create_network NAME VALIDATOR_COUNT
create_network() {
    mkdir -p "$work_directory/$1" && cd "$work_directory/$1"
    export SALTMARSH_STATE_DIRECTORY=$PWD/state
    saltmarsh devnet --output-directory . --validators "$2" --block-interval-ms 20 \
        --checkpoint-interval-blocks 32 > "../$1.log" &
    process_ids=($!)
    wait_until grep 'is ready' "../$1.log"
    stop_validators TERM
    mkdir proofs
    start_validators
}

# Usage: format_reference NUMBER
format_reference() {
    printf '97ed4827-7b6f-4491-a06f-%012d' "$1"
}

# Usage: send_transfer NAME AMOUNT
send_transfer() {
    saltmarsh transfer --from 0 --to 700 --amount "$2" --proof "proofs/$1.proof" \
        --reference "$(format_reference "$2")" --json > "$1.json"
}

# Leaves two payments without a result in the payment record. Only the one of 8 minor units executes.
interrupt_transfers() {
    local amount arguments timestamp
    stop_validators TERM
    for amount in 7 8; do
        timestamp=$(printf '%012x' "$(date +%s%3N)")
        arguments=(transfer --from 3 --to 703 --amount "$amount" --reference "$(format_reference "$amount")"
            --batch-id "${timestamp:0:8}-${timestamp:8}-7000-8000-00000000000$amount")
        saltmarsh "${arguments[@]}" --timeout-s 1 && exit 1
    done
    start_validators
    SALTMARSH_STATE_DIRECTORY=$work_directory/other-state saltmarsh "${arguments[@]}" --json > interrupted.json
}

# Usage: wait_for_blocks BLOCK_COUNT
wait_for_blocks() {
    local height
    height=$(saltmarsh balance 0 --json | get_field finalized_height)
    saltmarsh balance 0 --min-height $((height + $1)) --timeout-s 600
}

rotate_keys() {
    wait_for_blocks 40
    saltmarsh export validators
    saltmarsh validator request update --new-keys --config validators/0/node.toml
    saltmarsh validator sign request.json --administration-key administration/0.key
    saltmarsh governance submit update.json
    wait_for_blocks 2
}

# Continues with new keys and a new WAL. The old WAL's released records would double the archive's size.
replace_machine() {
    saltmarsh validator init --config replacement/node.toml
    saltmarsh export validators
    saltmarsh validator request update --id 0 --new-keys --config replacement/node.toml
    saltmarsh validator sign request.json --administration-key administration/0.key
    # The only validator lacks the next epoch's keys, so it may not confirm the change.
    saltmarsh governance submit update.json --allow-stall --timeout-s 3 || true
    stop_validators TERM
    rm -r validators/0/keys validators/0/data/wal
    mv replacement/keys validators/0
    mv replacement/data/wal validators/0/data
    rm -r replacement
    start_validators
}

wait_for_flush() {
    touch "$work_directory/marker"
    wait_until is_flushed
}

is_flushed() {
    [[ -n $(find validators/0/data/blocks -name 'commit-*' -newer "$work_directory/marker") ]]
}

# Usage: export_proofs TRANSFER_NAME
export_proofs() {
    wait_for_blocks 48
    saltmarsh proof batch "$(get_field batch_id < "$1.json")" --output proofs/batch.proof
    saltmarsh proof block "$(get_field height < "$1.json")" --output proofs/block.proof
    saltmarsh proof balance 700 --output proofs/balance.proof
    saltmarsh export chain
    saltmarsh export validators
}

create_network single 1
send_transfer sealed 1
send_transfer rejected 999999999999 || (($? == 3))
saltmarsh key generate --output bank.key
saltmarsh participant register --name 'Example Bank' --public-key bank.key.pub --config authority.toml
saltmarsh open-accounts --owner 4 --count 10 --config authority.toml
saltmarsh issue --account 1000 --amount 5000 --config authority.toml
saltmarsh redeem --account 1000 --amount 2000 --config authority.toml
printf 'payer,payee,amount_EUR,note\n1,701,12.50,Invoice 17\n2,701,1000,Rent\n' > payments.csv
saltmarsh transfer --file payments.csv
printf 'payer,payee,amount_EUR,reference\n1,702,0.50,%s\n2,702,0.60,%s\n' \
    "$(format_reference 50)" "$(format_reference 60)" > references.csv
saltmarsh transfer --file references.csv
printf 'Payer,Payee,Amount EUR,EndToEndId\n1,704,0.70,E2E-0001\n2,704,0.80,E2E-0002\n' > text-references.csv
saltmarsh transfer --file text-references.csv
interrupt_transfers
rotate_keys
wait_for_blocks 960
wait_until compgen -G 'validators/0/data/account-index/*'
replace_machine
send_transfer open 20
export_proofs sealed
# The next flush is 5 s later, so only the WAL holds the last transfer.
wait_for_flush
send_transfer unflushed 300
stop_validators KILL

create_network quorum 4
send_transfer falcon 1
rotate_keys
saltmarsh export validators
for index in 0 1 2 3; do
    saltmarsh validator request replace --scheme ml-dsa-44 --config validators/$index/node.toml
    saltmarsh validator sign request.json --administration-key administration/$index.key \
        --output replacement-$index.json
done
saltmarsh governance propose --scheme ml-dsa-44 --replace replacement-*.json
for index in 0 1 2; do
    saltmarsh governance approve proposal.json --administration-key administration/$index.key
done
saltmarsh governance submit proposal.json approval-*.json
send_transfer ml-dsa 20
export_proofs falcon
stop_validators TERM
mv validators/0/data history
rm -r validators history/wal administration participants ./*.toml authority.key

tar --create --directory "$work_directory" --sort=name --owner=0 --group=0 --numeric-owner \
    --exclude node.log single quorum | gzip --best --no-name > "$output_file"
