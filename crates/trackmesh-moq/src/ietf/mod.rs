//! The parts of a moq-transport viewer's session that would otherwise cost more than what it watches.

mod namespaces;
pub(crate) mod wire;

pub(crate) use self::namespaces::serve_namespaces;
