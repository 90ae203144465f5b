//! Workload traces: a mesh, its clients, and timed events.
//!
//! A [`Trace`] determines every frame's time and payload, so any host can check deliveries without
//! asking the publisher. The crate is independent of the protocol implementation.
//!
//! ```
//! let text = r#"
//! {"type":"relay","id":"r1","region":"eu"}
//! {"type":"publisher","id":"p1","relays":["r1"]}
//! {"at_ms":0,"type":"publish","publisher":"p1","track":"/a","fps":25,"group_frames":25,"frame_bytes":200}
//! {"at_ms":2000,"type":"end"}
//! "#;
//! let trace = trackmesh_trace::Trace::read(text.as_bytes())?;
//! assert_eq!(trace.publications[0].frame_count, 50);
//! # Ok::<(), trackmesh_trace::TraceError>(())
//! ```

mod builder;
mod error;
pub mod generate;
mod model;
mod number;
pub mod path;
mod publication;
mod reader;
mod record;
mod writer;

pub use error::{RecordError, TraceError};
pub use model::*;
pub use publication::{DEFAULT_PRIORITY, FrameFormat, Publication, identify_payload};
