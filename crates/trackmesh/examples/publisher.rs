//! Publishes one track at 25 frames/s for ten seconds: `cargo run --example publisher`.

use std::time::Duration;

use trackmesh::{ClientOptions, Publisher};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let publisher = Publisher::connect(["127.0.0.1:4443"], ClientOptions::default()).await?;
    let track = publisher.create_track("/league/match-17/cam-4/720p".parse()?)?;
    let mut frame_timer = tokio::time::interval(Duration::from_millis(40));
    for frame_number in 0..250 {
        frame_timer.tick().await;
        let is_group_start = frame_number % 25 == 0;
        publisher.write_frame(track, is_group_start, format!("frame {frame_number}").as_bytes())?;
    }
    Ok(publisher.finish().await?)
}
