#!/usr/bin/env bash
# Installs the product outside the repository in three ways, and settles and proves payments with
# each: the release archive, `cargo install` from the last commit, and the wheel. It first checks the
# dependencies' advisories, licenses and sources, which needs `cargo install --locked cargo-deny` and
# access to the RustSec advisory database.
#
# Usage: tools/check_release.sh [RELEASE_DIRECTORY]    (the output of tools/build_release.sh)
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
release_directory=$(realpath "${1:-$repository/dist}")
work_directory=$(mktemp -d)
devnet_process_id=
trap '[[ -z $devnet_process_id ]] || kill "$devnet_process_id"; wait; rm -rf "$work_directory"' EXIT
unset SALTMARSH_CONFIG

for manifest in Cargo.toml python/Cargo.toml; do
    (cd "$repository" && cargo deny --locked --manifest-path "$manifest" check)
done
(cd "$release_directory" && sha256sum --check SHA256SUMS)
cd "$work_directory"
mkdir archive
tar --extract --file "$release_directory"/*.tar.gz --directory archive --strip-components 1
cargo install --locked --git "file://$repository" --root cargo saltmarsh
python3 -m venv environment
environment/bin/pip install --quiet --no-index "$release_directory"/*.whl

archive/saltmarsh devnet &
devnet_process_id=$!
timeout 120 sh -c 'until archive/saltmarsh status --all >/dev/null 2>&1; do sleep 0.2; done'
payee=800
for program in archive/saltmarsh cargo/bin/saltmarsh; do
    payee=$((payee + 1))
    "$program" demo --output-directory "demo-$payee"
    python3 archive/tools/verify_proof.py "demo-$payee/proof.bin" --validators "demo-$payee/validators.json"
    printf 'payer,payee,amount\n0,%s,12.50\n' "$payee" >"$payee.csv"
    "$program" transfer --file "$payee.csv" --run-id "release-$payee" --expect-total 12.50
    "$program" balance "$payee" | grep -F '1000012.50 EUR'
done
awk '/^```python$/ { is_code = 1; next } is_code && /^```$/ { exit } is_code' archive/python/README.md |
    environment/bin/python | grep settled
echo "The archive, cargo install and the wheel work."
