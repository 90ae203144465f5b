//! A thread that serves one [`Shard`].

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use super::channel::{Receiver, Sender, create_channel};
use super::poller::Notifier;
use super::shard::{Command, Event, Shard};

/// Keeps a worker busy while the protocol thread processes input.
const COMMAND_BATCH_COUNT: usize = 8;
/// Bounds the input that arrives after a session is paused.
const EVENT_BATCH_COUNT: usize = 4;

/// The protocol thread's end of a worker.
pub(super) struct Worker {
    pub commands: Sender<Command>,
    pub events: Receiver<Event>,
}

impl Worker {
    /// The thread runs until the process exits. Without sockets it never wakes.
    pub fn spawn(protocol_notifier: &Arc<Notifier>) -> io::Result<Self> {
        let shard = Shard::new()?;
        let notifier = &shard.poller.notifier;
        let (commands, command_receiver) =
            create_channel(COMMAND_BATCH_COUNT, protocol_notifier.clone(), notifier.clone());
        let (event_sender, events) =
            create_channel(EVENT_BATCH_COUNT, notifier.clone(), protocol_notifier.clone());
        thread::Builder::new()
            .name("trackmesh-io".into())
            .spawn(move || run_worker(shard, &command_receiver, event_sender))?;
        Ok(Self { commands, events })
    }
}

fn run_worker(mut shard: Shard, commands: &Receiver<Command>, mut events: Sender<Event>) {
    loop {
        shard.poll_sockets((shard.has_turns() || !commands.is_empty()).then_some(Duration::ZERO));
        // The sockets are read before the writes fill the events, and a barrier follows the poll.
        shard.run_turns();
        events.try_send(&mut shard.events);
        commands.receive_batch(|batch| shard.execute_commands(batch));
        events.try_send(&mut shard.events);
    }
}
