//! The relay process: configuration, dialling, signals and resource limits.
