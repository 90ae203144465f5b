//! The threads that run publishers and neighbours.
//!
//! They poll with no timeout and then sleep, so the hub never pays for waking a receiver, as with remote peers.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use crate::catalog::Catalog;
use crate::neighbour::Neighbour;
use crate::publisher::Publisher;
use crate::session::Session;
use crate::statistics::Statistics;

const POLL_INTERVAL_MICROS: u64 = 500;
const READ_BUFFER_BYTES: usize = 256 * 1024;

pub enum Peer {
    Publisher(Box<Publisher>),
    /// With its index among the neighbours.
    Neighbour(Box<Neighbour>, usize),
}

impl Peer {
    fn get_session(&self) -> &Session {
        match self {
            Self::Publisher(publisher) => &publisher.session,
            Self::Neighbour(neighbour, _) => &neighbour.session,
        }
    }
}

enum Command {
    Add(Peer),
    SetViewers { viewer_count: usize, neighbour_count: usize, ramp: Duration },
    SetEditIntervalFactor(f64),
    Report(Sender<Statistics>),
}

pub struct Driver {
    /// With several threads, the first runs only publishers.
    commands: Vec<Sender<Command>>,
    threads: Vec<JoinHandle<()>>,
    neighbour_count: usize,
}

impl Driver {
    pub fn start(catalog: &Arc<Catalog>, thread_count: usize) -> Result<Self> {
        let mut driver = Self { commands: Vec::new(), threads: Vec::new(), neighbour_count: 0 };
        for _ in 0..thread_count {
            let ((sender, receiver), catalog) = (channel(), catalog.clone());
            driver.threads.push(
                std::thread::Builder::new()
                    .name("driver".into())
                    .spawn(move || run_peers(&catalog, &receiver))?,
            );
            driver.commands.push(sender);
        }
        Ok(driver)
    }

    pub fn add_publisher(&self, publisher: Publisher) {
        _ = self.commands[0].send(Command::Add(Peer::Publisher(publisher.into())));
    }

    pub fn add_neighbour(&mut self, neighbour: Neighbour) {
        let commands = &self.commands[usize::from(self.commands.len() > 1)..];
        _ = commands[self.neighbour_count % commands.len()]
            .send(Command::Add(Peer::Neighbour(neighbour.into(), self.neighbour_count)));
        self.neighbour_count += 1;
    }

    /// Divides `viewer_count` among the neighbours. New viewers arrive within `ramp`.
    pub fn set_viewer_count(&self, viewer_count: usize, ramp: Duration) {
        for commands in &self.commands {
            _ = commands.send(Command::SetViewers {
                viewer_count,
                neighbour_count: self.neighbour_count,
                ramp,
            });
        }
    }

    /// Multiplies the time from each later edit of a viewer to the next.
    pub fn set_edit_interval_factor(&self, factor: f64) {
        self.commands.iter().for_each(|commands| _ = commands.send(Command::SetEditIntervalFactor(factor)));
    }

    /// Returns the statistics since the previous call.
    pub fn take_statistics(&self) -> Statistics {
        let (sender, receiver) = channel();
        for commands in &self.commands {
            commands.send(Command::Report(sender.clone())).expect("no driver thread has panicked");
        }
        drop(sender);
        let mut statistics = Statistics::default();
        receiver.into_iter().for_each(|part| statistics.merge(part));
        statistics
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.commands.clear();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

fn run_peers(catalog: &Catalog, commands: &Receiver<Command>) {
    let (mut peers, mut statistics) = (Vec::new(), Statistics::default());
    let (mut buffer, mut start_micros) = (vec![0; READ_BUFFER_BYTES], catalog.read_clock_micros());
    loop {
        match commands.try_recv() {
            Ok(command) => handle_command(catalog, &mut peers, &mut statistics, command),
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => return,
        }
        let descriptors = peers.iter().map(|peer| peer.get_session().connection.get_descriptor());
        let mut descriptors =
            Vec::from_iter(descriptors.map(|descriptor| PollFd::new(descriptor, PollFlags::POLLIN)));
        _ = poll(&mut descriptors, PollTimeout::ZERO);
        let readable = Vec::from_iter(descriptors.iter().map(|descriptor| descriptor.any() != Some(false)));
        let mut now = catalog.read_clock_micros();
        for (peer, &is_readable) in peers.iter_mut().zip(&readable) {
            if is_readable {
                match peer {
                    Peer::Publisher(publisher) => publisher.read_input(catalog, &mut statistics, &mut buffer),
                    Peer::Neighbour(neighbour, _) => {
                        neighbour.read_input(catalog, &mut statistics, &mut buffer)
                    }
                }
                now = catalog.read_clock_micros();
            }
            match peer {
                Peer::Publisher(publisher) => publisher.write_output(catalog, &mut statistics, now),
                Peer::Neighbour(neighbour, _) => neighbour.write_output(catalog, &mut statistics, now),
            }
        }
        peers.retain(|peer| !peer.get_session().is_closed);
        let sleep_micros = (start_micros + POLL_INTERVAL_MICROS).saturating_sub(catalog.read_clock_micros());
        std::thread::sleep(Duration::from_micros(sleep_micros));
        let duration_micros = catalog.read_clock_micros() - start_micros;
        statistics.driver_lag.add_samples(duration_micros, duration_micros);
        start_micros += duration_micros;
    }
}

fn handle_command(catalog: &Catalog, peers: &mut Vec<Peer>, statistics: &mut Statistics, command: Command) {
    let now = catalog.read_clock_micros();
    let neighbours = peers.iter_mut().filter_map(|peer| match peer {
        Peer::Publisher(_) => None,
        Peer::Neighbour(neighbour, index) => Some((neighbour, *index)),
    });
    match command {
        Command::Add(peer) => peers.push(peer),
        Command::SetViewers { viewer_count, neighbour_count, ramp } => {
            for (neighbour, index) in neighbours {
                let viewer_count = (viewer_count + neighbour_count - 1 - index) / neighbour_count;
                neighbour.audience.set_viewer_count(now, viewer_count, ramp.as_micros() as u64);
            }
        }
        Command::SetEditIntervalFactor(factor) => {
            neighbours.for_each(|(neighbour, _)| neighbour.audience.interval_factor = factor)
        }
        Command::Report(sender) => {
            neighbours.for_each(|(neighbour, _)| neighbour.checker.count_overdue(catalog, statistics, now));
            _ = sender.send(std::mem::take(statistics));
        }
    }
}
