// Says what the demo is doing, and how it ended.

import { getElement, setTexts } from "./shared/dom.js";
import { formatCount } from "./shared/format.js";

/** Some joins are always in flight. One that is this old shows an outage. */
const OVERDUE_JOIN_MS = 2000;

/** The tone and the headline of each verdict. */
const VERDICTS = {
  passed: ["accent", "The demo has ended. Every promise was kept, with no gap and no interrupted track."],
  degraded: ["warning", "The demo has ended. No promise was violated, but some viewers went without frames."],
  violated: ["danger", "The demo has ended. A promise was violated: see the VIOLATION rows."],
  aborted: ["danger", "The demo stopped before its final checks."],
};

export function renderStatus(layout, progress) {
  showStatus(...describeProgress(layout, progress));
}

export function renderOutcome({ verdict, text }) {
  showStatus(...VERDICTS[verdict]);
  setTexts({ report: text });
  document.body.classList.add("ended");
  scrollTo(0, 0);
}

function showStatus(tone, status) {
  getElement("status-panel").className = `panel ${tone}`;
  setTexts({ status });
}

/** Returns a tone and a text. */
function describeProgress({ relays }, progress) {
  const { phase, elapsed_ms, planned_kill, stopped_relays, interrupted_track_count, waiting_join_count } = progress;
  if (phase === "starting") return ["secondary", `Starting ${formatCount(relays.length, "relay")}.`];
  if (phase === "checking") return ["secondary", "The match night is over. Running the final checks."];
  const killedRelays = stopped_relays.length > 0 ? `Killed: ${stopped_relays.map((relay) => relays[relay].id).join(", ")}. ` : "";
  if (interrupted_track_count > 0 || (waiting_join_count > 0 && progress.longest_open_join_ms >= OVERDUE_JOIN_MS)) {
    const counts = `${formatCount(interrupted_track_count, "track")} interrupted, ${formatCount(waiting_join_count, "join")} waiting`;
    return ["danger", `${killedRelays}Screens are black: ${counts}.${killedRelays && " Restart a relay."}`];
  }
  if (killedRelays) return ["warning", `${killedRelays}Tracks move to another path, if there is one.`];
  if (!planned_kill) return ["accent", "Every relay is running."];
  const [atMs, relay] = planned_kill;
  const remainingSeconds = Math.ceil((atMs - elapsed_ms) / 1000);
  return ["accent", `In ${remainingSeconds} s the demo kills ${relays[relay].id}, unless you kill a relay first.`];
}
