//! The handshake and the record layer against rustls's own buffered connections, which earlier versions use.

use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;

use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{AlertDescription, ClientConfig, ClientConnection, Connection, RootCertStore};
use rustls::{ServerConfig, ServerConnection, SupportedCipherSuite};

use super::{RELAY_SERVER_NAME, RecordLayer, TlsHandshake, TlsPeer, create_crypto_provider};

const EARLY_MESSAGE: &[u8] = b"follows the handshake in the same read";

/// The server sends session tickets, and both ends fragment their messages if `fragment_bytes` is set.
fn build_configs(suite: SupportedCipherSuite, fragment_bytes: Option<usize>) -> (ClientConfig, ServerConfig) {
    let identity = rcgen::generate_simple_self_signed([RELAY_SERVER_NAME.into()]).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let mut provider = create_crypto_provider();
    Arc::make_mut(&mut provider).cipher_suites = vec![suite];
    let key = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der()).into();
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![identity.cert.der().clone()], key)
        .unwrap();
    let mut client = super::build_client_config(roots);
    (client.max_fragment_size, server.max_fragment_size) = (fragment_bytes, fragment_bytes);
    (client, server)
}

fn list_suites() -> Vec<SupportedCipherSuite> {
    create_crypto_provider().cipher_suites.iter().copied().filter(|suite| suite.tls13().is_some()).collect()
}

struct Pair {
    records: RecordLayer,
    peer: TlsPeer,
    reference: Connection,
}

impl Pair {
    /// The handshake's input arrives in pieces of `read_bytes`.
    fn connect((client, server): (ClientConfig, ServerConfig), is_client: bool, read_bytes: usize) -> Self {
        let (mut handshake, mut reference) = if is_client {
            (
                TlsHandshake::start_client(&client).unwrap(),
                ServerConnection::new(server.into()).unwrap().into(),
            )
        } else {
            let reference = ClientConnection::new(client.into(), RELAY_SERVER_NAME.try_into().unwrap());
            (TlsHandshake::start_server(&server).unwrap(), Connection::from(reference.unwrap()))
        };
        reference.set_buffer_limit(None);
        reference.writer().write_all(EARLY_MESSAGE).unwrap();
        for _ in 0..3 {
            let mut output = Vec::new();
            handshake.handle_input(&[], &mut output).unwrap();
            for input in take_records(&mut reference).chunks(read_bytes) {
                handshake.handle_input(input, &mut output).unwrap();
            }
            pass_records(&mut reference, &output).unwrap();
        }
        let (records, peer) = handshake.finish().unwrap();
        let mut pair = Self { records, peer, reference };
        assert_eq!(pair.open_input(&[]).0, EARLY_MESSAGE);
        pair
    }

    fn connect_default(is_client: bool) -> Self {
        Self::connect(build_configs(list_suites()[0], None), is_client, usize::MAX)
    }

    fn open_input(&mut self, input: &[u8]) -> (Vec<u8>, io::Result<()>) {
        let input = [&self.records.take_unopened(), input].concat();
        let mut plaintext = vec![0; input.len()];
        let (byte_count, result) = self.records.open_records(&input, &mut plaintext);
        plaintext.truncate(byte_count);
        (plaintext, result)
    }

    /// Sends `message` in each direction. Returns the length of the sealed records.
    fn exchange_message(&mut self, message: &[u8], read_bytes: usize) -> usize {
        self.reference.writer().write_all(message).unwrap();
        let mut received = Vec::new();
        for input in take_records(&mut self.reference).chunks(read_bytes) {
            let (plaintext, result) = self.open_input(input);
            result.unwrap();
            received.extend(plaintext);
        }
        assert!(received == message);
        let mut output = Vec::new();
        self.records.seal_records(message, &mut output);
        assert!(pass_records(&mut self.reference, &output).unwrap() == message);
        output.len()
    }
}

fn take_records(connection: &mut Connection) -> Vec<u8> {
    let mut records = Vec::new();
    while connection.wants_write() {
        connection.write_tls(&mut records).unwrap();
    }
    records
}

/// Returns the plaintext of `records`.
fn pass_records(connection: &mut Connection, mut records: &[u8]) -> Result<Vec<u8>, rustls::Error> {
    let mut plaintext = Vec::new();
    while !records.is_empty() {
        connection.read_tls(&mut records).unwrap();
        connection.process_new_packets()?;
        let _ = connection.reader().read_to_end(&mut plaintext);
    }
    Ok(plaintext)
}

#[test]
fn exchanges_data_and_keying_material_with_every_suite_and_fragmentation() {
    let message: Vec<u8> = (0..10_000_u32).flat_map(u32::to_le_bytes).collect();
    for (suite, is_client) in list_suites().into_iter().flat_map(|suite| [(suite, true), (suite, false)]) {
        for (fragment_bytes, read_bytes) in [(None, usize::MAX), (None, 7), (Some(32), 1), (Some(50), 1000)] {
            let mut pair = Pair::connect(build_configs(suite, fragment_bytes), is_client, read_bytes);
            for length in [1, 16_384, 16_385, message.len()] {
                pair.exchange_message(&message[..length], read_bytes);
            }
            let expected = pair.reference.export_keying_material([0; 32], b"label", None).unwrap();
            assert_eq!(pair.peer.export_keying_material(b"label"), expected);
            assert_eq!((pair.peer.is_server, pair.peer.certificates.len()), (is_client, is_client.into()));
        }
    }
}

#[test]
fn updates_keys_on_request_and_at_the_record_limit() {
    const RECORD_BYTES: usize = 23;
    const KEY_UPDATE_BYTES: usize = 27;
    for is_client in [true, false] {
        let mut pair = Pair::connect_default(is_client);
        assert_eq!(pair.records.key_update_count, (1 << 24) - 1);
        for _ in 0..50 {
            pair.reference.refresh_traffic_keys().unwrap();
            assert_eq!(pair.exchange_message(b"a", 5), KEY_UPDATE_BYTES + RECORD_BYTES);
        }
        pair.records.key_update_count = 3;
        let lengths = [(); 4].map(|()| pair.exchange_message(b"b", 5) - RECORD_BYTES);
        assert_eq!(lengths, [0, 0, KEY_UPDATE_BYTES, 0]);
    }
}

#[test]
fn reports_close_notify_after_the_data_in_both_directions() {
    let mut pair = Pair::connect_default(false);
    pair.reference.writer().write_all(b"last").unwrap();
    pair.reference.send_close_notify();
    let input = take_records(&mut pair.reference);

    let (plaintext, result) = pair.open_input(&input);

    assert_eq!((&plaintext[..], result.unwrap_err().kind()), (&b"last"[..], ErrorKind::UnexpectedEof));
    assert!(pair.records.has_unopened(), "the next read does not report the close");
    assert_eq!(pair.open_input(&[]).1.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    let mut output = Vec::new();
    pair.records.seal_closing_alert(&mut output);
    pass_records(&mut pair.reference, &output).unwrap();
    assert_eq!(pair.reference.reader().read(&mut [0]).unwrap(), 0);
}

#[test]
fn damaged_record_yields_no_data_and_a_fatal_alert() {
    const MESSAGE: &[u8] = b"data";
    for index in 0..MESSAGE.len() + 22 {
        let mut pair = Pair::connect_default(false);
        pair.reference.writer().write_all(MESSAGE).unwrap();
        pair.reference.writer().write_all(&[0; 300]).unwrap();
        let mut input = take_records(&mut pair.reference);
        input[index] ^= 1;

        let (plaintext, result) = pair.open_input(&input);

        assert!(plaintext.is_empty() && result.is_err(), "byte {index}");
        let mut output = Vec::new();
        pair.records.seal_closing_alert(&mut output);
        let alert =
            if index == 0 { AlertDescription::UnexpectedMessage } else { AlertDescription::BadRecordMac };
        assert_eq!(pass_records(&mut pair.reference, &output), Err(rustls::Error::AlertReceived(alert)));
    }
}

#[test]
fn refuses_a_replayed_record_and_an_oversized_header() {
    let mut pair = Pair::connect_default(true);
    pair.reference.writer().write_all(b"once").unwrap();
    let input = take_records(&mut pair.reference).repeat(2);
    let (plaintext, result) = pair.open_input(&input);
    assert!(plaintext == b"once" && result.is_err());
    assert!(Pair::connect_default(true).open_input(&[23, 3, 3, 0x41, 0x01]).1.is_err());
}

#[test]
fn failed_handshake_sends_its_alert() {
    let [(client, _), (_, server)] = [(); 2].map(|()| build_configs(list_suites()[0], None));
    let mut handshake = TlsHandshake::start_client(&client).unwrap();
    let mut reference = Connection::from(ServerConnection::new(server.into()).unwrap());
    let (mut hello, mut alert) = (Vec::new(), Vec::new());
    handshake.handle_input(&[], &mut hello).unwrap();
    pass_records(&mut reference, &hello).unwrap();

    let result = handshake.handle_input(&take_records(&mut reference), &mut alert);

    assert!(matches!(result, Err(rustls::Error::InvalidCertificate(_))));
    assert!(matches!(pass_records(&mut reference, &alert), Err(rustls::Error::AlertReceived(_))));
}

#[test]
fn records_that_are_sealed_in_place_reach_the_peer_across_a_key_update() {
    for length in [1, 16_384, 16_385, 32_768, 100_000] {
        let mut pair = Pair::connect_default(false);
        pair.records.key_update_count = 3;
        let expected = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
        let (mut plaintext, mut output, mut received) = (expected.clone(), Vec::new(), Vec::new());

        for part in pair.records.seal_in_place(&mut plaintext, &mut output) {
            received.extend(pass_records(&mut pair.reference, &part).unwrap());
        }

        assert!(received == expected, "{length} bytes");
    }
}
