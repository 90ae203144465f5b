# 821: `pub --json` exited once its tracks so far were denied

- **Found by** model reading of the `pub` command.
- **Symptom.** If its only running track was denied, it exited within 500 ms and did not read the lines of later, allowed tracks. The manual says that it continues its other tracks.
- **Cause.** The rule for synthetic tracks, which are all known at the start, also applied to stdin.
- **Fix.** With `--json` it logs the denial, continues, and finally exits with 1.
- **Test.** `operations::revocation::json_publisher_continues_after_its_only_track_is_denied`, which failed before.
