//! A publisher that writes its tracks on schedule, whatever the hub accepts, and keeps no cache.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use trackmesh_proto::wire::{
    AgeTiming, Announce, Chunk, Message, Record, RecordKind, TrackMessage, TrackMetadata,
};
use trackmesh_proto::{Alias, DEFAULT_PRIORITY, Epoch, Scope, Source};

use crate::catalog::{Catalog, RecordId, Tile};
use crate::session::Session;
use crate::statistics::Statistics;

const WRITE_INTERVAL_MICROS: u64 = 2_000;

pub struct Publisher {
    pub session: Session,
    /// Indexed by alias: the track, and its next frame.
    tracks: Vec<(usize, u32)>,
    /// The due time of each alias's next frame. It is empty until the hub has requested the tracks.
    schedule: BinaryHeap<Reverse<(u64, usize)>>,
    write_due_micros: u64,
}

impl Publisher {
    pub fn new(session: Session, tracks: impl Iterator<Item = usize>) -> Self {
        let tracks = tracks.map(|track| (track, 0)).collect();
        Self {
            session,
            tracks,
            schedule: BinaryHeap::new(),
            write_due_micros: fastrand::u64(..WRITE_INTERVAL_MICROS),
        }
    }

    pub fn write_output(&mut self, catalog: &Catalog, statistics: &mut Statistics, now: u64) {
        if now < self.write_due_micros {
            return;
        }
        self.write_due_micros += (now + 1 - self.write_due_micros).next_multiple_of(WRITE_INTERVAL_MICROS);
        let (mut payload, mut record_bytes) = (Vec::new(), Vec::new());
        while let Some(mut entry) = self.schedule.peek_mut()
            && let Reverse((due_micros, alias)) = &mut *entry
            && *due_micros <= now
        {
            let (track, frame) = &mut self.tracks[*alias];
            for fragment in 0.. {
                let shape = catalog.tracks[*track].get_shape(*frame, fragment);
                payload.clear();
                catalog.write_payload(
                    RecordId { track: *track as u32, frame: *frame, fragment },
                    shape.byte_count,
                    &mut payload,
                );
                let kind = shape
                    .started_group
                    .map_or(RecordKind::Continuation, |group| RecordKind::GroupStart { group });
                record_bytes.clear();
                Record { kind, has_more_fragments: shape.has_more_fragments, payload: &payload }
                    .encode(&mut record_bytes);
                Chunk::new(Alias(*alias as u64), 1, &record_bytes).encode(&mut self.session.output);
                if !shape.has_more_fragments {
                    break;
                }
            }
            *frame += 1;
            *due_micros = catalog.tracks[*track].get_due_micros(*frame);
            statistics.published_frame_count += 1;
        }
        self.session.flush_output(now);
    }

    /// Answers the hub's one edit, which requests `/`.
    pub fn read_input(&mut self, catalog: &Catalog, statistics: &mut Statistics, buffer: &mut [u8]) {
        self.session.read_messages(buffer, statistics, |message, _, output| {
            let Message::Track(TrackMessage::Edit { edit_id, edit, .. }) = message else { return Ok(()) };
            anyhow::ensure!(self.schedule.is_empty(), "a publisher has received the second edit {edit:?}");
            TrackMessage::Marker { edit_id }.encode(output);
            let source = Source { priority: DEFAULT_PRIORITY, start_time: 1, id: fastrand::u64(..) };
            for (alias, &(track, _)) in self.tracks.iter().enumerate() {
                let path = Tile::from_track(track).build_prefix();
                let announce = Announce {
                    start_offset: alias as u64,
                    timing: Some(AgeTiming { time_ms: catalog.read_clock_micros() / 1000, max_error_ms: 0 }),
                    metadata: TrackMetadata {
                        source,
                        priority: DEFAULT_PRIORITY,
                        ..TrackMetadata::default()
                    },
                    ..Announce::new(Scope::ANY, Alias(alias as u64), path, Epoch(fastrand::u64(..)))
                };
                TrackMessage::Announce(announce).encode(output);
                self.schedule.push(Reverse((catalog.tracks[track].get_due_micros(0), alias)));
            }
            for prefix in edit.add {
                TrackMessage::Synced { scope: edit.scope, prefix }.encode(output);
            }
            Ok(())
        });
    }
}
