//! Finds out whether an encoder has created a finished track again. MoQ has no message for that.

use std::time::Duration;

use moq_net::{broadcast, track};
use tokio::time::sleep;

use super::mesh_track::MeshTrack;
use super::track_start::REORDER_DURATION;

/// The MoQ libraries of the gateway and of the encoder answer from a finished track until nobody has requested it for
/// 30 s. An earlier request would only restart that time.
const PROBE_INTERVAL: Duration = Duration::from_secs(32);

/// Returns once the track `name` of `broadcast` has other groups than the finished one in `output`.
pub(super) async fn wait_for_recreation(broadcast: &broadcast::Consumer, name: &str, output: &MeshTrack) {
    loop {
        sleep(PROBE_INTERVAL).await;
        if let Ok(input) = broadcast.track(name)
            && let Ok(true) = has_other_groups(&input, output).await
        {
            return;
        }
    }
}

async fn has_other_groups(input: &track::Consumer, output: &MeshTrack) -> moq_net::Result<bool> {
    let (mut subscription, last_sequence) = (input.subscribe(None).await?, output.get_last_sequence());
    while let Some(mut group) = subscription.recv_group().await? {
        let is_other = if Some(group.sequence) == last_sequence {
            group.read_frame().await?.map(|frame| frame.payload).as_ref() != output.get_last_group_payload()
        } else {
            // A client may send earlier groups before its newest.
            sleep(REORDER_DURATION).await;
            input.latest() != last_sequence
        };
        if is_other {
            return Ok(true);
        }
    }
    Ok(false)
}
