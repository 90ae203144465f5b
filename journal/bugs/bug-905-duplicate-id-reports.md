# 905: Duplicate ids in `verify` and the alert

- **Found by:** an independent model tester (operator).
- **Symptom:** `verify` reported a false violation, or read one relay too few and succeeded. No alert fired if the conflict preceded the first scrape.
- **Cause:** The crawl keys relays by id, and the alert used the increase of a one-time counter.
- **Fix:** The crawl compares the `incarnation` at every address of an id, and reports a shared id as unreadable. The gauge `relay_id_conflicts` lasts as long as the conflict, and drives the alert and a `status` warning.
- **Test:** `operations::diagnosis::verify_and_status_report_a_shared_id_while_it_lasts`, which failed without the fix.
