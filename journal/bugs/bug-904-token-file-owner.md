# 904: `token issue --output` by root ended a service's renewals

- Found by: an independent model tester (operator's tools).
- Symptom: The service could not read the new file, and exited when its token expired.
- Cause: The replacement belonged to root, with mode 0600.
- Fix: The replacement keeps the owner, the group and mode 0640. A world-readable file still becomes 0600, and a client still logs no read error.
- Test: `keeps_a_renewed_token_file_readable_by_its_owner_and_group`, and `token_file_owner.py`, which now requires the renewal.
