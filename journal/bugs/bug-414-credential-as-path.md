# 414: A credential given as a path was logged

- Found by: an independent model tester (operator's tools).
- Symptom: A key in `TRACKMESH_TLS_KEY`, or a token in `TRACKMESH_TOKEN_FILE`, appeared whole on stderr.
- Cause: The read errors quoted the path.
- Fix: `redact_path` replaces a path that has the form of PEM or a JWT.
- Test: `omits_a_credential_that_is_given_as_a_path`.
