// A main and a backup encoder of one broadcast, and the ways in which the main one fails.

import { join } from "node:path";
import { readFileSync } from "node:fs";

import { createDirectory } from "../harness.js";
import { spawnMoq } from "./mesh.js";
import { CAMERA_COLOURS, EXAMPLE_DIRECTORY } from "./player.js";

/** The broadcast that the example's page shows first. */
export const BROADCAST = "league/match-17/cam-1.hang";
/** Indexes in `CAMERA_COLOURS`. */
export const [MAIN, BACKUP] = [0, 1];
/** The process, and its signal. At SIGINT ffmpeg ends its output cleanly. */
export const FAULTS = [
  ["ffmpeg", "SIGSTOP"],
  ["moq", "SIGSTOP"],
  ["moq", "SIGKILL"],
  ["ffmpeg", "SIGINT"],
];

/** Starts `ffmpeg | moq import`, and returns a function that sends a signal to either. */
export function startEncoder(test, gateway, index) {
  const PID_FILE = join(createDirectory(), "pid");
  const env = { CAMERA: join(EXAMPLE_DIRECTORY, "camera.sh"), COLOUR: CAMERA_COLOURS[index][0], PID_FILE };
  const url = `${gateway.url}?source_priority=${index === MAIN ? 200 : 100}`;
  let stoppedPid;
  test.after(() => stoppedPid && process.kill(stoppedPid, "SIGCONT"));
  const moq = spawnMoq(test, url, BROADCAST, ["import", "ts"], '< <(echo $BASHPID > "$PID_FILE"; exec "$CAMERA" "$COLOUR")', env);
  return (program, signal) => {
    const pid = program === "moq" ? moq.child.pid : Number(readFileSync(PID_FILE));
    process.kill(pid, signal);
    stoppedPid = signal === "SIGSTOP" && pid;
  };
}
