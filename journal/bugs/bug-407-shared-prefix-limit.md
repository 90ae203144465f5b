# 407: One client's edit closed another

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** At `max_relay_entries`, a new client with 40 prefixes closed a viewer with 1,980.
- **Cause:** By design, the largest client gave way to one with at most 256 prefixes.
- **Fix:** An edit that does not fit closes its own client. So that large clients cannot exclude small ones, those may use half of the margin of 1/128 (15,625 entries by default). A new origin that does not fit still closes the largest client, whose prefixes it multiplies.
- **Test:** `isolation::edit_that_does_not_fit_closes_only_its_own_client`. `clients_with_many_prefixes_do_not_exclude_one_with_few` replaces a test that expected the large client to close, and expects no close. Both failed without the fix.
