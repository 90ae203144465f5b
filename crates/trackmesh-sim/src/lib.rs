//! Deterministic simulator for the trackmesh protocol.
