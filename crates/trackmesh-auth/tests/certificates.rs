//! Loading certificates, and what handshakes with them prove.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use rustls::{ClientConfig, ClientConnection, Connection, HandshakeKind, ProtocolVersion, ServerConnection};
use trackmesh_auth::{CertificateAuthority, CertificatePair, PeerCertificate, Pem, RelayTls, parse_relay_id};
use trackmesh_transport::{TlsHandshake, build_client_config, parse_ca_roots};

const LIFETIME: Duration = Duration::from_secs(3600);

fn generate_authority() -> CertificateAuthority {
    CertificateAuthority::generate(LIFETIME).unwrap()
}

fn issue_pair(authority: &CertificateAuthority, id: &str) -> CertificatePair {
    authority.issue_relay_certificate(&id.parse().unwrap(), &[], LIFETIME).unwrap()
}

fn load_tls(authorities: &Pem, pair: &CertificatePair) -> Result<RelayTls, String> {
    RelayTls::new(authorities, &pair.certificate, &pair.private_key).map_err(|error| error.to_string())
}

/// Concatenates the authorities' files as a Windows editor saves them.
fn build_bundle(authorities: [&CertificateAuthority; 2]) -> Pem {
    let files = authorities.map(|authority| format!("\u{feff}{}\n", authority.pem.certificate.as_str()));
    Pem::new("bundle.pem", &files.concat().replace('\n', "\r\n"))
}

/// Runs a handshake in memory, and returns the server's end.
fn run_handshake(client_config: &Arc<ClientConfig>, server: &RelayTls) -> Result<Connection, rustls::Error> {
    let server_name = trackmesh_transport::RELAY_SERVER_NAME.try_into().unwrap();
    let mut sender = Connection::from(ClientConnection::new(client_config.clone(), server_name)?);
    let mut receiver = Connection::from(ServerConnection::new(server.server_config.clone())?);
    for _ in 0..5 {
        let mut flight = Vec::new();
        sender.write_tls(&mut flight).unwrap();
        let mut input = flight.as_slice();
        while !input.is_empty() {
            receiver.read_tls(&mut input).unwrap();
            receiver.process_new_packets()?;
        }
        (sender, receiver) = (receiver, sender);
    }
    assert!(!sender.is_handshaking());
    Ok(sender)
}

/// Runs a handshake as relays do. Returns the client's certificate at the server, and the server's at the client.
fn connect_ends(client: &RelayTls, server: &RelayTls) -> [PeerCertificate; 2] {
    let mut client = TlsHandshake::start_client(&client.client_config).unwrap();
    let (mut server, mut flight) = (TlsHandshake::start_server(&server.server_config).unwrap(), Vec::new());
    for _ in 0..2 {
        for end in [&mut client, &mut server] {
            end.handle_input(&std::mem::take(&mut flight), &mut flight).unwrap();
        }
    }
    [server, client].map(|end| PeerCertificate::from_handshake(&end.finish().unwrap().1).unwrap())
}

fn get_peer_id(connection: &Connection) -> Option<String> {
    parse_relay_id(&connection.peer_certificates()?[0]).map(|id| id.to_string())
}

#[test]
fn proves_the_exact_relay_id_in_a_full_handshake_every_time() {
    let authority = generate_authority();
    for id in ["eu-1", "EU_hub.2", "-", "..", &"x".repeat(63)] {
        let tls = load_tls(&authority.pem.certificate, &issue_pair(&authority, id)).unwrap();
        for _ in 0..2 {
            let server = run_handshake(&tls.client_config, &tls).unwrap();
            assert_eq!(get_peer_id(&server).as_deref(), Some(id));
            assert_eq!(server.protocol_version(), Some(ProtocolVersion::TLSv1_3));
            assert_eq!(server.handshake_kind(), Some(HandshakeKind::Full));
        }
    }
}

#[test]
fn gateway_certificate_is_refused_at_either_end_of_a_link() {
    let authority = generate_authority();
    let relay = load_tls(&authority.pem.certificate, &issue_pair(&authority, "eu-1")).unwrap();
    let pair = authority.issue_gateway_certificate(&["watch.example.net".into()], LIFETIME).unwrap();
    let key = trackmesh_auth::parse_certified_key(&pair.certificate, &pair.private_key).unwrap();
    let (mut gateway, resolver) = (relay.clone(), Arc::new(rustls::sign::SingleCertAndKey::from(key)));
    Arc::make_mut(&mut gateway.client_config).client_auth_cert_resolver = resolver.clone();
    Arc::make_mut(&mut gateway.server_config).cert_resolver = resolver;

    for (client, server) in [(&gateway, &relay), (&relay, &gateway)] {
        assert!(matches!(
            run_handshake(&client.client_config, server),
            Err(rustls::Error::InvalidCertificate(_))
        ));
    }
    assert!(authority.issue_gateway_certificate(&["Relay.trackmesh".into()], LIFETIME).is_err());
}

#[test]
fn generates_p256_keys() {
    let authority = generate_authority();
    for pair in [issue_pair(&authority, "eu-1"), authority.pem] {
        let key = rcgen::KeyPair::from_pem(pair.private_key.as_str()).unwrap();
        assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
    }
}

#[test]
fn accepts_a_client_without_a_certificate_and_gives_it_no_id() {
    let authority = generate_authority();
    let tls = load_tls(&authority.pem.certificate, &issue_pair(&authority, "eu-1")).unwrap();
    let client_config =
        build_client_config(parse_ca_roots(authority.pem.certificate.as_str().as_bytes()).unwrap());

    assert_eq!(get_peer_id(&run_handshake(&client_config.into(), &tls).unwrap()), None);
}

#[test]
fn trusts_exactly_the_authorities_in_the_bundle() {
    let (old, new) = (generate_authority(), generate_authority());
    let bundle = build_bundle([&old, &new]);
    let pair = CertificatePair { certificate: bundle.clone(), private_key: new.pem.private_key };
    let rotated =
        load_tls(&bundle, &issue_pair(&CertificateAuthority::from_pem(pair).unwrap(), "a")).unwrap();
    let prepared = load_tls(&bundle, &issue_pair(&old, "b")).unwrap();
    let stale = load_tls(&old.pem.certificate, &issue_pair(&old, "c")).unwrap();

    assert!(run_handshake(&rotated.client_config, &prepared).is_ok());
    assert!(run_handshake(&prepared.client_config, &rotated).is_ok());
    let expected = rustls::CertificateError::UnknownIssuer.into();
    assert_eq!(run_handshake(&rotated.client_config, &stale).unwrap_err(), expected);
    assert_eq!(run_handshake(&stale.client_config, &rotated).unwrap_err(), expected);
}

#[test]
fn names_the_file_and_the_cause_of_unusable_material() {
    let authority = generate_authority();
    let ca = Pem::new("ca.pem", authority.pem.certificate.as_str());
    let (valid, other) = (issue_pair(&authority, "a"), issue_pair(&authority, "b"));
    let foreign = issue_pair(&generate_authority(), "a");
    let expired = authority.issue_relay_certificate(&"a".parse().unwrap(), &[], Duration::ZERO).unwrap();
    let truncated_key = Pem::new("", &valid.private_key.as_str()[..100]);
    // A certificate is valid throughout the second of its expiry.
    std::thread::sleep(Duration::from_millis(1_100));
    let cases = [
        (&valid.certificate, &other.private_key, "a.key: the key does not match a.pem"),
        (
            &foreign.certificate,
            &foreign.private_key,
            "a.pem: the certificate was not issued by a CA in ca.pem",
        ),
        (&expired.certificate, &expired.private_key, "a.pem: the certificate expired at 2"),
        (&ca, &authority.pem.private_key, "a.pem: the certificate names no relay id"),
        (&valid.private_key, &valid.certificate, "a.pem: no PEM section has the label `CERTIFICATE`"),
        (&valid.certificate, &truncated_key, "a.key: a PEM section is truncated"),
    ];

    for (certificate, key, expected) in cases {
        let pair = CertificatePair {
            certificate: Pem::new("a.pem", certificate.as_str()),
            private_key: Pem::new("a.key", key.as_str()),
        };
        let message = load_tls(&ca, &pair).unwrap_err();
        assert!(message.starts_with(expected), "{message}");
    }
    let error = load_tls(&ca, &valid).unwrap().check_id(&"A".parse().unwrap()).unwrap_err();
    assert!(error.to_string().ends_with("the certificate is for relay `a`, but `id` is `A`"), "{error}");
}

#[test]
fn keeps_a_private_key_out_of_debug_output_and_shared_files() {
    let directory = tempfile::tempdir().unwrap();
    let (key, path) = (generate_authority().pem.private_key, directory.path().join("ca.key"));

    key.write_file(&path).unwrap();

    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(!format!("{key:?}").contains(key.as_str().lines().nth(1).unwrap()));
}

#[test]
fn reports_that_a_key_is_encrypted() {
    let authority = generate_authority();
    for (label, headers) in
        [("ENCRYPTED", ""), ("EC", "Proc-Type: 4,ENCRYPTED\nDEK-Info: AES-128-CBC,00\n\n")]
    {
        let text = format!(
            "-----BEGIN {label} PRIVATE KEY-----\n{headers}AAAA\n-----END {label} PRIVATE KEY-----\n"
        );
        let pair =
            CertificatePair { private_key: Pem::new("hub.key", &text), ..issue_pair(&authority, "hub") };

        let error = load_tls(&authority.pem.certificate, &pair).unwrap_err();

        assert!(error.starts_with("hub.key: the key is encrypted"), "{error}");
    }
}

#[test]
fn expires_with_its_own_ca_and_with_no_other() {
    let [own, other] =
        [LIFETIME / 2, LIFETIME / 10].map(|lifetime| CertificateAuthority::generate(lifetime).unwrap());

    let tls = load_tls(&build_bundle([&other, &own]), &issue_pair(&own, "hub")).unwrap();

    let remaining = tls.expires_at.duration_since(std::time::SystemTime::now()).unwrap();
    assert!((LIFETIME / 3..=LIFETIME / 2).contains(&remaining), "{remaining:?}");
}

#[test]
fn expires_with_its_own_ca_beside_another_of_the_same_name() {
    let [own, other] = [LIFETIME / 2, LIFETIME * 2].map(|lifetime| {
        let mut params = rcgen::CertificateParams::default();
        params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        params.not_after = (std::time::SystemTime::now() + lifetime).into();
        let key = rcgen::KeyPair::generate().unwrap();
        let certificate = Pem::new("ca.pem", &params.self_signed(&key).unwrap().pem());
        let private_key = Pem::new("ca.key", &key.serialize_pem());
        CertificateAuthority::from_pem(CertificatePair { certificate, private_key }).unwrap()
    });

    let tls = load_tls(&build_bundle([&other, &own]), &issue_pair(&own, "hub")).unwrap();

    let remaining = tls.expires_at.duration_since(std::time::SystemTime::now()).unwrap();
    assert!((LIFETIME / 3..=LIFETIME / 2).contains(&remaining), "{remaining:?}");
}

#[test]
fn proof_holds_only_for_its_connection_direction_id_and_a_trusted_ca() {
    let [old, new, foreign] = [(); 3].map(|()| generate_authority());
    let load_relay =
        |authority, id| load_tls(&build_bundle([&old, authority]), &issue_pair(authority, id)).unwrap();
    let (hub, edge) = (load_relay(&new, "hub"), load_relay(&new, "edge"));
    let [[edge_at_hub, hub_at_edge], [other_edge_at_hub, _]] = [(); 2].map(|()| connect_ends(&edge, &hub));
    let is_accepted = |proof: &[u8]| hub.verify_proof(&edge_at_hub, proof).is_some();
    let renewed_edge = load_relay(&new, "edge");
    let proof = renewed_edge.build_proof(&hub_at_edge).unwrap();

    assert_ne!(hub.verify_proof(&edge_at_hub, &proof).unwrap().serial, edge_at_hub.serial);
    assert!(hub.verify_proof(&other_edge_at_hub, &proof).is_none());
    assert!(!is_accepted(&renewed_edge.build_proof(&edge_at_hub).unwrap()));
    for relay in [load_relay(&new, "venue"), load_relay(&foreign, "edge")] {
        assert!(!is_accepted(&relay.build_proof(&hub_at_edge).unwrap()));
    }
    for index in 0..proof.len() {
        let mut damaged_proof = proof.clone();
        damaged_proof[index] ^= 1;
        assert!(!is_accepted(&damaged_proof) && !is_accepted(&proof[..index]), "byte {index}");
    }
}
