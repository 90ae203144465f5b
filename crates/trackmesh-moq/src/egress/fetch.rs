//! Answers viewers' fetches of past groups from the mesh's caches.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use moq_net::{Error, Timescale, Timestamp, group, track};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout_at};
use trackmesh::{Epoch, FetchError, Frame, Path};

use super::group_search::GroupSearch;
use crate::message::{Message, parse_timestamp};

/// How long after the first demand for a track its first groups may still be unwritten.
const START_TIMEOUT: Duration = Duration::from_millis(300);
/// Small groups, such as single audio frames, are fetched about this many bytes at a time.
const READ_AHEAD_BYTES: usize = 32 << 10;

/// Bounds the groups that were read ahead for earlier requests: one answer for each of 60 replays at different times.
const MAX_SPARE_BYTES: usize = 2 << 20;

/// The frames of MoQ groups, by sequence.
type Groups = BTreeMap<u64, Vec<(Timestamp, Bytes)>>;

/// What a [`Fetcher`] asks of the task of the mesh subscriber.
pub(super) enum FetcherRequest {
    /// The track has its first subscription or fetch.
    Start(Path),
    Fetch(MeshFetch),
    /// Asks for the epochs of the encoder's other sessions.
    ListEpochs(Path, oneshot::Sender<Vec<Epoch>>),
}

/// A request that the task of the mesh subscriber passes on.
pub(super) struct MeshFetch {
    pub path: Path,
    pub epoch: Epoch,
    pub groups: Range<u64>,
    pub reply: oneshot::Sender<Result<Vec<Frame>, FetchError>>,
}

/// The number of a MoQ group, and of the mesh group and the epoch that hold it.
#[derive(Clone, Copy)]
pub(super) struct GroupNumbers {
    pub sequence: u64,
    pub mesh_group: u64,
    pub epoch: Epoch,
}

/// Serves the fetches of one track.
pub(super) struct Fetcher {
    path: Path,
    /// `None` for a native track.
    timescale: Option<Timescale>,
    fetch_sender: mpsc::UnboundedSender<FetcherRequest>,
    /// The complete groups in the last answer of the mesh.
    groups: Groups,
    /// The unread groups of earlier answers, oldest answer first, each with its size.
    spare_answers: VecDeque<(Groups, usize)>,
    read_ahead_count: u64,
}

impl Fetcher {
    pub(super) fn new(
        path: Path,
        timescale: Option<Timescale>,
        fetch_sender: mpsc::UnboundedSender<FetcherRequest>,
    ) -> Self {
        Self {
            path,
            timescale,
            fetch_sender,
            groups: BTreeMap::new(),
            spare_answers: VecDeque::new(),
            read_ahead_count: 1,
        }
    }

    /// Reports the first demand for the track of `producer`. Then answers one request at a time, until the sender of
    /// `newest_group` is dropped.
    pub(super) async fn serve_fetches(
        mut self,
        mut producer: track::Producer,
        requests: track::Dynamic,
        mut newest_group: watch::Receiver<GroupNumbers>,
    ) {
        let mut writer_presence = newest_group.clone();
        let mut first_request = tokio::select! {
            _ = writer_presence.wait_for(|_| false) => return,
            Ok(request) = requests.requested_group() => Some(request),
            _ = producer.subscription_changed() => None,
        };
        if producer.is_closed()
            || self.fetch_sender.send(FetcherRequest::Start(self.path.clone())).is_err()
            || newest_group.changed().await.is_err()
        {
            return;
        }
        let start_deadline = Instant::now() + START_TIMEOUT;
        loop {
            let request = match first_request.take() {
                Some(request) => request,
                None => tokio::select! {
                    Ok(request) = requests.requested_group() => request,
                    _ = newest_group.wait_for(|_| false) => return,
                },
            };
            let sequence = request.sequence();
            drop(
                timeout_at(start_deadline, newest_group.wait_for(|newest| newest.sequence > sequence)).await,
            );
            let newest = *newest_group.borrow();
            let result = self.load_group(sequence, newest).await;
            match result.and_then(|()| self.groups.remove(&sequence).ok_or(Error::NotFound)) {
                // Writing fails only if the track has closed or has the group already.
                Ok(frames) => drop(write_group(request, frames)),
                Err(error) => request.reject(error),
            }
        }
    }

    /// Sets `self.groups` aside, and returns whether an earlier answer with group `sequence` has replaced it. Readers at
    /// different times would otherwise discard each other's answers, and need a round trip for each group.
    fn restore_answer(&mut self, sequence: u64) -> bool {
        let index = self.spare_answers.iter().position(|(groups, _)| groups.contains_key(&sequence));
        let restored = index.and_then(|index| self.spare_answers.remove(index)).unwrap_or_default().0;
        let groups = std::mem::replace(&mut self.groups, restored);
        let byte_count = groups.values().flatten().map(|frame| size_of_val(frame) + frame.1.len()).sum();
        self.spare_answers.extend((byte_count > 0).then_some((groups, byte_count)));
        while self.spare_answers.iter().map(|(_, byte_count)| byte_count).sum::<usize>() > MAX_SPARE_BYTES {
            self.spare_answers.pop_front();
        }
        index.is_some()
    }

    /// Puts the MoQ group `sequence` in `self.groups`, if the mesh has it.
    async fn load_group(&mut self, sequence: u64, newest: GroupNumbers) -> moq_net::Result<()> {
        let distance = newest.sequence.checked_sub(sequence).ok_or(Error::NotFound)?;
        if self.groups.contains_key(&sequence) || self.restore_answer(sequence) {
            return Ok(());
        }
        let search = GroupSearch::new(sequence, newest.mesh_group, distance);
        let Some(first_group) = self.search_epoch(newest.epoch, search).await? else { return Ok(()) };
        if sequence >= first_group.0 || self.timescale.is_none() {
            return Ok(());
        }
        // An encoder's earlier session has the earlier groups. The next has repeated its last few, unless the encoder restarted.
        let (reply, epochs) = oneshot::channel();
        self.fetch_sender
            .send(FetcherRequest::ListEpochs(self.path.clone(), reply))
            .or(Err(Error::Cancel))?;
        for epoch in epochs.await.or(Err(Error::Cancel))?.into_iter().filter(|epoch| *epoch != newest.epoch) {
            drop(self.search_epoch(epoch, GroupSearch::for_whole_epoch(first_group.0)).await);
            if self
                .groups
                .get(&first_group.0)
                .and_then(|frames| frames.first())
                .is_some_and(|(_, payload)| *payload == first_group.1)
            {
                return self.search_epoch(epoch, GroupSearch::for_whole_epoch(sequence)).await.map(drop);
            }
            // They are from before a restart, whose failure does not concern this fetch.
            self.groups.clear();
        }
        Ok(())
    }

    /// Fetches until `self.groups` has the group of `search`, or the search ends. Returns the lowest complete group that
    /// it has seen, with the payload of its first frame.
    async fn search_epoch(
        &mut self,
        epoch: Epoch,
        mut search: GroupSearch,
    ) -> moq_net::Result<Option<(u64, Bytes)>> {
        let mut lowest_group = None;
        self.groups.clear();
        while !self.groups.contains_key(&search.sequence)
            && let Some(groups) = search.get_next_groups(self.read_ahead_count)
        {
            let (reply, result) = oneshot::channel();
            let fetch = MeshFetch { path: self.path.clone(), epoch, groups: groups.clone(), reply };
            self.fetch_sender.send(FetcherRequest::Fetch(fetch)).or(Err(Error::Cancel))?;
            match result.await.or(Err(Error::Cancel))? {
                Ok(frames) => {
                    self.read_ahead_count = get_read_ahead_count(&frames);
                    let first_sequence;
                    (first_sequence, self.groups) = decode_groups(frames, self.timescale)?;
                    search.record_answer(groups, first_sequence);
                    let first_group = self
                        .groups
                        .iter()
                        .find_map(|(sequence, frames)| Some((*sequence, frames.first()?.1.clone())));
                    lowest_group = lowest_group.into_iter().chain(first_group).min();
                }
                Err(FetchError::Expired { oldest_group }) => search.record_expiry(oldest_group),
                Err(FetchError::Incomplete) => search.record_end(groups.start),
                Err(FetchError::UnknownTrack) => break,
                Err(_) => return Err(Error::Timeout),
            }
        }
        Ok(lowest_group)
    }
}

/// Returns the first MoQ group in `frames`, complete or not, and the complete groups. `timescale` is `None` for a native track.
pub(super) fn decode_groups(
    frames: Vec<Frame>,
    timescale: Option<Timescale>,
) -> moq_net::Result<(Option<u64>, Groups)> {
    let mut groups = Groups::new();
    let (mut first_sequence, mut open_group) = (None, None);
    for frame in frames {
        let Some(timescale) = timescale else {
            groups.entry(frame.group).or_default().push((Timestamp::now(), frame.payload));
            continue;
        };
        match (Message::decode(frame.payload).ok_or(Error::MalformedTrack)?, &mut open_group) {
            (Message::GroupStart { sequence }, _) => {
                first_sequence.get_or_insert(sequence);
                open_group = Some((sequence, Vec::new()));
            }
            (Message::Frame { timestamp, payload }, Some((_, frames))) => {
                frames.push((parse_timestamp(timestamp, timescale)?, payload));
            }
            (Message::GroupEnd, _) => groups.extend(open_group.take()),
            _ => {}
        }
    }
    Ok((first_sequence, groups))
}

/// Returns how many mesh groups like the complete ones in `frames` to fetch at once.
pub(super) fn get_read_ahead_count(frames: &[Frame]) -> u64 {
    let byte_count: usize = frames.iter().map(|frame| size_of_val(frame) + frame.payload.len()).sum();
    let group_count = frames.iter().filter(|frame| frame.index == 0).count();
    (group_count * READ_AHEAD_BYTES / byte_count.max(1)).max(1) as u64
}

fn write_group(request: group::Request, frames: Vec<(Timestamp, Bytes)>) -> moq_net::Result<()> {
    let frames = frames.into_iter().skip(request.frame_start() as usize);
    write_frames(request.accept(None)?, frames)
}

/// Writes `frames`, and finishes `group`.
pub(super) fn write_frames(
    mut group: group::Producer,
    frames: impl IntoIterator<Item = (Timestamp, Bytes)>,
) -> moq_net::Result<()> {
    frames.into_iter().try_for_each(|(timestamp, payload)| group.write_frame(timestamp, payload))?;
    group.finish()
}
