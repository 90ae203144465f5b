use super::*;
use crate::cpu_monitor::SAMPLE_INTERVAL;
use crate::{Limits, Timers};

const VIDEO_RATE: u64 = 375_000;

/// A relay whose thread sends at most `capacity` bytes per second, and is runnable for at least `noise` of the time.
struct Model {
    admission: LoadAdmission,
    context: Context,
    capacity: u64,
    noise: f32,
    /// While it has the time, it makes a write for each this many bytes.
    write_bytes: u64,
    session_count: u32,
    refusals: Vec<(SessionId, CloseReason)>,
}

impl Model {
    fn new(capacity: u64, noise: f32) -> Self {
        let context = Context::new(Timestamp::ZERO, Timers::default(), Limits::default());
        let (admission, session_count, refusals) = Default::default();
        let mut model =
            Self { admission, context, capacity, noise, write_bytes: u64::MAX, session_count, refusals };
        model.run_samples(4);
        model
    }

    /// Returns how many were admitted at once.
    fn add_subscribers(&mut self, count: usize, rate: u64, state: State) -> usize {
        let add_subscriber = |_: &usize| {
            let slot = Slot(self.session_count);
            let id = slot.to_session_id(1);
            self.session_count += 1;
            self.admission.open_session(self.context.now, id);
            self.admission.sessions[slot].state = state;
            let result = self.admission.request_demand(&self.context, slot, rate);
            result.map_err(|reason| self.refusals.push((id, reason))).unwrap_or(false)
        };
        (0..count).filter(add_subscriber).count()
    }

    fn run_samples(&mut self, count: usize) {
        for _ in 0..count {
            let rate = self.admission.demand.min(self.capacity);
            self.context.now = self.context.now + SAMPLE_INTERVAL;
            self.context.statistics.add(Counter::PayloadBytesSent, rate / 4);
            let write_rate = (rate / self.write_bytes).min((self.capacity - rate) / WRITE_COST_BYTES);
            self.context.statistics.add(Counter::BatchesSent, write_rate / 4);
            let run_ratio = (rate + write_rate * WRITE_COST_BYTES) as f32 / self.capacity as f32;
            let wait_ratio = (self.noise - run_ratio).max(0.0);
            let load = CpuLoad { sampled_at: self.context.now, run_ratio, wait_ratio, host_busy_ratio: 0.0 };
            self.admission.handle_cpu_load(&mut self.context, load, &mut self.refusals);
        }
    }
}

const NEW: State = State::New { is_resuming: false, has_fallback: false };

#[test]
fn burst_fills_most_of_the_capacity_and_the_excess_is_refused() {
    for capacity in [400_000_000, 1_000_000_000, 2_000_000_000] {
        let mut model = Model::new(capacity, 0.0);
        model.add_subscribers(6_000, VIDEO_RATE, NEW);
        model.run_samples(6);
        let ratio = model.admission.demand as f64 / capacity as f64;
        assert!((0.72..0.74).contains(&ratio), "{ratio} of {capacity}");
        assert_eq!(model.refusals.len() as u64, 6_000 - model.admission.demand / VIDEO_RATE);
        let delays = Vec::from_iter(model.refusals.iter().map(|(_, reason)| reason.retry_after.unwrap()));
        assert!(delays.iter().all(|delay| (MIN_RETRY_DELAY..=MAX_RETRY_DELAY).contains(delay)));
        assert!(delays.iter().filter(|delay| delay.as_secs() == 2).count() <= 200);
    }
}

#[test]
fn writes_that_a_full_relay_would_merge_do_not_lower_its_limit() {
    let mut model = Model { write_bytes: 12_000, ..Model::new(2_000_000_000, 0.0) };
    for _ in 0..60 {
        model.add_subscribers(100, VIDEO_RATE, NEW);
        model.run_samples(1);
    }
    let ratio = model.admission.demand as f64 / 2e9;
    assert!((0.72..0.74).contains(&ratio), "{ratio}");
}

#[test]
fn slightly_higher_capacity_admits_none_of_the_refused() {
    let mut model = Model::new(1_000_000_000, 0.0);
    model.add_subscribers(6_000, VIDEO_RATE, NEW);
    model.run_samples(6);
    let demand = model.admission.demand;
    model.capacity = 1_080_000_000;
    for _ in 0..40 {
        model.add_subscribers(25, VIDEO_RATE, NEW);
        model.run_samples(1);
    }
    assert_eq!(model.admission.demand, demand);
}

#[test]
fn burst_that_fits_is_admitted_within_the_wait() {
    let mut model = Model::new(10_000_000_000, 0.0);
    model.add_subscribers(6_000, VIDEO_RATE, NEW);
    model.run_samples(4);
    assert_eq!((model.admission.demand / VIDEO_RATE, model.refusals.len()), (6_000, 0));
}

#[test]
fn starved_relay_with_little_demand_admits_everyone_at_once() {
    let mut model = Model::new(1_000_000_000, 1.0);
    for _ in 0..10 {
        assert_eq!(model.add_subscribers(10, VIDEO_RATE, NEW), 10);
        model.run_samples(4);
    }
}

#[test]
fn full_relay_admits_only_those_who_resume_without_a_fallback() {
    let mut model = Model::new(400_000_000, 0.0);
    model.add_subscribers(2_000, VIDEO_RATE, NEW);
    model.run_samples(6);
    let counts =
        [(false, false), (false, true), (true, true), (true, false)].map(|(is_resuming, has_fallback)| {
            model.add_subscribers(10, VIDEO_RATE, State::New { is_resuming, has_fallback })
        });
    assert_eq!(counts, [0, 0, 0, 10]);

    (0..100).for_each(|index| model.admission.close_session(Slot(index)));
    assert_eq!(model.add_subscribers(10, VIDEO_RATE, NEW), 10);
}

#[test]
fn saturated_relay_admits_at_most_three_quarters_of_its_capacity() {
    let mut model = Model::new(1_000_000_000, 1.0);
    // They have resumed, and their backlog takes all the time.
    model.add_subscribers(2_000, VIDEO_RATE, State::New { is_resuming: true, has_fallback: false });
    model.run_samples(40);
    (0..400).for_each(|index| model.admission.close_session(Slot(index)));
    assert_eq!(model.add_subscribers(10, VIDEO_RATE, NEW), 0);
}

#[test]
fn measured_throughput_replaces_the_estimate() {
    let mut model = Model::new(1_000_000_000, 0.0);
    model.add_subscribers(1, VIDEO_RATE, NEW);
    for second in 0..4 {
        model.admission.handle_ack(model.context.now, Slot(0), 1_000_000 + second * 5_000);
        model.run_samples(4);
    }
    assert_eq!(model.admission.demand, 5_000);
}
