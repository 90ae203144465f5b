# One cursor for a worker's viewers

With audio, a core served only 1.3 to 1.5 times moq-relay's viewers, against a target of 2. Audio has 50 groups a second. For each, the MoQ library polled the viewer's session twice, and moved a cursor of that viewer through a
spliced track. In a profile of 80 viewers, that library, its task system and tokio had 34% of the time on WebTransport and 44% on WebSocket, and the cursor's `refresh_anchor` was the dearest function.

## Options

| Option | Verdict |
|---|---|
| The library resolves a subscription's start, and the gateway takes over | Not built. The library's cursor would still wake for each group, and ends only with the stream. |
| The gateway serves subscriptions, each with its own cursor | Not built alone. I estimated a ratio of just 2, and the thread that receives from the mesh would still wake every viewer across cores. |
| **A cursor of its own for the first second, and then one for each worker and track** | Built: `lite/subscription.rs`, `feed.rs`, `shared_group.rs`. The first cursor keeps the library's rules for a start, and short flips create no feed. |
| One feed for each max age | Rejected. The web player derives its max age from its round trip, so few viewers would share one. A feed judges a late group by arrival times. |
| Hold audio until the next video frame | Rejected. It buys CPU with up to 33 ms of delay. |

I had rejected the second option earlier because `poll_start` is not exported. Only the gateway itself declares such a start, so a map from path to sequence replaces it (`egress/starts.rs`).
A viewer joins the feed only if its cursor has no event directly after the feed has been drained, so the change neither repeats nor skips a group.
Stream priorities are now sparse (`send_order.rs`), because dense ranks woke the video's task twice for each audio group.

## What each change gained

These are CPU times on a busy machine. The first row is one run of each. The others ran both builds on one core at the same time, two or three times, which repeats within about 2%.

| Change | WebTransport | WebSocket |
|---|---|---|
| The feed, with audio | 41% less | 30% less |
| One encoded frame for a worker's WebSocket viewers, video | None | 10% less |
| Waking viewers eight at a time, video | 3% less | 6% less, and 3 MiB |
| Huge pages for malloc | None | None |
| mimalloc, preloaded | 1% less | 13% less before the shared encoding, for 9 MiB more; not kept |
| One codegen unit for the QUIC crates | None | |

Writing a small group and its end together on WebSocket, and not entering the log's span in QUIC's task, were not timed apart.

On a quiet 32-core machine with TLS, the ratios to moq-relay at equal load were, as medians of three runs:

| | WebTransport | WebSocket |
|---|---|---|
| Video, the feed alone (`c9c08c92`) | 1.7 | 2.1 |
| Video (`71b051d2`) | 1.9 (1.7, 1.9, 2.2) | 2.9 |
| With audio, the feed alone | 2.3 | 2.5 |
| With audio | 2.0 (1.8, 2.3, 2.0) | 2.8 |

moq-relay's own figure varies by a fifth between runs. The earlier 2.2 for WebTransport video came from a median of 0.81 cores for it, where these runs had 0.64 to 0.81; the gateway took 0.37 then and now.
With audio, WebTransport took 0.315 cores in the first set and 0.345 in the second, on another machine of the same kind. I did not find out whether a later change costs that.

## What stands in the way

WebTransport video misses the target at equal load, and reaches 2.0 only at equal utilization. A frame of nine packets takes about 60 µs. The QUIC crates have 48% of that, the kernel 16%, encryption 8%, tokio 7% and libc 6%;
the gateway and the MoQ library together have 2%. No function has over 4.1%, and BBR has about 5%. So the QUIC library is the limit, and moq-relay uses the same one.
The next steps are a driver of our own over its sans-I/O crate, with one send buffer for each worker, or quinn, whose controller interface lacks the packet numbers that this BBR needs. I tried neither.

moq-transport viewers are still sent by the library, at 1.4 times moq-relay's figure. A replay has its own track and timers, and costs about twice a live viewer.

## A regression

The library samples a link's rate for `PROBE` only when the viewer's session runs. Groups no longer ran it, so a player's estimate could be 10 s old. I found that in its source while looking for a cost, and no test showed it.
The gateway now serves that stream (`lite/probe.rs`). Its test shows only that an estimate arrives.
