//! Turns requested events into applicable ones. The reader and the generators share it.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Action, Event, Fault, Micros, Publication, PublisherFault, Trace};

#[derive(Clone, Copy, Eq, PartialEq)]
enum RelayState {
    Running,
    /// Stopped for all or a part of the time.
    Paused,
    Draining,
    Killed,
}

#[derive(Default)]
struct PublisherState {
    /// The number of kills so far.
    process: usize,
    /// Whether there has been no `publish` since the last kill.
    is_killed: bool,
    paused_at: Option<Micros>,
    /// The live publication, if any, of each track that was ever published.
    tracks: BTreeMap<Arc<str>, Option<usize>>,
    /// The `publish` and `unpublish` events that wait for a resume or a restart.
    deferred_changes: Vec<(Arc<str>, Option<Publication>)>,
}

/// A trace under construction. Events must be added in ascending time.
#[derive(Default)]
pub(crate) struct TraceBuilder {
    pub trace: Trace,
    publisher_states: FxHashMap<usize, PublisherState>,
    relay_states: FxHashMap<usize, RelayState>,
    cut_links: FxHashSet<usize>,
}

impl TraceBuilder {
    /// Starts an epoch, and ends the previous one of the same publisher and track.
    pub fn publish_track(&mut self, at: Micros, publication: Publication) {
        self.change_track(at, publication.publisher, publication.track.clone(), Some(publication));
    }

    /// Ends the publisher's epoch of `track`. Returns false if it never published `track`.
    pub fn unpublish_track(&mut self, at: Micros, publisher: usize, track: Arc<str>) -> bool {
        let is_known = self.publisher_states.entry(publisher).or_default().tracks.contains_key(&track);
        self.change_track(at, publisher, track, None);
        is_known
    }

    /// Adds the fault, unless it has no effect in the current state of `publisher`.
    pub fn add_publisher_fault(&mut self, at: Micros, publisher: usize, kind: PublisherFault) {
        let state = self.publisher_states.entry(publisher).or_default();
        let (publications, process) = (&mut self.trace.publications, state.process);
        match (kind, state.paused_at) {
            _ if state.is_killed => return,
            (PublisherFault::Pause, Some(_)) | (PublisherFault::Resume, None) => return,
            (PublisherFault::Pause, None) => state.paused_at = Some(at),
            (PublisherFault::Resume, Some(paused_at)) => {
                state.paused_at = None;
                state
                    .tracks
                    .values()
                    .flatten()
                    .for_each(|index| publications[*index].pauses.push(paused_at..at));
            }
            (PublisherFault::Kill, paused_at) => {
                (state.process, state.is_killed, state.paused_at) = (process + 1, true, None);
                state.deferred_changes.clear();
                for index in state.tracks.values_mut().filter_map(Option::take) {
                    let publication = &mut publications[index];
                    publication.set_end(paused_at.unwrap_or(at));
                    state.deferred_changes.push((publication.track.clone(), Some(publication.clone())));
                }
            }
        }
        self.push_event(at, Action::Fault(Fault::Publisher { publisher, process, kind }));
        if kind == PublisherFault::Resume {
            self.apply_deferred_changes(at, publisher);
        }
    }

    /// Kills `publisher` if it runs, and publishes again the tracks that it had at the kill.
    pub fn restart_publisher(&mut self, at: Micros, publisher: usize) {
        self.add_publisher_fault(at, publisher, PublisherFault::Kill);
        self.apply_deferred_changes(at, publisher);
    }

    /// Adds `action`, unless it has no effect in the current state of its relay or link.
    pub fn add_action(&mut self, at: Micros, action: Action) {
        use RelayState::*;
        let has_effect = match action {
            Action::Fault(Fault::Kill { relay }) => {
                self.change_state(relay, &[Running, Paused, Draining], Killed)
            }
            Action::Fault(Fault::Drain { relay }) => self.change_state(relay, &[Running], Draining),
            Action::Fault(Fault::Pause { relay } | Fault::Throttle { relay, .. }) => {
                self.change_state(relay, &[Running], Paused)
            }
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
        for state in self.publisher_states.into_values() {
            for publication in state.tracks.into_values().flatten() {
                self.trace.publications[publication].set_end(state.paused_at.unwrap_or(end));
            }
        }
        Trace { end, ..self.trace }
    }

    /// Replaces the publisher's epoch of `track` by `successor`.
    fn change_track(
        &mut self,
        at: Micros,
        publisher: usize,
        track: Arc<str>,
        successor: Option<Publication>,
    ) {
        let state = self.publisher_states.entry(publisher).or_default();
        if state.paused_at.is_some() {
            state.tracks.entry(track.clone()).or_default();
            return state.deferred_changes.push((track, successor));
        }
        if successor.is_some() && std::mem::take(&mut state.is_killed) {
            state.deferred_changes.clear();
        }
        let (index, process) = (self.trace.publications.len(), state.process);
        if let Some(publication) = state.tracks.insert(track, successor.as_ref().map(|_| index)).flatten() {
            self.trace.publications[publication].set_end(at);
            self.push_event(at, Action::Unpublish { publication });
        }
        if let Some(successor) = successor {
            self.trace.publications.push(Publication {
                index,
                process,
                start: at,
                pauses: Vec::new(),
                ..successor
            });
            self.push_event(at, Action::Publish { publication: index });
        }
    }

    fn apply_deferred_changes(&mut self, at: Micros, publisher: usize) {
        let state = self.publisher_states.entry(publisher).or_default();
        for (track, successor) in std::mem::take(&mut state.deferred_changes) {
            self.change_track(at, publisher, track, successor);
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
