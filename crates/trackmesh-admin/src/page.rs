//! Web pages whose files are compiled into the binary.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// A URL path and its content.
pub type Asset = (&'static str, &'static str);

/// The files that the relay's page and the demo's page share.
const SHARED_ASSETS: &[Asset] = &[
    ("/shared/chart.js", include_str!("../web/shared/chart.js")),
    ("/shared/dom.js", include_str!("../web/shared/dom.js")),
    ("/shared/format.js", include_str!("../web/shared/format.js")),
    ("/shared/http.js", include_str!("../web/shared/http.js")),
    ("/shared/icon.svg", include_str!("../web/shared/icon.svg")),
    ("/shared/style.css", include_str!("../web/shared/style.css")),
    ("/shared/track-browser.js", include_str!("../web/shared/track-browser.js")),
];

pub(crate) const RELAY_ASSETS: &[Asset] = &[
    ("/", include_str!("../web/index.html")),
    ("/cells.js", include_str!("../web/cells.js")),
    ("/links.js", include_str!("../web/links.js")),
    ("/overview.js", include_str!("../web/overview.js")),
    ("/relay.css", include_str!("../web/relay.css")),
    ("/relay.js", include_str!("../web/relay.js")),
    ("/sessions.js", include_str!("../web/sessions.js")),
    ("/trace.js", include_str!("../web/trace.js")),
    ("/tracks.js", include_str!("../web/tracks.js")),
];

/// Returns routes for `assets` and for the files below `/shared`.
pub fn build_page_router<S: Clone + Send + Sync + 'static>(assets: &[Asset]) -> Router<S> {
    assets.iter().chain(SHARED_ASSETS).fold(Router::new(), |router, &(path, content)| {
        let content_type = match path.rsplit('.').next() {
            Some("css") => "text/css; charset=utf-8",
            Some("js") => "text/javascript; charset=utf-8",
            Some("svg") => "image/svg+xml",
            _ => "text/html; charset=utf-8",
        };
        router.route(path, get(([(header::CONTENT_TYPE, content_type)], content)))
    })
}
