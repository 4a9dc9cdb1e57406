#!/usr/bin/env bash
# Fails if a page that maps faults to tests names a test that does not exist, or if the known issues
# and the expected failures differ.
set -euo pipefail
cd "$(dirname "$0")/.."

list_test_names() {
    grep -ohP '\x60\K[a-z0-9]+(_[a-z0-9]+){3,}(?=\x60)' | sort -u
}

pages=(journal/{known-failures,user-failure-reports,faults-of-0.2.0}.md)
missing_names=$(comm -23 <(cat "${pages[@]}" | list_test_names) <(git grep -ohP 'fn \K\w+' -- '*.rs' | sort -u))
if [[ -n $missing_names ]]; then
    grep -noFw "$missing_names" "${pages[@]}" | sed 's/$/: no such test/' >&2
    exit 1
fi

diff --label docs/known-issues.md --label 'tests with should_panic' --unified=0 \
    <(awk -F '|' 'NF > 2 { print $(NF - 1) }' docs/known-issues.md | list_test_names) \
    <(git grep -h -A3 '^ *#\[should_panic' -- '*.rs' | grep -oP 'fn \K\w+' | sort -u) >&2
