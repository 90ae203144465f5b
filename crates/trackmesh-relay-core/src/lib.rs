//! A relay's core and its workers as state machines without I/O. [`RelayCore`] implements [`Endpoint`].

mod relay;
mod track_feed;

pub use relay::{EXPIRY_CHECK_INTERVAL, RelayCore, RelayWorker, TrackScan, TrackView, WorkerTurn};
use trackmesh_engine::*;
use trackmesh_routing as routing;
pub use trackmesh_routing::MIN_EDGE_TRANSIT_COST;
