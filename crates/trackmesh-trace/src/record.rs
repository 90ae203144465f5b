//! One line of a trace file, before validation.

use serde::{Deserialize, Serialize};
use serde_json::Number;

use crate::LinkKind;

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RecordType {
    Relay,
    Link,
    Publisher,
    Subscriber,
    Publish,
    Unpublish,
    Interest,
    InvalidEdit,
    RotateCertificate,
    Kill,
    Drain,
    Restart,
    Pause,
    Throttle,
    Resume,
    Cut,
    Heal,
    PowerLoss,
    Partition,
    #[default]
    End,
}

macro_rules! define_record {
    ($($field:ident: $field_type:ty,)*) => {
        /// The union of the fields of all record types. Unlike a tagged enum, it deserialises
        /// without buffering, and an error names its field. Unknown fields are ignored.
        #[derive(Default, Deserialize, Serialize)]
        #[serde(expecting = "a JSON object")]
        pub(crate) struct Record {
            #[serde(skip_serializing_if = "Option::is_none")]
            pub at_ms: Option<Number>,
            #[serde(rename = "type")]
            pub record_type: RecordType,
            $(
                #[serde(skip_serializing_if = "Option::is_none")]
                pub $field: Option<$field_type>,
            )*
        }
    };
}

define_record! {
    id: String,
    region: String,
    transit_cost: Number,
    from: String,
    to: String,
    kind: LinkKind,
    cost: Number,
    rtt_ms: Number,
    mbit_s: Number,
    monitor: bool,
    relay: String,
    relays: Vec<String>,
    max_lag_ms: Number,
    publisher: String,
    track: String,
    fps: Number,
    group_frames: Number,
    frame_bytes: Number,
    keyframe_bytes: Number,
    priority: Number,
    source_priority: Number,
    subscriber: String,
    prefixes: Vec<String>,
    remove: Vec<String>,
    add: Vec<String>,
    until_ms: Number,
    run_percent: Number,
}
