//! Serialisation of a trace as JSON Lines.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use serde_json::Number;

use crate::record::{Record, RecordType};
use crate::*;

impl Trace {
    /// Writes JSON Lines that [`Trace::read`] parses to an equal trace. Buffers `output`.
    pub fn write(&self, output: impl Write) -> io::Result<()> {
        let relays = self.relays.iter().map(|relay| Record {
            id: Some(relay.id.clone()),
            region: Some(relay.region.clone()),
            transit_cost: (relay.transit_cost > 0).then_some(relay.transit_cost.into()),
            ..create_record(RecordType::Relay)
        });
        let links = self.links.iter().map(|link| Record {
            kind: Some(link.kind),
            cost: Some(link.cost.into()),
            rtt_ms: encode_time(link.rtt).filter(|_| link.rtt > 0),
            mbit_s: link.mbit_s.and_then(encode_float),
            monitor: link.is_monitored.then_some(true),
            ..self.encode_link_ends(RecordType::Link, link)
        });
        let encode_client = |record_type, client: &Client| Record {
            id: Some(client.id.clone()),
            max_lag_ms: client.max_lag.and_then(encode_time),
            ..self.encode_relays(record_type, &client.relays)
        };
        let records =
            relays
                .chain(links)
                .chain(self.publishers.iter().map(|client| encode_client(RecordType::Publisher, client)))
                .chain(self.subscribers.iter().map(|client| encode_client(RecordType::Subscriber, client)))
                .chain(self.events.iter().map(|event| Record {
                    at_ms: encode_time(event.at),
                    ..self.encode_action(&event.action)
                }))
                .chain([Record { at_ms: encode_time(self.end), ..create_record(RecordType::End) }]);
        let mut output = BufWriter::with_capacity(1 << 16, output);
        for record in records {
            serde_json::to_writer(&mut output, &record)?;
            output.write_all(b"\n")?;
        }
        output.flush()
    }

    /// Returns `fault` as the JSON object of a trace record, without `at_ms`.
    pub fn describe_fault(&self, fault: &Fault) -> serde_json::Value {
        serde_json::to_value(self.encode_fault(fault)).expect("a record has only string keys")
    }

    fn encode_action(&self, action: &Action) -> Record {
        let encode_track = |record_type, publication: &Publication| Record {
            publisher: Some(self.publishers[publication.publisher].id.clone()),
            track: Some(publication.track.to_string()),
            ..create_record(record_type)
        };
        match action {
            Action::Publish { publication } => {
                let publication = &self.publications[*publication];
                let FrameFormat { fps, group_frames, frame_bytes, keyframe_bytes } = publication.format;
                Record {
                    fps: encode_float(fps),
                    group_frames: Some(group_frames.into()),
                    frame_bytes: Some(frame_bytes.into()),
                    keyframe_bytes: (keyframe_bytes != frame_bytes).then_some(keyframe_bytes.into()),
                    priority: encode_priority(publication.priority),
                    source_priority: encode_priority(publication.source_priority),
                    ..encode_track(RecordType::Publish, publication)
                }
            }
            Action::Unpublish { publication } => {
                encode_track(RecordType::Unpublish, &self.publications[*publication])
            }
            Action::Interest { subscriber, prefixes } => Record {
                subscriber: Some(self.subscribers[*subscriber].id.clone()),
                prefixes: encode_paths(prefixes),
                ..create_record(RecordType::Interest)
            },
            Action::InvalidEdit(edit) => Record {
                remove: encode_paths(&edit.remove),
                add: encode_paths(&edit.add),
                ..self.encode_relay(RecordType::InvalidEdit, edit.relay)
            },
            Action::RotateCertificate { relay } => self.encode_relay(RecordType::RotateCertificate, *relay),
            Action::Fault(fault) => self.encode_fault(fault),
        }
    }

    fn encode_fault(&self, fault: &Fault) -> Record {
        let encode_window = |record_type, relays, until| Record {
            until_ms: encode_time(until),
            ..self.encode_relays(record_type, relays)
        };
        match *fault {
            Fault::Kill { relay } => self.encode_relay(RecordType::Kill, relay),
            Fault::Drain { relay } => self.encode_relay(RecordType::Drain, relay),
            Fault::Restart { relay } => self.encode_relay(RecordType::Restart, relay),
            Fault::Pause { relay } => self.encode_relay(RecordType::Pause, relay),
            Fault::Throttle { relay, run_percent } => Record {
                run_percent: Some(run_percent.into()),
                ..self.encode_relay(RecordType::Throttle, relay)
            },
            Fault::Resume { relay } => self.encode_relay(RecordType::Resume, relay),
            Fault::Cut { link } => self.encode_link_ends(RecordType::Cut, &self.links[link]),
            Fault::Heal { link } => self.encode_link_ends(RecordType::Heal, &self.links[link]),
            Fault::PowerLoss { ref relays, until } => encode_window(RecordType::PowerLoss, relays, until),
            Fault::Partition { ref relays, until } => encode_window(RecordType::Partition, relays, until),
            Fault::Publisher { publisher, kind, .. } => Record {
                publisher: Some(self.publishers[publisher].id.clone()),
                ..create_record(match kind {
                    PublisherFault::Kill => RecordType::Kill,
                    PublisherFault::Pause => RecordType::Pause,
                    PublisherFault::Resume => RecordType::Resume,
                })
            },
        }
    }

    fn encode_link_ends(&self, record_type: RecordType, link: &Link) -> Record {
        let [from, to] = [link.from, link.to].map(|relay| Some(self.relays[relay].id.clone()));
        Record { from, to, ..create_record(record_type) }
    }

    fn encode_relay(&self, record_type: RecordType, relay: usize) -> Record {
        Record { relay: Some(self.relays[relay].id.clone()), ..create_record(record_type) }
    }

    fn encode_relays(&self, record_type: RecordType, relays: &[usize]) -> Record {
        let ids = relays.iter().map(|relay| self.relays[*relay].id.clone());
        Record { relays: Some(ids.collect()), ..create_record(record_type) }
    }
}

fn create_record(record_type: RecordType) -> Record {
    Record { record_type, ..Record::default() }
}

fn encode_paths(paths: &[Arc<str>]) -> Option<Vec<String>> {
    Some(paths.iter().map(|path| String::from(&**path)).collect())
}

fn encode_priority(priority: u8) -> Option<Number> {
    (priority != DEFAULT_PRIORITY).then_some(priority.into())
}

fn encode_time(time: Micros) -> Option<Number> {
    encode_float(to_milliseconds(time))
}

/// Encodes a whole `value` without a fraction, for readers that expect an integer.
fn encode_float(value: f64) -> Option<Number> {
    if value.fract() == 0.0 { Some((value as u64).into()) } else { Number::from_f64(value) }
}
