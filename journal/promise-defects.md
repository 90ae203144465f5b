# Defects stay defects, and no promise is narrowed for them

The strict oracle and the reviews of wire version 3 found more than has been fixed. `docs/guarantees.md` keeps the
promises whole, and this page has the evidence against them. A change to the generator renumbers the seeds.

## Seeds

Of the first 100,000, 30 fail. Those not named below the table are undiagnosed.

| Violation | Seeds |
|---|---|
| duplicate bytes without a path change | 51961 |
| epoch lost silently | 32156 |
| interruption without a fault | 12876, 52518, 57861, 76397, 82917 |
| live epoch is superseded needlessly | 34064, 71969 |
| live track is not started | 9548, 63167, 82539, 83666 |
| lower rank is delivered | 53278 |
| needless gap | 8591, 16232, 30542, 37692, 39602, 64198, 64420, 90559 |
| needless skip | 66928 |
| prefix is not synced | 59616 |
| required track is missed | 72185 |
| stall without a notice | 85082 |
| start skips required groups | 31077, 55374, 66562, 76844 |

Seed 12876 looks like an error of the oracle: it ignores a reset at the very instant of the interruption.

## Product

- In the promise check's `capacity-overloaded-link`, with seed 1, a relay received 1,250 B more than were published (P6). It may
  have fetched an expired record again.
- A client stays with a slow relay or link although its fallback has room (P1). The oracle excuses that as
  `slow_client_relay`, which is no physical limit. The second trace below shows it.
- A relay that moves to a neighbour from which no chunk arrives takes no sample of lag, and stays there (seed 16232).
- An epoch that expires in a break gets its `PrefixGap` only after 60 s if the subscriber returns through its fallback. The
  first trace below shows it.
- A clip gets no event if the edge's restart ends a break and the subscriber returns over 10 s later, or if a partition
  inside a chain lasts over 5 minutes and its origin had no claim before.
- An ended, detached epoch whose tail no cache has delays a live successor for one retention (seed 9548). Waiting 500 ms
  instead passes that seed, but loses a tail that a returning publisher could supply, so it was not adopted.
- A skip is not final if the epoch had not ended and its publisher returns.
- A backup that never begins a new group stays held behind a main source that froze without an interval history.
- With an hour of clock skew, an announcement that a silent link delayed can get a later epoch skipped (`CASE=196389` of the
  full exploration grid).
- A gap can name a group that was delivered whole, because an origin has no index of the groups that it has evicted.
- The `SEEK` limit is for each session, so many sessions can still starve a slow link. `FLUSH` has no rate limit.

## Checks that are too weak

- Any slow link waives the notice of a stall. Without that, 7 of 1,000 seeds failed.
- Any fault justifies a `PrefixGap`. Of 1,000 seeds, 20 had one in a profile without loss.
- The test of a backup's duplicate bytes measures over 60 s and gets 0.72%. Over 20 s it gets 2.14%.
- An epoch whose origin crashes behind a running one used to be skipped. Its test now accepts a `PrefixGap` after 60 s.
- Three bounds of the new `load_` tests were relaxed after failures: a three-path split may lag for 50 s instead of 20, cost
  changes get 30 s to settle instead of 10, and match night checks its final lag instead of a recovery within 15 s.

## Traces for `bench replay`

```json
{"type": "relay", "id": "e"}
{"type": "relay", "id": "o"}
{"type": "link", "to": "o", "from": "e"}
{"type": "publisher", "id": "p", "relays": ["o", "e"]}
{"type": "subscriber", "id": "s", "relays": ["e"]}
{"at_ms": 0, "type": "interest", "subscriber": "s", "prefixes": ["/a"]}
{"at_ms": 300, "type": "publish", "publisher": "p", "track": "/a/0", "fps": 25, "group_frames": 25, "frame_bytes": 200}
{"type": "cut", "to": "o", "from": "e", "at_ms": 2000}
{"at_ms": 3000, "type": "pause", "relay": "e"}
{"at_ms": 5000, "type": "publish", "publisher": "p", "track": "/a/1", "fps": 25, "group_frames": 25, "frame_bytes": 200}
{"at_ms": 6000, "type": "unpublish", "publisher": "p", "track": "/a/1"}
{"at_ms": 19000, "type": "resume", "relay": "e"}
{"at_ms": 24000, "type": "end"}
```

```json
{"type": "relay", "id": "origin"}
{"type": "relay", "id": "edge"}
{"type": "publisher", "id": "encoder", "relays": ["origin"]}
{"type": "subscriber", "id": "viewer", "relays": ["edge", "origin"], "max_lag_ms": null}
{"type": "relay", "id": "hub-0"}
{"type": "link", "from": "hub-0", "to": "origin", "cost": 10, "mbit_s": null}
{"type": "link", "from": "edge", "to": "hub-0", "cost": 10, "mbit_s": 0.5}
{"at_ms": 0, "type": "interest", "subscriber": "viewer", "prefixes": ["/"]}
{"at_ms": 500, "type": "publish", "publisher": "encoder", "track": "/cam", "fps": 25, "group_frames": 10, "frame_bytes": 5000}
{"at_ms": 25500, "type": "end"}
```
