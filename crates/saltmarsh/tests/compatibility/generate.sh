#!/usr/bin/env bash
# Writes the compatibility fixture of the current release. README.md describes its contents.
#
# Usage: generate.sh SALTMARSH_PROGRAM OUTPUT.tar.xz
# An OUTPUT that ends in -payment-files gets only payment files, in more states.
# One that ends in -interrupted gets two interrupted files, also from release 0.1.0 or 0.2.0.
# One that ends in -hidden-history gets two transfers that release 0.3.0 no longer serves.
# Needs faketime, Python 3 and xz. -payment-files also needs the example outbox_payment of saltmarsh-client beside the program.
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

# Usage: create_network NAME VALIDATOR_COUNT [BLOCK_INTERVAL_MS]
create_network() {
    mkdir -p "$work_directory/$1" && cd "$work_directory/$1"
    export SALTMARSH_STATE_DIRECTORY=$PWD/state
    saltmarsh devnet --output-directory . --validators "$2" --block-interval-ms "${3:-20}" \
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

# Usage: execute_proposal NAME ACTION ARGUMENT...
execute_proposal() {
    local key
    saltmarsh authority propose "${@:2}" --output "$1.json"
    for key in "${authority_keys[@]}"; do
        saltmarsh authority approve "$1.json" --authority-key "$key.key" --output "$1.$key.json"
    done
    saltmarsh authority submit "$1.json" "$1".*.json
}

# Usage: wait_for_blocks BLOCK_COUNT
wait_for_blocks() {
    local height
    height=$(saltmarsh balance 0 --json | get_field finalized_height)
    saltmarsh balance 0 --min-height $((height + $1)) --timeout-s 600
}

# Usage: set_parameter NAME=VALUE
set_parameter() {
    saltmarsh export validators
    saltmarsh governance propose --parameter "$1"
    saltmarsh governance approve proposal.json --administration-key administration/0.key --output approval.json
    saltmarsh governance submit proposal.json approval.json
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
    mv validators/0/keys/operator.token replacement/keys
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

write_archive() {
    tar --create --directory "$work_directory" --sort=name --owner=0 --group=0 --numeric-owner \
        --exclude node.log single | xz > "$output_file"
}

# Usage: pay_rows FILE ROW...
pay_rows() {
    printf '%s\n' 'payer,payee,amount_minor_units,EndToEndId,value date' "${@:2}" > "$1"
    saltmarsh transfer --file "$1"
}

# Usage: is_credited ACCOUNT
is_credited() {
    (($(saltmarsh balance "$1" --json | get_field balance) > 100000000))
}

# Usage: interrupt_file FILE PAYEE
interrupt_file() {
    saltmarsh transfer --file "$1" --sequential &
    wait_until is_credited "$2"
    kill -KILL $!
    wait $! || (($? == 137))
}

# Leaves a payment in the outbox's queue. No validator may run.
queue_payment() {
    ln -s . devnet
    timeout --foreground --signal KILL 3 "${program%/*}/examples/outbox_payment" || (($? == 137))
    rm devnet
}

# Usage: restart_and_wait BLOCK_COUNT
restart_and_wait() {
    stop_validators TERM
    start_validators
    wait_for_blocks "$1"
}

# Usage: require_hidden TRANSFER_NAME
require_hidden() {
    if saltmarsh batch "$(get_field batch_id < "$1.json")" --timeout-s 3; then
        echo "the transfer $1 is still readable" >&2
        exit 1
    fi
}

if [[ $output_file == *-interrupted.tar.xz ]]; then
    create_network single 1 400
    { echo payer,payee,amount_minor_units && seq -f 0,704,%g 4000; } > interrupted.csv
    interrupt_file interrupted.csv 704
    { echo payer,payee,amount_minor_units,EndToEndId && seq -f 0,705,1,E2E-%g 4000; } > interrupted-references.csv
    interrupt_file interrupted-references.csv 705
    stop_validators TERM
    write_archive
    exit
fi

create_network single 1
if [[ $output_file == *-hidden-history.tar.xz ]]; then
    data_directory=validators/0/data archive=validators/0/archive
    mkdir $archive
    sed -i 's|^\[storage\]|[archive]\nlocation = "archive"\n\n&\nmax_payload_bytes = 1000000|' validators/0/node.toml
    send_transfer archived 1
    set_parameter term_duration_ms=1
    restart_and_wait 50
    send_transfer unmounted 20
    segments=("$data_directory"/segments/*)
    sed -i "s|^max_payload_bytes.*|max_payload_bytes = 2000|" validators/0/node.toml
    restart_and_wait 1050
    wait_until test ! -e "${segments[0]}"

    # The second segment is pruned while the archive is an empty mount point.
    segments=("$data_directory"/segments/*)
    sed -i 's|^max_payload_bytes.*|max_payload_bytes = 0|' validators/0/node.toml
    mv $archive volume && mkdir $archive
    restart_and_wait 1
    wait_until test ! -e "${segments[0]}"
    stop_validators TERM
    rm -r $archive && mv volume $archive
    sed -i '/^max_payload_bytes/d' validators/0/node.toml
    start_validators

    # The third is unreadable during one request.
    send_transfer unreadable 300
    wait_for_blocks 100
    set_parameter term_duration_ms=60000
    replace_machine
    restart_and_wait 1
    segments=("$data_directory"/segments/*)
    mv "${segments[0]}" segment
    require_hidden unreadable
    mv segment "${segments[0]}"
    restart_and_wait 1
    require_hidden unreadable
    require_hidden unmounted
    saltmarsh export chain
    stop_validators TERM
    write_archive
    exit
fi
if [[ $output_file == *-payment-files.tar.xz ]]; then
    pay_rows paid.csv 0,701,1,, 0,701,2,,
    pay_rows paid-dated.csv 0,702,1,,2025-01-10 0,702,2,,2025-01-10
    pay_rows paid-references.csv 0,703,1,PAID-1, "0,703,2,$(format_reference 2),2025-01-10" 0,703,4,,
    pay_rows extended.csv 0,706,1,EXT-1,2025-01-10 0,706,2,EXT-2,2025-01-10
    pay_rows extended.csv 0,706,1,EXT-1,2025-01-10 0,706,2,EXT-2,2025-01-10 0,706,4,EXT-3,2025-01-10
    pay_rows rejected.csv 0,707,1,, 1,707,100000001,, || (($? == 3))
    pay_rows rejected-references.csv 0,708,1,REJ-1, 2,708,100000001,REJ-2, || (($? == 3))
    pay_rows retried.csv 0,709,1,, 3,709,100000001,, || (($? == 3))
    saltmarsh transfer --from 4 --to 3 --amount 1
    grep -v ,settled, retried.results.csv | cut -d, -f 1-7 > retry.csv
    saltmarsh transfer --file retry.csv
    saltmarsh transfer --from 0 --to 700 --amount 1 --reference INV-1
    # Leaves time to kill a run between two batches.
    set_parameter block_interval_ms=400
    { echo payer,payee,amount_minor_units && seq -f 0,704,%g 4000; } > interrupted.csv
    interrupt_file interrupted.csv 704
    { echo payer,payee,amount_minor_units,EndToEndId,value date && seq -f 0,705,1,E2E-%g,2025-01-10 4000; } > interrupted-references.csv
    interrupt_file interrupted-references.csv 705
    stop_validators TERM
    queue_payment
    write_archive
    exit
fi

send_transfer archived 1
send_transfer rejected 999999999999 || (($? == 3))
printf 'payer,payee,amount_EUR,note\n1,701,12.50,Invoice 17\n2,701,1000,Rent\n' > payments.csv
saltmarsh transfer --file payments.csv --run-id payments --no-control-total
printf 'Payer,Payee,Amount EUR,EndToEndId\n1,704,0.70,E2E-0001\n2,704,0.80,E2E-0002\n' > text-references.csv
saltmarsh transfer --file text-references.csv --run-id text-references --no-control-total
saltmarsh participant require-guards

(umask 077 && echo 'public test passphrase' > passphrase)
export SALTMARSH_PASSPHRASE_FILE=passphrase
saltmarsh key encrypt participants/1.key --output encrypted.key
saltmarsh key generate --output offline.key
saltmarsh key generate --scheme falcon-1024 --output first.key
saltmarsh key generate --scheme ml-dsa-44 --output second.key
authority_keys=(authority)
execute_proposal set-keys set-keys --threshold 2 --public-keys first.key.pub second.key.pub
authority_keys=(first second)
execute_proposal issue issue --account 999 --amount 5000
saltmarsh participant set-offline-key --public-key offline.key.pub --config participants/3.toml
saltmarsh participant suspend --offline-key offline.key --config participants/3.toml

mkdir validators/0/archive
sed -i 's|^\[storage\]|[archive]\nlocation = "archive"\n\n&\nmax_payload_bytes = 0|' validators/0/node.toml
# An idle leader proposes every 400 ms, but a new one at once.
set_parameter term_duration_ms=1
# The first window's headers are pruned only with a payload of the second.
for _ in 1 2; do
    saltmarsh transfer --from 250 --to 251 --amount 1 --config participants/1.toml
    # A restart seals the open segment.
    stop_validators TERM
    start_validators
    wait_for_blocks 1050
done
set_parameter term_duration_ms=60000
replace_machine
wait_until test ! -e validators/0/data/finalizations/0000000001.checkpoint
saltmarsh audit validators/0/archive --genesis genesis.json --state-directory audit-state
send_transfer open 20
export_proofs archived
# The next flush is 5 s later, so only the WAL holds the last transfer.
wait_for_flush
send_transfer unflushed 300
stop_validators KILL

write_archive
