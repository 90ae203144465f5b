//! Interest sets, the routes within them, and the cut that both ends of a session apply (E2, E3).

mod cut;
mod direction;
mod interest_set;
mod parking;
mod routes;
#[cfg(test)]
mod tests;

pub use self::cut::{Cut, CutStep};
pub use self::direction::DirectionState;
pub use self::interest_set::InterestSet;
pub use self::parking::ParkingQueue;
pub use self::routes::{Availability, RouteKey, Routes};
