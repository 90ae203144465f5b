//! A group of subscribers, in this process, against relay processes.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::runtime::Runtime;
use trackmesh::{
    ClientOptions, CloseCode, Error, Event, GroupMember, MemberId, Notification, PrefixSet, Publisher,
    SubscriberGroup,
};

use crate::harness::{Relay, ReservedAddress, TIMEOUT, wait_until};

/// More than one round reads.
const MEMBER_COUNT: usize = 150;

#[derive(Default)]
struct Viewer {
    is_synced: bool,
    close_count: usize,
    payloads: Vec<Vec<u8>>,
}

impl GroupMember for Viewer {
    type Shared = Vec<Error>;

    fn handle_notifications(&mut self, _: &mut Vec<Error>, notifications: &mut Vec<Notification<Event>>) {
        for notification in notifications.drain(..) {
            match notification {
                Notification::Event(Event::Synced { .. }) => self.is_synced = true,
                Notification::Event(Event::Frame(frame)) => self.payloads.push(frame.payload.into()),
                Notification::Event(Event::Gap(gap)) => panic!("unexpected {gap:?}"),
                Notification::SessionClosed(_) => self.close_count += 1,
                _ => {}
            }
        }
    }

    fn handle_end(self, errors: &mut Vec<Error>, error: Error) {
        errors.push(error);
    }
}

struct Audience {
    group: SubscriberGroup<Viewer>,
    ids: Vec<MemberId>,
    errors: Vec<Error>,
    runtime: Runtime,
}

impl Audience {
    fn start(relays: &[&String], member_count: usize) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (mut group, options) =
            (SubscriberGroup::new(runtime.handle().clone())?, ClientOptions::default());
        let ids = (0..member_count).map(|_| group.add_member(relays.to_vec(), &options, Viewer::default()));
        Ok(Self { ids: ids.collect::<Result<_, _>>()?, group, errors: Vec::new(), runtime })
    }

    fn run_until(&mut self, condition: impl Fn(&mut Self) -> bool) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        while !condition(self) {
            assert!(Instant::now() < deadline, "timed out, with the errors {:?}", self.errors);
            self.group.run_round(&mut self.errors, Some(Duration::from_millis(100)))?;
        }
        Ok(())
    }

    fn run_until_all(&mut self, condition: impl Fn(&Viewer) -> bool) -> Result<()> {
        self.run_until(|Self { group, ids, .. }| {
            ids.iter().all(|id| condition(group.get_member(*id).unwrap()))
        })
    }
}

#[test]
fn members_lose_no_frame_when_their_relay_crashes() -> Result<()> {
    let origin = Relay::start("origin", &[]);
    let mut edge = Relay::start("edge", &[&origin]);
    edge.wait_for_links(&["origin"]);
    let mut audience = Audience::start(&[&edge.address, &origin.address], MEMBER_COUNT)?;
    let publisher =
        audience.runtime.block_on(Publisher::connect([&origin.address], ClientOptions::default()))?;
    let handles = Vec::from_iter(audience.ids.iter().filter_map(|id| audience.group.get_handle(*id)));
    std::thread::spawn(move || handles.iter().for_each(|handle| _ = handle.set_interest(PrefixSet::all())));
    audience.run_until_all(|viewer| viewer.is_synced)?;
    // The second exceeds a read buffer.
    let (track, payloads) =
        (publisher.create_track("/a".parse()?)?, [vec![1], vec![2; 200_000], vec![3; 100]]);
    publisher.write_frame(track, true, &payloads[0])?;
    audience.run_until_all(|viewer| viewer.payloads.len() == 1)?;

    publisher.write_frame(track, false, &payloads[1])?;
    edge.process.kill();
    publisher.write_frame(track, false, &payloads[2])?;

    audience.run_until_all(|viewer| viewer.payloads == payloads)?;
    assert!(audience.group.get_member(audience.ids[0]).unwrap().close_count > 0);
    Ok(())
}

#[test]
fn each_member_ends_alone_with_its_own_error() -> Result<()> {
    let (relay, closed_port) = (Relay::start("r0", &[]), ReservedAddress::reserve());
    let mut audience = Audience::start(&[&relay.address], 3)?;
    audience.run_until(|Audience { group, ids, .. }| {
        ids.iter().all(|id| group.get_handle(*id).unwrap().get_session_status().is_some())
    })?;

    audience.group.add_member([&closed_port.address], &ClientOptions::default(), Viewer::default())?;
    audience.run_until(|audience| audience.errors.len() == 1)?;
    audience.group.get_handle(audience.ids[0]).unwrap().request_raw_edit(vec!["/a".parse()?], Vec::new());
    audience.run_until(|audience| audience.errors.len() == 2)?;
    audience.group.close_member(audience.ids[1]);
    audience.run_until(|audience| audience.errors.len() == 3)?;

    let [Error::Unreachable(_), Error::Refused(reason), Error::Closed] = &audience.errors[..] else {
        panic!("unexpected {:?}", audience.errors)
    };
    assert_eq!((reason.code, audience.group.count_members()), (CloseCode::UnknownPrefix, 1));
    wait_until("the relay has read `CLOSE`", || relay.count_closes("shutdown") == 1);
    Ok(())
}
