#!/usr/bin/env bash
# Tests keys against other implementations: the PKCS#11 token Kryoptic, OpenSSL and Java. It runs the
# `sh` examples of docs/participants/keys.md and docs/participants/http-payments.md.
#
# Usage: tools/check_signers.sh SALTMARSH_PROGRAM | --only-build
# Needs Cargo, curl, jq, pkg-config and micromamba, which installs OpenSSL and Java from conda-forge
# in the target directory. --only-build installs those and builds the token for later runs.
set -euo pipefail

program=$(realpath -- "$1")
repository=$(realpath "$(dirname "$0")/..")
tools_directory=$(realpath -m "${CARGO_TARGET_DIR:-$repository/target}/signer-tools")
environment=$tools_directory/environment
module=$tools_directory/libkryoptic_pkcs11.so
work_directory=$(mktemp -d)
devnet_process_id=
trap '[[ -z $devnet_process_id ]] || kill "$devnet_process_id"; wait; rm -rf "$work_directory"' EXIT
unset SALTMARSH_CONFIG
cd "$work_directory"

# The crate is only a shared library, which `cargo install` cannot build.
build_token() {
    cargo init --quiet --lib --vcs none --name token-source token-source
    cargo add --quiet --manifest-path token-source/Cargo.toml kryoptic@=1.5.5
    local manifest
    manifest=$(cargo metadata --quiet --format-version 1 --manifest-path token-source/Cargo.toml |
        jq -r '.packages[] | select(.name == "kryoptic") | .manifest_path')
    cp -R "${manifest%/*}" kryoptic
    PKG_CONFIG_PATH=$environment/lib/pkgconfig LIBCLANG_PATH=$environment/lib \
        BINDGEN_EXTRA_CLANG_ARGS="-I$environment/include -I$(cc -print-file-name=include)" \
        RUSTFLAGS="-C link-arg=-Wl,-rpath,$environment/lib" \
        cargo build --quiet --locked --features pqc --manifest-path kryoptic/Cargo.toml --target-dir token-target
    mv token-target/debug/libkryoptic_pkcs11.so "$module"
}

run_examples() {
    awk '/^```sh$/ { is_code = 1; next } /^```$/ { is_code = 0 } is_code' "$repository/docs/participants/$1" >examples.sh
    bash -euo pipefail examples.sh
}

if [[ ! -f $module ]]; then
    micromamba create --quiet --yes --root-prefix "$tools_directory/cache" --prefix "$environment" \
        --channel conda-forge 'openssl>=3.5,<4' openjdk=25 libclang libsqlite
    build_token
fi
[[ $1 != --only-build ]] || exit 0
printf '[[slots]]\nslot = 0\ndbtype = "sqlite"\ndbargs = "%s/token.sqlite"\n' "$PWD" >token.conf
KRYOPTIC_CONF=$PWD/token.conf SALTMARSH_TEST_PKCS11_MODULE=$module \
    cargo test --manifest-path "$repository/Cargo.toml" --workspace --locked --test cli -- --ignored keys::

PATH=${program%/*}:$environment/bin:$PATH
export SALTMARSH_PASSPHRASE_FILE=$PWD/passphrase
(umask 077 && echo 'correct horse' >passphrase)
run_examples keys.md
openssl genpkey -algorithm ML-DSA-44 -out openssl-plain.key
openssl genpkey -algorithm ML-DSA-44 -aes-256-cbc -pass file:passphrase -out openssl-encrypted.key
for key in bank.key openssl-plain.key openssl-encrypted.key; do
    openssl pkey -in "$key" -passin file:passphrase -pubout -out expected.pem
    saltmarsh key public --pem "$key" | diff expected.pem -
done

saltmarsh devnet --validators 1 >/dev/null &
devnet_process_id=$!
timeout 120 sh -c 'until saltmarsh status --all >/dev/null 2>&1; do sleep 0.2; done'
cp "$repository/docs/examples/Pay.java" .
run_examples http-payments.md
url=$(jq -r '.validators[0].api_url' devnet/genesis.json)
java Pay.java sign overdraft.batch bank.der "$(jq -r .network_id devnet/genesis.json)" 4 1000 700 \
    18446744073709551615 8a562c67-ca16-48ba-b074-65581be6f002
for test_case in payment.batch:0 overdraft.batch:3 bank.pem:4; do
    exit_code=0
    java Pay.java submit "${test_case%:*}" "$url" devnet/operator.token || exit_code=$?
    [[ $exit_code == "${test_case#*:}" ]]
done
saltmarsh balance 1000 | grep -F '37.50 EUR'
echo "PKCS#11, OpenSSL keys and the Java example work."
