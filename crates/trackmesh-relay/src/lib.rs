//! The trackmesh relay runtime, configuration and admin API.
