//! Which tokens a verifier accepts.

use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use jsonwebtoken::get_current_timestamp;
use rcgen::{KeyPair, SigningKey};
use serde_json::{Value, json};
use trackmesh_auth::{CertificateAuthority, Pem, Permissions, TokenSigner, TokenVerifier};
use trackmesh_engine::CloseCode::{TokenExpired, Unauthenticated};
use trackmesh_engine::{Authorizer, PrefixSet};

const LIFETIME: Duration = Duration::from_secs(3600);

fn generate_keys() -> (TokenSigner, TokenVerifier) {
    let signer = TokenSigner::generate().unwrap();
    let verifier = TokenVerifier::new(std::slice::from_ref(&signer.public_key)).unwrap();
    (signer, verifier)
}

/// Builds a JWT without the JWT library, as another issuer would.
fn sign_claims(signer: &TokenSigner, algorithm: &str, claims: &Value) -> String {
    sign_parts(signer, &json!({"alg": algorithm}), claims)
}

fn sign_parts(signer: &TokenSigner, header: &Value, claims: &Value) -> String {
    let parts = [header, claims].map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string()));
    let message = parts.join(".");
    let signature = KeyPair::from_pem(signer.private_key.as_str()).unwrap().sign(message.as_bytes()).unwrap();
    format!("{message}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature))
}

/// Permissions parse paths as routing does.
#[test]
fn grants_the_normalised_prefixes_of_another_issuer() {
    let (signer, verifier) = generate_keys();
    let prefixes = ["league/", "/league/match-1", "/cafe\u{301}"];
    let claims = json!({"exp": get_current_timestamp() + 3600, "sub": "viewer-7", "subscribe": prefixes});

    let grant = verifier.authorize(&sign_claims(&signer, "EdDSA", &claims)).unwrap();

    assert_eq!(
        grant.subscribe,
        PrefixSet::from_iter(["/caf\u{e9}", "/league"].map(|text| text.parse().unwrap()))
    );
    assert!(grant.publish.is_empty());
    assert!((LIFETIME / 2..=LIFETIME).contains(&grant.lifetime.unwrap()));
}

#[test]
fn accepts_the_claim_forms_of_other_issuers() {
    let (signer, verifier) = generate_keys();
    let verifier = verifier.with_audiences(vec!["media".into()]);
    let (now, later) = (get_current_timestamp(), get_current_timestamp() + 3600);
    let verify_claims =
        |claims: &Value| verifier.verify_token(&(sign_claims(&signer, "EdDSA", claims) + "\r\n"));

    for claims in [
        json!({"exp": later, "nbf": now + 3, "iat": now + 3, "aud": "media"}),
        json!({"exp": later as f64 + 0.5, "aud": "media"}),
        json!({"exp": later, "publish": null, "admin": null, "aud": "media", "nbf": null}),
        json!({"exp": later, "aud": "media"}),
        json!({"exp": later, "aud": ["billing", "media"]}),
    ] {
        assert_eq!(
            verify_claims(&claims).map(|token| token.permissions),
            Ok(Permissions::default()),
            "{claims}"
        );
    }
    assert_eq!(
        verify_claims(&json!({"exp": later, "sub": 17, "aud": "media"})).unwrap().identity.subject.unwrap(),
        "17"
    );
    assert!(verify_claims(&json!({"exp": later, "aud": "billing"})).unwrap_err().detail.contains("`aud`"));
}

#[test]
fn requires_the_audience_claim_only_if_an_audience_is_set() {
    let (signer, verifier) = generate_keys();
    let (strict_verifier, later) =
        (verifier.clone().with_audiences(vec!["media".into()]), get_current_timestamp() + 3600);

    for claims in [json!({"exp": later}), json!({"exp": later, "aud": null})] {
        let token = sign_claims(&signer, "EdDSA", &claims);
        verifier.verify_token(&token).unwrap();
        assert!(strict_verifier.verify_token(&token).unwrap_err().detail.contains("no `aud`"));
    }
}

/// Node.js made these files. The JWKS also has keys for encryption and for unsupported curves.
#[test]
fn accepts_each_algorithm_with_keys_from_a_jwks_or_pem_file() {
    let [jwks_verifier, pem_verifier] =
        [include_str!("other_issuer/jwks.json"), include_str!("other_issuer/keys.pub")]
            .map(|text| TokenVerifier::new(&[Pem::new("keys", text)]).unwrap());

    let subjects = include_str!("other_issuer/tokens.txt").lines().map(|token| {
        let identity = jwks_verifier.verify_token(token).unwrap().identity;
        assert_eq!(pem_verifier.verify_token(token).unwrap().identity, identity);
        let altered_token = token.replacen(".eyJ", ".eyK", 1);
        assert!(jwks_verifier.verify_token(&altered_token).unwrap_err().detail.contains("signature"));
        identity.subject.unwrap()
    });

    assert_eq!(Vec::from_iter(subjects), ["RS256", "ES256", "EdDSA"]);
}

#[test]
fn refuses_a_jwks_without_a_safe_signature_key() {
    for (text, expected_text) in [
        (r#"{"keys": [{"kty": "oct", "k": "c2VjcmV0"}]}"#, "no signature key"),
        (r#"{"keys": [{"kty": "RSA", "n": "AQAB", "e": "AQAB"}]}"#, "2048"),
        (r#"{"keys": ["#, "not valid JSON"),
    ] {
        let error = TokenVerifier::new(&[Pem::new("jwks.json", text)]).unwrap_err().to_string();
        assert!(error.starts_with("jwks.json") && error.contains(expected_text), "{error}");
    }
}

/// Returns whether the other issuer's RSA key is usable after `change`.
fn is_rsa_key_usable(change: impl FnOnce(&mut Value)) -> bool {
    let jwks: Value = serde_json::from_str(include_str!("other_issuer/jwks.json")).unwrap();
    let mut key = jwks["keys"].as_array().unwrap().iter().find(|key| key["kty"] == "RSA").unwrap().clone();
    (key["use"], key["alg"]) = (json!("sig"), json!("RS256"));
    change(&mut key);
    TokenVerifier::new(&[Pem::new("jwk.json", &key.to_string())]).is_ok()
}

#[test]
fn ignores_a_key_id_of_any_type() {
    let (signer, verifier) = generate_keys();
    let claims = json!({"exp": get_current_timestamp() + 3600});
    for key_id in [json!("7"), json!(7), json!(null), json!([7])] {
        let token = sign_parts(&signer, &json!({"alg": "EdDSA", "kid": key_id}), &claims);
        verifier.verify_token(&token).unwrap();
        assert!(is_rsa_key_usable(|key| key["kid"] = key_id));
    }
}

#[test]
fn skips_a_key_whose_operations_exclude_verification() {
    assert!(is_rsa_key_usable(|key| key["key_ops"] = json!(["sign", "verify"])));
    assert!(!is_rsa_key_usable(|key| key["key_ops"] = json!(["encrypt"])));
}

#[test]
fn counts_the_exact_bits_of_an_rsa_key() {
    for (first_byte, is_usable) in [(0x80, true), (0x7f, false), (0x01, false)] {
        let modulus = BASE64_URL_SAFE_NO_PAD.encode([&[first_byte][..], &[0xff; 255]].concat());
        assert_eq!(is_rsa_key_usable(|key| key["n"] = modulus.into()), is_usable, "{first_byte:#x}");
    }
}

#[test]
fn accepts_each_listed_key_and_no_other() {
    let signers = [(); 3].map(|()| TokenSigner::generate().unwrap());
    let bundle =
        Pem::new("keys.pub", &[signers[0].public_key.as_str(), signers[1].public_key.as_str()].concat());
    let verifier = TokenVerifier::new(&[bundle]).unwrap();
    let permissions = Permissions { is_admin: true, ..Permissions::all_tracks() };

    let results = signers.map(|signer| {
        let result = verifier.verify_token(&signer.issue_token(&permissions, LIFETIME).unwrap());
        result.map(|token| token.permissions).map_err(|reason| reason.code)
    });

    assert_eq!(results, [Ok(permissions.clone()), Ok(permissions), Err(Unauthenticated)]);
}

#[test]
fn accepts_a_key_appended_to_a_file_with_no_final_newline() {
    let signers = [(); 2].map(|()| TokenSigner::generate().unwrap());
    let text = signers.each_ref().map(|signer| signer.public_key.as_str().trim_end()).concat();
    let verifier = TokenVerifier::new(&[Pem::new("keys.pub", &text)]).unwrap();

    for signer in signers {
        let token = signer.issue_token(&Permissions::all_tracks(), LIFETIME).unwrap();
        assert_eq!(verifier.verify_token(&token).unwrap().permissions, Permissions::all_tracks());
    }
}

#[test]
fn refuses_invalid_tokens_without_quoting_them() {
    let (signer, verifier) = generate_keys();
    let now = get_current_timestamp();
    let later = now + 3600;
    let sign_token = |claims| sign_claims(&signer, "EdDSA", &claims);
    let [narrow, wide] = ["/cup", "/"].map(|prefix| sign_token(json!({"exp": later, "subscribe": [prefix]})));
    let altered = format!("{}.{}", wide.rsplit_once('.').unwrap().0, narrow.rsplit_once('.').unwrap().1);
    let cases = [
        (sign_token(json!({"exp": now})), TokenExpired, "expired"),
        (sign_token(json!({"subscribe": ["/"]})), Unauthenticated, "`exp`"),
        (sign_token(json!({"exp": later.to_string()})), Unauthenticated, "`exp`"),
        (sign_token(json!({"exp": later * 1000})), Unauthenticated, "`exp` is too large"),
        (sign_token(json!({"exp": -1})), TokenExpired, "`exp`"),
        (sign_token(json!({"exp": later, "publish": "/cup"})), Unauthenticated, "`publish`"),
        (sign_token(json!({"exp": later, "admin": "true"})), Unauthenticated, "`admin`"),
        (sign_token(json!({"exp": later, "sub": ["viewer-7"]})), Unauthenticated, "`sub`"),
        (sign_token(json!({"exp": later, "aud": []})), Unauthenticated, "`aud`"),
        (sign_claims(&signer, "ES256", &json!({"exp": later})), Unauthenticated, "signature"),
        (sign_token(json!({"exp": later, "nbf": later})), Unauthenticated, "`nbf`"),
        (sign_token(json!({"exp": later, "aud": "billing"})), Unauthenticated, "`aud`"),
        (sign_token(json!({"exp": later, "publish": [""]})), Unauthenticated, "path is empty"),
        (sign_token(json!({"exp": later, "subscribe": ["/a/.."]})), Unauthenticated, "`..` segment"),
        (sign_claims(&signer, "HS256", &json!({"exp": later})), Unauthenticated, "`alg`"),
        (sign_claims(&signer, "none", &json!({"exp": later})), Unauthenticated, "not a JWT"),
        (sign_token(json!({"exp": later, "max_source_priority": 256})), Unauthenticated, "0 to 255"),
        (sign_token(json!({"exp": later, "max_source_priority": "50"})), Unauthenticated, "0 to 255"),
        (altered, Unauthenticated, "signature"),
        (String::new(), Unauthenticated, "requires a token"),
    ];

    for (token, expected_code, expected_text) in cases {
        let reason = verifier.authorize(&token).unwrap_err();
        assert_eq!(reason.code, expected_code, "{reason}");
        assert!(reason.detail.contains(expected_text) && !reason.detail.contains("eyJ"), "{reason}");
    }
}

#[test]
fn refuses_keys_of_the_wrong_kind() {
    let (signer, _) = generate_keys();
    assert!(!format!("{signer:?}").contains(signer.private_key.as_str().lines().nth(1).unwrap()));
    let certificate_key = CertificateAuthority::generate(LIFETIME).unwrap().pem.private_key;

    assert!(TokenVerifier::new(&[signer.private_key]).unwrap_err().to_string().contains("`PUBLIC KEY`"));
    assert!(TokenSigner::from_pem(certificate_key).unwrap_err().to_string().contains("not an Ed25519 key"));
}

#[test]
fn refuses_to_issue_a_token_beyond_the_limits() {
    let (signer, _) = generate_keys();
    let subscribe = (0..1_000).map(|index| format!("/league/match-{index}").parse().unwrap()).collect();
    let issue_token =
        |permissions, lifetime| signer.issue_token(&permissions, lifetime).unwrap_err().to_string();

    assert!(issue_token(Permissions { subscribe, ..Permissions::default() }, LIFETIME).contains("16384"));
    assert!(issue_token(Permissions::default(), Duration::MAX).contains("100 years"));
}

#[test]
fn counts_sessions_by_token_id_or_else_by_the_claims() {
    let (signer, verifier) = generate_keys();
    let read_limit = |mut claims: Value| {
        claims["exp"] = json!(9_000_000_000_u64);
        verifier.authorize(&sign_claims(&signer, "EdDSA", &claims)).map(|grant| grant.identity.session_limit)
    };
    let keys =
        [("a", Some("t")), ("b", Some("t")), ("a", None), ("a", None), ("b", None)].map(|(subject, id)| {
            read_limit(json!({"sub": subject, "jti": id, "max_sessions": 2})).unwrap().unwrap().token_key
        });
    assert_eq!(Vec::from_iter(keys.windows(2).map(|pair| pair[0] == pair[1])), [true, false, true, false]);
    assert_eq!(read_limit(json!({"max_sessions": null})), Ok(None));
    for value in [json!(0), json!(-1), json!(1.5), json!("2")] {
        assert!(
            read_limit(json!({"max_sessions": value}))
                .unwrap_err()
                .detail
                .contains("`max_sessions` is not an integer")
        );
    }
}
