//! A subscriber or a relay that requests its viewers' tracks from the hub, and keeps no cache.

use anyhow::Result;
use trackmesh_proto::wire::{Edit, Message, SessionMessage, TrackMessage};
use trackmesh_proto::{EditId, InterestClass, Scope};

use crate::audience::Audience;
use crate::catalog::{Catalog, Tile};
use crate::checker::Checker;
use crate::session::Session;
use crate::statistics::Statistics;

/// The routing table of a relay that has no path: a `TABLE_END` entry.
const EMPTY_ROUTING_TABLE: [u8; 2] = [6, 0];

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum NeighbourKind {
    /// Client sessions with a token
    Subscribers,
    /// Links with a certificate, whose interest names the hub as its origin
    Relays,
}

pub struct Neighbour {
    pub session: Session,
    pub audience: Audience,
    pub checker: Checker,
    kind: NeighbourKind,
    /// `None` until the hub's `HELLO` has arrived.
    scope: Option<Scope>,
    edit_count: u64,
}

impl Neighbour {
    pub fn new(catalog: &Catalog, session: Session, kind: NeighbourKind, seed: u64) -> Self {
        let (audience, checker) = (Audience::new(catalog, seed), Checker::new(catalog));
        Self { session, audience, checker, kind, scope: None, edit_count: 0 }
    }

    /// Sends one `EDIT` for each due edit of a viewer that changes the interest set.
    pub fn write_output(&mut self, catalog: &Catalog, statistics: &mut Statistics, now: u64) {
        while let Some(scope) = self.scope
            && let due_micros = self.audience.get_next_edit_micros()
            && due_micros <= now
        {
            let change = self.audience.apply_next_edit();
            if change.removed_tiles.is_empty() && change.added_tiles.is_empty() {
                continue;
            }
            let [remove, add] = [change.removed_tiles, change.added_tiles]
                .map(|tiles| tiles.into_iter().map(Tile::build_prefix).collect());
            self.edit_count += 1;
            statistics.edit_count += 1;
            let edit = Edit { remove, add, ..Edit::new(scope) };
            TrackMessage::Edit { edit_id: EditId(self.edit_count), is_last: true, edit }
                .encode(&mut self.session.output);
            self.checker.handle_edit(
                catalog,
                statistics,
                due_micros,
                (change.removed_tracks, change.added_tracks),
            );
        }
        self.session.flush_output(now);
    }

    pub fn read_input(&mut self, catalog: &Catalog, statistics: &mut Statistics, buffer: &mut [u8]) {
        // The first message reads the clock, so that no record is timed before its read.
        let mut read_micros = None;
        self.session.read_messages(buffer, statistics, |message, statistics, output| -> Result<()> {
            let now = *read_micros.get_or_insert_with(|| catalog.read_clock_micros());
            match message {
                Message::Chunk(chunk) => self.checker.check_chunk(catalog, statistics, now, &chunk)?,
                Message::Track(TrackMessage::Edit { edit_id, is_last: true, edit }) => {
                    TrackMessage::Marker { edit_id }.encode(output);
                    for prefix in edit.add {
                        TrackMessage::Synced { scope: edit.scope, prefix }.encode(output);
                    }
                }
                Message::Track(message) => self.checker.check_message(catalog, statistics, now, message)?,
                Message::Session(SessionMessage::Hello(hello)) => match (self.kind, hello.origin) {
                    (NeighbourKind::Relays, Some(origin)) => {
                        SessionMessage::Routing(&EMPTY_ROUTING_TABLE).encode(output);
                        self.scope = Some(Scope::new(origin, InterestClass::ALL_RECORDS));
                    }
                    _ => self.scope = Some(Scope::ANY),
                },
                Message::Session(SessionMessage::Overdue(overdue)) => {
                    self.checker.check_overdue(catalog, statistics, now, &overdue)?
                }
                Message::Session(_) => {}
            }
            Ok(())
        });
    }
}
