//! The scheduler's order of work, the pool's wake-ups, and the connection's handling of a full socket.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use trackmesh_proto::{CloseCode, CloseReason, RelayConfig, RelayCore, SessionId, SessionOptions, Timestamp};

use trackmesh_transport::ReadStatus;

use super::pool::TransferPool;
use super::scheduler::{Job, Scheduler, Transfer};
use super::{Connection, OpenSession};

const NOW: Timestamp = Timestamp::ZERO;

/// Returns a plaintext connection and its peer's socket.
fn connect_pair() -> (Connection, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    socket.set_nonblocking(true).unwrap();
    (Connection::new(socket, None), listener.accept().unwrap().0)
}

/// Every session starts in the queue.
fn create_scheduler(session_count: usize) -> (Scheduler, Vec<OpenSession>) {
    let core = RelayCore::new(NOW, RelayConfig::new("r0".parse().unwrap()), 1);
    let mut scheduler = Scheduler::new(core, tokio::sync::mpsc::channel(1).0);
    let open_session = |_| scheduler.open_session(NOW, connect_pair().0, SessionOptions::default());
    let sessions = (0..session_count).map(open_session).collect();
    (scheduler, sessions)
}

fn take_transfer(scheduler: &mut Scheduler) -> Transfer {
    loop {
        match scheduler.take_job(NOW) {
            Job::Poll => scheduler.finish_poll(&mio::Events::with_capacity(1)),
            Job::Transfer(transfer) => return transfer,
        }
    }
}

/// Returns each session's share of 10,000 turns, when the first `backlog_count` of 100 always fill
/// the read buffer and the others always have a little input.
fn count_turns(backlog_count: usize) -> Vec<usize> {
    let (mut scheduler, sessions) = create_scheduler(100);
    let mut turn_counts = vec![0; sessions.len()];
    for _ in 0..10_000 {
        let transfer = take_transfer(&mut scheduler);
        let id = transfer.id;
        let index = sessions.iter().position(|session| session.id == id).unwrap();
        turn_counts[index] += 1;
        let status = if index < backlog_count { ReadStatus::Full } else { ReadStatus::Partial };
        scheduler.finish_transfer(NOW, transfer, Ok(status));
        scheduler.mark_readable(id);
    }
    turn_counts
}

#[test]
fn one_session_with_a_backlog_gets_a_tenth_of_all_turns() {
    assert!(count_turns(1)[0] >= 1_000);
}

#[test]
fn sessions_with_a_backlog_do_not_starve_the_others() {
    for backlog_count in [1, 2, 8, 9, 50, 99] {
        let turn_counts = count_turns(backlog_count);
        assert!(turn_counts.iter().all(|count| *count >= 80), "{backlog_count}: {turn_counts:?}");
    }
}

#[test]
fn close_during_a_transfer_is_reported_when_the_connection_returns() {
    let (mut scheduler, mut sessions) = create_scheduler(2);
    let transfer = take_transfer(&mut scheduler);

    scheduler.close_all_sessions(NOW, &CloseReason::new(CloseCode::Shutdown, ""));
    assert!(matches!(scheduler.take_job(NOW), Job::Poll));

    assert!(sessions[0].closed.try_recv().is_err());
    assert!(sessions[1].closed.try_recv().is_ok());
    scheduler.finish_transfer(NOW, transfer, Ok(ReadStatus::Full));
    assert_eq!(sessions[0].closed.try_recv().unwrap().0.reason.code, CloseCode::Shutdown);
    assert_eq!(scheduler.count_tasks(), 0);
}

#[test]
fn pool_returns_every_transfer_and_interrupts_the_poll() {
    const TRANSFER_COUNT: usize = 200;
    for max_workers in [0, 1, 7, usize::MAX] {
        let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1));
        let waker = mio::Waker::new(poll.registry(), mio::Token(0)).unwrap();
        let mut pool = TransferPool::new(max_workers, Arc::new(waker));
        let (connections, mut peers): (Vec<_>, Vec<_>) = (0..TRANSFER_COUNT).map(|_| connect_pair()).unzip();
        peers.iter_mut().zip(0..).for_each(|(peer, index)| peer.write_all(&[index]).unwrap());
        for (connection, index) in connections.into_iter().zip(0..) {
            let (id, plaintext) = (SessionId(index), vec![0; 200_000]);
            let transfer = Transfer { id, connection, plaintext, should_write: true, should_read: true };
            pool.submit_transfer(transfer, 10_000);
        }

        let mut inputs = Vec::new();
        while inputs.len() < TRANSFER_COUNT {
            if let Some((transfer, _)) = pool.pop_finished() {
                inputs.push((transfer.id.0, transfer.plaintext));
            } else if pool.prepare_sleep() {
                poll.poll(&mut events, Some(Duration::from_secs(60))).unwrap();
                assert!(!events.is_empty(), "no worker interrupted the poll");
            }
        }

        inputs.sort();
        assert!(inputs.into_iter().eq((0..TRANSFER_COUNT).map(|index| (index as u64, vec![index as u8]))));
    }
}
