#!/usr/bin/env bash
# Generates Python and Java clients from docs/openapi.json with openapi-generator, and settles and
# proves payments with each against a validator.
#
# Usage: tools/check_generated_clients.sh SALTMARSH_PROGRAM
# Needs Python 3.10 or later, and the Debian packages default-jdk-headless, libhttpmime-java and
# libjakarta-annotation-api-java. Everything else is installed in a temporary directory.
set -euo pipefail

program=$(realpath "$1")
repository=$(realpath "$(dirname "$0")/..")
checks=$repository/tools/generated-clients
work_directory=$(mktemp -d)
devnet_process_id=
trap '[[ -z $devnet_process_id ]] || kill "$devnet_process_id"; wait; rm -rf "$work_directory"' EXIT
cd "$work_directory"

python3 -m venv environment
environment/bin/pip install --quiet --disable-pip-version-check --requirement "$checks/requirements.txt"
generator=$(realpath environment/lib/python*/site-packages/openapi_generator_cli/openapi-generator.jar)
generate_client() {
    java -Dlog.level=warn -jar "$generator" generate --input-spec "$repository/docs/openapi.json" \
        --generator-name "$1" --output "$1" "${@:2}" >"$1.log" || { cat "$1.log"; false; }
}
generate_client python
generate_client java --library native --additional-properties openApiNullable=false,useJakartaEe=true
# The generator's archive contains Jackson, which the Java client needs.
class_path=classes:$generator:/usr/share/java/httpmime.jar:/usr/share/java/jakarta-annotation-api.jar
mapfile -t java_files < <(find java/src/main -name '*.java')
javac -nowarn -d classes -classpath "$class_path" "${java_files[@]}" "$checks/tests/CheckJavaClient.java"

export SALTMARSH_CONFIG=devnet/authority.toml
"$program" devnet --validators 1 --participants 4 --accounts 1000 >/dev/null &
devnet_process_id=$!
# shellcheck disable=SC2016 # The inner shell expands it.
timeout 120 sh -c 'until "$0" status --all >/dev/null 2>&1; do sleep 0.2; done' "$program"
"$program" key generate --scheme ml-dsa-44 --output bank.key >/dev/null
"$program" participant register --name "Example Bank" --public-key bank.key.pub
"$program" open-accounts --owner 4 --count 1
"$program" issue --account 1000 --amount 5000
url=$(grep -o -m 1 'http://[0-9.:]*' devnet/genesis.json)
TOKEN=$(<devnet/operator.token)
export TOKEN

PYTHONPATH=python environment/bin/python -B "$checks/tests/check_python_client.py" "$url" 4 1000 bank.key
java -classpath "$class_path" CheckJavaClient "$url"
for proof in python-proof.bin java-proof.bin; do
    "$program" verify "$proof" --allow-rejected --genesis devnet/genesis.json | grep -F SETTLED
done
echo "The generated Python and Java clients work."
