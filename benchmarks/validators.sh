#!/usr/bin/env bash
# Runs chosen validators of a generated network with the production binary, and applies faults to
# their processes and disks. The network directory is never modified.
set -euo pipefail

print_usage() {
    cat >&2 <<'END'
Usage: validators.sh COMMAND NETWORK_DIRECTORY DATA_DIRECTORY VALIDATORS

VALIDATORS is "all", a list such as "3,10-20", or "host:NAME" for those whose API is on that host.
DATA_DIRECTORY/N/ holds the node.toml, keys/ and data/ of validator N.

  init         Copy the keys and the unused WAL. Run it once, before the network's first start.
  start        Start in the background on the existing data, such as after a power loss.
  start-empty  Kill, delete the data and start. Copies the keys if they are absent.
  stop, kill   Send SIGTERM or SIGKILL, and wait for the exit.
  pause        Send SIGSTOP.
  resume       Send SIGCONT.
  save         Copy the data to DATA_DIRECTORY/N/saved-data, with the process paused.
  start-saved  Kill, restore the saved data and start.
  rotate       Rotate the voting and transport keys, which ends the epoch. The new keys exist only
               in DATA_DIRECTORY/N/keys.
  set-chain    Export the current transition chain as transition_chain_file for the next start. A
               validator needs it if every running peer rotated its keys while it was down.
  status       Print each validator that is not running, with the end of its log; exit with 1 if any.

Environment: SALTMARSH is the program (default: saltmarsh); LOG_DIRECTORY receives
validator-N.log and validator-N.pid (default: DATA_DIRECTORY).
END
    exit 2
}

[[ $# -eq 4 ]] || print_usage
command=$1
network_directory=$(realpath -e "$2")
data_directory=$(realpath -m "$3")
selection=$4
program=${SALTMARSH:-saltmarsh}
log_directory=${LOG_DIRECTORY:-$data_directory}
mkdir -p "$data_directory" "$log_directory"

list_validators() {
    local range
    case $selection in
        all) ls "$network_directory/validators" ;;
        host:*)
            grep -o '"api_url": *"[^"]*"' "$network_directory/genesis.json" |
                awk -v host="//${selection#host:}:" 'index($0, host) { print NR - 1 }'
            ;;
        *) for range in ${selection//,/ }; do seq "${range%-*}" "${range#*-}" || return; done ;;
    esac
}

# The functions below act on $validator.

# A process ID may be reused after a power loss, so the command line must match too.
is_running() {
    [[ -s $pid_file ]] && grep -qszxF "$directory/node.toml" "/proc/$(<"$pid_file")/cmdline"
}

send_signal() {
    if is_running; then kill "-$1" "$(<"$pid_file")"; fi
}

# The lock is released only when the last thread has exited.
wait_for_exit() {
    while is_running; do sleep 0.05; done
    if [[ -e $directory/data/lock ]]; then flock "$directory/data/lock" true; fi
}

copy_configuration() {
    mkdir -p "$directory"
    tar -C "$source_directory" --exclude=./data --exclude=./node.log -c . | tar -C "$directory" -xp
    sed -i "s|\"\.\./\.\./|\"$network_directory/|" "$directory/node.toml"
}

sync_directory() {
    find "$1" -exec sync "$directory" "$data_directory" {} +
}

start_validator() {
    if is_running; then return; fi
    if [[ ! -e $directory/node.toml ]]; then
        echo "$directory/node.toml does not exist: run init or start-empty" >&2
        exit 1
    fi
    "$program" node --config "$directory/node.toml" </dev/null >>"$log_file" 2>&1 &
    echo $! >"$pid_file"
    # Until the child has called exec, a later command would not recognize it.
    while kill -0 $! 2>/dev/null && ! is_running; do sleep 0.01; done
}

rotate_keys() {
    local client_config=$network_directory/client.toml rotation
    rotation=$(mktemp -d "$directory/rotation-XXXXXX")
    "$program" export validators --config "$client_config" --output "$rotation/validators.json"
    "$program" validator request update --new-keys --config "$directory/node.toml" \
        --validators "$rotation/validators.json" --output "$rotation/request.json"
    "$program" validator sign "$rotation/request.json" --output "$rotation/update.json" \
        --administration-key "$network_directory/administration/$validator.key"
    "$program" governance submit "$rotation/update.json" --config "$client_config"
}

# Signals go to all validators first, so that they fail at nearly the same time.
signal_validator() {
    case $command in
        kill | start-empty | start-saved) send_signal KILL ;;
        stop) send_signal CONT && send_signal TERM ;;
        pause) send_signal STOP ;;
        resume) send_signal CONT ;;
    esac
}

apply_command() {
    case $command in
        init)
            if [[ -e $directory ]]; then
                echo "$directory exists: use start, or delete it for a new network" >&2
                exit 1
            fi
            copy_configuration
            cp -a "$source_directory/data" "$directory/data"
            sync_directory "$directory"
            ;;
        start) start_validator ;;
        start-empty)
            wait_for_exit
            rm -rf "$directory/data"
            [[ -e $directory/node.toml ]] || copy_configuration
            sync_directory "$directory"
            start_validator
            ;;
        stop | kill) wait_for_exit ;;
        pause | resume) ;;
        save)
            rm -rf "$directory/saved-data"
            send_signal STOP
            cp -a "$directory/data" "$directory/saved-data" || exit_code=1
            send_signal CONT
            sync_directory "$directory/saved-data"
            ;;
        start-saved)
            wait_for_exit
            mv "$directory/saved-data" "$directory/restored-data"
            rm -rf "$directory/data"
            mv "$directory/restored-data" "$directory/data"
            sync "$directory"
            start_validator
            ;;
        rotate) rotate_keys ;;
        set-chain)
            "$program" export chain --config "$network_directory/client.toml" --output "$directory/chain.bin"
            grep -q '^transition_chain_file' "$directory/node.toml" ||
                sed -i '1i transition_chain_file = "chain.bin"' "$directory/node.toml"
            sync "$directory/chain.bin" "$directory/node.toml" "$directory"
            ;;
        status)
            if ! is_running; then
                echo "validator $validator is not running: $(tail -n 3 "$log_file")"
                exit_code=1
            fi
            ;;
        *) print_usage ;;
    esac
}

validators=$(list_validators)
if [[ -z $validators ]]; then
    echo "no validator matches $selection" >&2
    exit 1
fi
exit_code=0

set_paths() {
    source_directory=$network_directory/validators/$validator
    directory=$data_directory/$validator
    pid_file=$log_directory/validator-$validator.pid
    log_file=$log_directory/validator-$validator.log
}

for validator in $validators; do
    set_paths
    signal_validator
done
for validator in $validators; do
    set_paths
    apply_command
done
exit "$exit_code"
