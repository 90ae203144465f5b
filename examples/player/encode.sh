#!/usr/bin/env bash
# Usage: encode.sh OUTPUT COLOUR SECONDS [HEIGHT]
# Writes a test pattern with a coloured border as MPEG-TS: AAC, and H.264 at HEIGHT (720), a half and a quarter of it,
# with 2.5, 0.8 and 0.2 Mbit/s. The renditions have the same timestamps, and start a group together each second.
set -euo pipefail
height=${4:-720}
width=$((height * 16 / 9))
border=$((height / 12))
rates=()
index=0
for kilobits in 2500 800 200; do
    rates+=("-b:v:$index" "${kilobits}k" "-maxrate:v:$index" "${kilobits}k" "-bufsize:v:$index" "$((kilobits / 4))k")
    index=$((index + 1))
done
exec ffmpeg -nostdin -loglevel error -y -f lavfi -i "testsrc2=size=$((width - 2 * border))x$((height - 2 * border)):rate=30" \
    -f lavfi -i sine=r=48000 -t "$3" -filter_complex "[0]pad=$width:$height:$border:$border:$2,split=3[a][b][c];
        [b]scale=iw/2:-2:flags=fast_bilinear[b2];[c]scale=iw/4:-2:flags=fast_bilinear[c2]" \
    -map '[a]' -map '[b2]' -map '[c2]' -map 1 -c:v libx264 -preset ultrafast -tune zerolatency -g 30 -threads 1 \
    -x264-params nal-hrd=cbr "${rates[@]}" -pix_fmt yuv420p -c:a aac -aac_coder fast -b:a 64k -f mpegts -pes_payload_size 0 -muxdelay 0 "$1"
