# 108: A transfer was dropped 750 ms after the origin's crash

- **Found by** independent model testing (delivery, history).
- **Symptom.** On a path under 10 s old, 8 to 11 of 20 frames were lost although the upstream had them.
- **Cause.** A previous upstream's timeout was renewed from the newest segment alone, so repairs were no progress.
- **Fix.** A write to any segment renews it.
- **Test.** `confirmations::repairs_continue_after_the_crash_of_an_origin`.
- **Seen failing.** That test passes without the fix, because its upstream is known to be free of loops. `repairs_continue_after_the_crash_of_an_origin_on_a_recently_changed_path` was added, and loses a frame without it.
