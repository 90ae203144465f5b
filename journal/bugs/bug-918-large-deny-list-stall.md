# 918: the reload of a large deny list stalls a relay

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A reload of 700,000 prefixes stopped every track of the relay for 1.8 s, and on loaded cores lost frames.
- **Cause:** While no session was served, the core copied the list twice, freed three copies, searched its tracks once or twice for each changed prefix, and inserted each lift by itself.
- **Fix:** The list is shared, and is built and freed outside the core. One merge of the sorted prefixes with the tracks finds those that matter, and the lifts are inserted together.
- **Cost:** `RelayConfig::denied_prefixes` is an `Arc`. The comparison of the two lists is still linear. A gateway's own reload has not been measured.
- **Test:** `e2e/cases/run.py 918` measures time, so it is not in CI. In one run each, the longest pause of a 30 fps track was 0.25, 0.19 and 0.72 s for adding, reloading and removing the list, and is 0.06, 0.10 and 0.09 s.
  `denials::denial_finds_the_tracks_among_many_prefixes_without_any` covers the merge.
