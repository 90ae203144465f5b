//! An HTTPS server for a deny list.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustls::sign::SingleCertAndKey;
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use tempfile::TempDir;
use trackmesh_auth::{CertificateAuthority, compute_digest, parse_certified_key};
use trackmesh_transport::create_crypto_provider;

use super::wait_until;

pub struct ListServer {
    /// It has a password and a query, both with the word `secret`.
    pub url: String,
    directory: TempDir,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    response: String,
    /// The head of each request.
    requests: Vec<String>,
    connection_count: usize,
    /// The connections with a lower index answer nothing more.
    silent_count: usize,
}

impl ListServer {
    pub fn start(list: &str) -> Self {
        let lifetime = Duration::from_secs(3600);
        let authority = CertificateAuthority::generate(lifetime).unwrap();
        let pair = authority.issue_gateway_certificate(&["127.0.0.1".into()], lifetime).unwrap();
        let key = parse_certified_key(&pair.certificate, &pair.private_key).unwrap();
        let config = ServerConfig::builder_with_provider(create_crypto_provider())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(key)));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("https://ops:secret@{}/deny.toml?key=secret", listener.local_addr().unwrap());
        let server = Self { url, directory: TempDir::new().unwrap(), state: Arc::default() };
        authority.pem.certificate.write_file(server.directory.path().join("ca.pem")).unwrap();
        server.set_list(list);
        let (config, state) = (Arc::new(config), server.state.clone());
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let (config, state) = (config.clone(), state.clone());
                std::thread::spawn(move || serve_connection(stream, config, &state));
            }
        });
        server
    }

    pub fn get_path(&self, name: &str) -> String {
        self.directory.path().join(name).display().to_string()
    }

    /// Returns the flags of a relay or gateway that polls this server.
    pub fn get_flags(&self) -> [String; 3] {
        [
            format!("--deny-list={}", self.url),
            format!("--deny-list-ca={}", self.get_path("ca.pem")),
            format!("--state-dir={}", self.get_path("state")),
        ]
    }

    pub fn set_list(&self, list: &str) {
        let (length, tag) = (list.len(), compute_digest(list));
        self.set_response(&format!("200 OK\r\nETag: \"{tag}\"\r\nContent-Length: {length}\r\n\r\n{list}"));
    }

    /// `response` starts at the status code. The connection then closes, unless it has an `ETag`.
    pub fn set_response(&self, response: &str) {
        self.state.lock().unwrap().response = format!("HTTP/1.1 {response}");
    }

    pub fn silence_open_connections(&self) {
        let mut state = self.state.lock().unwrap();
        state.silent_count = state.connection_count;
    }

    pub fn count_connections(&self) -> usize {
        self.state.lock().unwrap().connection_count
    }

    /// Returns the heads of the first `count` requests, in lower case.
    pub fn wait_for_requests(&self, count: usize) -> Vec<String> {
        wait_until("the list is requested", || self.state.lock().unwrap().requests.len() >= count);
        self.state.lock().unwrap().requests[..count].to_vec()
    }
}

fn serve_connection(stream: TcpStream, config: Arc<ServerConfig>, state: &Mutex<State>) -> io::Result<()> {
    let mut stream = BufReader::new(StreamOwned::new(ServerConnection::new(config).unwrap(), stream));
    let index = {
        let mut state = state.lock().unwrap();
        state.connection_count += 1;
        state.connection_count - 1
    };
    loop {
        let mut request = String::new();
        while !request.ends_with("\r\n\r\n") {
            if stream.read_line(&mut request)? == 0 {
                return Ok(());
            }
        }
        let mut state = state.lock().unwrap();
        if index < state.silent_count {
            continue;
        }
        state.requests.push(request.to_lowercase());
        let response = state.response.clone();
        drop(state);
        let tag = response.lines().find_map(|line| line.strip_prefix("ETag: "));
        let is_unchanged = tag.is_some_and(|tag| request.contains(tag));
        let response = if is_unchanged { "HTTP/1.1 304 Not Modified\r\n\r\n" } else { &response };
        stream.get_mut().write_all(response.as_bytes())?;
        stream.get_mut().flush()?;
        if tag.is_none() {
            return Ok(());
        }
    }
}
