# Bug 309: renewal behind stdout

Found by an independent model tester (clients). `sub` did not renew while its reader was behind.

- Cause: The renewal shared a task with blocking writes.
- Fix: It has its own task.
- Test: `e2e/cases/clients/renewal_with_blocked_stdout.py`.
