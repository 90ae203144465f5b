//! Polling a deny list at an HTTPS URL (`journal/fleet-deny-lists.md`).
//!
//! The poller has a thread of its own, because parsing and saving a list block, and because a storm of handshakes
//! must not delay a revocation.

mod client;
mod saved_copy;
mod update;
mod url;

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use rustls::RootCertStore;
use tokio::sync::watch;
use tokio::time::sleep_until;
use trackmesh_transport::parse_ca_roots;

use self::client::HttpsClient;
use self::saved_copy::SavedCopy;
use self::update::{Update, compute_update};
use self::url::HttpsUrl;
use crate::{AccessSettings, AuthError, DenyList, Pem, compute_digest};

/// With the repetition of a request on a dead connection, a change arrives within 5 s.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// How long a process that has a saved list waits for the current one before it starts.
const START_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns whether the value of a `deny_list` setting is a URL, and not a file name.
pub fn is_url(location: &Path) -> bool {
    location.to_string_lossy().contains("://")
}

/// The settings of a [`DenyListFeed`].
#[derive(Clone, Eq, PartialEq)]
pub(crate) struct FeedSource {
    url: HttpsUrl,
    /// `None` selects the system's CAs.
    ca_pem: Option<String>,
    saved_copy: Option<SavedCopy>,
}

impl FeedSource {
    /// Returns `None` unless `settings` has a URL. Without an `owner`, no copy is read or saved.
    pub fn load(settings: &AccessSettings, owner: Option<&str>) -> Result<Option<Self>, AuthError> {
        let Some(location) = settings.deny_list.as_deref().filter(|location| is_url(location)) else {
            return Ok(None);
        };
        let url = location.to_string_lossy().parse().map_err(|cause: &str| AuthError::InvalidContent {
            file_name: "deny list".into(),
            cause: cause.into(),
        })?;
        let ca_pem = settings.deny_list_ca.as_ref().map(|path| {
            let pem = Pem::read_file(path)?;
            parse_ca_roots(pem.as_str().as_bytes()).map_err(|error| pem.build_error(error))?;
            Ok::<_, AuthError>(pem.as_str().into())
        });
        let saved_copy =
            owner.map(|owner| SavedCopy::create(settings.state_directory.as_deref(), owner, &url));
        Ok(Some(Self { ca_pem: ca_pem.transpose()?, saved_copy: saved_copy.transpose()?, url }))
    }

    fn load_roots(&self) -> RootCertStore {
        if let Some(pem) = &self.ca_pem {
            return parse_ca_roots(pem.as_bytes()).expect("`load` has parsed the same text");
        }
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        roots
    }
}

#[derive(Clone)]
pub(crate) struct FeedState {
    pub list: Arc<DenyList>,
    /// Whether `list` is from this URL, or from its saved copy. Any valid list replaces another one.
    has_own_list: bool,
    /// The outcome of the last poll.
    pub error: Option<String>,
    /// The start of the last poll that found `list` to be the server's, or else of the feed.
    pub confirmed_at: Instant,
}

/// The handle of a polling thread, which ends when this is dropped.
pub(crate) struct DenyListFeed {
    pub source: FeedSource,
    pub state: watch::Receiver<FeedState>,
}

impl DenyListFeed {
    /// Waits for the first poll. Fails if that gives no list, and none has been saved.
    pub fn start(source: FeedSource) -> Result<Self, AuthError> {
        let saved_list = source.saved_copy.as_ref().and_then(SavedCopy::read_list);
        let has_own_list = saved_list.is_some();
        let (feed, first_poll) = Self::spawn(source, saved_list.unwrap_or_default().into(), has_own_list)?;
        // The poller drops the sender after its first poll.
        _ = first_poll.recv_timeout(if has_own_list { START_TIMEOUT } else { Duration::MAX });
        let FeedState { has_own_list, error, .. } = feed.state.borrow().clone();
        if !has_own_list {
            return Err(AuthError::DenyListUnavailable {
                url: feed.get_url(),
                cause: error.unwrap_or_default(),
            });
        }
        Ok(feed)
    }

    /// Takes over from `previous`, or from a file, without waiting. `list` stays in force until a poll succeeds.
    pub fn take_over(
        source: FeedSource,
        list: Arc<DenyList>,
        previous: Option<&Self>,
    ) -> Result<Self, AuthError> {
        let same_list = previous.filter(|previous| previous.get_url() == source.url.to_string());
        let (list, has_own_list) = same_list.map_or((list, false), |previous| {
            let state = previous.state.borrow();
            (state.list.clone(), state.has_own_list)
        });
        Ok(Self::spawn(source, list, has_own_list)?.0)
    }

    /// Returns the URL without its credentials.
    pub fn get_url(&self) -> String {
        self.source.url.to_string()
    }

    fn spawn(
        source: FeedSource,
        list: Arc<DenyList>,
        has_own_list: bool,
    ) -> Result<(Self, mpsc::Receiver<()>), AuthError> {
        let (state, receiver) =
            watch::channel(FeedState { list, has_own_list, error: None, confirmed_at: Instant::now() });
        let (first_poll_sender, first_poll) = mpsc::channel();
        let poller = Poller {
            client: HttpsClient::new(source.url.clone(), source.load_roots()),
            source: source.clone(),
            state: state.clone(),
            body_digest: String::new(),
            list_error: None,
            is_saved: false,
        };
        let run_poller = |runtime: tokio::runtime::Runtime| {
            thread::Builder::new().name("trackmesh-deny".into()).spawn(move || {
                runtime.block_on(async {
                    tokio::select! {
                        () = poller.run_polls(first_poll_sender) => {}
                        () = state.closed() => {}
                    }
                });
            })
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.and_then(run_poller).map_err(|error| AuthError::DenyListUnavailable {
            url: source.url.to_string(),
            cause: format!("cannot start a thread: {error}"),
        })?;
        Ok((Self { source, state: receiver }, first_poll))
    }
}

impl fmt::Debug for DenyListFeed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("DenyListFeed").field("url", &self.get_url()).finish_non_exhaustive()
    }
}

struct Poller {
    source: FeedSource,
    client: HttpsClient,
    state: watch::Sender<FeedState>,
    /// That of the last body, which is not parsed again.
    body_digest: String,
    /// The [`Update::error`] of that body.
    list_error: Option<String>,
    is_saved: bool,
}

impl Poller {
    async fn run_polls(mut self, first_poll_sender: mpsc::Sender<()>) {
        self.poll_list().await;
        drop(first_poll_sender);
        // Processes that start together do not poll together.
        let mut deadline = Instant::now() + POLL_INTERVAL.mul_f64(fastrand::f64());
        loop {
            sleep_until(deadline.into()).await;
            deadline = Instant::now() + POLL_INTERVAL;
            self.poll_list().await;
        }
    }

    async fn poll_list(&mut self) {
        let (start, result) = (Instant::now(), self.client.fetch_body().await);
        let list_error = match result {
            Ok(Some(body)) => self.apply_body(&body),
            Ok(None) => self.list_error.clone(),
            Err(error) => Some(error),
        };
        let FeedState { list, has_own_list, error: previous_error, confirmed_at } =
            self.state.borrow().clone();
        let confirmed_at = if list_error.is_none() { start } else { confirmed_at };
        let copy = self.source.saved_copy.as_ref().filter(|_| has_own_list && !self.is_saved);
        let save_error = copy.and_then(|copy| copy.write_list(&list).err()).map(|error| error.to_string());
        self.is_saved = has_own_list && save_error.is_none();
        let error = list_error.or(save_error);
        if error != previous_error {
            let url = self.source.url.to_string();
            match &error {
                Some(error) => tracing::error!(url, error, "deny list update failed; no entry is removed"),
                None => tracing::info!(url, "the deny list is current again"),
            }
        }
        self.state.send_if_modified(|state| {
            (state.error, state.confirmed_at) = (error, confirmed_at);
            false
        });
    }

    /// Returns why the list in force differs from `body`.
    fn apply_body(&mut self, body: &[u8]) -> Option<String> {
        let digest = compute_digest(body);
        if std::mem::replace(&mut self.body_digest, digest) == self.body_digest {
            return self.list_error.clone();
        }
        let FeedState { list: current, has_own_list, .. } = self.state.borrow().clone();
        let Update { list, error } = compute_update(has_own_list.then_some(&current), body);
        let is_change =
            |list: &DenyList| (list.get_digest(), list.version) != (current.get_digest(), current.version);
        if let Some(list) = list.filter(|list| is_change(list) || !has_own_list) {
            let (entries, version, digest) = (list.count_entries(), list.version, list.get_digest());
            tracing::info!(entries, version, digest, "deny list updated");
            self.state.send_modify(|state| (state.list, state.has_own_list) = (list.into(), true));
            self.is_saved = false;
        }
        self.list_error = error;
        self.list_error.clone()
    }
}
