# 628: a publisher stayed on a full path

- **Found by:** an independent model tester.
- **Symptom:** The path from a publisher's first relay carries 40% of its rate. Its link to the fallback dips to 80% for 15 s and recovers. It stayed on the first relay, and about 40% was lost, also in 0.4.0.
- **Cause:** A client probed a reported path only if its active relay had the same report, and otherwise only its own link. So 4 ms after its link to the fallback lagged, the first relay
  counted as recovered. Each return added a backlog, whose transfer made the fallback lag again. That counted as a false recovery, although the link was as fast as its probe had shown, and after two the probes stopped.
- **Fix:** While its own session lags, a client probes the reported path if that was slower by a fifth, for 30 s after that report. A recovery is not false if the lagging link carries the rate that the probe showed. Subscribers share both rules.
- **Tried:** The second rule alone. The publisher then alternated between both relays for good, and 7 of 24 cases still lost frames. Saved scenario 602984 failed until the first rule omitted a path that ends at the active relay, whose subscribers leave it.
- **Cost:** If the subscribers behind a full path leave while the client's own link lags, it finds that out up to 30 s later.
- **Test:** `publisher_moves::publisher_leaves_a_full_path_once_the_link_to_its_fallback_has_recovered`, of whose first 24 cases 7 failed before. Three variants of `e2e/cases/run.sh 628` lost nothing, in one run each.
