//! Streaming parser and validation of trace files.

use std::io::{BufRead, Read};
use std::ops::RangeInclusive;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::builder::TraceBuilder;
use crate::error::truncate_text;
use crate::number::{parse_float, parse_integer, parse_priority, parse_time};
use crate::path::{build_prefixes, normalize_path};
use crate::publication::PAYLOAD_HEADER_BYTES;
use crate::record::{Record, RecordType};
use crate::*;

/// Holds a client's largest interest set: 65,536 prefixes of 1 KiB.
const MAX_LINE_BYTES: u64 = 80 << 20;
/// Longer sets rarely repeat.
const MAX_INTERNED_SET_LENGTH: usize = 2;
/// The protocol's frame size limit.
const FRAME_BYTES_RANGE: RangeInclusive<u32> = PAYLOAD_HEADER_BYTES as u32..=16 << 20;
/// From one frame in about a day to one in 10 µs.
const FPS_RANGE: RangeInclusive<f64> = 0.00001..=100_000.0;
pub(crate) const MBIT_S_RANGE: RangeInclusive<f64> = 0.001..=1e9;
pub(crate) const RUN_PERCENT_RANGE: RangeInclusive<u32> = 1..=99;

/// Takes a required field out of a record.
macro_rules! require {
    ($record:ident.$field:ident) => {
        $record.$field.ok_or(RecordError::MissingField { field: stringify!($field) })?
    };
}

impl Trace {
    /// Parses and validates JSON Lines. Accepts CRLF, a UTF-8 byte order mark and blank lines.
    pub fn read(mut input: impl BufRead) -> Result<Self, TraceError> {
        let mut reader = Reader::default();
        let mut line = String::new();
        loop {
            reader.line_number += 1;
            match reader.read_line(&mut input, &mut line) {
                Ok(true) => {}
                Ok(false) => return Ok(reader.builder.finish(reader.now)),
                Err(cause) => return Err(TraceError { line_number: reader.line_number, cause }),
            }
        }
    }
}

/// The ids of one kind of declaration.
#[derive(Default)]
struct IdTable(FxHashMap<String, usize>);

impl IdTable {
    fn declare_id(&mut self, id: &str) -> Result<(), RecordError> {
        match self.0.insert(id.into(), self.0.len()) {
            Some(_) => Err(RecordError::from_value("id", id, "an id that is not yet declared")),
            None => Ok(()),
        }
    }

    fn get_index(&self, field: &'static str, id: &str) -> Result<usize, RecordError> {
        self.0.get(id).copied().ok_or_else(|| RecordError::from_value(field, id, "a declared id"))
    }
}

#[derive(Default)]
struct Reader {
    builder: TraceBuilder,
    line_number: usize,
    relay_ids: IdTable,
    publisher_ids: IdTable,
    subscriber_ids: IdTable,
    /// Links and clients with their line numbers. They may name a relay that is declared later.
    deferred_declarations: Vec<(usize, Record)>,
    /// Link indices by (lower relay index, higher relay index).
    links_by_ends: FxHashMap<(usize, usize), Vec<usize>>,
    /// Whether one of them is a client. Later clients then wait too, so that they keep their order.
    has_deferred_client: bool,
    interned_paths: FxHashSet<Arc<str>>,
    /// The interest sets of up to [`MAX_INTERNED_SET_LENGTH`] prefixes, which many viewers share.
    interned_sets: FxHashSet<Prefixes>,
    now: Micros,
    has_events: bool,
    has_ended: bool,
}

impl Reader {
    /// Processes one line. Returns false at the end of a complete trace.
    fn read_line(&mut self, input: &mut impl BufRead, line: &mut String) -> Result<bool, RecordError> {
        line.clear();
        match input.take(MAX_LINE_BYTES).read_line(line)? as u64 {
            0 if self.has_ended => return Ok(false),
            0 => return self.finish_declarations().and(Err(RecordError::MissingEnd)),
            MAX_LINE_BYTES => return Err(RecordError::LineTooLong { limit: MAX_LINE_BYTES }),
            _ => {}
        }
        let text = line.trim_start_matches('\u{feff}').trim();
        if text.is_empty() {
            return Ok(true);
        }
        let record: Record = serde_json::from_str(text).map_err(|error| describe_json_error(text, &error))?;
        use RecordType::{Link, Publisher, Relay, Subscriber};
        match record.record_type {
            _ if self.has_ended => return Err(RecordError::RecordAfterEnd),
            Relay | Link | Publisher | Subscriber if self.has_events => {
                return Err(RecordError::LateDeclaration);
            }
            Relay => self.add_relay(record)?,
            Publisher | Subscriber if !self.has_deferred_client && self.has_declared_relays(&record) => {
                self.add_client(record)?
            }
            Link | Publisher | Subscriber => {
                self.has_deferred_client |= record.record_type != Link;
                self.deferred_declarations.push((self.line_number, record))
            }
            _ => {
                self.finish_declarations()?;
                self.add_event(record)?;
            }
        }
        Ok(true)
    }

    fn has_declared_relays(&self, client: &Record) -> bool {
        client.relays.iter().flatten().all(|id| self.relay_ids.0.contains_key(id))
    }

    fn finish_declarations(&mut self) -> Result<(), RecordError> {
        let event_line_number = self.line_number;
        for (line_number, record) in std::mem::take(&mut self.deferred_declarations) {
            self.line_number = line_number;
            if record.record_type == RecordType::Link {
                self.add_link(record)?
            } else {
                self.add_client(record)?
            }
        }
        self.line_number = event_line_number;
        self.has_events = true;
        Ok(())
    }

    fn add_relay(&mut self, record: Record) -> Result<(), RecordError> {
        let id = require!(record.id);
        let is_allowed = |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
        if id.trim_matches('.').is_empty() || id.len() > 63 || !id.chars().all(is_allowed) {
            return Err(RecordError::from_value("id", id, "1 to 63 ASCII letters, digits, `-`, `_` or `.`"));
        }
        self.relay_ids.declare_id(&id)?;
        let (region, transit_cost) = (
            record.region.unwrap_or_default(),
            parse_integer("transit_cost", record.transit_cost.unwrap_or(0.into()), 0..=u32::MAX)?,
        );
        self.builder.trace.relays.push(Relay { id, region, transit_cost });
        Ok(())
    }

    fn add_link(&mut self, record: Record) -> Result<(), RecordError> {
        let (from, to) = self.get_link_ends(&record)?;
        if from == to {
            return Err(RecordError::from_value("to", require!(record.to), "a relay other than `from`"));
        }
        let link = Link {
            from,
            to,
            kind: record.kind.unwrap_or_default(),
            cost: parse_integer("cost", record.cost.unwrap_or(10.into()), 1..=u32::MAX)?,
            rtt: record.rtt_ms.map_or(Ok(0), |rtt_ms| parse_time("rtt_ms", rtt_ms, 0))?,
            mbit_s: record.mbit_s.map(|mbit_s| parse_float("mbit_s", mbit_s, MBIT_S_RANGE)).transpose()?,
            is_monitored: record.monitor.unwrap_or(false),
        };
        let links = &mut self.builder.trace.links;
        let indices = self.links_by_ends.entry((from.min(to), from.max(to))).or_default();
        match indices.iter().map(|index| &links[*index]).find(|other| other.from == from) {
            Some(other) if *other == link => {}
            Some(_) => {
                let expected = "a relay that `from` does not already dial with other settings";
                return Err(RecordError::from_value("to", require!(record.to), expected));
            }
            None => {
                indices.push(links.len());
                links.push(link);
            }
        }
        Ok(())
    }

    fn add_client(&mut self, record: Record) -> Result<(), RecordError> {
        let max_lag_ms = record.max_lag_ms.filter(|_| record.record_type == RecordType::Subscriber);
        let max_lag_ms = max_lag_ms.map(|number| parse_float("max_lag_ms", number, 1.0..=1e9)).transpose()?;
        let client = Client {
            id: require!(record.id),
            relays: self.get_relays(&require!(record.relays))?,
            max_lag: max_lag_ms.map(|max_lag_ms| (max_lag_ms * MILLISECOND as f64).round() as Micros),
        };
        if !(1..=255).contains(&client.id.len()) {
            return Err(RecordError::from_value("id", client.id, "1 to 255 bytes"));
        }
        let (ids, clients) = match record.record_type {
            RecordType::Publisher => (&mut self.publisher_ids, &mut self.builder.trace.publishers),
            _ => (&mut self.subscriber_ids, &mut self.builder.trace.subscribers),
        };
        ids.declare_id(&client.id)?;
        clients.push(client);
        Ok(())
    }

    fn add_event(&mut self, mut record: Record) -> Result<(), RecordError> {
        let at_ms = record.at_ms.take().ok_or(RecordError::MissingField { field: "at_ms" })?;
        self.now = parse_time("at_ms", at_ms, self.now)?;
        match record.record_type {
            RecordType::Publish | RecordType::Unpublish => self.add_track_event(record)?,
            RecordType::Cut | RecordType::Heal => self.add_link_event(record)?,
            RecordType::PowerLoss | RecordType::Partition => self.add_external_fault(record)?,
            RecordType::Interest => {
                let subscriber = self.subscriber_ids.get_index("subscriber", &require!(record.subscriber))?;
                let prefixes = build_prefixes(self.intern_paths("prefixes", require!(record.prefixes))?);
                let prefixes = self.intern_set(prefixes);
                self.builder.add_action(self.now, Action::Interest { subscriber, prefixes });
            }
            RecordType::End => self.has_ended = true,
            RecordType::Kill | RecordType::Restart | RecordType::Pause | RecordType::Resume
                if record.relay.is_none() && record.publisher.is_some() =>
            {
                self.add_publisher_event(record)?
            }
            _ => self.add_relay_event(record)?,
        }
        Ok(())
    }

    fn add_track_event(&mut self, record: Record) -> Result<(), RecordError> {
        let publisher = self.publisher_ids.get_index("publisher", &require!(record.publisher))?;
        let track = self.intern_path("track", &require!(record.track))?;
        if &*track == "/" {
            return Err(RecordError::from_value("track", track, "a path with at least one segment"));
        }
        if record.record_type == RecordType::Publish {
            let frame_bytes = require!(record.frame_bytes);
            let keyframe_bytes = record.keyframe_bytes.unwrap_or(frame_bytes.clone());
            let format = FrameFormat {
                fps: parse_float("fps", require!(record.fps), FPS_RANGE)?,
                group_frames: parse_integer("group_frames", require!(record.group_frames), 1..=u32::MAX)?
                    .into(),
                frame_bytes: parse_integer("frame_bytes", frame_bytes, FRAME_BYTES_RANGE)? as usize,
                keyframe_bytes: parse_integer("keyframe_bytes", keyframe_bytes, FRAME_BYTES_RANGE)? as usize,
            };
            let publication = Publication {
                priority: parse_priority("priority", record.priority)?,
                source_priority: parse_priority("source_priority", record.source_priority)?,
                ..Publication::new(publisher, track, format)
            };
            self.builder.publish_track(self.now, publication);
        } else if !self.builder.unpublish_track(self.now, publisher, track.clone()) {
            return Err(RecordError::from_value("track", track, "a track that `publisher` has published"));
        }
        Ok(())
    }

    fn add_publisher_event(&mut self, record: Record) -> Result<(), RecordError> {
        let publisher = self.publisher_ids.get_index("publisher", &require!(record.publisher))?;
        let (builder, now) = (&mut self.builder, self.now);
        match record.record_type {
            RecordType::Kill => builder.add_publisher_fault(now, publisher, PublisherFault::Kill),
            RecordType::Pause => builder.add_publisher_fault(now, publisher, PublisherFault::Pause),
            RecordType::Resume => builder.add_publisher_fault(now, publisher, PublisherFault::Resume),
            _ => builder.restart_publisher(now, publisher),
        }
        Ok(())
    }

    /// Cuts or heals every link between two relays, whichever of them dials.
    fn add_link_event(&mut self, record: Record) -> Result<(), RecordError> {
        let (from, to) = self.get_link_ends(&record)?;
        let Some(links) = self.links_by_ends.get(&(from.min(to), from.max(to))) else {
            let expected = format!("a relay that has a link with {:?}", require!(record.from));
            return Err(RecordError::from_value("to", require!(record.to), expected));
        };
        for &link in links {
            let fault = if record.record_type == RecordType::Cut {
                Fault::Cut { link }
            } else {
                Fault::Heal { link }
            };
            self.builder.add_action(self.now, Action::Fault(fault));
        }
        Ok(())
    }

    fn add_relay_event(&mut self, record: Record) -> Result<(), RecordError> {
        let relay = self.relay_ids.get_index("relay", &require!(record.relay))?;
        let action = match record.record_type {
            RecordType::Kill => Action::Fault(Fault::Kill { relay }),
            RecordType::Drain => Action::Fault(Fault::Drain { relay }),
            RecordType::Restart => Action::Fault(Fault::Restart { relay }),
            RecordType::Pause => Action::Fault(Fault::Pause { relay }),
            RecordType::Throttle => {
                let run_percent =
                    parse_integer("run_percent", require!(record.run_percent), RUN_PERCENT_RANGE)? as u8;
                Action::Fault(Fault::Throttle { relay, run_percent })
            }
            RecordType::Resume => Action::Fault(Fault::Resume { relay }),
            RecordType::RotateCertificate => Action::RotateCertificate { relay },
            _ => {
                let remove = self.intern_paths("remove", record.remove.unwrap_or_default())?;
                let edit = InvalidEdit {
                    relay,
                    remove,
                    add: self.intern_paths("add", record.add.unwrap_or_default())?,
                };
                if edit.list_close_reasons().is_empty() {
                    return Err(RecordError::from_value(
                        "add",
                        edit.add,
                        "nested prefixes, as `remove` is empty",
                    ));
                }
                Action::InvalidEdit(Box::new(edit))
            }
        };
        self.builder.add_action(self.now, action);
        Ok(())
    }

    fn add_external_fault(&mut self, record: Record) -> Result<(), RecordError> {
        let until = parse_time("until_ms", require!(record.until_ms), self.now)?;
        let relays: Box<[usize]> = match (&record.relays, record.region) {
            (None, Some(region)) => match self.builder.trace.list_region_relays(&region) {
                relays if relays.is_empty() => {
                    return Err(RecordError::from_value("region", region, "the region of a declared relay"));
                }
                relays => relays,
            },
            _ => self.get_relays(&require!(record.relays))?.into(),
        };
        let fault = match record.record_type {
            RecordType::PowerLoss => Fault::PowerLoss { relays, until },
            _ => Fault::Partition { relays, until },
        };
        self.builder.add_action(self.now, Action::Fault(fault));
        Ok(())
    }

    fn get_link_ends(&self, record: &Record) -> Result<(usize, usize), RecordError> {
        let get_end = |field, id: &Option<String>| {
            self.relay_ids.get_index(field, id.as_ref().ok_or(RecordError::MissingField { field })?)
        };
        Ok((get_end("from", &record.from)?, get_end("to", &record.to)?))
    }

    fn get_relays(&self, ids: &[String]) -> Result<Vec<usize>, RecordError> {
        if ids.is_empty() {
            return Err(RecordError::from_value("relays", ids, "at least one relay id"));
        }
        ids.iter().map(|id| self.relay_ids.get_index("relays", id)).collect()
    }

    fn intern_set(&mut self, prefixes: Prefixes) -> Prefixes {
        if prefixes.len() > MAX_INTERNED_SET_LENGTH {
            return prefixes;
        }
        self.interned_sets.get(&prefixes).cloned().unwrap_or_else(|| {
            self.interned_sets.insert(prefixes.clone());
            prefixes
        })
    }

    fn intern_paths(
        &mut self,
        field: &'static str,
        texts: Vec<String>,
    ) -> Result<Vec<Arc<str>>, RecordError> {
        texts.iter().map(|text| self.intern_path(field, text)).collect()
    }

    fn intern_path(&mut self, field: &'static str, text: &str) -> Result<Arc<str>, RecordError> {
        if let Some(path) = self.interned_paths.get(text) {
            return Ok(path.clone());
        }
        let path: Arc<str> =
            normalize_path(text).map_err(|expected| RecordError::from_value(field, text, expected))?.into();
        self.interned_paths.insert(path.clone());
        Ok(path)
    }
}

/// Adds the name of the field to `error`. Tracking it is slow, so this parses `text` a second time.
fn describe_json_error(text: &str, error: &serde_json::Error) -> RecordError {
    let description = error.to_string();
    let description = description.rsplit_once(" at line ").map_or(&*description, |(cause, _)| cause);
    let message =
        match serde_path_to_error::deserialize::<_, Record>(&mut serde_json::Deserializer::from_str(text)) {
            Err(tracked) if error.is_data() && tracked.path().iter().len() > 0 => {
                format!("`{}`: {description}", tracked.path())
            }
            _ if error.is_data() => description.into(),
            _ => format!("invalid JSON: {description}"),
        };
    RecordError::Json { message, column: error.column(), excerpt: truncate_text(text) }
}
