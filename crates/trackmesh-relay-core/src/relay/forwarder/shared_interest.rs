//! The changes of interest that leave the demand as it is, because another session has the same prefix. They need only
//! read access, so on a busy relay most edits never reach the core (`journal/worker-responders.md`).

use super::Forwarder;
use crate::Scope;
use crate::budget::Work;
use crate::context::Context;
use crate::relay::demand::Change;
use crate::relay::fan_out::CoreRequest;
use crate::relay::listing_waits::ListingKey;
use crate::responder::Responder;
use crate::wire::Resume;

impl Forwarder {
    /// Handles as much of `request` as it can, and returns the rest.
    pub fn handle_shared_request(
        &self,
        context: &mut Context,
        responder: &mut Responder,
        request: CoreRequest,
    ) -> Option<CoreRequest> {
        match request {
            CoreRequest::AddInterest { key, parameters, resume_cursors }
                if parameters.is_empty()
                    && !self.has_cursors_to_forward(context, key.scope, &resume_cursors)
                    && self.try_count_change(&key, Change::Add) =>
            {
                if responder.has_listing(key.scope, &key.prefix) {
                    let Ok(scopes) = self.find_synced_scopes(context, &key) else {
                        return Some(CoreRequest::ExamineListing(key));
                    };
                    responder.allow_synced(context, key.scope, key.prefix.clone(), scopes);
                }
                None
            }
            CoreRequest::RemoveInterest { key, .. }
                if !self.listing_waits.contains(&key)
                    && !self.edit_parameters.contains_key(&key)
                    && self.try_count_change(&key, Change::Remove) =>
            {
                None
            }
            request => Some(request),
        }
    }

    /// Returns whether [`Self::forward_resume_cursors`] would pass on any of `cursors`.
    fn has_cursors_to_forward(&self, context: &mut Context, scope: Scope, cursors: &[Resume]) -> bool {
        context.budget.spend(Work::Read, cursors.len());
        let is_new =
            |cursor: &Resume| self.inbound_state.demand.get(scope).find_outermost(&cursor.path).is_none();
        cursors.iter().any(is_new) && self.inbound_state.upstreams.get_slot(scope).is_some()
    }

    /// Returns false, and counts nothing, if the session is the first or the last with the prefix.
    fn try_count_change(&self, key: &ListingKey, change: Change) -> bool {
        let class = key.scope.get_class();
        match key.scope.get_origin() {
            None => {
                let demand = self.client_demands.get(&class);
                demand.is_some_and(|demand| demand.try_count_change(key.slot, &key.prefix, change))
            }
            Some(origin) if origin == self.inbound_state.local_origin => {
                self.inbound_state.upstreams.iter_classes().any(|other| other == class)
            }
            Some(_) => self.inbound_state.demand.try_count_change(key.scope, &key.prefix, change),
        }
    }
}
