# A publisher divides its tracks between two origins

A publisher had 8 tracks, and each of its two paths carried 60 to 75% of their sum. It moved back and forth, and lost groups in 16 of 16
cases, whether the limit was on its own links or on its origins' uplinks. Figures are from the simulator's `publisher_splits` tests.

Now none loses a group. Lag is below 500 ms after at most 17 s, and 0.8 s after the failure of one origin. Where a split cannot help,
trying one costs at most 3.2% of the frames. Duplicates stay below 0.4%.

The client's policy gives each share to one session. This entry is about what a publisher does with that.

## Taking a track from a session

Only the last two were run.

| Option | Result |
|---|---|
| Announce every track to both origins, and rely on `PAUSE` (D15) | It does not spare the publisher's own links. |
| Announce the other session's tracks as held | An origin would find a continuous track overdue, and would fetch every held record on `FLUSH`. |
| An ordinary withdrawal | It waits until the cursor has nothing queued, which on a full link is never. |
| Withdraw at once | With 200 ms to the second origin, viewers switched to the backup and back in 2 of 4 cases. |
| Send to both for 750 ms, then withdraw without waiting | Chosen. With a forced even split, the worst recovery rose from 7.2 to 9.4 s. |

The new session starts at the old one's cursor, so it also takes the backlog. An ended track is not withdrawn early, because its origin
would write a tombstone for it.

## What had assumed that a session has every track

| Assumption | Failure | Change |
|---|---|---|
| One `CONFIRM` covers all tracks | One session confirmed its half, and the other failed. The flush succeeded, and frames were lost in 4 of 8 cases. | Each share needs a confirmation. A session that gains shares gives a pending flush a new `flush_id`. |
| A source whose session is silent has stalled | An origin had only idle tracks, and their viewers switched to the backup although a camera was running: 2 of 2. | `SPLIT` leaves that decision to the publisher, which already announces its stalls. |
| A source that returns to an origin where it had stalled must first recover | A publisher falls silent before it closes a session. When a split returned tracks there, viewers got the backup for 1.5 s: 6 of 8. | After `SPLIT`, the origin forgets that stall. |
| Only live records show that a continuous track runs | A moved track's repairs came first, and it became overdue: 1 of 8, with links of 50 ms. | After `SPLIT`, repairs count too. |
| One acknowledgement covers all tracks | No test fails, because relays fetch what a replay omits. From reading: a loss to eviction would go unreported. | Acknowledgements and unsent bytes count for each share. |

Sending sparse tracks to both origins would have avoided the new message. It needs a definition of sparse, and sends those tracks twice.

## Limits

These are from reading, and hold only during a split.

- If one continuous track stops, only the source's tracks at the same origin switch to the backup.
- An origin of e462f3f ignores `SPLIT`, and can still stall a source of which it has only idle tracks.
- An origin notices a frozen publisher process by its heartbeats, after 750 ms instead of 450 ms.

One defect of ordinary moves showed up, and remains. A publisher stops sending on a slow link as soon as it activates its fallback. If that
is 200 ms further away, viewers get the backup for 80 to 160 ms.
