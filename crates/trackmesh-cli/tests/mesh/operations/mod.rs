//! Identity, grants, the admin API and the diagnostic commands.

mod admin_api;
mod ca_rotation;
mod certificate_expiry;
mod credentials;
mod diagnosis;
mod grants;
mod identity;
mod links;
mod revocation;
mod source_switches;
