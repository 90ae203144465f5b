# A source that hangs without a history

## Problem

A source stalls after three of its usual intervals, and has no usual interval before five arrivals. The end of a track
also clears the history. A review test froze a main encoder after four frames, and again just after it had ended
another track. Each time the viewer got 0 of the backup's 1,250 frames.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| A fixed timeout without a history | A catalog stalls, and loses to a backup that started later or writes first. |
| Keep the history if a fast track remains | Does not cover a hang in the first frames. |
| The backup's origin releases the hold | It sees no record of the main source, and subscribers still select that one while it is live. |
| A route state for an idle source | A wire change, and new rules in holds, subscribers, watchers and the gateway. |
| The main source's origin reads the backup's `end_seq` | No wire change: `SEEK` works on a routes-only route. All tracks of the source switch together. |

The origin counts the comparisons that found a new record, not the records, so a burst of scoreboard updates counts once.

## Cost

A silent source without a history causes one `SEEK` a second for each remote held epoch, on at most 16 of its paths.
Failover takes four comparisons, so about 4 s, against 0.7 s with a history. The first version compared the newest group. That
took up to 8 s with groups of 2 s, and a backup with one endless group stayed held, so `POSITION` now has `end_seq`.
