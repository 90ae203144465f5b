# 520: drain loses last frames (open)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A gateway's drain over a slow relay link loses a WebSocket encoder's last frames.
- **Cause:** By reading, `server.rs` counts only MoQ sessions, and then waits 250 ms.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 520`, which is expected to fail.
