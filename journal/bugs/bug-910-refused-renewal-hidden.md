# 910: A gateway hid a refused renewal

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** It logged nothing, reported the refused token's expiry, and refused new encoders that publish with its token.
- **Cause:** The fix of 310 fell back to the previous token without telling the gateway.
- **Fix:** `get_fallback_token` exposes the fallback. The gateway uses it for the metric and for new encoders, logs it, and sets `reload_failed`.
- **Test:** `gateway::access::reports_a_refused_renewal_and_admits_encoders_with_the_previous_token`, which failed without the fix.
