#!/usr/bin/env bash
# Sends four test cameras into one region and serves them from another, until Ctrl-C:
#
#   ffmpeg -> moq import -> gateway -> venue -> transit-1 or transit-2 -> edge -> gateway -> browser
#
# It needs ffmpeg and the Rust toolchain, and uses six loopback ports from BASE_PORT.
set -euo pipefail
repository=$(cd "$(dirname "$0")/../.." && pwd)
base_port=${BASE_PORT:-4450}
colours=(red green blue yellow)

command -v ffmpeg >/dev/null || { echo "ffmpeg is not on PATH" >&2 && exit 2; }
[[ -v TRACKMESH_BINARY ]] || cargo build --release -p trackmesh-cli --manifest-path "$repository/Cargo.toml" --target-dir "$repository/target"
trackmesh=${TRACKMESH_BINARY:-$repository/target/release/trackmesh}
moq=$("$repository/peers/install.sh" moq)/moq
trap 'kill $(jobs -pr) 2>/dev/null; wait' EXIT
trap 'exit' INT TERM

format_address() {
    echo "127.0.0.1:$((base_port + $1))"
}

# Usage: start_server PORT_OFFSET ARGUMENT...    Returns once the port accepts connections.
start_server() {
    "$trackmesh" "${@:2}" --listen "$(format_address "$1")" --log-level error &
    until (: <"/dev/tcp/127.0.0.1/$((base_port + $1))") 2>/dev/null; do
        kill -0 $! 2>/dev/null || exit 1
        sleep 0.05
    done
}

start_server 2 relay --id transit-1
transit_pid=$!
start_server 3 relay --id transit-2 --transit-cost 10
start_server 4 relay --id venue --peer "$(format_address 2),$(format_address 3)"
start_server 5 relay --id edge --peer "$(format_address 2),$(format_address 3)"
start_server 1 gateway --relay "$(format_address 4)"
# These are the origins of a page that is opened from a file. Any site can send `null`, so allow it only for test pictures.
start_server 0 gateway --relay "$(format_address 5)" --allow-origin null,file://
for index in "${!colours[@]}"; do
    "$repository/examples/cameras/camera.sh" "${colours[index]}" |
        "$moq" --connect "http://$(format_address 1)/" --connect-bind 127.0.0.1:0 --log-level error \
            --broadcast "league/match-17/cam-$((index + 1)).hang" import ts &
done

echo "Open file://$repository/examples/cameras/index.html?gateway=http://$(format_address 0)/"
echo "To see a failover, kill the active transit relay: kill -KILL $transit_pid"
wait
