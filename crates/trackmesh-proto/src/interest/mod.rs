//! Interest sets, the routes within them, and the cut that both ends of a session apply (E2, E3).

mod cut;
mod direction;
mod interest_set;
mod parking;
mod prefix_set;
mod routes;
#[cfg(test)]
pub(crate) mod tests;

pub(crate) use self::cut::{Cut, CutStep};
pub(crate) use self::direction::DirectionState;
pub(crate) use self::interest_set::InterestSet;
pub(crate) use self::parking::ParkingQueue;
pub use self::prefix_set::{EditError, PrefixSet};
pub(crate) use self::routes::{Availability, RouteKey, Routes};
