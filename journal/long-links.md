# Long links, and links that a surge fills

Both were measured with two relays in network namespaces, joined by a userspace delay line with a 1,500 B MTU and a 50 ms queue, on a busy
32-core machine with Linux 7.3. Tracks are 5 Mbit/s with 250 KB keyframes. Each figure is one run.

## Buffers

A 250 ms link carried 85 Mbit/s with default kernel settings, at 10% CPU and with no log line. Autotuning stops at the last value of
`net.ipv4.tcp_wmem`, 4 MiB, and a link carries at most one buffer in each round trip. `tcp_rmem` stops at 32 MiB on this kernel, and at 6 MiB
on older ones.

| Option | |
|---|---|
| Large `SO_SNDBUF` and `SO_RCVBUF` on every socket | It ends autotuning, so each of 15,000 viewers could fill a large receive buffer. Without a capability it is also capped by `wmem_max`, whose usual 208 KiB would *shrink* the buffer. |
| Several connections for a link | The cut is a position in one stream. |
| Only a `sysctl` file | Nobody installs it before they know the cause. |
| **Enlarge on need, or else log** | Chosen, with the file. |

A sender looks when its socket refuses bytes, with the `TCP_INFO` that the BBR supervisor reads anyway. A receiver measures its rate over 500 ms, from its
first megabyte. If 40% of a buffer is in flight, and the buffer is at the autotuning limit, it is quadrupled, up to 128 MiB: by `SO_SNDBUFFORCE` or
`SO_RCVBUFFORCE`, or else as far as `wmem_max` or `rmem_max` allow. Setting the receive buffer also freezes `TCP_WINDOW_CLAMP`, so that is raised too.
`TCP_NOTSENT_LOWAT` still bounds the unsent bytes, so a large send buffer delays no marker.

| 250 ms, default settings | Delivered | Delivery p99 | Log |
|---|--:|--:|---|
| `a244c1b`, in an earlier run | 85 Mbit/s | 10 s | none |
| With `CAP_NET_ADMIN` | **1,000 of 1,000 Mbit/s** | 140 ms | `tcp_rmem`, once, while the first backlog drained |
| Without it, and `wmem_max` of 4 MiB | 160 of 400 Mbit/s | 10 s | `tcp_wmem` |

**A burst must not enlarge the send buffer.** The table was measured when it grew at once. On a 200 Mbit/s, 100 ms link, one 18 MB listing then raised the p99 of the small joins beside it from 130 to 330 ms, probably because the
4 MiB limit had kept BBR's start-up phase from overflowing the queue. The buffer now grows only after 1.5 s of unbroken backlog, and that p99 is 130 ms again. The 250 ms runs have not been repeated with this delay.

Not solved: the window scale is fixed at the TCP handshake, from the larger of `tcp_rmem` and `rmem_max`. With 6 MiB it allows a window of 8 MiB, or
270 Mbit/s at 250 ms, whatever the buffer. The relay logs the setting in that case too.

## A surge to 91% of a link

80 tracks join at once on a 1 Gbit/s, 40 ms link that carries 500 Mbit/s, with 64 MiB buffers. The joins bring about a second of their own traffic, and the
link has 65 Mbit/s to spare, so draining takes at least 7 s.

| | `a244c1b` | With 128 KiB batches and a 256 KiB unsent limit on fast links |
|---|--:|--:|
| The new tracks' delivery p99 is under 50 ms after | 30 s | 12 s |
| Bytes retransmitted | 5.8% | 0.9% |
| BBR's gain during the backlog | 2.89, its start-up phase | 1 to 1.25 within a second |

We expected to change the supervisor, which restarts BBR every 5 s while a link has spare capacity. No change was needed. Our explanation, which we did
not test by itself: BBR leaves start-up after three round trips without growth, and does not count a round trip in which the send queue ran empty. At 1 Gbit/s, 16 KiB
last 130 µs, less than the relay needs to wake and write, so no round trip counted, and BBR kept overflowing the link's queue.

A backlog that lasted until BBR's 10 s timer met its 200 ms probe of the round trip. In one of two runs, that added about 4 s to the drain. The next section removes that.

## A burst overflows the link's queue

On a 200 Mbit/s, 100 ms link, an 18 MB listing raised the p99 of the small joins beside it to 270 ms. A connection with spare capacity stays in BBR's start-up phase, which paced the listing at 1.69 Gbit/s. 1.4 MB were retransmitted.

A connection now learns its capacity from a backlog: two steady delivery rates, while the round trip shows a queue. `SO_MAX_PACING_RATE` is then 1.06 times that, until a higher rate disproves it, or no backlog has confirmed it for 60 s.
With that limit a restart of BBR is harmless, so it also replaces the probe during a backlog.

| Build | p99 of the joins beside the listing |
|---|--:|
| `de8f1d83` | 270 ms |
| With the limit | 230 to 280 ms |
| Also with first batches that are smaller on a longer path | 190 to 230 ms |

The limit alone left 2.6 MB of `RESUME`s in the slow start of the opposite direction, with the joins' edits queued behind them.

At `6da3cfe9`, that p99 was 160 ms, against a limit of 200, and the 250 ms link carried all its 1,000 Mbit/s (one run each).

| The surge to 91%, in two alternating runs | `de8f1d83` | `6da3cfe9` |
|---|--:|--:|
| Delivered, of 500 Mbit/s | 485, 477 | 500, 500 |
| Bytes retransmitted | 15, 12% | 1.3, 0.8% |
| Median delivery of the new tracks | 790, 1,100 ms | 160, 230 ms |
| Slowest single join | 310, 210 ms | **680, 690 ms** |

That join begins in the same instant as the 80 others. Joins take turns, so once it is among them it takes as long as they all do. With the surge 100 ms later it took 150 ms, and a third, shorter run of `de8f1d83` had 660 ms.
Why the new build loses that race more often is not known. Finishing equal keyframes in the order of their joins should halve the mean, and was not built.

**The cost:** a keyframe no longer borrows the link's queue. On a 100 Mbit/s, 40 ms link that carries 65, the slowest join took 120 ms against 75, with 0.4% of the bytes retransmitted against 2.3% (one run each). At `6da3cfe9` it took 97 ms.

## The pacing was removed

With `8509ce7f` and `0bc60656`, case 606 (a reroute from 40 to 200 ms with 1% loss) lost 300 of 3,946 frames in one of three CI runs, while plain BBR kept up. It had not failed in CI before.
The likely cause is a pacing limit taken from the backlog after the reroute; that was not confirmed. The surge's slowest join was also worse with them. Both commits are reverted, so the gains above are not in the product.
In six simultaneous runs each, none lost a frame. The longest delay was 1.6 to 5.0 s with the pacing, and without it 0.8 to 1.0 s in five runs and 4.6 s in one.
