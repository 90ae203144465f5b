# A refusal that Chromium survives

With the stock web player on WebTransport, a full gateway crashed the tab in 3 of 3 runs, and so did a refusal for a bad URL parameter.
The crash is in Chromium's renderer, and prints nothing.

I first expected the streams that a refused session had already opened to be the cause. A page that only opens, reads and writes streams did not
crash in 90 refusals, and a refusal before any stream of the gateway still crashed the player. Disabling one browser call at a time, three runs each:

| Call that never returns, or does nothing | Crashes |
|---|---|
| None | 3 |
| `WebTransport.close`, `getStats`, `datagrams` | 2 each |
| The incoming streams, `writer.abort`, `reader.cancel` | 3 each |
| `createUnidirectionalStream`, `createBidirectionalStream`, `writer.close` | 0 each |

So the session's close must arrive while the player is finishing its first streams. moq-relay refuses through the same library calls; I did not find
out why its timing differs.

| Option | Result |
|---|---|
| Refuse the `CONNECT` request | Not built. A browser shows the page no status, and a token in `SETUP` arrives later, so the race would remain. |
| Close no session in its first 500 ms | Chosen. The client still gets the code, and a client that retries at once is paced. |

A session that has played does not crash at its close. `e2e/gateway/refusals.test.js` covers both.
