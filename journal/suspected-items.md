# Suspected defects of the operator's tools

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
| An upgrade from 0.4.0 and its rollback | `e2e/cases/upgrade/rolling_upgrade.py` lost and repeated no frame in 8 runs at 49c0647 and one at f81d4af. It has no backup sources. |
