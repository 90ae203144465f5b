//! Workload generators, trace replayer and history checker for trackmesh.
