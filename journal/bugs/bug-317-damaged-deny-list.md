# 317: A typo in a deny list denied unrelated tracks

- Found by: an independent model tester (operator's tools).
- Symptom: A reload with `["/league"/match-17"]` denied `/league`; an entry after `//` was denied too.
- Cause: Every string that the TOML parser's error recovery located counted as an entry.
- Fix: `deny_list_recovery.rs` accepts only entries between delimiters, and skips comments in other common syntaxes.
- Test: `adds_no_fragment_of_a_damaged_entry_and_no_commented_entry`.
