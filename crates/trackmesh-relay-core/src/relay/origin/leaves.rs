//! Whether a relay without a link is cut off from a mesh, or is all that remains of it (D9).

use std::collections::{BTreeMap, BTreeSet};

use crate::node::Node;
use crate::session::Session;
use crate::slot::Slot;
use crate::wire::SessionMessage;
use crate::{CloseCode, OriginId, SessionId};

/// A leaf is a relay with exactly one link, and no other that may return. Its stop disconnects no other relay.
#[derive(Debug, Default)]
pub(in crate::relay) struct Leaves {
    /// The links whose peer is a leaf.
    leaf_links: BTreeSet<SessionId>,
    /// The link on which this relay has declared itself a leaf.
    only_link: Option<SessionId>,
    /// The latest loss of a link with each relay id.
    losses: BTreeMap<String, LinkLoss>,
}

#[derive(Clone, Copy, Debug)]
struct LinkLoss {
    was_leaf: bool,
    /// It is `None` if the peer became silent, and so may still run with its subscribers.
    code: Option<CloseCode>,
}

impl Leaves {
    pub fn is_leaf(&self, link: SessionId) -> bool {
        self.leaf_links.contains(&link)
    }

    /// Handles `LEAF`, and the close of `link`.
    pub fn set_leaf(&mut self, link: SessionId, is_leaf: bool) {
        _ = if is_leaf { self.leaf_links.insert(link) } else { self.leaf_links.remove(&link) };
    }

    /// For a relay without a usable link, returns whether it has had neighbours, and each was a leaf.
    pub fn has_lost_only_leaves(&self) -> bool {
        !self.losses.is_empty() && self.losses.values().all(|loss| loss.was_leaf)
    }

    /// Returns the id of the lost neighbour, if that was a leaf and the only one.
    pub fn find_only_lost_leaf(&self) -> Option<&str> {
        let (id, loss) = self.losses.first_key_value().filter(|_| self.losses.len() == 1)?;
        loss.was_leaf.then_some(id)
    }

    /// As [`Self::has_lost_only_leaves`], and each has drained or crashed.
    pub fn have_all_leaves_stopped(&self) -> bool {
        let has_stopped =
            |loss: &LinkLoss| matches!(loss.code, Some(CloseCode::Draining | CloseCode::ConnectionLost));
        self.has_lost_only_leaves() && self.losses.values().all(has_stopped)
    }

    /// For a relay without a usable link, returns whether a break may be all that separates it from a neighbour.
    pub fn has_broken_link(&self) -> bool {
        self.losses.values().any(|loss| matches!(loss.code, None | Some(CloseCode::ConnectionLost)))
    }

    /// Must follow each change of `links`. A relay becomes a leaf only while it `is_ready`, not as it opens or closes them.
    pub fn update_links(&mut self, node: &mut Node, links: &BTreeMap<OriginId, SessionId>, is_ready: bool) {
        let have_others_drained = |link: &SessionId| {
            let relay_id = &node.sessions[Slot::from(*link)].get_peer().name;
            self.losses.iter().all(|(id, loss)| id == relay_id || loss.code == Some(CloseCode::Draining))
        };
        let only_link = links.values().next().copied().filter(|_| links.len() == 1);
        let only_link =
            only_link.filter(|_| is_ready || only_link == self.only_link).filter(have_others_drained);
        let previous = std::mem::replace(&mut self.only_link, only_link);
        if previous != only_link {
            let previous = previous.filter(|link| links.values().any(|other| other == link));
            for link in previous.into_iter().chain(only_link) {
                node.context.send_message(link.into(), SessionMessage::Leaf(Some(link) == only_link));
            }
        }
    }

    /// Follows the close of a usable `link` with `code`, or without one its becoming unusable.
    pub fn record_loss(&mut self, link: &Session, code: Option<CloseCode>) {
        self.losses.insert(link.get_peer().name.clone(), LinkLoss { was_leaf: self.is_leaf(link.id), code });
    }
}
