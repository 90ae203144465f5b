//! The steps of `docs/security.md#rotation` for a CA.

use std::fs;
use std::time::Duration;

use crate::harness::{ConfigDirectory, Issuer, Relay, reload_relay, wait_until};

struct Pair {
    issuers: [Issuer; 2],
    directories: [ConfigDirectory; 2],
    relays: [Relay; 2],
}

impl Pair {
    /// Links two relays whose certificates are from the first issuer.
    fn start() -> Self {
        let issuers = [(); 2].map(|()| Issuer::generate());
        let hub_directory = ConfigDirectory::create_with_tls("hub", &issuers[0], "");
        let hub = hub_directory.start_relay("hub");
        let peers = format!("[[peers]]\naddress = {:?}", hub.address);
        let edge_directory = ConfigDirectory::create_with_tls("edge", &issuers[0], &peers);
        let edge = edge_directory.start_relay("edge");
        hub.wait_for_session("edge");
        Self { issuers, directories: [hub_directory, edge_directory], relays: [hub, edge] }
    }

    fn trust_issuers(&self, index: usize, issuers: &[Issuer]) {
        let bundle =
            String::from_iter(issuers.iter().map(|issuer| issuer.authority.pem.certificate.as_str()));
        fs::write(self.directories[index].get_path("current/ca.pem"), bundle).unwrap();
        reload_relay(&self.relays[index], "reloaded");
    }

    fn rotate_certificate(&self, index: usize) {
        let (id, lifetime) = (self.relays[index].id.parse().unwrap(), Duration::from_secs(600));
        let pair = self.issuers[1].authority.issue_relay_certificate(&id, &[], lifetime).unwrap();
        for (name, pem) in [("current/relay.pem", pair.certificate), ("current/relay.key", pair.private_key)]
        {
            fs::write(self.directories[index].get_path(name), pem.as_str()).unwrap();
        }
        reload_relay(&self.relays[index], "reloaded");
    }
}

#[test]
fn link_outlasts_the_removal_of_the_old_ca() {
    for first_index in 0..2 {
        let pair = Pair::start();
        // The first certificate reaches the peer before the peer trusts its CA.
        for index in [first_index, 1 - first_index] {
            pair.trust_issuers(index, &pair.issuers);
            pair.rotate_certificate(index);
        }
        pair.relays.iter().for_each(|relay| relay.process.wait_for_stderr("link certificate replaced"));

        // A revocation closes the link before the next reload is logged.
        for index in [0, 1, 0, 1] {
            pair.trust_issuers(index, &pair.issuers[1..]);
        }

        assert_eq!(pair.relays.each_ref().map(|relay| relay.count_closes("unauthenticated")), [0, 0]);
    }
}

#[test]
fn link_of_a_relay_that_has_kept_its_old_certificate_closes() {
    let pair = Pair::start();
    (0..2).for_each(|index| pair.trust_issuers(index, &pair.issuers));
    pair.rotate_certificate(0);

    pair.trust_issuers(0, &pair.issuers[1..]);

    wait_until("the link closes", || pair.relays[0].count_closes("unauthenticated") == 1);
}
