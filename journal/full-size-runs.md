# The league night at full size, with origin filters

## Question

At `a244c1b`, 2,000 relays on 250 hosts had 551 violations and a black-screen p99 of 721 ms in `full`, and collapsed in `origins` and `double`.
Origin filters, the reaction budget, I/O threads and the flush budget have landed since, and were measured on at most 400 relays.
Do the collapses remain, and what is the next bottleneck: the hubs' one thread, the writes of lightly loaded relays, or the hosts that lose CPU?

One machine cannot answer that: the mesh alone used 266 cores. 250 hosts of 5 cores are the fewest that carried it before, and `a244c1b` runs on the same hosts for one trace.
