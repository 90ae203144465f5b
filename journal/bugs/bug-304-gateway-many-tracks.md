# 304: about 15,000 viewed tracks stopped a gateway

- **Found by:** an independent model tester (guards).
- **Symptom:** Another viewer got 0 of 450 frames, while the gateway reported ready and a utilization of 0.03.
- **Cause:** The forwarding loop visited every viewed track every 100 ms. Once that took 100 ms, its timer was always due. It also rebuilt the whole interest set up to 500 times a second, and scanned all tracks for some listing events. The utilization came from tokio, which does not count a worker until it yields, and averaged one busy task over all cores.
- **Fix:** A sweep visits at most 1,024 steady tracks and 1,024 that await a timeout, and the next starts 100 ms after its end. An edit counts against the edit allowance by the size of the set. Viewed tracks are indexed by broadcast. The loop's own busy share counts as utilization.
- **Cost:** With N viewed tracks above 1,024, an abandoned track is released after up to N / 10,240 s, not 0.1 s. Above 5,000, a first viewer waits up to 100 ms for its edit.
- **Test:** The case `guards/gateway_many_tracks_stall.py`, and `egress::sweep::tests`.
