# 256: an epoch starts late behind a slow relay and a slow reader

- **Found by:** seed 731927, which passes at dc42c73.
- **Symptom:** One publisher runs three epochs of a path, through a 9 s cut, a slow relay and a slow reader. One epoch starts at group 35, although it was requested before it began.
- **Cause:** By reading, and from the scenario's events: the first epoch stayed running, with undelivered records, for over 5 s after the announcement of the third. That one then counted as concurrent, lost its due start,
  and continued the path from the time that was delivered, as a backup does. Between two sources that is the specified switch. Within one source, the later epoch is due whole.
- **Fix:** A source runs [one epoch of a path at a time](../one-running-epoch.md).
- **Test:** The saved scenario `late-join-731927`, which failed before.
