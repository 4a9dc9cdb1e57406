# shellcheck shell=bash disable=SC2154
# Two banks that use the saltmarsh program during the faults. check_peak_faults.sh sources this file.
#
# Each bank has two hosts, which both make every payment. The host `validators` lists the validators,
# and the host `follower` only the follower. They have no token, so they open API sessions.
# crates/saltmarsh-witness/src/applications.rs describes the files in $applications.

applications=$run_directory/applications
banks=$run_directory/banks
payer=$((participant_count - 1))
payee=$((participant_count - 2))
payer_account=$((payer * accounts_per_participant))
payee_account=$((payee * accounts_per_participant))
hosts=(validators follower)
# A payment's amount identifies it. Those of job N start at N * amounts_per_job.
amounts_per_job=1000
overdraft_amount=1000000000000

configure_banks() {
    local participant validator header
    mkdir "$applications" "$banks"
    for participant in $payer $payee; do
        header="genesis_file = '$network/genesis.json'
participant = $participant
key_file = '$network/participants/$participant.key'"
        echo "$header" > "$banks/validators-$participant.toml"
        printf '%s\n' "$header" "confirmation_count = 1" "[[follower]]" "url = '$follower_url'" \
            > "$banks/follower-$participant.toml"
        for ((validator = 0; validator < validator_count; validator++)); do
            printf '%s\n' "$header" "[[endpoint]]" "validator = $validator" \
                > "$banks/validator$validator-$participant.toml"
        done
    done
    printf '%s\n' '[columns]' 'payer = "payer"' 'payee = "payee"' 'amount_minor = "amount"' \
        'reference = "reference"' > "$banks/mapping.toml"
}

# Usage: run_bank_command PARTICIPANT ARGUMENT...
# Runs on $host with the payment record in $state_directory, and is killed after $kill_timeout_s.
run_bank_command() {
    SALTMARSH_STATE_DIRECTORY=$state_directory timeout --foreground --signal KILL "$kill_timeout_s" \
        "$program" "${@:2}" --config "$banks/$host-$1.toml" --json ||
        echo "exit code $? at $(date +%T) on host $host: ${*:2}" >&2
}

# Usage: report_results PARTICIPANT AMOUNT...
# The input has an object with amount, outcome and batch_id for each result that was printed.
report_results() {
    jq --slurp --compact-output --argjson participant "$1" --argjson is_retry "${#retry_options[@]}" \
        --argjson is_last "$is_last" --args \
        'INDEX(.amount) as $results | $ARGS.positional[] | {$participant, amount: tonumber, $is_last,
            is_retry: ($is_retry > 0), result: ($results[.] | if . then [.outcome, .batch_id] else null end)}' \
        "${@:2}" > "$applications/$host-$BASHPID-$SRANDOM.payments"
}

# Usage: send_payment PARTICIPANT AMOUNT OPTION...
send_payment() {
    local amounts=("$2")
    [[ $* != *--link* ]] || amounts+=("${linked_amount:?}")
    run_bank_command "$1" transfer --amount "${@:2}" "${retry_options[@]}" |
        jq '., .linked[]? | {amount: .transfer.amount, outcome, batch_id}' | report_results "$1" "${amounts[@]}"
}

# Usage: send_payment_file FIRST_AMOUNT
# Half of the rows have their own reference, and the last one is an overdraft.
send_payment_file() {
    local amounts file=$banks/$host-$1.csv
    mapfile -t amounts < <(seq "$1" $(($1 + 198)) && echo $(($1 + overdraft_amount)))
    printf '%s\n' "${amounts[@]}" | shuf | awk -v accounts="$payer_account,$payee_account" \
        'BEGIN { print "payer,payee,amount_minor,reference" } { print accounts "," $1 "," ($1 % 2 ? "ROW-" $1 : "") }' > "$file"
    : > "${file%csv}results.csv"
    run_bank_command $payer transfer --file "$file" --mapping "$banks/mapping.toml" --run-id "run-$1" \
        --no-control-total "${retry_options[@]}" > /dev/null
    jq --raw-input 'split(",") | select(.[1] | IN("status", "unknown", "unsent") | not) |
        {amount: .[5], outcome: (if .[1] == "rejected" then .[2] else .[1] end), batch_id: .[7]}' \
        "${file%csv}results.csv" | report_results $payer "${amounts[@]}"
}

# Usage: run_job NUMBER
run_job() {
    local amount=$((($1 + 1) * amounts_per_job)) linked_amount
    local options=(--from "$payer_account" --to "$payee_account" --reference "INVOICE-$1")
    case $(($1 % 6)) in
        0) send_payment $payer $amount "${options[@]}" --deadline-in-s 2 --message "$banks/mapping.toml" ;;
        1 | 4) send_payment $payer $amount "${options[@]}" --deadline-in-s 8 --hold ;;
        2)
            linked_amount=$((amount + 1 + ($1 % 4 == 0) * overdraft_amount))
            send_payment $payer $amount "${options[@]}" --link "$payer_account:0:$linked_amount:FEE-$1"
            ;;
        3) send_payment_file $amount ;;
        # The payee reuses the reference of a hold that it may have accepted.
        5) send_payment $payee $amount --from $payee_account --to $payer_account \
            --reference "INVOICE-$(($1 - 4))" --original-reference "INVOICE-$(($1 - 5))" ;;
    esac
}

# Usage: run_job_twice NUMBER
# The first call is killed early. The second one can lack the payment record, and retry a rejection.
run_job_twice() {
    local state_directory=$banks/state-$host is_last=false retry_options=()
    kill_timeout_s=$((SRANDOM % 800 + 50))e-3 run_job "$1"
    ((SRANDOM % 8)) || state_directory+=-$1
    ((SRANDOM % 2)) || retry_options=(--retry-rejected)
    kill_timeout_s=15 run_job "$1"
}

# Usage: resolve_holds
# Each host of the payee accepts, rejects or ignores an open hold at random, so they contradict each other.
resolve_holds() {
    local state_directory=$banks/state-$host kill_timeout_s=10 cursor
    for cursor in $(run_bank_command $payee hold list | jq -r ".holds[] | select(.participant == $payer).cursor"); do
        case $((SRANDOM % 4)) in
            0) run_bank_command $payee hold accept "$cursor" ;;
            1) run_bank_command $payee hold reject "$cursor" --reason AC04 ;;
        esac
    done > /dev/null
}

# Usage: append_feed NAME TIMEOUT_S [--follow]
# Continues the payer's feed on $host after its last complete line.
append_feed() {
    local file=$applications/$1.$payer.feed cursor
    touch "$file"
    [[ -z $(tail -c 1 "$file") ]] || sed -i '$d' "$file"
    cursor=$(tail -n 1 "$file" | jq -r .cursor)
    timeout --foreground --signal KILL "$2" "$program" feed --config "$banks/$host-$payer.toml" --json \
        --participant $payer --include-rejected --include-holds ${cursor:+--after "$cursor"} "${@:3}" >> "$file"
}

# Usage: repeat_until_stop COMMAND...
repeat_until_stop() {
    until [[ -e $stop_file ]]; do
        "$@" || true
        sleep 0.5
    done
}

# Starts a job every 2 s until $stop_file exists, and then writes their number to that file.
run_applications() {
    local host job
    for host in "${hosts[@]}"; do
        repeat_until_stop resolve_holds &
        repeat_until_stop append_feed "resumed-$host" 10 --follow &
    done
    for ((job = 0; ; job++)); do
        [[ ! -e $stop_file ]] || break
        for host in "${hosts[@]}"; do run_job_twice $job & done
        sleep 2
    done
    wait
    echo $job > "$stop_file"
}

# Repeats every job on one of the hosts. Without a fault, each must print its payment's last result.
finish_jobs() (
    is_last=true retry_options=() kill_timeout_s=90
    for ((job = 0; job < $(< "$stop_file"); job++)); do
        host=${hosts[SRANDOM % 2]}
        state_directory=$banks/state-$host run_job $job &
    done
    wait
)

# Completes the resumed feeds, and reads the whole feed from each server alone.
finish_feeds() (
    pids=()
    for host in "${hosts[@]}"; do
        wait_until append_feed "resumed-$host" 120 &
        pids+=($!)
    done
    for host in follower $(seq -f validator%g 0 $((validator_count - 1))); do
        wait_until append_feed "$host" 120 &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do wait "$pid"; done
)
