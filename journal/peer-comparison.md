# Comparing trackmesh with Zenoh, NATS and moq-relay

The same Zenoh binary took 1.34 to 1.95 µs per frame on load A, depending on what else the machine was doing.
Only ratios from one interleaved run mean anything, so one driver runs each case on every system in turn.
`docs/performance.md` has the results.

## Choices

- **Backpressure in load D** comes from the driver, as a window of 50,000 frames. Only Zenoh blocks a publisher
  for a slow subscriber; the others would have been measured while they shed load. moq-relay still lost 15%.
- **A join ends at a decodable frame.** That is what a viewer waits for, and it makes a system without a cache
  wait half a group. The first frame of any kind is reported beside it.
- **The active transit relay** of the diamond is the one that uses more CPU, which needs no system's admin API.
- **NATS 2.9.10** is Debian's version; conda-forge offered none. The targets were set against 2.15.1, which took
  4.5 µs per frame on load D under TLS. 2.9.10 takes 0.60 µs, and is the best peer on that load.

## Wrong guesses

- My first roofline gave each receiver a blocked thread, so every write paid for a wake-up: 0.44 µs on load A and
  2.08 µs on B, on the loaded machine. With receivers on the driver's runtime, like the systems' own, A took 0.24
  to 0.29 µs there.
- Zenoh's router does not fill its core on load D, because the driver's Zenoh clients share two receiving threads.
  I gave them 16 (commit `db61330`), expecting that to help Zenoh. With 64 subscribers the loss on 4 cores went
  away, but the router's CPU per frame rose from about 0.5 to 1.5 µs. That was one run on the loaded machine, so
  the size is uncertain. I kept the default, under which Zenoh's CPU figure is lower.
- I expected Zenoh to lose or duplicate frames in every edit test. It lost 50 and duplicated 15 of 7,500 on the
  loaded machine, and none in three rounds on the quiet one. Conversely, its recovery extension lost nothing after a
  silent failure on the loaded machine, and about 275 frames in each quiet round.

## What the misses have in common

Twice Zenoh on load C is 9.6 µs per frame, which equals the bare sender's 9.64. Four times NATS on load D is
0.149 µs, against the sender's 0.137. Both targets need a cheaper way to encrypt and write than the rustls
sender, not only less protocol work. Load A has real room: the relay is at 48% of the roofline.

## Unexplained

In one overloaded sweep round (4,000 tracks), 372 of Zenoh's frames failed the check of payload and track name.
No other measurement of any system did. I did not find out whether Zenoh or the adapter is at fault.

## Capacity on one core

`docs/performance.md` has the searches, from a Xeon that also ran builds. Each step has a new relay, 1 s of warm-up and 2 s of load, so trackmesh's cache is still growing.

- **The flush policy reads the whole host.** With the builds visible, a relay at 12% of its own core delayed video subscribers by 50 ms, and passed only 289 of them. The runs therefore hid `/proc/uptime`.
- **trackmesh fails A to C before its core is full.** In one run of C, the subscribers' receive windows were closed for 13 to 17% of their sockets' busy time, so the clients were late. With 170 tracks, p99 was 127 ms,
  87 ms without the allocator's trimming, and 51 ms with 12 runtime threads in place of 3, one run each. A warm-up of 14 s did not help. The cause in the client library or its runtime was not found.
- On a quiet EPYC machine with no peer beside it, a build shortly before passed 927 subscribers of B and 155 tracks of C, each with 74% of its core. B then failed at 60 ms, because a loaded relay flushes a subscriber every 40 ms.
- **Twice Zenoh on C is probably beyond this design.** A frame takes about 6.1 µs against Zenoh's 8.2, and over three quarters of that is encryption and the kernel, which Zenoh pays too.
- A Zenoh router accepts 1,000 sessions by default, which ended its first search of V. The comparison now raises that.
- Zenoh's client once aborted the driver on a corrupt TLS state, and that search was repeated. Its result for A is low, because one step at 56% of its core lost frames; an earlier search passed 2,834 tracks.
- The second searches of B ran just after another process had exhausted the machine's memory.
