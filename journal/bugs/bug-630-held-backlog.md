# 630: held backlog

- **Found by:** a search of simulator seeds (700397). It was not run on real processes.
- **Symptom:** After a break, a source was held before its backlog had arrived. The subscriber got neither those frames nor the greater source's for over 6 s.
- **Cause:** A requester fetched only below its route's `next_seq`, and expected the rest on the live stream. A held route has none.
- **Fix:** On such a route it fetches every known record.
- **Test:** `saved/held-backlog-700397.ron`, which failed before the fix.
