#!/usr/bin/env bash
# Usage: peers/install.sh PROGRAM...    (zenohd, nats-server, moq-relay, moq)
# Installs each program that is not yet in $TRACKMESH_TOOLS/bin, and prints that directory.
set -euo pipefail
tools_directory=${TRACKMESH_TOOLS:-${XDG_CACHE_HOME:-$HOME/.cache}/trackmesh-tools}
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
mkdir -p "$tools_directory/bin"

install_crate() {
    cargo install --quiet --root "$tools_directory" --target-dir "$build_directory" "$@"
}

for program in "$@"; do
    [[ -x $tools_directory/bin/$program ]] && continue
    echo "installing $program in $tools_directory/bin"
    case $program in
    zenohd)
        # The release profile of Zenoh's own workspace, which a published crate does not carry.
        CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 CARGO_PROFILE_RELEASE_PANIC=abort \
            install_crate zenohd@1.10.2
        ;;
    # Without their default features the moq programs have no LAN discovery and no iroh.
    moq-relay) install_crate --no-default-features --features noq,websocket moq-relay@0.17.10 ;;
    moq) install_crate --no-default-features --features noq,websocket moq-cli@0.14.10 ;;
    nats-server)
        # Unpacking Debian's package needs no root and starts no service.
        (cd "$build_directory" && apt-get download nats-server && dpkg-deb --extract nats-server_*.deb nats)
        cp "$build_directory/nats/usr/sbin/nats-server" "$tools_directory/bin"
        ;;
    *) echo "unknown program: $program" && exit 2 ;;
    esac
done >&2
echo "$tools_directory/bin"
