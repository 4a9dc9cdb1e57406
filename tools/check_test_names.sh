#!/usr/bin/env bash
# Fails if a page that maps faults to tests names a test that does not exist.
set -euo pipefail
cd "$(dirname "$0")/.."

pages=(journal/{known-failures,user-failure-reports,faults-of-0.2.0}.md)
missing_names=$(comm -23 \
    <(grep -ohP '\x60\K[a-z0-9]+(_[a-z0-9]+){3,}(?=\x60)' "${pages[@]}" | sort -u) \
    <(git grep -ohP 'fn \K\w+' -- '*.rs' | sort -u))
if [[ -n $missing_names ]]; then
    grep -noFw "$missing_names" "${pages[@]}" | sed 's/$/: no such test/' >&2
    exit 1
fi
