# The cost of a join

## The cliff above 10,000 cold joins a second

A marker whose cut took several slices released every listing that waited for its upstream. Under load, many cuts are sliced and thousands of listings wait, so the work was quadratic.
The release guards a race: a narrowing edit removes a synced prefix and inserts the kept ones in later steps, and a listing that looks in between would wait for a `SYNCED` that never comes.
The requester now names the prefixes that a sliced cut has kept synced, and only their listings are examined. `cold_joins` bounds the examinations at two for each listing; the race itself has no scripted test.

With 20,000 cold joins a second offered for 10 s to a 2-core edge behind a hub:

| | a244c1b, one run | With this and the same day's other changes, two runs |
|---|---|---|
| Joins that got a frame, in the last 5 s | 28 | 47,000 and 33,000 |
| Delivery p99 of a viewer who made no edit | Over 10 s | 170 and 210 ms |
| The edge after the edits stop | Still saturated 12 s later | Under a third of its thread, over the next 5 s |

The edge's protocol thread is still the limit, at 7,000 to 10,000 cold joins a second. The others are replaced by the viewer's next edit before their first frame.

## A cached join: from 10 µs to 7.5, where the aim was 3

`cargo bench -p trackmesh-proto --bench hub -- fps=0` has 35,000 joins a second and no frames. It counts a join's edit, announcement, parking, withdrawal and expiry.
The builds ran at the same time on a busy machine, four times, on rotating cores.

| Build | µs for each track |
|---|---|
| Before | 9.9, 10.2, 10.3, 10.4 |
| An expiry queue for each session; unsorted readers, the active ones first | 8.6, 8.4, 9.3, 6.3 |
| The ring of recent chunks, and the store's batched ingest | 9.4, 8.8, 9.5, 6.6 |
| Hashed request times; overlapped lookups of cursors and reader lists | **7.6, 7.5, 8.2, 5.6** |

With frames, the last step took 0.83, 0.99, 0.95 and 0.95 of the whole hub's time.

**What stands in the way** is cache and TLB misses, not instructions. A session has an edit every 57 ms, so all its state is cold: by reading, an edit of one prefix with five tracks misses about 380 times.
The profile is flat. Before the last step, in shares of a hub with frames: the cut's two prefix sets 3.0%, request times 3.5%, the track index 2.8%, client demand 2.6%, reader lists 2.3%, cursor lookups 1.8%,
announcing and withdrawing 4.7%, and copying open groups 6.4%. Huge pages alone took 10 to 20% off the whole run.

| Not done | Why |
|---|---|
| Interned path strings | The B-tree nodes stay cold, and only popular strings would stay cached. Estimated at 3% of the hub. |
| Paths stored inline | It halves the misses of a search, but a route has no 100 bytes to spare. |
| Fewer searches in warm trees | By estimate, they are about 1 µs of the 45 that an edit takes. |
| No sweep of every track | The sweep no longer visits parked or steady cursors. The rest of it expires records, which a live track needs once a second, and starts the `OVERDUE` notices. |

**The next step** is one trie of paths for the relay, with integer node ids. A node would hold its tracks, its client demand and its sessions, and a session one hash entry for each prefix, with its synced flag and request time.
One walk would then replace six searches. `PrefixSet` is in the public API and is named in 43 files of the protocol crate, so that is a day's work. [Workers](worker-responders.md) gain more.

[Later measurements](join-searches.md) tried inline paths, and found that no part is large enough for that trie to gain much.

## A large join beside small ones

Widening to 100,000 tracks on a 200 Mbit/s, 100 ms link raised small joins from 100 ms to a p99 of 520 to 680 ms. The first guess was the queue of first frames, but the first join of those tracks gave only 130 ms.
The second differs in that the edge still caches them, so 5 MB of resume cursors precede its edit, and every later edit waited.

A relay's edit now yields to later ones after 256 cursors, unless they name the same paths, it frees entries at the peer, or one of its cursors is required. The last condition leaves failovers as they were.
The p99 fell to 380 ms in two runs. The rest is in the socket: running tracks were as late, and so was the first join, in a build whose send buffers grew at once. Only pacing bulk output below TCP's start-up rate would remove it.
