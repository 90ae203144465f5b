//! The URL of a deny list. Its user information and query are credentials, which no message contains.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::Uri;
use hyper::header::HeaderValue;
use percent_encoding::percent_decode_str;

/// `Display` gives the scheme, host, port and path.
#[derive(Clone, Eq, PartialEq)]
pub(super) struct HttpsUrl {
    /// An IPv6 address has its brackets.
    pub host: String,
    pub port: u16,
    pub path_and_query: String,
    pub authorization: Option<HeaderValue>,
}

impl HttpsUrl {
    /// Returns the value of a `Host` header.
    pub fn format_authority(&self) -> String {
        if self.port == 443 { self.host.clone() } else { format!("{}:{}", self.host, self.port) }
    }

    fn get_path(&self) -> &str {
        self.path_and_query.split_once('?').map_or(&self.path_and_query, |(path, _)| path)
    }

    /// Returns the target of a redirect to `location`. Only the same host and port get this URL's password.
    pub fn resolve_location(&self, location: &str) -> Result<Self, &'static str> {
        let (authority, path) = (self.format_authority(), self.get_path());
        let text = match location.find([':', '/', '?']).map(|index| &location[index..]) {
            Some(suffix) if suffix.starts_with(':') => location.into(),
            _ if location.starts_with("//") => format!("https:{location}"),
            _ if location.starts_with('/') => format!("https://{authority}{location}"),
            _ if location.starts_with('?') => format!("https://{authority}{path}{location}"),
            _ => format!("https://{authority}{}/{location}", path.rsplit_once('/').unwrap_or_default().0),
        };
        let mut url: Self = text.parse()?;
        if url.format_authority() == authority {
            url.authorization = url.authorization.or_else(|| self.authorization.clone());
        }
        Ok(url)
    }
}

impl FromStr for HttpsUrl {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, &'static str> {
        const SYNTAX_ERROR: &str =
            "the URL is not https://[USER:PASSWORD@]HOST[:PORT]/PATH; percent-encode reserved characters";
        let uri: Uri = text.trim().parse().map_err(|_| SYNTAX_ERROR)?;
        if uri.scheme_str() != Some("https") {
            return Err("the URL's scheme must be `https`");
        }
        let authority =
            uri.authority().filter(|authority| !authority.host().is_empty()).ok_or(SYNTAX_ERROR)?;
        let (user_info, host_and_port) =
            authority.as_str().rsplit_once('@').unwrap_or(("", authority.as_str()));
        let port = if host_and_port == authority.host() { Some(443) } else { authority.port_u16() };
        let authorization = (!user_info.is_empty()).then(|| {
            let separator = (!user_info.contains(':')).then_some(b':');
            let credentials = Vec::from_iter(percent_decode_str(user_info).chain(separator));
            HeaderValue::try_from(format!("Basic {}", BASE64_STANDARD.encode(credentials)))
                .expect("base64 is a valid header value")
        });
        Ok(Self {
            host: authority.host().to_ascii_lowercase(),
            port: port.ok_or(SYNTAX_ERROR)?,
            path_and_query: uri.query().map_or(uri.path().into(), |query| format!("{}?{query}", uri.path())),
            authorization,
        })
    }
}

impl fmt::Display for HttpsUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "https://{}{}", self.format_authority(), self.get_path())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn displays_no_credential() {
        let url: HttpsUrl = "https://ops:p%40ss@[::1]:8443/a/deny.toml?signature=secret#x".parse().unwrap();
        assert_eq!(url.to_string(), "https://[::1]:8443/a/deny.toml");
        assert_eq!(url.path_and_query, "/a/deny.toml?signature=secret");
        assert_eq!(url.authorization.unwrap(), format!("Basic {}", BASE64_STANDARD.encode("ops:p@ss")));
        for text in ["https://ops:pa/ss@lists.test/deny", "https://lists.test:99999/", "https:///deny"] {
            assert!(text.parse::<HttpsUrl>().is_err(), "{text}");
        }
    }

    #[test]
    fn redirects_only_to_https_and_keeps_the_password_on_its_host() {
        let url: HttpsUrl = "https://ops:secret@lists.test/a/deny.toml".parse().unwrap();
        for (location, expected_url, has_password) in [
            ("v2.toml?time=1:2", "https://lists.test/a/v2.toml", true),
            ("/b", "https://lists.test/b", true),
            ("https://lists.test:8443/b", "https://lists.test:8443/b", false),
            ("//mirror.test/b", "https://mirror.test/b", false),
        ] {
            let target = url.resolve_location(location).unwrap();
            assert_eq!((&*target.to_string(), target.authorization.is_some()), (expected_url, has_password));
        }
        assert!(url.resolve_location("http://lists.test/b").is_err());
    }
}
