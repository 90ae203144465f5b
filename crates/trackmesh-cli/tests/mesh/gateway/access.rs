//! Tokens, grants and bad input.

use std::net::UdpSocket;
use std::time::Duration;

use moq_tokio::moq_net::Timestamp;
use nix::sys::signal::Signal;
use trackmesh_auth::{Permissions, TokenLabels};

use super::clients::{Gateway, MoqClient, VIDEO_TRACK, await_with_timeout, expect_group};
use crate::harness::{
    ConfigDirectory, Issuer, JsonPublisher, Relay, ReservedAddress, run_command, wait_for_value, wait_until,
};

const TOKEN_LIFETIME: Duration = Duration::from_secs(600);

/// A relay and a gateway, both with TLS and tokens.
struct SecuredGateway {
    gateway: Gateway,
    issuer: Issuer,
    directory: ConfigDirectory,
    relay: Relay,
}

impl SecuredGateway {
    fn start() -> Self {
        let issuer = Issuer::generate();
        let directory = ConfigDirectory::create_with_tls("r0", &issuer, "");
        let relay = directory.start_relay("r0");
        let [ca, token] = directory.get_client_flags();
        let [certificate, key, token_key] = ["relay.pem", "relay.key", "token.pub"]
            .map(|name| directory.get_path(&format!("current/{name}")));
        let deny_list = directory.get_path("gateway-deny.toml");
        std::fs::write(&deny_list, "").unwrap();
        let flags = [
            &ca,
            &token,
            "--deny-list",
            &deny_list,
            "--listen-cert",
            &certificate,
            "--listen-key",
            &key,
            "--token-key",
            &token_key,
        ];
        Self { gateway: Gateway::start(&relay, &flags), issuer, directory, relay }
    }

    fn issue_labelled_token(&self, labels: TokenLabels) -> String {
        self.issuer.signer.issue_labelled_token(&Permissions::all_tracks(), labels, TOKEN_LIFETIME).unwrap()
    }

    fn load_deny_list(&self, content: &str) {
        std::fs::write(self.directory.get_path("gateway-deny.toml"), content).unwrap();
        self.gateway.process.send_signal(Signal::SIGHUP);
    }

    fn connect_client(&self, scheme: &str, path: &str, token: &str) -> MoqClient {
        let mut config = moq_tokio::connect::Config::default();
        config.tls.root.push(self.directory.get_path("current/ca.pem").into());
        config.tls.host_name = Some(trackmesh_transport::RELAY_SERVER_NAME.into());
        self.gateway.connect_with_config(scheme, &format!("{path}?jwt={token}"), config)
    }
}

fn issue_token(issuer: &Issuer, publish: &[&str], subscribe: &[&str], lifetime: Duration) -> String {
    let [publish, subscribe] =
        [publish, subscribe].map(|texts| texts.iter().map(|text| text.parse().unwrap()).collect());
    issuer.signer.issue_token(&Permissions { publish, subscribe, is_admin: false }, lifetime).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn refuses_missing_forged_and_expired_tokens() {
    let secured = SecuredGateway::start();
    let forged_token = issue_token(&Issuer::generate(), &["/"], &["/"], TOKEN_LIFETIME);
    let league_token = issue_token(&secured.issuer, &[], &["/league"], TOKEN_LIFETIME);
    for scheme in ["https", "wss"] {
        for (path, token) in [("/", ""), ("/", &forged_token), ("/cup", &league_token)] {
            secured.connect_client(scheme, path, token).assert_closed("Unauthorized").await;
        }
    }
    let expiring_token = issue_token(&secured.issuer, &[], &["/"], Duration::from_secs(2));
    secured.connect_client("https", "/", &expiring_token).assert_closed("Unauthorized").await;
    secured.gateway.process.wait_for_stderr("token_expired");
    let log = secured.gateway.process.get_stderr();
    assert!([forged_token, league_token, expiring_token].iter().all(|token| !log.contains(token)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn bounds_publishing_and_viewing_by_the_grant() {
    for scheme in ["https", "wss"] {
        let secured = SecuredGateway::start();
        let connect_client = |publish, subscribe| {
            secured.connect_client(
                scheme,
                "/",
                &issue_token(&secured.issuer, publish, subscribe, TOKEN_LIFETIME),
            )
        };
        let encoder = connect_client(&["/league"], &[]);
        let (viewer, operator) =
            (connect_client(&[], &["/league/match-1", "/league/*"]), connect_client(&[], &["/"]));
        let _ignored = [encoder.publish_camera("cup/cam"), viewer.publish_camera("league/match-1/other")];
        let names = ["league/match-17/cam", "league/match-1/cam"];
        let _cameras = names.map(|name| encoder.publish_camera(name));
        for name in names {
            operator.subscribe_track(name, VIDEO_TRACK).await.unwrap();
        }

        viewer.subscribe_track(names[1], VIDEO_TRACK).await.unwrap();
        assert!(viewer.viewed.request_broadcast(names[0]).await.is_err());
        assert!(encoder.viewed.announced().try_next().is_none());
        let [ca, token] = secured.directory.get_client_flags();
        let listing = run_command(&["ls", "--relay", &secured.relay.address, &ca, &token]).assert_success();
        assert!(!listing.contains("cup") && !listing.contains("other"), "{listing}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn closes_only_the_client_with_a_bad_catalog() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let (encoder, viewer) = (gateway.connect_client(), gateway.connect_client());
    let camera = encoder.publish_camera("good");
    let mut track = viewer.subscribe_track("good", VIDEO_TRACK).await.unwrap();
    let many_tracks: Vec<_> = (0..1000).map(|index| serde_json::json!({"name": index.to_string()})).collect();
    let cases = [
        ("malformed_catalog", "{not json".to_owned()),
        ("catalog_too_large", " ".repeat(2 << 20)),
        ("malformed_path", r#"{"track":".."}"#.to_owned()),
        ("too_many_tracks", serde_json::json!({"tracks": many_tracks}).to_string()),
    ];
    for (code, (reason, catalog)) in (1..).zip(cases) {
        let bad_encoder = gateway.connect_client();
        let mut bad_camera = bad_encoder.publish_camera(reason);
        bad_camera.catalog.write_frame(Timestamp::now(), catalog).unwrap();
        bad_encoder.assert_closed(&format!("App({code})")).await;
        gateway.process.wait_for_stderr(&format!("{reason}: "));

        camera.start_group(code, "key").finish().unwrap();
        expect_group(&mut track, code, "key").await;
    }
}

/// The address is checked before anything is bound or dialled.
#[test]
fn requires_credentials_beyond_loopback() {
    let relay = Relay::start("r0", &[]);
    let output = run_command(&["gateway", "--listen=0.0.0.0:0", "--relay", &relay.address]);
    output.assert_failure(2, &["0.0.0.0:0", "not loopback"]);
}

#[test]
fn fails_if_a_fixed_port_is_in_use_for_udp() {
    let relay = Relay::start("r0", &[]);
    let (_udp_socket, listen) = wait_for_value("a port that is free for TCP and UDP", || {
        let listen = ReservedAddress::reserve();
        Some((UdpSocket::bind(&listen.address).ok()?, listen))
    });
    let output = run_command(&["gateway", "--listen", &listen.address, "--relay", &relay.address]);
    output.assert_failure(1, &[&format!("cannot listen on UDP address {}", listen.address), "in use"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn applies_a_new_token_key_and_certificate_at_sighup() {
    let secured = SecuredGateway::start();
    let old_token = issue_token(&secured.issuer, &[], &["/"], TOKEN_LIFETIME);
    let old_viewer = secured.connect_client("https", "/", &old_token);
    secured.gateway.process.wait_for_stderr("session established");
    let new_issuer = Issuer::generate();
    secured.directory.install_credentials("r0", &new_issuer);
    let certificate = secured.directory.get_path("current/relay.pem");
    std::fs::write(&certificate, format!("\u{feff}{}", std::fs::read_to_string(&certificate).unwrap()))
        .unwrap();

    secured.gateway.process.send_signal(Signal::SIGHUP);

    old_viewer.assert_closed("Unauthorized").await;
    secured.gateway.process.wait_for_stderr("configuration reloaded");
    secured.connect_client("https", "/", &old_token).assert_closed("Unauthorized").await;
    let _viewer =
        secured.connect_client("https", "/new", &issue_token(&new_issuer, &[], &["/"], TOKEN_LIFETIME));
    wait_for_value("the new session", || secured.gateway.request_admin("/v1/sessions").unwrap().find("/new"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn ends_denied_tracks_and_closes_revoked_clients() {
    let secured = SecuredGateway::start();
    let encoder =
        secured.connect_client("https", "/", &issue_token(&secured.issuer, &["/"], &[], TOKEN_LIFETIME));
    let viewer =
        secured.connect_client("https", "/", &issue_token(&secured.issuer, &[], &["/"], TOKEN_LIFETIME));
    let [denied_camera, camera] = ["cup/cam", "league/cam"].map(|name| encoder.publish_camera(name));
    let mut denied_track = viewer.subscribe_track("cup/cam", VIDEO_TRACK).await.unwrap();
    let denied_broadcast = viewer.viewed.request_broadcast("cup/cam").await.unwrap();
    let mut track = viewer.subscribe_track("league/cam", VIDEO_TRACK).await.unwrap();

    secured.load_deny_list(r#"prefixes = ["/cup"]"#);
    assert!(await_with_timeout("the abort", denied_track.recv_group()).await.is_err());
    await_with_timeout("the retraction", denied_broadcast.closed()).await;
    secured.load_deny_list("prefixes = 7");
    secured.gateway.process.wait_for_stderr("reload failed");
    let [ca, token] = secured.directory.get_client_flags();
    let list_tracks =
        || run_command(&["ls", "--relay", &secured.relay.address, &ca, &token]).assert_success();
    wait_until("the end of the denied tracks", || !list_tracks().contains("/cup"));
    camera.start_group(0, "allowed").finish().unwrap();
    expect_group(&mut track, 0, "allowed").await;

    secured.load_deny_list("");
    let _group = denied_camera.start_group(0, "restored");
    expect_group(&mut viewer.subscribe_track("cup/cam", VIDEO_TRACK).await.unwrap(), 0, "restored").await;

    let sessions: Vec<serde_json::Value> =
        serde_json::from_str(&secured.gateway.request_admin("/v1/sessions").unwrap()).unwrap();
    secured
        .load_deny_list(&format!("token_ids = [{}, {}]", sessions[0]["token_id"], sessions[1]["token_id"]));
    encoder.assert_closed("Unauthorized").await;
    viewer.assert_closed("Unauthorized").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn revokes_a_subject_although_the_other_files_are_invalid() {
    let secured = SecuredGateway::start();
    let labels = TokenLabels { subject: Some("fan-7".into()), ..TokenLabels::default() };
    let viewer = secured.connect_client("https", "/", &secured.issue_labelled_token(labels));
    secured.gateway.process.wait_for_stderr("session established");
    for name in ["current/token.pub", "current/relay.key"] {
        std::fs::write(secured.directory.get_path(name), "").unwrap();
    }

    secured.load_deny_list("subjects = ['fan-7']");

    viewer.assert_closed("Unauthorized").await;
    secured.gateway.wait_for_metric("reload_failed", 1);
    secured.directory.install_credentials("r0", &secured.issuer);
    secured.load_deny_list("");
    secured.gateway.wait_for_metric("reload_failed", 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn refuses_an_excessive_or_misspelled_source_priority() {
    let secured = SecuredGateway::start();
    let token = secured
        .issue_labelled_token(TokenLabels { max_source_priority: Some(100), ..TokenLabels::default() });
    let connect_client = |query| secured.connect_client("https", "/", &format!("{token}{query}"));

    connect_client("&source_priority=101").assert_closed("Unauthorized").await;
    connect_client("&source-priority=50").assert_closed("App(11)").await;

    let (encoder, viewer) = (connect_client(""), connect_client(""));
    let _camera = encoder.publish_camera("cam");
    viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    assert!(secured.relay.list_tracks().iter().all(|track| track.source_priority == 100));
}

#[test]
fn reports_the_expiry_of_its_last_valid_token() {
    let SecuredGateway { gateway, issuer, directory, relay: _relay } = SecuredGateway::start();
    let token = issue_token(&issuer, &[], &["/"], 100 * TOKEN_LIFETIME);
    let expiry = trackmesh_auth::parse_unverified_expiry(&token).unwrap().as_secs();

    for (content, has_failed) in
        [(&*token, 0), ("truncated", 1), (&token, 0), (&issue_token(&issuer, &[], &["/"], Duration::ZERO), 1)]
    {
        std::fs::write(directory.get_path("current/client.token"), content).unwrap();
        gateway.wait_for_metric("reload_failed", has_failed);
        gateway.wait_for_metric("gateway_token_expiry_timestamp_seconds", expiry);
    }
    gateway.process.wait_for_stderr("`--listen-key` is a relay's key");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn shows_no_token_from_a_mistyped_url() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &["--log-level=debug"]);
    let token = issue_token(&Issuer::generate(), &["/"], &[], TOKEN_LIFETIME);
    for (target, reason) in
        [("/?source_priority=100?jwt=", "invalid_source_priority"), ("/a//jwt=", "malformed_path")]
    {
        let _client = gateway.connect_url("http", &format!("{target}{token}"));
        gateway.process.wait_for_stderr(reason);
    }
    let _client = gateway.connect_url("http", &format!("/league&jwt={token}"));
    let sessions = wait_for_value("the session", || {
        gateway.request_admin("/v1/sessions").ok().filter(|sessions| sessions.contains("league"))
    });

    let output = sessions + &gateway.process.get_stderr();
    assert!(token.split('.').all(|part| !output.contains(part)), "{output}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn renews_the_token_of_an_encoder_that_acts_with_the_gateways() {
    let issuer = Issuer::generate();
    let directory = ConfigDirectory::create_with_tls("r0", &issuer, "");
    let (relay, [ca, token_file]) = (directory.start_relay("r0"), directory.get_client_flags());
    let gateway = Gateway::start(&relay, &[&ca, &token_file]);
    let [running_encoder, idle_encoder] = [(); 2].map(|()| gateway.connect_client());
    let _running_camera = running_encoder.publish_camera("running");
    gateway.wait_for_metric("gateway_sessions", 2);
    wait_until("the encoder's tracks", || !relay.list_tracks().is_empty());
    let wait_for_renewals = |session_count| {
        wait_until("the new token", || {
            relay
                .list_sessions()
                .iter()
                .filter(|session| session.subject.as_deref() == Some("renewed"))
                .count()
                == session_count
        })
    };

    let labels = TokenLabels { subject: Some("renewed".into()), ..TokenLabels::default() };
    let token =
        issuer.signer.issue_labelled_token(&Permissions::all_tracks(), labels, TOKEN_LIFETIME).unwrap();
    std::fs::write(directory.get_path("current/client.token"), token).unwrap();

    wait_for_renewals(3);
    let _later_camera = idle_encoder.publish_camera("later");
    wait_for_renewals(4);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn follows_a_narrower_and_then_a_wider_grant_of_its_own_token() {
    let issuer = Issuer::generate();
    let directory = ConfigDirectory::create_with_tls("r0", &issuer, "");
    let (relay, [ca, token_file]) = (directory.start_relay("r0"), directory.get_client_flags());
    let mut publisher = JsonPublisher::spawn(&[&relay], &[&ca, &token_file]);
    let token_path = directory.get_path("gateway.token");
    let write_token =
        |prefix| std::fs::write(&token_path, issue_token(&issuer, &[], &[prefix], TOKEN_LIFETIME)).unwrap();
    write_token("/");
    let gateway = Gateway::start(&relay, &[&ca, "--token-file", &token_path]);
    let viewer = gateway.connect_client();
    ["/cup/video", "/league/video"].iter().for_each(|path| publisher.write_frame(path, true, b"key"));
    let mut cup_track = viewer.subscribe_track("cup", "video").await.unwrap();
    expect_group(&mut cup_track, 0, "key").await;
    let cup_broadcast = viewer.viewed.routed_broadcast("cup").await.unwrap();

    write_token("/league");

    assert!(await_with_timeout("the abort", cup_track.recv_group()).await.is_err());
    await_with_timeout("the retraction", cup_broadcast.closed()).await;
    expect_group(&mut viewer.subscribe_track("league", "video").await.unwrap(), 0, "key").await;

    write_token("/");

    gateway.wait_for_payload("cup", "video", "key").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reports_a_refused_renewal_and_admits_encoders_with_the_previous_token() {
    let issuer = Issuer::generate();
    let directory = ConfigDirectory::create_with_tls("r0", &issuer, "");
    let (relay, [ca, token_file]) = (directory.start_relay("r0"), directory.get_client_flags());
    let gateway = Gateway::start(&relay, &[&ca, &token_file]);
    let get_expiry = || -> u64 {
        let (metrics, name) =
            (gateway.request_admin("/metrics").unwrap(), "trackmesh_gateway_token_expiry_timestamp_seconds ");
        metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap().parse().unwrap()
    };
    let first_expiry = get_expiry();
    let write_token = |issuer: &Issuer| {
        let token = issuer.signer.issue_token(&Permissions::all_tracks(), TOKEN_LIFETIME).unwrap();
        std::fs::write(directory.get_path("current/client.token"), token).unwrap();
    };

    write_token(&Issuer::generate());

    gateway.wait_for_metric("reload_failed", 1);
    assert_eq!(get_expiry(), first_expiry);
    let encoder = gateway.connect_client();
    let _camera = encoder.publish_camera("camera");
    wait_until("the encoder's tracks", || !relay.list_tracks().is_empty());
    write_token(&issuer);
    gateway.wait_for_metric("reload_failed", 0);
    assert!(get_expiry() < first_expiry);
}

#[test]
fn offers_a_refused_token_again_at_a_reload() {
    let [issuer, next_issuer] = [(); 2].map(|()| Issuer::generate());
    let directory = ConfigDirectory::create_with_tls("r0", &issuer, "");
    let (relay, [ca, token_file]) = (directory.start_relay("r0"), directory.get_client_flags());
    let gateway = Gateway::start(&relay, &[&ca, &token_file]);
    let token = issue_token(&next_issuer, &["/"], &["/"], TOKEN_LIFETIME);
    std::fs::write(directory.get_path("current/client.token"), &token).unwrap();
    gateway.wait_for_metric("reload_failed", 1);
    let keys = [&issuer, &next_issuer].map(|issuer| issuer.signer.public_key.as_str());
    std::fs::write(directory.get_path("current/token.pub"), keys.concat()).unwrap();
    crate::harness::reload_relay(&relay, "configuration reloaded");

    gateway.process.send_signal(Signal::SIGHUP);

    gateway.wait_for_metric("reload_failed", 0);
    let expiry = trackmesh_auth::parse_unverified_expiry(&token).unwrap().as_secs();
    gateway.wait_for_metric("gateway_token_expiry_timestamp_seconds", expiry);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn serves_no_cached_group_of_a_denied_track() {
    for is_denied_at_relay in [true, false] {
        let directory = ConfigDirectory::create("");
        let [relay_list, gateway_list] =
            ["relay-deny.toml", "gateway-deny.toml"].map(|name| directory.get_path(name));
        [&relay_list, &gateway_list].iter().for_each(|path| std::fs::write(path, "").unwrap());
        let relay = Relay::start_with_flags("r0", &[], &["--deny-list", &relay_list]);
        let ingest = Gateway::start(&relay, &[]);
        let egress = Gateway::start(&relay, &["--deny-list", &gateway_list]);
        let (encoder, viewer) = (ingest.connect_client(), egress.connect_client());
        let [live_camera, finished_camera] = ["live", "finished"].map(|name| encoder.publish_camera(name));
        let mut tracks = Vec::new();
        for (name, camera) in [("live", &live_camera), ("finished", &finished_camera)] {
            camera.start_group(0, "key").finish().unwrap();
            expect_group(tracks.push_mut(viewer.subscribe_track(name, VIDEO_TRACK).await.unwrap()), 0, "key")
                .await;
        }
        finished_camera.video.finish().unwrap();
        assert!(await_with_timeout("the end", tracks[1].recv_group()).await.unwrap().is_none());
        let finished_broadcast = viewer.viewed.routed_broadcast("finished").await.unwrap();

        let (list, process) =
            if is_denied_at_relay { (relay_list, &relay.process) } else { (gateway_list, &egress.process) };
        std::fs::write(list, r#"prefixes = ["/live/video%2Fhd", "/finished/video%2Fhd"]"#).unwrap();
        process.send_signal(Signal::SIGHUP);

        let error = await_with_timeout("the abort", tracks[0].recv_group()).await.err().unwrap();
        // That answer would follow a wait for the listing, during which new viewers get the cached groups.
        assert!(!format!("{error:?}").contains("NotFound"), "{error:?}");
        await_with_timeout("the retraction", finished_broadcast.closed()).await;
        let new_viewer = egress.connect_client();
        for name in ["live", "finished"] {
            assert!(new_viewer.subscribe_track(name, VIDEO_TRACK).await.is_err(), "{name}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reconnects_after_a_limit_with_the_token_that_the_relay_accepts() {
    let issuer = Issuer::generate();
    let directory = ConfigDirectory::create_with_tls("r0", &issuer, "limits.max_client_edit_rate = 1");
    let (relay, [ca, token_file]) = (directory.start_relay("r0"), directory.get_client_flags());
    let mut publisher = JsonPublisher::spawn(&[&relay], &[&ca, &token_file]);
    let token_path = directory.get_path("gateway.token");
    let write_token = |issuer: &Issuer| {
        std::fs::write(&token_path, issue_token(issuer, &[], &["/"], TOKEN_LIFETIME)).unwrap()
    };
    write_token(&issuer);
    let gateway = Gateway::start(&relay, &[&ca, "--token-file", &token_path]);
    write_token(&Issuer::generate());
    gateway.wait_for_metric("reload_failed", 1);
    let (viewer, mut tracks) = (gateway.connect_client(), Vec::new());

    while !gateway.process.get_stderr().contains("exceeded a limit") {
        let name = format!("cam-{}", tracks.len());
        publisher.write_frame(&format!("/{name}/video"), true, b"key");
        expect_group(tracks.push_mut(viewer.subscribe_track(&name, "video").await.unwrap()), 0, "key").await;
    }

    gateway.wait_for_metric("reload_failed", 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn broadcast_that_returns_from_a_denial_waits_for_its_other_tracks() {
    let directory = ConfigDirectory::create("");
    let deny_list = directory.get_path("deny.toml");
    std::fs::write(&deny_list, "").unwrap();
    let relay = Relay::start_with_flags("r0", &[], &["--deny-list", &deny_list]);
    let gateway = Gateway::start(&relay, &[]);
    let (viewer, mut publisher) = (gateway.connect_client(), JsonPublisher::spawn(&[&relay], &[]));
    publisher.write_frame("/cam/audio", true, b"key");
    let mut track = viewer.subscribe_track("cam", "audio").await.unwrap();
    expect_group(&mut track, 0, "key").await;
    let broadcast = viewer.viewed.routed_broadcast("cam").await.unwrap();
    std::fs::write(&deny_list, r#"prefixes = ["/cam/audio"]"#).unwrap();
    relay.process.send_signal(Signal::SIGHUP);
    await_with_timeout("the retraction", broadcast.closed()).await;

    publisher.write_frame("/cam/video", true, b"key");

    // That answer follows the wait for the listing, which a lift would have ended.
    let error = viewer.subscribe_track("cam", "audio").await.err().unwrap();
    assert!(format!("{error:?}").contains("NotFound"), "{error:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn bounds_a_replay_by_the_grant_and_the_deny_list() {
    let secured = SecuredGateway::start();
    let encoder =
        secured.connect_client("https", "/", &issue_token(&secured.issuer, &["/"], &[], TOKEN_LIFETIME));
    let cameras = ["league/match-17/cam", "league/match-1/cam"].map(|name| encoder.publish_camera(name));
    let _open_groups = cameras.each_ref().map(|camera| camera.start_group(0, "key"));
    let token = issue_token(&secured.issuer, &[], &["/league/match-1"], TOKEN_LIFETIME);
    // A moq-transport viewer has an announcement of its whole root, so it sends a request for any name.
    let mut config = super::clients::build_config("moq-transport-22");
    config.tls.root.push(secured.directory.get_path("current/ca.pem").into());
    config.tls.host_name = Some(trackmesh_transport::RELAY_SERVER_NAME.into());
    let viewer =
        secured.gateway.connect_with_config("https", &format!("/league?rewind=500ms&jwt={token}"), config);
    let operator = secured.connect_client(
        "https",
        "/league",
        &issue_token(&secured.issuer, &[], &["/"], TOKEN_LIFETIME),
    );
    for name in ["match-17/cam", "match-1/cam"] {
        operator.subscribe_track(name, VIDEO_TRACK).await.unwrap();
    }

    let mut track = viewer.subscribe_track("match-1/cam", VIDEO_TRACK).await.unwrap();
    expect_group(&mut track, 0, "key").await;
    let read_other_match =
        async { viewer.subscribe_track("match-17/cam", VIDEO_TRACK).await?.recv_group().await };
    assert!(await_with_timeout("the refusal", read_other_match).await.is_err());

    secured.load_deny_list(r#"prefixes = ["/league/match-1"]"#);
    assert!(await_with_timeout("the denial", track.recv_group()).await.is_err());
}

fn issue_limited_token(secured: &SecuredGateway, max_sessions: u32) -> String {
    secured.issue_labelled_token(TokenLabels {
        max_sessions: max_sessions.try_into().ok(),
        ..TokenLabels::default()
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn refuses_a_session_beyond_max_sessions_unless_another_is_dead() {
    let mut secured = SecuredGateway::start();
    let token = issue_limited_token(&secured, 2);
    let live = secured.connect_client("https", "/", &token);
    let proxy = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let address = std::mem::replace(&mut secured.gateway.address, proxy.local_addr().unwrap().to_string());
    let _dead = secured.connect_client("https", "/", &token);
    let gateway_address = address.parse().unwrap();
    secured.gateway.address = address;
    let forwarding = tokio::spawn(async move {
        let (mut buffer, mut client_address) = (vec![0; 1 << 16], gateway_address);
        loop {
            let (length, sender) = proxy.recv_from(&mut buffer).await.unwrap();
            let receiver = if sender == gateway_address { client_address } else { gateway_address };
            client_address = if sender == gateway_address { client_address } else { sender };
            proxy.send_to(&buffer[..length], receiver).await.unwrap();
        }
    });
    secured.gateway.wait_for_metric("gateway_sessions", 2);

    secured.connect_client("https", "/", &token).assert_closed("App(13)").await;

    forwarding.abort();
    drop(forwarding.await);
    let returning = secured.connect_client("https", "/", &token);
    let encoder = secured.connect_client("https", "/", &issue_limited_token(&secured, 1));
    let _camera = encoder.publish_camera("cam");
    for viewer in [&live, &returning] {
        viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    }
    secured.gateway.wait_for_metric(r#"gateway_refusals_total{reason="token_in_use"}"#, 2);
    secured.gateway.wait_for_metric("gateway_sessions", 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn replaces_a_websocket_encoder_although_the_relay_still_has_its_session() {
    let secured = SecuredGateway::start();
    let token = issue_limited_token(&secured, 1);
    let viewer = secured.connect_client("https", "/", &issue_limited_token(&secured, 1));
    let first = secured.connect_client("wss", "/", &token);
    let first_camera = first.publish_camera("cam-1");
    viewer.subscribe_track("cam-1", VIDEO_TRACK).await.unwrap();
    let _group = first_camera.start_group(0, "first");

    let second = secured.connect_client("wss", "/", &token);
    let camera = second.publish_camera("cam-2");

    let mut track = viewer.subscribe_track("cam-2", VIDEO_TRACK).await.unwrap();
    let _group = camera.start_group(0, "second");
    expect_group(&mut track, 0, "second").await;
    secured.gateway.wait_for_metric(r#"gateway_refusals_total{reason="token_in_use"}"#, 1);
    await_with_timeout("the close", first.connection.closed()).await.unwrap_err();
}
