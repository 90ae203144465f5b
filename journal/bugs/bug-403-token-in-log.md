# 403: the gateway logged a whole token

- **Found by:** an independent model tester (guards).
- **Symptom:** The URL `?source_priority=100?jwt=TOKEN` put the token into a warning. So did a token in a malformed path, and one in a valid path appeared in `/v1/sessions`.
- **Cause:** Refusals quote the value that they refuse, and a typing error can put the token into any value.
- **Fix:** The log queue, through which every command writes its logs and its final error, replaces each token with `[token]`. The session's `path` gets the same. Shortening this one quotation would have left the others.
- **Cost:** One substring search for each log line.
- **Test:** `gateway::access::shows_no_token_from_a_mistyped_url`, which fails with the old gateway.
