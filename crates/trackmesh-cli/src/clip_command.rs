//! `trackmesh clip`, in the `trackmesh-gateway` executable.

use std::io::{BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, anyhow};
use trackmesh_moq::{ClipConfig, save_clip};

use crate::client_args::run_client;
use crate::clip_args::ClipArgs;
use crate::error::CliError;

pub fn run_clip(args: ClipArgs) -> Result<(), CliError> {
    let output_path = args.output;
    if output_path.exists() && !output_path.is_file() {
        return Err(CliError::usage(anyhow!("`--output` {output_path:?} is not a regular file")));
    }
    let directory = output_path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
    let file =
        tempfile::Builder::new().permissions(std::fs::Permissions::from_mode(0o666)).tempfile_in(directory);
    let file =
        file.with_context(|| format!("cannot create `--output` {output_path:?}")).map_err(CliError::Usage)?;
    let config = ClipConfig {
        client_options: args.client.build_options("clip")?,
        relays: args.client.relays,
        broadcast: args.broadcast,
        age: args.from,
        duration: args.duration.unwrap_or(args.from),
        video_track: args.video,
        audio_track: args.audio,
    };
    run_client(async {
        let mut output = BufWriter::new(file.as_file());
        // Returning at a signal removes the temporary file.
        let summary = tokio::select! {
            summary = save_clip(&config, &mut output) => summary?,
            _ = tokio::signal::ctrl_c() => return Err(anyhow!("interrupted; nothing is saved").into()),
        };
        output.flush()?;
        drop(output);
        file.persist(&output_path).with_context(|| format!("cannot replace {output_path:?}"))?;
        summary.warnings.iter().for_each(|warning| tracing::warn!(warning, "the clip is incomplete"));
        let line = format!(
            "saved {:.1} s of {:?} to {output_path:?}",
            summary.duration.as_secs_f64(),
            summary.track_names
        );
        writeln!(std::io::stdout(), "{line}").map_err(CliError::from_stdout_error)
    })
}
