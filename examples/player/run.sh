#!/usr/bin/env bash
# Sends test cameras with three renditions into one relay, and serves the player from another, until Ctrl-C:
#
#   ffmpeg -> moq import -> gateway -> venue -> edge -> gateway -> browser
#
# It needs ffmpeg, Node.js and the Rust toolchain, and uses five loopback ports from BASE_PORT. CAMERA_COUNT is 1 to 12.
set -euo pipefail
cd "$(dirname "$0")"
repository=$(cd ../.. && pwd)
base_port=${BASE_PORT:-4450}
camera_count=${CAMERA_COUNT:-12}
colours=(red green blue yellow purple orange cyan magenta white brown teal navy)
media_directory=${MEDIA_DIRECTORY:-$repository/target/player-media}

[[ $camera_count =~ ^([1-9]|1[0-2])$ ]] || { echo "CAMERA_COUNT is '$camera_count', and must be 1 to 12" >&2 && exit 2; }
for program in ffmpeg npm; do command -v $program >/dev/null || { echo "$program is not on PATH" >&2 && exit 2; }; done
[[ -d node_modules ]] || npm ci --silent
[[ -v TRACKMESH_BINARY ]] || cargo build --release -p trackmesh-cli --target-dir "$repository/target"
trackmesh=${TRACKMESH_BINARY:-$repository/target/release/trackmesh}
moq=$("$repository/peers/install.sh" moq)/moq
trap 'kill $(jobs -pr) 2>/dev/null; wait' EXIT
trap 'exit' INT TERM

# Each camera repeats a recording, which needs far less CPU than a live encoder. 32 s is a whole number of AAC frames.
mkdir -p "$media_directory"
for colour in "${colours[@]:0:camera_count}"; do
    recording=$media_directory/$colour.ts
    [[ -e $recording ]] || { ./encode.sh "$recording.part" "$colour" 32 && mv "$recording.part" "$recording"; } &
done
wait

format_address() {
    echo "127.0.0.1:$((base_port + $1))"
}

# Usage: wait_for_port PORT_OFFSET    Exits if the last background job has ended before its port accepts connections.
wait_for_port() {
    until (: <"/dev/tcp/127.0.0.1/$((base_port + $1))") 2>/dev/null; do
        kill -0 $! 2>/dev/null || exit 1
        sleep 0.05
    done
}

# Usage: start_server PORT_OFFSET ARGUMENT...
start_server() {
    "$trackmesh" "${@:2}" --listen "$(format_address "$1")" --log-level error &
    wait_for_port "$1"
}

start_server 2 relay --id venue --config venue.toml
start_server 3 relay --id edge --peer "$(format_address 2)"
start_server 1 gateway --relay "$(format_address 2)"
start_server 0 gateway --relay "$(format_address 3)" --prefetch-siblings
for ((index = 0; index < camera_count; index++)); do
    ffmpeg -nostdin -loglevel fatal -re -stream_loop -1 -i "$media_directory/${colours[index]}.ts" -map 0 -c copy \
        -f mpegts -pes_payload_size 0 -muxdelay 0 -flush_packets 1 - |
        "$moq" --connect "http://$(format_address 1)/" --connect-bind 127.0.0.1:0 --log-level error \
            --broadcast "league/match-17/cam-$((index + 1)).hang" import ts &
done
node serve.js $((base_port + 4)) >/dev/null &
wait_for_port 4

echo "Open http://$(format_address 4)/?prefix=league/match-17&previews&gateway=http://$(format_address 0)/"
wait
