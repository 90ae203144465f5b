//! The relays downstream of a delayed listing recall too, although their own upstreams have not changed (D12).

use crate::cpu_failover::check_late_listings_name_every_track;

#[test]
fn failover_of_a_transit_relay_names_every_track_two_relays_downstream() {
    check_late_listings_name_every_track(2);
}
