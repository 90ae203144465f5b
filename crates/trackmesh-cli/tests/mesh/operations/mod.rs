//! Identity, grants, the admin API and the diagnostic commands.

mod admin_api;
mod credentials;
mod diagnosis;
mod grants;
mod identity;
mod links;
