# A source runs one epoch of a path at a time

## The problem

A publisher could start a path again while its previous epoch still ran. Subscribers then had to treat one source as its own backup. Four of the five undiagnosed simulator scenarios had three such epochs,
while neither `pub` nor the gateway nor a trace can ask for them: only a library call could.

## Diagnoses, before the rule

| Bug | Cause | With two sources |
|---|---|---|
| [234](bugs/bug-234-held-epoch-of-one-source.md) | A subscriber with `max_lag` runs no recovery for the time between two epochs | By reading, the specified skip of an unselected source |
| [256](bugs/bug-256-late-join-behind-slow-relay.md) | A later epoch that waits for 5 s counts as concurrent, and loses its due start | The specified switch |
| [638](bugs/bug-638-late-start-after-long-cut.md) | The frames for a stall exceed the subscriber's cache | **It remains**, and has a test with two sources |
| [713](bugs/bug-713-needless-switch.md) | The end of an idle track was taken for a backlog | It remained, and is fixed by itself |
| [633](bugs/bug-633-crossing-fetch.md) | Not diagnosed | Unknown |

The guess that the rule would cure all of them was thus wrong for two.

## Options

| | |
|---|---|
| Refuse the second `create_track` | An encoder that restarts without ending its track would get an error, and no way on but to keep the old handle. |
| **End the previous epoch** | Chosen. It is what traces already specify, and the end makes it a `predecessor`, which is delivered whole. A write to the old handle fails with `TrackEnded`. |
| Keep concurrent epochs | Needs the rule that a running predecessor is a backup, and a notice for `max_lag`. |

## What it changed in the tests

The simulator's history applies the same rule, so seeds that start a path twice now have other traffic. `large_unpark` gives each of its 80 epochs of a path its own source, and so do the tests of `epoch_counts` that need
running epochs. Its allocation test keeps one source with up to 1,024 epochs, which now end in turn, and adds 200 sources. With 1,024 *sources* of one path, each costs 143 KB of allocations against 64 KB with 16, which is not fixed.
On commit 55bcfd45 with this rule, the saved scenario `needless-gap-727429` had a needless gap on an unrelated track: a subscriber kept a share on a relay that sent 3 kB/s for 13 s, beside another relay that was recovering.
It passes with the pulled records of the following commits, which only change its schedule. That scenario had flipped before ([620](bugs/bug-620-failing-seeds.md)); its cause is in the client's splits, and is not fixed.
