//! Samples the busy time of each worker, and closes the viewers that its `Load` finds in excess.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::runtime::RuntimeMetrics;
use tokio::time::sleep;
use trackmesh_transport::read_cpu_limit;

use crate::context::Context;
use crate::load::SAMPLE_INTERVAL;

/// `metrics` has those of each worker's runtime.
pub(crate) async fn follow_load(context: Arc<Context>, metrics: Vec<RuntimeMetrics>) {
    // A quota of 1.5 cores has two workers, and throttles them once they are 75% busy.
    let cores_per_worker = (read_cpu_limit() / metrics.len() as f64).min(1.0);
    let read_clocks = || {
        let busy_durations =
            Vec::from_iter(metrics.iter().map(|metrics| metrics.worker_total_busy_duration(0)));
        (Instant::now(), context.egress.get_busy_duration(), busy_durations)
    };
    let mut clocks = read_clocks();
    loop {
        sleep(SAMPLE_INTERVAL).await;
        let (start_time, start_egress_time, start_busy_times) = std::mem::replace(&mut clocks, read_clocks());
        let compute_share = |duration: Duration| duration.div_duration_f64(clocks.0 - start_time);
        let egress_share = compute_share(clocks.1 - start_egress_time).min(1.0);
        for (index, load) in context.loads.iter().enumerate() {
            let busy_time = clocks.2[index] - start_busy_times[index];
            let join_time = load.join_meter.take_duration();
            let [busy_share, utilization] = [busy_time, busy_time.saturating_sub(join_time)]
                .map(|duration| (compute_share(duration) / cores_per_worker).max(egress_share));
            let viewer_count = context.sessions.count_worker_viewers(index);
            context
                .sessions
                .close_newest_viewers(index, load.apply_sample(busy_share, utilization, viewer_count));
        }
    }
}
