#!/usr/bin/env bash
# Installs trackmesh from this repository's git URL and from its packaged crates. Outside the checkout,
# each installation must run the demo and reach the gateway's executable.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"

# Usage: check_installation NAME CARGO_INSTALL_ARGUMENT...
check_installation() {
    cargo install --quiet --debug --root "$1" --target-dir build "${@:2}"
    "$1/bin/trackmesh" demo --duration 5s >/dev/null
    # Only `trackmesh-gateway` reads the key, and it does so before it listens or dials.
    output=$("$1/bin/trackmesh" gateway --relay 127.0.0.1:1 --listen 127.0.0.1:0 --token-key missing.pub 2>&1 || true)
    [[ $output == *missing.pub* ]] || { echo "unexpected output from the gateway: $output" && exit 1; }
    echo "installation from $1: ok"
}

check_installation git --git "file://$repository" trackmesh-cli

cargo package --quiet --workspace --no-verify --allow-dirty --manifest-path "$repository/Cargo.toml" --target-dir .
patches=()
for archive in package/*.crate; do
    name=$(basename "${archive%-*}")
    mkdir "$name" && tar --extract --file "$archive" --directory "$name" --strip-components 1
    [[ $name == trackmesh-@(cli|sim) ]] || patches+=(--config "patch.crates-io.$name.path='$directory/$name'")
done
check_installation packages "${patches[@]}" --path trackmesh-cli
