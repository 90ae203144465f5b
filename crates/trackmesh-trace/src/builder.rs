//! Turns requested events into applicable ones. The reader and the generators share it.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Action, Event, Fault, FrameFormat, Micros, Publication, Trace};

#[derive(Clone, Copy, Eq, PartialEq)]
enum RelayState {
    Running,
    Paused,
    Draining,
    Killed,
}

/// A trace under construction. Events must be added in ascending time.
#[derive(Default)]
pub(crate) struct TraceBuilder {
    pub trace: Trace,
    /// The live publication, if any, of each (publisher, track) that was ever published.
    live_publications: FxHashMap<(usize, Arc<str>), Option<usize>>,
    relay_states: FxHashMap<usize, RelayState>,
    cut_links: FxHashSet<usize>,
}

impl TraceBuilder {
    /// Starts an epoch of `track`, and ends the previous one of the same publisher.
    pub fn publish_track(&mut self, at: Micros, publisher: usize, track: Arc<str>, format: FrameFormat) {
        let index = self.trace.publications.len();
        let previous = self.live_publications.insert((publisher, track.clone()), Some(index));
        self.end_publication(at, previous.flatten());
        let publication = Publication { index, publisher, track, format, start: at, end: at, frame_count: 0 };
        self.trace.publications.push(publication);
        self.push_event(at, Action::Publish { publication: index });
    }

    /// Ends the publisher's epoch of `track`. Returns false if it never published `track`.
    pub fn unpublish_track(&mut self, at: Micros, publisher: usize, track: Arc<str>) -> bool {
        let previous = self.live_publications.get_mut(&(publisher, track)).map(Option::take);
        self.end_publication(at, previous.flatten());
        previous.is_some()
    }

    /// Adds `action`, unless it has no effect in the current state of its relay or link.
    pub fn add_action(&mut self, at: Micros, action: Action) {
        use RelayState::*;
        let has_effect = match action {
            Action::Fault(Fault::Kill { relay }) => {
                self.change_state(relay, &[Running, Paused, Draining], Killed)
            }
            Action::Fault(Fault::Drain { relay }) => self.change_state(relay, &[Running], Draining),
            Action::Fault(Fault::Pause { relay }) => self.change_state(relay, &[Running], Paused),
            Action::Fault(Fault::Resume { relay }) => self.change_state(relay, &[Paused], Running),
            Action::Fault(Fault::Restart { relay }) => {
                if self.change_state(relay, &[Running, Paused], Killed) {
                    self.push_event(at, Action::Fault(Fault::Kill { relay }));
                }
                self.change_state(relay, &[Killed, Draining], Running)
            }
            Action::Fault(Fault::Cut { link }) => self.cut_links.insert(link),
            Action::Fault(Fault::Heal { link }) => self.cut_links.remove(&link),
            Action::RotateCertificate { relay } => self.change_state(relay, &[Running], Running),
            _ => true,
        };
        if has_effect {
            self.push_event(at, action);
        }
    }

    pub fn finish(mut self, end: Micros) -> Trace {
        for publication in self.live_publications.into_values().flatten() {
            self.trace.publications[publication].set_end(end);
        }
        Trace { end, ..self.trace }
    }

    fn end_publication(&mut self, at: Micros, publication: Option<usize>) {
        if let Some(publication) = publication {
            self.trace.publications[publication].set_end(at);
            self.push_event(at, Action::Unpublish { publication });
        }
    }

    /// Moves `relay` to `new_state` if it is in one of `old_states`, and returns whether it was.
    fn change_state(&mut self, relay: usize, old_states: &[RelayState], new_state: RelayState) -> bool {
        let state = self.relay_states.entry(relay).or_insert(RelayState::Running);
        let is_applicable = old_states.contains(state);
        if is_applicable {
            *state = new_state;
        }
        is_applicable
    }

    fn push_event(&mut self, at: Micros, action: Action) {
        self.trace.events.push(Event { at, action });
    }
}
