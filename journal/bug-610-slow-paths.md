# 610: slow paths (open)

- **Found by:** an independent model tester (routing).
- **Symptom:** A relay tries slow paths one at a time, 1.5 s each. With 8 beside a healthy one it loses 6%, and with 12, 19%. With 6 it loses none, at 9 s of delay.
- **Cause:** The balancer tries one alternative at a time.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 610`, which is expected to fail.
