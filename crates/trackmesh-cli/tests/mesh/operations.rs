//! Certificates, tokens, the admin API and the diagnostic commands.
