# 609: backpressure small frames (open)

- **Found by:** an independent model tester (delivery).
- **Symptom:** `wait_for_capacity` does not bound small frames: over 30% lost with no fault.
- **Cause:** By reading, `publisher/role.rs` subtracts wire bytes from payload bytes.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 609`, which is expected to fail.
