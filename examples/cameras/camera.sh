#!/usr/bin/env bash
# Usage: camera.sh COLOUR    Writes a live test pattern with a coloured border to stdout, as MPEG-TS.
exec ffmpeg -nostdin -loglevel fatal -re -f lavfi -i testsrc2=size=592x312:rate=30 -re -f lavfi -i sine=r=48000 \
    -vf "pad=640:360:24:24:$1" -c:v libx264 -preset ultrafast -tune zerolatency -g 30 -threads 1 \
    -pix_fmt yuv420p -c:a aac -f mpegts -pes_payload_size 0 -muxdelay 0 -flush_packets 1 -
