#!/usr/bin/env bash
# Builds trackmesh, installs its peers and compares them. `peers/run.sh --help` lists the filters.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
tools_path=$("$repository/peers/install.sh" zenohd nats-server moq-relay)
cargo build --release -p trackmesh-cli --manifest-path "$repository/Cargo.toml" --target-dir "$repository/target" --bin trackmesh
export PATH="$repository/target/release:$tools_path:$PATH"
exec cargo run --release --manifest-path "$repository/peers/Cargo.toml" -- "$@"
