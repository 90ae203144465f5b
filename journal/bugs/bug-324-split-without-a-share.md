# 324: `sub` panicked in a split between unequal relays

- **Found by:** an independent model tester (core fixes), after the fix of 613.
- **Symptom:** With links of 1, 0.1, 0.1 and 100 Mbit/s for 1.5 Mbit/s of tracks, `sub` aborted in 4 of 5 runs. Otherwise it stayed on the slow links and lost frames.
- **Cause:** Balancing the shares in pairs could leave a very slow session with none, and the feed expects one. The split also began before the fast relay had been tried.
- **Fix:** Each session keeps a share, a relay that carries under a tenth of the demand stays out, and every relay is tried first.
- **Cost:** With four or more slow relays, frames can expire during the trials ([613](bug-613-spare-capacity.md)).
- **Test:** `client_splits::subscriber_with_unequal_relays_uses_those_that_suffice`, of which 2 of 12 cases panic without the fix. `e2e/cases/run.sh 324` showed the panic, and loses nothing now with three sets of rates.
