//! A relay whose certificate chain expires.

use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, PKCS_ECDSA_P256_SHA256,
};

use super::credentials::Credentials;
use crate::harness::{Relay, ReservedAddress, wait_until};

fn build_authority(name: &str) -> (CertificateParams, KeyPair) {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    (params, KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).unwrap())
}

#[test]
fn is_not_ready_once_an_intermediate_certificate_has_expired() {
    let credentials = Credentials::generate();
    let (root_params, root_key) = build_authority("root");
    let root = CertifiedIssuer::self_signed(root_params, root_key).unwrap();
    let (mut params, key) = build_authority("intermediate");
    let expires_at = SystemTime::now() + Duration::from_secs(7);
    params.not_after = expires_at.into();
    let intermediate = params.signed_by(&key, &root).unwrap().pem();
    let write_file = |name, content: &str| fs::write(credentials.get_path(name), content).unwrap();
    write_file("ca.pem", &intermediate);
    write_file("ca.key", &key.serialize_pem());
    let flags = credentials.issue_certificate("hub");
    write_file("hub.pem", &(credentials.read_file("hub.pem") + &intermediate));
    write_file("ca.pem", &root.pem());

    let mut relay = Relay::spawn("hub", ReservedAddress::reserve(), &flags.append_to(&[]));
    relay.wait_until_ready();

    let expected_seconds = expires_at.duration_since(UNIX_EPOCH).unwrap().as_secs();
    assert_eq!(relay.get_metric("certificate_expiry_timestamp_seconds"), expected_seconds);
    wait_until("the relay is not ready", || relay.request_admin("/readyz").unwrap().0 == 503);
    assert_eq!(relay.get_metric("ready"), 0);
}
