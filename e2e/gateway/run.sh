#!/usr/bin/env bash
# Installs what the gateway's end-to-end tests need, and runs them.
# `run.sh click-time.js` runs the click-to-picture benchmark instead, and likewise `flip-time.js` and `rendition-time.js`.
set -euo pipefail
cd "$(dirname "$0")"
if ! command -v ffmpeg >/dev/null || ! command -v "${CHROMIUM:-chromium}" >/dev/null; then
    ((EUID == 0)) || { echo "ffmpeg and chromium must be on PATH" >&2 && exit 2; }
    apt-get update -qq && apt-get install -qq --no-install-recommends ffmpeg chromium
fi
npm ci --silent --prefix ..
npm ci --silent
npm ci --silent --prefix ../../examples/player
[[ -v TRACKMESH_BINARY ]] || cargo build --release -p trackmesh-cli
if (($#)); then
    exec node --test-reporter=spec "$@"
fi
exec npm test
