//! Unpaced frames through each client interface. An item is a frame.

use std::io::{BufRead, BufReader, BufWriter, Seek, Write};
use std::process::Stdio;

use anyhow::{Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use trackmesh::{PrefixSet, Publisher};

use crate::fixture::{Sample, SecureRelay, Stopwatch, receive_frames};

const TRACK_COUNT: usize = 100;

/// One group on each track, so that a later subscriber reads every frame from the relay's cache.
#[derive(Clone, Copy)]
pub struct Load {
    pub frame_count: usize,
    pub frame_bytes: usize,
}

impl Load {
    pub async fn time_publisher(self) -> Result<Sample> {
        let relay = SecureRelay::start()?;
        let stopwatch = Stopwatch::start();
        let _publisher = self.publish_frames(&relay).await?;
        Ok(stopwatch.take_sample(self.frame_count))
    }

    pub async fn time_subscriber(self) -> Result<Sample> {
        let relay = SecureRelay::start()?;
        let _publisher = self.publish_frames(&relay).await?;
        let payload = self.create_payload();
        let stopwatch = Stopwatch::start();
        let mut subscriber = relay.connect_subscriber().await?;
        subscriber.set_interest(PrefixSet::all());
        receive_frames(&mut subscriber, self.frame_count, &payload).await?;
        Ok(stopwatch.take_sample(self.frame_count))
    }

    pub fn time_pub_command(self) -> Result<Sample> {
        let payload = BASE64_STANDARD.encode(self.create_payload());
        let mut input = BufWriter::new(tempfile::tempfile()?);
        for index in 0..self.frame_count {
            let (track, is_start) = (format_path(index % TRACK_COUNT), index < TRACK_COUNT);
            writeln!(
                input,
                r#"{{"type":"frame","track":"{track}","group_start":{is_start},"payload":"{payload}"}}"#
            )?;
        }
        input.rewind()?;
        let relay = SecureRelay::start()?;
        let stopwatch = Stopwatch::start();
        ensure!(
            relay.create_client_command(&["pub", "--json"]).stdin(input.into_inner()?).status()?.success()
        );
        let sample = stopwatch.take_sample(self.frame_count);
        // `pub` exits one retention after its last write.
        Ok(Sample { wall_time: sample.wall_time - trackmesh::Timers::default().retention, ..sample })
    }

    /// The CPU time includes this process's reading of the pipe.
    pub async fn time_sub_command(self) -> Result<Sample> {
        let relay = SecureRelay::start()?;
        let _publisher = self.publish_frames(&relay).await?;
        let mut command = relay.create_client_command(&["sub", "--json", "/"]);
        let stopwatch = Stopwatch::start();
        let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
        let output = BufReader::with_capacity(1 << 16, child.stdout.take().expect("stdout is piped"));
        let result = tokio::task::spawn_blocking(move || self.check_json_frames(output)).await;
        child.kill()?;
        child.wait()?;
        result?.map(|()| stopwatch.take_sample(self.frame_count))
    }

    fn check_json_frames(self, mut output: impl BufRead) -> Result<()> {
        let frame_suffix = format!("\"payload\":\"{}\"}}\n", BASE64_STANDARD.encode(self.create_payload()));
        let (mut line, mut received_count) = (String::new(), 0);
        while received_count < self.frame_count {
            line.clear();
            output.read_line(&mut line)?;
            if line.ends_with(&frame_suffix) {
                received_count += 1;
            } else if !["edit_applied", "synced", "track_started"].iter().any(|name| line.contains(name)) {
                bail!("unexpected line {line:?}");
            }
        }
        Ok(())
    }

    /// Returns once the relay has confirmed every frame.
    async fn publish_frames(self, relay: &SecureRelay) -> Result<Publisher> {
        let (publisher, payload) = (relay.connect_publisher().await?, self.create_payload());
        let create_track = |index| Ok(publisher.create_track(format_path(index).parse()?)?);
        let tracks = (0..TRACK_COUNT).map(create_track).collect::<Result<Vec<_>>>()?;
        for frame_index in 0..self.frame_count / TRACK_COUNT {
            publisher.wait_for_capacity().await?;
            publisher.write_batch(|writer| {
                tracks.iter().try_for_each(|track| writer.write_frame(*track, frame_index == 0, &payload))
            })?;
        }
        publisher.flush().await?;
        Ok(publisher)
    }

    fn create_payload(self) -> Vec<u8> {
        (0..self.frame_bytes).map(|index| index as u8).collect()
    }
}

fn format_path(track_index: usize) -> String {
    format!("/league/match-17/cam-{track_index}/720p")
}
