//! Publisher and subscriber clients for the trackmesh live media relay mesh.

mod options;
mod tls;

pub use options::ClientOptions;
pub use tls::{RELAY_SERVER_NAME, TlsConfig, TlsError};
