# 805: `ls` listed only what an isolated first relay had

**Found by** an independent model tester (clients): status 0 and no output, beside a healthy fallback.

**Cause.** `Synced` needed only the active sessions' listings. A fallback in another partition is activated 750 ms later, and may not even be connected yet.

**Fix.** `Synced` waits for the first dial of each listed relay, for at most 750 ms after the first session, and for a standby session that is about to be activated.

**Cost.** A client's first `synced` is 750 ms later if one of its relays is down. A fallback whose handshake takes longer than that is still missed.

**Test.** `isolated_listings::`, and `e2e/cases/clients/isolated_first_relay.py ls`.

**With the fix disabled,** 4 of 4 cases failed.
