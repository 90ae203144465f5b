//! Whether a relay without a link is cut off from a mesh, or is all that remains of it (D9).

use std::collections::{BTreeMap, BTreeSet};

use crate::context::Context;
use crate::wire::SessionMessage;
use crate::{CloseCode, OriginId, SessionId};

/// A leaf is a relay with exactly one link. Its stop disconnects no other relay.
#[derive(Debug, Default)]
pub(in crate::relay) struct Leaves {
    /// The links whose peer is a leaf.
    leaf_links: BTreeSet<SessionId>,
    /// The link on which this relay has declared itself a leaf.
    only_link: Option<SessionId>,
    /// That of the link which was lost last.
    pub last_loss: LinkLoss,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(in crate::relay) enum LinkLoss {
    /// Other relays may have been behind the peer.
    #[default]
    Transit,
    /// The leaf may still run, with its subscribers.
    SilentLeaf,
    /// The leaf has drained or crashed.
    StoppedLeaf,
}

impl Leaves {
    pub fn is_leaf(&self, link: SessionId) -> bool {
        self.leaf_links.contains(&link)
    }

    /// Handles `LEAF`, and the close of `link`.
    pub fn set_leaf(&mut self, link: SessionId, is_leaf: bool) {
        _ = if is_leaf { self.leaf_links.insert(link) } else { self.leaf_links.remove(&link) };
    }

    /// Must follow each change of `links`. A relay becomes a leaf only while it `is_ready`, not as it opens or closes them.
    pub fn update_links(
        &mut self,
        context: &mut Context,
        links: &BTreeMap<OriginId, SessionId>,
        is_ready: bool,
    ) {
        let only_link = links.values().next().copied().filter(|_| links.len() == 1);
        let only_link = only_link.filter(|_| is_ready || only_link == self.only_link);
        let previous = std::mem::replace(&mut self.only_link, only_link);
        if previous != only_link {
            let previous = previous.filter(|link| links.values().any(|other| other == link));
            for link in previous.into_iter().chain(only_link) {
                context.send_message(link.into(), SessionMessage::Leaf(Some(link) == only_link));
            }
        }
    }

    /// Follows the close of a usable `link` with `code`, or without one its becoming unusable.
    pub fn record_loss(&mut self, link: SessionId, code: Option<CloseCode>) {
        self.last_loss = match code {
            _ if !self.is_leaf(link) => LinkLoss::Transit,
            Some(CloseCode::Draining | CloseCode::ConnectionLost) => LinkLoss::StoppedLeaf,
            _ => LinkLoss::SilentLeaf,
        };
    }
}
