#!/usr/bin/env bash
# Lints the status page and tests it in headless Chromium against a local network.
# Needs Node.js and Chromium. SALTMARSH may name an existing binary by its absolute path.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ -z ${SALTMARSH:-} ]]; then
    cargo build --package saltmarsh
    SALTMARSH=$(realpath "${CARGO_TARGET_DIR:-target}/debug/saltmarsh")
fi
export SALTMARSH
cd tools/status-page
npm ci --no-audit --no-fund
npm run lint
npm test
