//! Logging to stderr, shared by every command.

use std::backtrace::{Backtrace, BacktraceStatus};

use clap::ValueEnum;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;
use trackmesh_service::{LogWriter, write_final_line};

/// Libraries that log several lines for each subscription. Below `debug`, only their errors appear.
const VERBOSE_TARGETS: [&str; 4] = ["moq_net", "moq_tokio", "qmux", "web_transport"];

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct LogArgs {
    /// Most verbose level to log: off, error, warn, info, debug or trace
    #[arg(long, global = true, env = "TRACKMESH_LOG_LEVEL", value_name = "LEVEL", default_value = "info")]
    log_level: LevelFilter,

    /// Format of the log lines on stderr
    #[arg(long, global = true, env = "TRACKMESH_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl LogArgs {
    /// Installs the process-wide `tracing` subscriber and panic hook, neither of which blocks on stderr.
    pub fn install_subscriber(&self) {
        std::panic::set_hook(Box::new(report_panic));
        // The library would write its own errors directly to stderr.
        let builder = tracing_subscriber::fmt()
            .log_internal_errors(false)
            .with_ansi(false)
            .with_writer(LogWriter::default)
            .with_max_level(self.log_level)
            .with_target(false);
        let library_level = match self.log_level {
            LevelFilter::WARN | LevelFilter::INFO => LevelFilter::ERROR,
            // Below `info` these libraries print their clients' tokens.
            level => level.min(LevelFilter::INFO),
        };
        let filter = Targets::new()
            .with_default(self.log_level)
            .with_targets(VERBOSE_TARGETS.map(|target| (target, library_level)));
        match self.log_format {
            LogFormat::Text => builder.finish().with(filter).init(),
            LogFormat::Json => builder.json().flatten_event(true).finish().with(filter).init(),
        }
    }
}

/// The default hook would wait for a full stderr, and so keep a failed process from being restarted.
fn report_panic(info: &std::panic::PanicHookInfo<'_>) {
    let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
    let message = format!("thread '{}' {info}", thread.name().unwrap_or("<unnamed>"));
    match backtrace.status() {
        BacktraceStatus::Captured => write_final_line(&format!("{message}\n{backtrace}")),
        _ => write_final_line(&message),
    }
}
