//! The flags of `trackmesh clip`, which `trackmesh-gateway` runs because it has the moq crates.

use std::path::PathBuf;
use std::time::Duration;

use trackmesh::Prefix;

use crate::client_args::ClientArgs;

/// The name under which `trackmesh-gateway` saves a clip.
pub const CLIP_PROGRAM_NAME: &str = "trackmesh-clip";
const MAX_CLIP_DURATION: Duration = Duration::from_secs(24 * 3600);

/// Save the recent past of a live MoQ broadcast as an MP4 file, with sound
#[derive(clap::Args)]
#[command(after_help = "Example:
  trackmesh clip --relay 127.0.0.1:4443 league/match-17/cam-4.hang --from -30s --output goal.mp4")]
pub struct ClipArgs {
    #[command(flatten)]
    pub client: ClientArgs,

    /// The broadcast, such as league/match-17/cam-4.hang
    pub broadcast: Prefix,

    /// How long ago the clip starts, such as -30s; beyond 10s it needs `cache_duration` on the encoder's relay
    #[arg(long, value_name = "-DURATION", allow_hyphen_values = true, value_parser = parse_age)]
    pub from: Duration,

    /// The clip's length, which may extend beyond the present [default: until now]
    #[arg(long, value_name = "DURATION", value_parser = parse_length)]
    pub duration: Option<Duration>,

    /// The video track [default: the best rendition]
    #[arg(long, value_name = "NAME")]
    pub video: Option<String>,

    /// The audio track [default: the first rendition]
    #[arg(long, value_name = "NAME")]
    pub audio: Option<String>,

    /// The MP4 file, which is replaced only by a complete clip
    #[arg(long, value_name = "FILE")]
    pub output: PathBuf,
}

fn parse_length(text: &str) -> Result<Duration, &'static str> {
    let duration = humantime::parse_duration(text).ok();
    duration
        .filter(|duration| !duration.is_zero() && *duration <= MAX_CLIP_DURATION)
        .ok_or("expected a duration such as 10s, above 0s and up to 24h")
}

fn parse_age(text: &str) -> Result<Duration, &'static str> {
    text.strip_prefix('-')
        .and_then(|text| parse_length(text).ok())
        .ok_or("expected a time before now, such as -30s, up to -24h")
}
