# Admission by load

## Problem

6,000 viewers of 3 Mbit/s joined a one-core edge within 100 ms, which is 2.4 times what it can send. It refused nobody, and all were 6 to 8 s late, with 6,006 gaps.

## Options

| Option | Why not |
|---|---|
| Refuse `HELLO` while the CPU is busy | The sessions were open and idle before the kick-off. A standby costs nearly nothing, and must be there for a failover. |
| Refuse interest above a utilization | A sample takes 250 ms, and all 6,000 were in by then. And 14,900 viewers of 5 kB/s also take a whole core with no loss, because writes grow as they become rarer. |
| Admit all, then close the newest | A viewer that has had frames is owed the rest. |
| Keep refused sessions open, in a queue | It needs no second handshake, but needs a new event in every client to avoid a silent black screen. A close already reaches the application, and activates the fallback, in old clients too. |

## Decision

Demand and capacity are in bytes per second. A subscriber's demand is the rate of its first tracks, and later its acknowledged throughput. Capacity is throughput
divided by the share of the time in which the thread was runnable, with each write counted as at least 8 KiB. Subscribers get 90% of it.

Without a busy sample the limit is 2 Gbit/s, or twice the throughput. Those beyond it wait without routes, and each sample admits more, as in a slow start.
So a burst that fits is delayed by a few samples and not refused. A relay refuses only while it is busy and sends over 1 Gbit/s, so noise alone refuses nobody.
`max_output_bytes_per_second` covers a network interface, whose limit the relay cannot see.

The relay spreads retries at 100 a second over up to 30 s, which bounds their handshakes at about 2% of a core.

## Wrong guesses

| Estimate of the capacity | Result on the load above |
|---|---|
| The highest recent sample | It followed the best moment of a busy machine: 2,500 were admitted in the end, with 153 gaps. |
| A mean, with 4 KiB added for each write, because a busy relay would make fewer | It does not: viewers that keep up get a write every 40 ms, and new joins starve. 3,019 were admitted, with 477 gaps. |

Measured throughput is too low for a session that lags, which admits more. While the relay is busy, one measurement therefore lowers a demand by at most a 16th.

## Result

In one run on a busy machine, the edge admitted 2,669 of the 6,000 within 5 s, and sent them 7.8 Gbit/s with no gap and a delivery p99 of 410 ms. Its peak was 9.1 Gbit/s.
It admitted 102 more after 22 s. Each of those got one gap, for the expired groups since its edit, so the script still counts losses.

## A saturated relay

Once the relay had become faster, it admitted 5,717 of the 6,000, who were then up to 10 s late, with 12 gaps. A relay that never sleeps serves backlogs in large writes, which overstates its capacity.
Subscribers now get 75% of such a sample. Two runs on one core of a busy machine admitted 3,367 and 4,098, **with no gap** and a delivery p99 of 430 and 510 ms, at 97 and 99% of that core.
The earlier code also admitted only 3,229 at that hour, so the machine's noise is as large as the change. We have no measurement of how many would fit, so 90% of them is not shown.
`edge_sessions.py` still reports a failure, because it counts a refusal as a close.

On two cores with 12,000 viewers, 5,382 were admitted at once, and 154 later ones got their `expired` gap. Holding the limit at the demand of the first refusal, while the relay stays busy,
did not help in one run (2,386 at once, and 598 losses), and was dropped. The capacity of a relay with workers needs its own estimate.

## The cost of a write

With admission disabled, one core of a busy Xeon served 4,300 viewers of 3 Mbit/s with a delivery p99 of 470 ms, and 4,800 with 720 ms. At 5,300 it was 2.2 s, with interruptions. So about 4,800 fit, and that build admitted 3,855: **80%**.
Its samples alternated between 2.2 GB/s during keyframes and 1.1 GB/s between them, at nearly the same utilization, because a relay with time to spare makes a write for each frame.

- A write now adds 8 KiB to the throughput, so both kinds of sample give the same capacity. That was a wrong guess above, but a saturated thread has since learned to wait 200 ms between writes.
- Subscribers get 73% of that capacity, saturated or not. The separate rule for saturation is gone.
- A waiting subscriber is not refused while each sample still raises the capacity by 2%, for up to 3 s.
- While refused clients return, the limit is a tenth lower, so that noise does not admit a few with an `expired` gap each.

| Offered | Cores | Admitted | Gaps | Delivery p99 at the end, ms |
|--:|---|---|--:|---|
| 6,000, three runs | 1, busy Xeon | 4,980; about 3,650; all 6,000 | 0 | 480; 370; 1,100 |
| 12,000 | 2, busy Xeon | About 6,100 | 0 | 720 |
| 14,900 | 8, quiet EPYC | 12,932 | 0 | 1,100; up to 5.5 s for single frames |

The core's speed changed with the load of the machine, and how many fit was not measured beside each run. **So 90% is shown only by the first run against an earlier build.** The joins of such a burst take up to 2.6 s on one core, and 4.9 s on eight,
where the limit is probably too high: delivery p99 was 3.5 s while the last viewers caught up.

## Limits

- A subscriber that is admitted late is sent the retained groups since its edit, which is a burst for a relay that is nearly full.
- Viewers that were admitted on a light track can all switch to a heavy one, and are not shed.
- Many light viewers are limited only by `max_sessions`. They get later frames, not gaps.
- A client of an earlier version takes the code for an unknown one, and redials within a second.
