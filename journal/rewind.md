# Rewind and fetches of past groups

Both are a `SEEK` and an ordinary `FETCH`, so the wire did not change.

## Who answers

Only a publisher has the times of publication, but an origin with `cache_duration` has more groups. It answers for
targets older than half a retention, once its cache reaches further back than one retention. Its arrival times are never
earlier than publication, so an error selects an older group. Seeks after a short break still go to the publisher.

## Live viewers

I assumed that the scheduler's 10% share for repairs protected live tracks. It protected the other tracks only. A cursor
wrote all its repairs before its live records, and all viewers behind a link share that cursor. In the simulator, with two
tracks of 50 KB/s on a link of 400 KB/s, the worst delay of a live viewer was:

| Rewind | Another track | The same track |
|---|---|---|
| 10 s | 0.2 s | 1.2 s |
| 45 s | 0.2 s | 6.2 s |
| 60 s | 0.2 s | 8.3 s |

Live records now go first, and both columns are at most 0.2 s, counted in frames of 100 ms. That rest is what the socket has
already accepted; removing it needs pacing or a second connection. Always sending live records first could starve a failover's
repair, without which they cannot be delivered. So a turn that live records fill is followed by one for repairs.
That still wasted capacity when every path was full: 37–38% of the frames arrived, where one path carries 40%. A stream that lags by
750 ms therefore sends its repairs first, and that test passes.

## MoQ group numbers

Carrying them in the mesh would need a wire change. After its first 2 s a track has one MoQ group in each mesh group, so the
distance from the newest group finds it in one fetch, and a bisection covers encoders that skip numbers. HLS fetches each
audio frame as a group, 47 a second, so small groups are read ahead by 32 KiB. The track then stays subscribed for 10 s,
and later segments come from the gateway's cache.
