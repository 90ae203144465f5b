#!/usr/bin/env bash
# Builds what the cases need, and runs them. The arguments are those of run.py.
set -euo pipefail
cd "$(dirname "$0")/../.."
cargo build --release -p trackmesh-cli --bins --examples
MOQ_BINARY=$(peers/install.sh moq)/moq
export MOQ_BINARY TRACKMESH_BINARY=$PWD/target/release/trackmesh
exec python3 e2e/cases/run.py "$@"
