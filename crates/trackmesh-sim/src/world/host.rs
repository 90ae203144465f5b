//! Hosts with a limited number of cores, which their nodes and busy loops share in round-robin order.
//!
//! A node on such a host runs one iteration of its driver when it gets a core. It then needs a core for the CPU time
//! of that iteration (`cpu_cost`), before it can run another.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::{CpuLoad, CpuMonitor, ThreadTimes, Timestamp};

use super::{Node, NodeId, Task, Transfer, World};

/// The default base slice of the Linux scheduler on eight or more cores.
const TIME_SLICE: Duration = Duration::from_millis(3);
/// A thread that sleeps at least this often keeps up with its input.
const MIN_BACKLOG_DURATION: Duration = Duration::from_millis(100);
/// The smallest batch limit of the relay's driver, in bytes.
const MIN_TRANSFER_LIMIT: usize = 4 << 10;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct HostId(usize);

#[derive(Clone, Copy, Debug)]
pub struct HostConfig {
    pub core_count: usize,
    /// Multiplies every CPU cost, so that a small workload can saturate the host.
    pub cost_factor: f64,
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum ThreadId {
    Node(NodeId),
    BusyLoop,
}

pub(super) struct Host {
    config: HostConfig,
    used_core_count: usize,
    run_queue: VecDeque<ThreadId>,
    busy_loop_count: usize,
    /// Busy loops beyond this number exit at the end of their slices.
    max_busy_loop_count: usize,
    has_backlog_change: bool,
    /// The sum of the slices that have started.
    busy_time: Duration,
}

/// The thread of a node on a host. It outlives the node's processes.
pub(super) struct Thread {
    host: HostId,
    /// The CPU time that the last iteration still needs.
    remaining_work: Duration,
    has_wakeup: bool,
    /// When it last entered the run queue; `None` while it sleeps.
    queued_at: Option<Timestamp>,
    /// When it last stopped sleeping.
    woken_at: Timestamp,
    has_backlog: bool,
    times: ThreadTimes,
    monitor: CpuMonitor,
    /// The estimate for the control messages of the current iteration.
    pub control_cost: Duration,
    pub message_counts: MessageCounts,
}

/// By direction and by the name in `docs/protocol.md`.
pub type MessageCounts = BTreeMap<(Transfer, &'static str), u64>;

impl Thread {
    /// Follows the start of a process, whose clock may be behind that of the last sample.
    pub fn reset_monitor(&mut self) {
        self.monitor = CpuMonitor::default();
    }
}

impl World {
    /// Moves `nodes`, none of which has started, to a new host. A node without a host computes in no time.
    pub fn add_host(&mut self, config: HostConfig, nodes: &[NodeId]) -> HostId {
        let host = HostId(self.hosts.len());
        let (used_core_count, run_queue, busy_loop_count, max_busy_loop_count, has_backlog_change) =
            Default::default();
        self.hosts.push(Host {
            config,
            used_core_count,
            run_queue,
            busy_loop_count,
            max_busy_loop_count,
            has_backlog_change,
            busy_time: Duration::ZERO,
        });
        for node in nodes {
            assert!(self.unstarted.contains(node), "node {} has already started", self.get_name(*node));
            let (remaining_work, has_wakeup, queued_at, woken_at, has_backlog, times, monitor) =
                Default::default();
            self.nodes[node.0].thread = Some(Thread {
                host,
                remaining_work,
                has_wakeup,
                queued_at,
                woken_at,
                has_backlog,
                times,
                monitor,
                control_cost: Duration::ZERO,
                message_counts: BTreeMap::new(),
            });
        }
        host
    }

    /// Sets the number of threads on `host` that are always runnable.
    pub fn set_busy_loop_count(&mut self, id: HostId, count: usize) {
        self.log_line(format_args!("{id:?} has {count} busy loops"));
        let host = &mut self.hosts[id.0];
        host.run_queue.extend((host.busy_loop_count..count).map(|_| ThreadId::BusyLoop));
        (host.busy_loop_count, host.max_busy_loop_count) = (count.max(host.busy_loop_count), count);
        self.start_slices(id);
    }

    /// Sets [`HostConfig::cost_factor`] for later work on `host`.
    pub fn set_cost_factor(&mut self, host: HostId, cost_factor: f64) {
        self.log_line(format_args!("{host:?} has the cost factor {cost_factor}"));
        self.hosts[host.0].config.cost_factor = cost_factor;
    }

    /// Makes every driver report a CPU shortage from now on, whatever its load. No node then moves for lag.
    pub fn report_permanent_cpu_shortage(&mut self) {
        self.has_permanent_cpu_shortage = true;
    }

    /// Makes the driver of every node without a host report this utilization of its machine from now on.
    pub fn report_host_busy_ratio(&mut self, ratio: f32) {
        self.host_busy_ratio = Some(ratio);
    }

    /// Returns the virtual CPU time that all processes of `node` have used. It is zero without a host.
    pub fn get_cpu_time(&self, node: NodeId) -> Duration {
        self.nodes[node.0].thread.as_ref().map_or(Duration::ZERO, |thread| thread.times.run_time)
    }

    /// Returns and resets the numbers of messages that all processes of `node`, which has a host, have read and written.
    pub fn take_message_counts(&mut self, node: NodeId) -> MessageCounts {
        mem::take(&mut self.get_thread_mut(node).message_counts)
    }

    pub(super) fn has_host(&self, node: NodeId) -> bool {
        self.nodes[node.0].thread.is_some()
    }

    /// Returns whether the thread of `node` has been runnable for [`MIN_BACKLOG_DURATION`] without sleeping.
    pub(super) fn has_cpu_backlog(&self, node: NodeId) -> bool {
        self.nodes[node.0].thread.as_ref().is_some_and(|thread| thread.has_backlog)
    }

    /// Returns whether [`Self::has_cpu_backlog`] has changed for any node since the last call.
    pub(crate) fn take_cpu_backlog_change(&mut self) -> bool {
        self.hosts
            .iter_mut()
            .fold(false, |has_changed, host| mem::take(&mut host.has_backlog_change) | has_changed)
    }

    /// Returns the bytes that one iteration of `node` may read from or write to one socket. It shrinks as the cost
    /// factor grows, so that one transfer delays the other sessions about as long as in a real driver.
    pub(super) fn get_transfer_limit(&self, node: NodeId) -> usize {
        self.nodes[node.0].thread.as_ref().map_or(usize::MAX, |thread| {
            let byte_count = MAX_BATCH_BYTES as f64 / self.hosts[thread.host.0].config.cost_factor;
            (byte_count as usize).max(MIN_TRANSFER_LIMIT)
        })
    }

    /// Adds work to the current iteration of `node`, if it has a host.
    pub(super) fn add_work(&mut self, node: NodeId, cost: Duration) {
        if let Some(thread) = &mut self.nodes[node.0].thread {
            thread.remaining_work += cost.mul_f64(self.hosts[thread.host.0].config.cost_factor);
        }
    }

    /// Runs an iteration of `node`: now if it has no host, and otherwise once it has a core.
    pub(super) fn schedule_iteration(&mut self, node: NodeId) {
        let Some(thread) = &mut self.nodes[node.0].thread else { return self.run_iteration(node) };
        thread.has_wakeup = true;
        if thread.queued_at.is_none() {
            (thread.queued_at, thread.woken_at) = (Some(self.now), self.now);
            let host = thread.host;
            self.hosts[host.0].run_queue.push_back(ThreadId::Node(node));
            self.start_slices(host);
        }
    }

    pub(super) fn finish_slice(&mut self, host_id: HostId, thread_id: ThreadId) {
        let host = &mut self.hosts[host_id.0];
        host.used_core_count -= 1;
        let is_runnable = match thread_id {
            ThreadId::Node(node) => {
                let thread = self.nodes[node.0].thread.as_mut().expect("a node with a slice has a thread");
                thread.queued_at =
                    (thread.has_wakeup || !thread.remaining_work.is_zero()).then_some(self.now);
                host.has_backlog_change |= thread.queued_at.is_none() && mem::take(&mut thread.has_backlog);
                thread.queued_at.is_some()
            }
            ThreadId::BusyLoop if host.busy_loop_count > host.max_busy_loop_count => {
                host.busy_loop_count -= 1;
                false
            }
            ThreadId::BusyLoop => true,
        };
        host.run_queue.extend(is_runnable.then_some(thread_id));
        self.start_slices(host_id);
    }

    /// Gives each idle core of a host to the next thread in its run queue.
    fn start_slices(&mut self, id: HostId) {
        while let host = &mut self.hosts[id.0]
            && host.used_core_count < host.config.core_count
            && let Some(thread) = host.run_queue.pop_front()
        {
            host.used_core_count += 1;
            let duration = match thread {
                ThreadId::Node(node) => self.start_node_slice(node),
                ThreadId::BusyLoop => TIME_SLICE,
            };
            self.hosts[id.0].busy_time += duration;
            self.schedule_task(self.now + duration, Task::SliceEnd(id, thread));
        }
    }

    /// Continues the last iteration of `node` or runs the next, and returns the duration of the slice.
    fn start_node_slice(&mut self, node: NodeId) -> Duration {
        let (now, thread) = (self.now, self.get_thread_mut(node));
        thread.times.wait_time +=
            now.duration_since(thread.queued_at.expect("the thread was in the run queue"));
        if thread.remaining_work.is_zero() && mem::take(&mut thread.has_wakeup) {
            self.run_iteration(node);
        }
        let thread = self.get_thread_mut(node);
        let duration = thread.remaining_work.min(TIME_SLICE);
        thread.remaining_work -= duration;
        thread.times.run_time += duration;
        if now >= thread.woken_at + MIN_BACKLOG_DURATION && !mem::replace(&mut thread.has_backlog, true) {
            let host = thread.host;
            self.hosts[host.0].has_backlog_change = true;
        }
        duration
    }

    /// Does what a real driver does when it wakes, with the simulated times of its thread.
    pub(super) fn report_cpu_shortage(&mut self, node: NodeId) {
        let is_relay = self.is_relay(node);
        let Node { process: Some(process), thread, .. } = &mut self.nodes[node.0] else { return };
        let (clock, endpoint) = (process.read_clock(self.now), process.core.as_endpoint());
        if self.has_permanent_cpu_shortage {
            endpoint.set_cpu_shortage(clock, true);
        } else if let Some(Thread { monitor, times, host, .. }) = thread {
            let Host { config, busy_time, .. } = self.hosts[host.0];
            let mean_busy_time = busy_time / config.core_count as u32;
            times.usable_idle_time = Some(self.now.duration_since(Timestamp::ZERO + mean_busy_time));
            let is_short_of_cpu = monitor.detect_shortage(clock, || Some(*times));
            endpoint.set_cpu_shortage(clock, if is_relay { is_short_of_cpu } else { monitor.is_saturated() });
            endpoint.set_cpu_load(monitor.get_load());
        } else if let Some(host_busy_ratio) = self.host_busy_ratio {
            endpoint.set_cpu_load(CpuLoad { sampled_at: clock, host_busy_ratio, ..CpuLoad::default() });
        }
    }

    pub(super) fn get_thread_mut(&mut self, node: NodeId) -> &mut Thread {
        self.nodes[node.0].thread.as_mut().expect("`node` has a host")
    }
}
