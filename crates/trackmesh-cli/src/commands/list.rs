//! `trackmesh ls`

#![deny(clippy::wildcard_enum_match_arm)]

use std::collections::BTreeSet;
use std::io::Write;

use trackmesh::{ListingEvent, Notification, Path, Prefix, PrefixSet, Watcher};
use trackmesh_auth::parse_unverified_permissions;

use crate::client_args::{ClientArgs, convert_error, log_reconnect, run_client};
use crate::error::CliError;
use crate::stdout_buffer::StdoutBuffer;

/// List the live tracks below a prefix, without receiving frames
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    client: ClientArgs,

    /// Keep running, and print `+ PATH` when a track appears and `- PATH` when it ends
    #[arg(long)]
    watch: bool,

    /// Matches whole segments: /league/match-1 does not select /league/match-17
    /// [default: every prefix that the token grants]
    prefix: Option<Prefix>,
}

impl Args {
    /// A relay without TLS ignores the token. For a token that grants nothing, `/` gets the relay's refusal.
    fn select_prefixes(&self, token: Option<&str>) -> PrefixSet {
        let permissions =
            token.filter(|_| self.client.credentials.ca.is_some()).and_then(parse_unverified_permissions);
        match (&self.prefix, permissions) {
            (Some(prefix), _) => PrefixSet::from_iter([prefix.clone()]),
            (None, Some(permissions)) if !permissions.subscribe.is_empty() => permissions.subscribe,
            (None, _) => PrefixSet::all(),
        }
    }
}

pub fn run(args: Args) -> Result<(), CliError> {
    let options = args.client.build_options("ls")?;
    run_client(async {
        let mut watcher =
            Watcher::connect(&args.client.relays, options.clone()).await.map_err(convert_error)?;
        let prefixes = args.select_prefixes(options.token.as_deref());
        watcher.set_interest(prefixes.clone());
        let result = if args.watch {
            if args.prefix.is_none() {
                watcher.follow_grants();
            }
            let handle = watcher.handle();
            args.client
                .credentials
                .clone()
                .spawn_token_renewal(options.token, move |token| handle.renew_token(token));
            print_changes(&mut watcher).await
        } else {
            print_listing(&mut watcher, prefixes).await
        };
        watcher.close().await;
        result
    })
}

/// Prints the sorted listing once it is complete for each of the `unsynced` prefixes.
async fn print_listing(watcher: &mut Watcher, mut unsynced: PrefixSet) -> Result<(), CliError> {
    let mut tracks = BTreeSet::new();
    while !unsynced.is_empty() {
        match receive_event(watcher).await? {
            ListingEvent::Added { track, .. } => _ = tracks.insert(track),
            ListingEvent::Removed { track, .. } => _ = tracks.remove(&track),
            ListingEvent::Synced { prefix, .. } => _ = unsynced.remove_within(&prefix),
            ListingEvent::SourceChanged { .. } => {}
            event => unreachable!("`event` is {event:?}, which has no match arm"),
        }
    }
    let mut paths: Vec<_> = tracks.iter().map(Path::as_str).collect();
    paths.sort();
    let mut stdout = StdoutBuffer::default();
    for path in paths {
        writeln!(stdout.bytes, "{path}")?;
    }
    stdout.flush().await
}

async fn print_changes(watcher: &mut Watcher) -> Result<(), CliError> {
    let mut stdout = StdoutBuffer::default();
    loop {
        let mut next = Some(receive_event(watcher).await?);
        while let Some(event) = next {
            match event {
                ListingEvent::Added { track, .. } => writeln!(stdout.bytes, "+ {track}")?,
                ListingEvent::Removed { track, .. } => writeln!(stdout.bytes, "- {track}")?,
                ListingEvent::Synced { .. } | ListingEvent::SourceChanged { .. } => {}
                _ => unreachable!("`event` is {event:?}, which has no match arm"),
            }
            // An error is terminal, so `receive_event` returns it again after the flush.
            next = if stdout.is_full() { None } else { watcher.try_receive_event().unwrap_or(None) };
        }
        stdout.flush().await?;
    }
}

async fn receive_event(watcher: &mut Watcher) -> Result<ListingEvent, trackmesh::Error> {
    loop {
        match watcher.receive_notification().await? {
            Notification::Event(event) => return Ok(event),
            Notification::SessionClosed(reason) => log_reconnect(&reason),
            notification => unreachable!("`notification` is {notification:?}, which has no match arm"),
        }
    }
}
