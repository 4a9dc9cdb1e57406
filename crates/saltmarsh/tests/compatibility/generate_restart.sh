#!/usr/bin/env bash
# Writes the fixture of a restart with data loss. README.md describes its contents.
#
# Usage: generate_restart.sh SALTMARSH_0_4_0_PROGRAM OUTPUT.tar.xz
# Needs faketime, jq and xz.
set -euo pipefail
shopt -s inherit_errexit

[[ -n ${FAKETIME:-} ]] || exec faketime --exclude-monotonic '2025-01-15 12:00:00 UTC' "$0" "$@"

program=$(realpath -e "$1")
output_file=$(realpath -m "$2")
[[ ! -e $output_file ]] || { echo "$output_file exists" >&2 && exit 1; }
work_directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; rm -rf "$work_directory"' EXIT
mkdir "$work_directory/single" && cd "$work_directory/single"
export SALTMARSH_STATE_DIRECTORY=$work_directory/state
unset SALTMARSH_CONFIG
data=validators/0/data
config=(--config validators/0/node.toml)

poll() {
    for _ in {1..3000}; do
        "$@" > /dev/null 2>&1 && return
        sleep 0.1
    done
    return 1
}

start_node() {
    "$program" node "${config[@]}" >> ../node.log 2>&1 &
    poll "$program" status --all
}

stop_node() {
    kill $!
    wait $! || true
}

# Usage: pay NAME AMOUNT. It returns once a snapshot follows the payment.
pay() {
    "$program" transfer --from 0 --to 700 --amount "$2" --proof "$1.proof" --json > "$1.json"
    "$program" balance 0 --min-height $(($(jq .height "$1.json") + 48)) --timeout-s 120
}

# Usage: wait_for_window FIRST_HEIGHT. It returns once that window is archived.
wait_for_window() {
    "$program" balance 0 --min-height $(($1 + 1024)) --timeout-s 600
    poll test -e "$data/archived-blocks/$(printf '%012d-%012d' "$1" $(($1 + 1023))).catalog"
}

"$program" devnet --output-directory . --validators 1 --block-interval-ms 20 \
    --checkpoint-interval-blocks 32 > ../devnet.log &
poll grep 'is ready' ../devnet.log
stop_node
mkdir validators/0/archive
printf '\n[archive]\nlocation = "archive"\n' >> validators/0/node.toml
start_node
# An idle chain has ten blocks per term.
"$program" export validators
"$program" governance propose --parameter term_duration_ms=200
"$program" governance approve proposal.json --administration-key administration/0.key --output ../approval.json
"$program" governance submit proposal.json ../approval.json
pay kept 1
stop_node
"$program" validator backup "${config[@]}" earlier-backup

start_node
pay reversed 20
stop_node
cp -a "$data" survivor-data
start_node
wait_for_window 1024
stop_node
"$program" validator backup "${config[@]}" reversed-backup
cp -a validators/0/archive earlier-archive

rm -r "$data"
cp -a earlier-backup "$data"
"$program" validator recover report "${config[@]}" --output-directory ../shared
"$program" validator recover plan "${config[@]}" ../shared/*.report > plan.txt || true
digest=$(grep -Eo '[0-9a-f]{64}' plan.txt | tail -n 1)
"$program" validator recover sign "${config[@]}" ../shared/*.report --block "$digest" \
    --accept-data-loss --output-directory ../shared
"$program" validator recover finish "${config[@]}" ../shared/*.vote
start_node
pay later 300
stop_node
cp -a "$data" restarted-data
start_node
wait_for_window 0
"$program" export chain
stop_node
"$program" validator backup "${config[@]}" later-backup

# The released records in this WAL would triple the fixture's size.
rm -r "$data" proposal.json
find . -name '*.log' -not -path '*/wal/*' -delete
tar --create --sort=name --owner=0 --group=0 --directory .. single | xz -9e > "$output_file"
