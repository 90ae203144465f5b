# 244: a viewer's own fetches stopped its live track at a source switch

- **Found by:** an independent model tester (core).
- **Symptom:** A subscriber fetched 50 groups a second. At a stall of the main source its track ended as `superseded`, and then had no event for 6 to over 23 s.
- **Cause:** Fetches and delivery shared one allowance of `SEEK`s. The fetches and their retries used each second's at its start, so the relay dropped the `SEEK` of the switch at every retry.
- **Fix:** The relay keeps a second allowance for the `SEEK`s of fetches, which it knows by their target or their `query_id`. It also serves 0.4.0 clients.
- **Cost:** A client can cause twice as many `SEEK`s, and at least 650 a second ([832](bug-832-fetch-bursts-fail.md)).
- **Not changed:** The rewinds of a prefix that is toggled many times a second are delivery, and share its allowance. The tester saw one switch wait 2 s beside those; that was not repeated.
- **Tests:** `fetch_bursts::fetches_delay_no_switch_of_their_subscriber` (8 of 8 cases failed before), and `e2e/cases/run.sh 244`.
