#!/usr/bin/env bash
# Runs the commands of the procedures in docs/operators on four validators, each with its own loopback
# address.
#
# Usage: tools/check_operations.sh SALTMARSH_PROGRAM
# Needs curl, openssl, libfaketime, and the example that `cargo build -p saltmarsh --examples` writes
# beside the program.
set -euo pipefail
shopt -s inherit_errexit

PATH=$(dirname "$(realpath "$1")"):$PATH
example_directory=$(dirname "$(realpath "$1")")/examples
guide_files=("$(realpath "$(dirname "$0")/../docs/operators")"/{operations,recovery,governance,authority,incidents,runbooks}.md)
tools_directory=$(realpath "$(dirname "$0")")
work_directory=$(mktemp -d)
address_prefix=127.$((RANDOM % 250 + 1)).$((RANDOM % 250))
transfer_count=0
export CURL_CA_BUNDLE=$work_directory/ca.pem SHARED=$work_directory/shared no_proxy='*'
export BACKUP=$work_directory/backup MAX_BYTES=1000000000 SALTMARSH_CONFIG=$work_directory/client.toml
umask 077
cd "$work_directory"

# Starts or stops the validator of the current directory. It fails if that validator has exited by
# itself, unless the exit code is PERMITTED_EXIT_CODE.
systemctl() {
    if [[ $1 =~ stop|disable|restart && -f node.pid ]]; then
        kill "$(< node.pid)" || assert_exit_code "${PERMITTED_EXIT_CODE:-none}"
        rm node.pid
        wait_until test -s exit-code
    fi
    if [[ $1 =~ start|enable ]]; then
        local environment=()
        [[ ! -f clock-offset ]] || environment=("LD_PRELOAD=/usr/\$LIB/faketime/libfaketimeMT.so.1"
            DONT_FAKE_MONOTONIC=1 "FAKETIME=$(< clock-offset)")
        rm -f exit-code node.pid
        (
            set +e
            exec >> node.log 2>&1
            env "${environment[@]}" saltmarsh node --config node.toml &
            echo $! > node.pid
            wait $!
            echo $? > exit-code
        ) &
        wait_until test -s node.pid
    fi
}

# Usage: assert_exit_code EXPECTED
# Waits for the exit of the validator in the current directory.
assert_exit_code() {
    wait_until test -s exit-code || return
    [[ $(< exit-code) == "$1" ]] || { echo "$PWD: exit code $(< exit-code), expected $1" >&2 && return 1; }
}

curl() {
    command curl --max-time 10 --retry-max-time 120 "$@"
}

# Corrects the clock of the validator in the current directory, from its next start.
chronyc() {
    rm clock-offset
}

remove_network() {
    local exit_code=$? index
    for index in 0 1 2 3; do
        (cd "$work_directory/bank-$index" && systemctl stop) || true
    done
    ((exit_code == 0)) || tail "$work_directory"/bank-*/node.log
    rm -rf "$work_directory"
}
trap remove_network EXIT

# Usage: run_block HEADING BLOCK_NUMBER VALIDATOR_INDEX...
run_block() {
    local commands index
    commands=$(awk -v heading="## $1" -v number="$2" '
        /^## / { is_in_section = $0 == heading }
        /^```$/ { is_in_block = 0 }
        is_in_block
        is_in_section && /^```sh$/ && ++count == number { is_in_block = 1 }' "${guide_files[@]}")
    [[ -n $commands ]]
    for index in "${@:3}"; do (
        echo "--- $1, block $2, validator $index"
        cd "bank-$index"
        export ID=$index NAME=bank-$index ADDRESS=$address_prefix.1$index URL=https://$address_prefix.1$index:7401
        eval "$commands"
    ) done
}

wait_until() {
    local deadline_s=$((SECONDS + 120))
    until "$@"; do
        ((SECONDS < deadline_s)) || { echo "timeout: $*" >&2 && return 1; }
        sleep 0.1
    done
}

has_all_transfers() {
    [[ $(saltmarsh balance 1 --validator "$1" --json) == *"\"balance\": \"$((1000 + transfer_count))\""* ]]
}

# Settles one more transfer, and checks that every validator has executed all of them.
check_network() {
    local index
    run_block Monitoring 1 0 1 2 3 > /dev/null
    saltmarsh transfer --from 0 --to 1 --amount 1 > /dev/null
    transfer_count=$((transfer_count + 1))
    for index in 0 1 2 3; do wait_until has_all_transfers $index; done
}

generate_certificate() {
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -config /dev/null "$@" 2> /dev/null
}

create_network() {
    local index address
    generate_certificate -subj /CN=test-ca -addext basicConstraints=critical,CA:TRUE -keyout ca.key -out ca.pem
    openssl rand -hex 32 | tr -d '\n' > operator.token
    for index in 0 1 2 3; do saltmarsh key generate --output authority-$index.key; done
    saltmarsh key generate --output south.key
    saltmarsh key generate --output participant.key
    printf 'genesis_file = "genesis.json"\nca_file = "ca.pem"\nparticipant = 0\nkey_file = "participant.key"\n' > client.toml
    for index in 0 1 2 3; do
        address=$address_prefix.1$index
        mkdir bank-$index
        generate_certificate -subj /CN=bank-$index -addext "subjectAltName=IP:$address" -CA ca.pem -CAkey ca.key \
            -keyout bank-$index/tls-key.pem -out bank-$index/tls-certificate.pem
        run_block 'Several machines' 1 $index
        printf '[[token]]\nname = "operator"\nscope = "operator"\nsha256 = "%.64s"\n' "$(sha256sum operator.token)" \
            > bank-$index/access-tokens.toml
        printf '[[endpoint]]\nvalidator = %s\ntoken_file = "operator.token"\n' $index >> client.toml
        (
            cd bank-$index
            saltmarsh key generate --output administration.key
            saltmarsh validator request genesis --network-name example --name bank-$index \
                --administration-public-key administration.key.pub \
                --peer-address "$address:7400" --api-url "https://$address:7401"
            saltmarsh validator sign request.json --administration-key administration.key
        )
    done
    cat > network.toml <<'END'
network_name = "example"
timestamp = 2026-01-01T00:00:00Z
currency = "EUR"
currency_scale = 2
authority_public_key_file = "authority-0.key.pub"
parameters = { block_interval_ms = 100, checkpoint_interval_blocks = 16, checkpoint_delay_blocks = 4 }

[[participants]]
name = "North"
public_key_file = "participant.key.pub"
accounts = [{ account_count = 2, initial_balance = 1000 }]

[[participants]]
name = "South"
public_key_file = "south.key.pub"
accounts = [{ account_count = 1, initial_balance = 0 }]
END
    saltmarsh genesis assemble bank-*/descriptor.json --allow-single-key-authority
    # The genesis of release 0.2.0, so that there is a protocol to upgrade.
    sed -i '/"network_id"/d; s/"protocol_version": [0-9]*/"protocol_version": 2/' genesis.json
    sed 's/^participant = 0/participant = 1/; s/participant.key/south.key/' client.toml > south.toml
    for index in 0 1 2 3; do cp genesis.json bank-$index; done
}

erase_disks() {
    local index
    for index in "$@"; do
        (cd "bank-$index" && systemctl stop && rm -r data && mkdir data)
    done
}

# Repeats steps 1 to 3 until the replaced validators have caught up, and sets DIGEST.
agree_on_restart_block() {
    local delay_s
    for delay_s in 3 6 12 24 48; do
        sleep $delay_s
        run_block 'Losing more than f disks' 1 0 1 2 3
        DIGEST=$(run_block 'Losing more than f disks' 2 0 1 2 3 |
            awk '/^Restart block/ && ++counts[$3] == 4 { print $3 }') || true
        [[ -z $DIGEST ]] || return 0
        run_block 'Several machines' 2 0 1 2 3
    done
    return 1
}

# shellcheck source=tools/operations/incidents.sh
source "$tools_directory/operations/incidents.sh"

create_network > /dev/null
run_block 'Several machines' 2 0 1 2 3
check_network
check_protocol_upgrade 4

run_block 'Rolling upgrades' 1 0 1 2 3
check_network

run_block 'Backup and restore' 1 0
check_network
run_block 'Backup and restore' 2 0
check_network

erase_disks 1
run_block 'A replaced disk' 1 1
check_network

run_block 'A full disk' 1 2
check_network

erase_disks 2 3
run_block 'Backup and restore' 2 2
run_block 'A replaced disk' 1 3
agree_on_restart_block
run_block 'Losing more than f disks' 3 0 1 2 3
run_block 'Losing more than f disks' 4 0 1 2 3
check_network
# A restarted network of an earlier version admits no other proposal.
check_protocol_upgrade 6

check_authority
check_participant_keys
check_validator_keys
check_wrong_clock
check_shorter_survivor_without_record
check_longer_survivor_without_record
check_returning_survivor
check_double_signing
BACKUP=$work_directory/second-backup run_block 'Backup and restore' 1 0
echo "Every procedure passed."
