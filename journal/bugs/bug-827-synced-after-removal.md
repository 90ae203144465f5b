# 827: `synced` named a prefix that an edit had removed

- **Found by:** seeds 700485 and 714683.
- **Symptom:** `synced` for `/a` followed the `edit_applied` that replaced it with `/`.
- **Cause:** A first listing waits up to 750 ms for fallbacks. That wait ended between the edit's event and its cut, which forgets the removed prefixes.
- **Fix:** A deferred listing also waits for an unfinished cut.
- **Test:** The saved scenario `synced-after-removal-700485`, which failed before.
