# 413: A bad deny list's valid entries were not added

- Found by: an independent model tester (operator's tools).
- Symptom: A revoked viewer continued after a reload with a repeated key of several lines, a Windows-1252 byte, or over 4 MiB.
- Cause: Recovery found a repeated key only on one line, and did not run after an encoding or size error.
- Fix: Recovery scans the lossily decoded text key by key. The limit is 32 MiB and documented; entries beyond it are not read.
- Test: `adds_valid_entries_despite_a_repeated_key_or_the_encoding_or_size`.
