// Test media, and what decodes from a recording.

import { execFile } from "node:child_process";
import { promisify } from "node:util";

export async function runFfmpeg(...ffmpegArguments) {
  return (await promisify(execFile)("ffmpeg", ["-nostdin", "-loglevel", "error", ...ffmpegArguments])).stdout;
}

/** Writes 60 s of H.264 and AAC to `path`, with 30 frames a second and `groupFrames` in each group. No two frames are alike. */
export async function encodeSource(path, groupFrames, size = "160x90") {
  const inputs = `-f lavfi -i testsrc2=size=${size}:rate=30 -f lavfi -i anoisesrc=r=48000:seed=1`;
  await runFfmpeg(...`${inputs} -t 60 -preset ultrafast -g ${groupFrames} -aac_coder fast -b:a 32k`.split(" "), path);
  return path;
}

/** Returns the checksum of each frame of `stream`, which is "v" or "a". By default the frames are decoded. */
export async function listChecksums(path, stream, outputFlags = ["-fps_mode", "passthrough"]) {
  const table = await runFfmpeg("-i", path, "-map", `0:${stream}`, ...outputFlags, "-f", "framemd5", "-");
  return [...table.matchAll(/^\d.*?\b([0-9a-f]{32})\b/gm)].map((match) => match[1]);
}
