# 525: a broadcast name that is not in NFC could not be watched

- **Found by:** an independent model tester (clients).
- **Symptom:** The encoder was accepted, and a viewer of the same name waited for ever.
- **Cause:** Mesh paths are normalized, and MoQ compares bytes. Gateways announced only the normalized name.
- **Fix:** The encoder is refused with `malformed_path`. A reversible encoding would move the broadcast out of the grants and deny lists that name it.
- **Cost:** Such an encoder must change its name, even if its viewers used the normalized one.
- **Test:** `gateway::ingest::refuses_a_broadcast_name_that_viewers_would_not_find`, which fails with the old gateway. The script accepts frames or that refusal.
