//! A relay mesh for live media.
