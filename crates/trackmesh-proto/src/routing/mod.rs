//! Origin paths and claims (R1 to R5, R7).
