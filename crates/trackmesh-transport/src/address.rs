//! The syntax of a remote address.

use std::net::SocketAddr;

/// Text that is not `HOST:PORT`.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[error("address {0:?} is not HOST:PORT, such as `relay.example.net:4443` or `[::1]:4443`")]
pub struct AddressError(String);

/// Checks the syntax of `address` without resolving it.
pub fn validate_address(address: &str) -> Result<(), AddressError> {
    let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    let is_valid = address.parse::<SocketAddr>().is_ok()
        || address.split_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && host.bytes().all(is_host_byte) && port.parse::<u16>().is_ok()
        });
    if is_valid { Ok(()) } else { Err(AddressError(address.into())) }
}
