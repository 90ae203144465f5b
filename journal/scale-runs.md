# Runs on real machines, up to 0.3.0

`docs/scale.md` has the current figures, and `scale-bottlenecks.md` what these runs showed. The runs on 1,000 machines (F to I)
are of a commit whose heaviest links could fall behind under BBR. Two of them had late frames, and none had a gap or a duplicate.

## Runs

Each run was made once, on AMD EPYC virtual machines with default kernel settings. Every trace is
`bench generate match-night`, which lasts 30 s and kills a hub in a surge.

- `TENTH` is `--relays 200 --tracks 30000 --origins 40 --subscribers 1850 --link-delay`.
- `FULL` is `--relays 2000 --tracks 300000 --origins 400 --subscribers 20000 --link-delay
  --publish-rate 10000000 --hubs 20`. Each edge of the largest region links to 20 hubs, which have 437
  neighbours each.

| Run | Hosts (cores) | Generator arguments | `flush_interval` | Commit |
|---|---|---|---|---|
| A | 1 (32) | `--relays 200 --tracks 30000` | default | `c4ba363` |
| B | 1 (32) | `--relays 2000 --tracks 300000 --origins 20 --publish-rate 1000000 --subscribers 1000` | default | `c4ba363` |
| C | 28 (40) | `--relays 48 --regions 2 --tracks 7500 --origins 10 --subscribers 440 --link-delay --seed 5` | default | `51d9d6e` |
| D | 100 (204) | `TENTH` | default | `145a2f6` |
| E | 100 (204) | `TENTH --scale-failures`, with host faults | default | `145a2f6` |
| F | 1,000 (1,947) | `FULL` | default | `51d9d6e` |
| G | 1,000 (1,947) | `FULL` | 8 ms | `51d9d6e` |
| H | 1,000 (1,947) | `FULL --scale-failures --seed 2` | 8 ms | `51d9d6e` |
| I | 1,000 (1,947) | as H, with host faults | 8 ms | `51d9d6e` |
| J | 250 (1,250) | `FULL --scale-failures --seed 3` | default | `dda6b7a` |
| K | 250 (1,250) | `FULL --scale-failures --seed 4`, with host faults | default | `dda6b7a` |

The network delayed traffic between regions by 20 to 250 ms. It carried packets through userspace tunnels
on the hosts' own cores, which limits a host to about 200 MB/s, and processor speed varied by up to a factor
of two between hosts.

Both host faults begin in a surge of the affected region:

| Fault | E and I | K | Method |
|---|---|---|---|
| Partition of a region for 3 s | The second-largest, at 7.65 s | The largest, at 12.15 s | Blackhole routes on both sides |
| Power loss of a hub's host, a core's host, and 2 edge hosts (10 in I) | 12.15 s | 7.65 s | Emulated: blackhole routes, then SIGKILL, so that no peer sees a close |

## Results

Times are in milliseconds. Black-screen columns are p99 unless marked.

| Run | Viewers | Violations | Gaps | Black screen p50 | All | Cached | Cold | Cold less round trip | Worst second | Longest stall | Replayer lag p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| A | 500 | 0 | 0 | 3.6 | 13 | 4.5 | 13 | 13 | 22 | 99 | 3.3 |
| B | 1,000 | 0 | 0 | 6.9 | 35 | 3.0 | 35 | 35 | 76 | 277 | 121 |
| C | 440 | 0 | 0 | 6.7 | 131 | 14 | 131 | 44 | 217 | 310 | 3.3 |
| D | 1,850 | 0 | 0 | 12 | 270 | 15 | 279 | 46 | 287 | 663 | 3.1 |
| E | 1,853 | 0 | 0 | 18 | 1,540 | 1,933 | 1,475 | 1,343 | 3,473 | 5,647 | 23 |
| F | 20,000 | **141** | 0 | 104 | 483 | 76 | 508 | 385 | 901 | 10,995 | 3.4 |
| G | 20,000 | **5** | 0 | 84 | 352 | 45 | 360 | 213 | 385 | 5,427 | 3.3 |
| H | 20,003 | 0 | 0 | 63 | 328 | 44 | 328 | 176 | 377 | 2,173 | 3.6 |
| I | 20,003 | 0 | 0 | 74 | 1,507 | 1,540 | 1,507 | 1,409 | 3,801 | 7,799 | 3.5 |
| J | 20,003 | 0 | 0 | 27 | 311 | 60 | 311 | 125 | 344 | 841 | 6.4 |
| K | 20,003 | 0 | 0 | 28 | 1,638 | 1,573 | 1,638 | 1,507 | 3,932 | 7,210 | 6.0 |

The violations are `missing_tail` and `silent_stall`. E, I and K include joins and frames that waited for the
partition to heal. B is the highest load run on one machine with
2,000 relays.

| Run | Published frames/s | Delivered frames/s | Control MB | Busiest relay: CPU s | Its peak RSS, MiB | Largest peak RSS, MiB |
|---|--:|--:|--:|--:|--:|--:|
| A | 856,000 | 297,000 | 39 | 8.5 | 221 | 221 |
| B | 919,000 | 435,000 | 582 | 17 | 303 | 303 |
| C | 214,000 | 263,000 | 18 | 9.6 | 181 | 232 |
| D | 856,000 | 1,080,000 | 101 | 14 | 516 | 516 |
| E | 443,000 | 1,080,000 | 114 | 12 | 389 | 392 |
| F | 8,550,000 | 11,400,000 | 9,148 | 38 | 576 | 623 |
| G | 8,550,000 | 11,400,000 | 9,064 | 32 | 626 | 637 |
| H | 8,010,000 | 11,600,000 | 8,875 | 32 | 495 | 655 |
| I | 7,910,000 | 11,100,000 | 9,842 | 31 | 566 | 754 |
| J | 8,010,000 | 11,700,000 | 8,422 | 28 | 562 | 581 |
| K | 7,820,000 | 10,900,000 | 9,575 | 28 | 541 | 661 |

Rates are means over the trace.

![Waits against size and time, and the busiest relay's resources in each run](images/scale.png)

## Sizing in full

In the runs at dda6b7a the hosts were 63% busy.

| Part | Rule |
|---|---|
| Hub, limited by CPU | 1,200 viewers on 400 edges, with about 1.5 cores. It falls behind at 2,000, and more cores do not help. Measured on loopback with `--relays 401 --regions 1 --tracks 60000 --origins 80 --publish-rate 10000000` and a 16 ms flush. |
| Hub, limited by the network | On the hosts above, 400 viewers on 40 edges, or 220 viewers on 400 edges. |
| Hub or core host | 3 or 4 cores, and 2 GiB for the relay with a 1 GiB cache. |
| Edge host | Two cores ran three edges, their 33 viewers and a publisher of 21,000 frames/s. |
| Packet rate | A relay with up to 400 neighbours makes about 25,000 writes a second at most. Where packets are the limit, a longer `flush_interval` lowers that. |
| Whole mesh | The relays used about 260 of the 1,250 cores. |
| Control traffic | Every claim crosses every link: about 330 KB for each link when 5,000 matches start. |
| TCP buffers | `net.ipv4.tcp_wmem` must allow a link's rate times its round trip. The default 4 MiB is at most 16 MB/s at 250 ms. |
