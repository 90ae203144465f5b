//! Serves a viewer's requests for namespaces from a shared listing.
//!
//! The MoQ library keeps a copy of each route for each request, and visits all of them for each that it sends.

use std::convert::Infallible;

use moq_net::web_transport_trait::{RecvStream, SendStream, Session};
use moq_net::{Hop, Pattern, StreamError, origin};

use super::wire::{Draft, Request};
use crate::listings::{Change, Entry, Format, Listing, Listings};
use crate::transport::{FilteredTransport, IncomingRequest};

/// Handles the requests of `transport` until it closes. Must precede the session's driver. The client must have declared
/// a hop id, which shows that it has the cluster extension.
pub(crate) fn serve_namespaces<S>(
    transport: &FilteredTransport<S>,
    draft: Draft,
    origin: origin::Consumer,
    listings: Listings,
) where
    S: Session<SendStream: 'static, RecvStream: 'static>,
{
    transport
        .divert_requests(move |request| handle_request(request, draft, origin.clone(), listings.clone()));
}

async fn handle_request<S: Session>(
    mut request: IncomingRequest<S>,
    draft: Draft,
    origin: origin::Consumer,
    listings: Listings,
) {
    let scoped_origin = match request.read_message(|input| draft.decode_request(input)).await {
        Some((Request::Namespaces { prefix, includes_hidden }, _)) => {
            origin.scope(&prefix, &Pattern::all().into()).ok().zip(Some(includes_hidden))
        }
        _ => None,
    };
    let Some((origin, includes_hidden)) = scoped_origin else { return request.pass_to_library() };
    let listing = listings.open_listing(&origin, includes_hidden);
    let IncomingRequest { writer, reader, .. } = &mut request;
    let wait_for_cancellation = async {
        if matches!(reader.read_chunk(1).await, Ok(None)) && !draft.cancels_at_end() {
            std::future::pending().await
        }
    };
    tokio::select! { _ = write_namespaces(writer, origin.hop(), &listing) => {} () = wait_for_cancellation => {} }
    request.abort_streams(StreamError::Cancel);
}

/// Runs until the stream fails, or the client is too far behind.
async fn write_namespaces(
    writer: &mut impl SendStream,
    own_hop: Hop,
    listing: &Listing,
) -> Option<Infallible> {
    let encode_entry =
        |entry: &Entry| Draft::encode_namespace(&entry.suffix, entry.hops.iter().copied().chain([own_hop]));
    let mut changes = listing.watch_changes();
    let snapshot = listing.get_snapshot(Format::Transport, |entries| {
        Draft::encode_request_ok().into_iter().chain(entries.into_iter().flat_map(encode_entry)).collect()
    });
    let mut change_index = snapshot.change_index;
    writer.write_chunk(snapshot.messages).await.ok()?;
    loop {
        let message = match listing.get_change(change_index).ok()? {
            Some(Change::Announcement(entry)) => encode_entry(&entry),
            Some(Change::Retraction(entry)) => Draft::encode_namespace_done(&entry.suffix),
            None => {
                tokio::select! { Ok(()) = changes.changed() => continue, _ = writer.closed() => return None }
            }
        };
        change_index += 1;
        writer.write_chunk(message.into()).await.ok()?;
    }
}
