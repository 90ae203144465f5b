# Suspected defects

What was checked of the items that earlier reviews had only suspected.

| Item | Result |
|---|---|
| A JWK for encryption, a 2,041-bit RSA key, two CAs of one name | Real: bugs 408, 409 and 410. |
| An empty deny list lifts every revocation | True, and unchanged. The manual allows an empty list, and emptying the file is how its tests and scripts lift the last entry. An export must write a new file and rename it. |
| Bug 310 at the gateway | Real: bug 910. |
| The remote admin API, the demo's access rules, `bench merge` | An independent model tester (operator's tools) found no bug. |
| The web player, closed pipes, odd input lines | An independent model tester (clients and gateway) found no bug. Datagrams had bug 531. |
| `deploy/bbr/sysctl.conf` replaces the host's list | True: `sysctl` cannot append. The file says so. |
| `/v1/origins` ignores `limit` | True. The manual gives that endpoint no such parameter. |
| A fallback's stale token key; a subscriber's memory under an open group; an immediate SRT reconnect; a WebSocket encoder's reset | Real: bugs 319, 321, 552 and 554. |
| A drain to a gateway whose clock is 60 s behind; an encoder that is refused in a relay outage; 270 shuffled fetches | An independent model tester (clients and gateway) found no bug at d939784. |
| Expired certificates, a full CA rotation, 300 idle admin connections, deny lists of 1,000,000 prefixes | An independent model tester (operator's tools) found no bug at d939784. That reload delayed frames by up to 0.73 s. |
| An upgrade from 0.4.0 and its rollback | `e2e/cases/upgrade/rolling_upgrade.py` lost and repeated no frame in 8 runs at 49c0647 and one at f81d4af, and in one at bcdf897. `upgrade_with_backup.py` adds backup sources. At d939784 it exited with 1 in two cases: subscribers of 0.4.0 skip 0.3 s at a stall, and a source that stalls in its first frames takes 3 s to yield. Both are 0.4.0's own behaviour: with only its executables (`control`), seeds 1 and 2 had 12 and 13 holes, of 0.2 to 0.4 s and of 2.5 s. With an upgrade to 2f7ed6d they had 14 each, nearly all at the same faults, and none at an upgraded subscriber. |

## Contradictions between documents

These were settled by reading. No promise was narrowed for them.

| Statements | Verdict |
|---|---|
| The promises cover a gateway's viewers, but its manual has losses and repeats. | The promises hold. Each such loss is a known issue, from 507 up. |
| Admitted viewers lose nothing, but the gateway closes the newest fifth. | The first is a measurement at a constant load. `docs/performance.md` says that a growing load closes viewers. |
| Nothing is lost after `finish`, but an origin waits only 750 ms for its own subscribers. | It was a bug (104). The publisher now stays for one retention. |
| `lost` follows after one retention, but D8 can postpone it or give `finished`. | Both hold. A listing in progress is a path, and `finished` follows a gap for the missing groups. |
| A client moves after 2 to 3 s, or 5 s; it returns after 2 minutes, or upon a probe. | The 5 s are the time to settle. A probe lets a lagging client return early, and one without lag returns after the 2 minutes. |
| An unselected backup crosses no link, but S2 sends it for 1 s. | The changelog of 0.4.0 describes the steady state. The 1 s is the overlap of a switch, without which frames are lost. |
