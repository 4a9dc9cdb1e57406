//! The status page. Its files are public; its script reads the API with the user's access token.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;

const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";
/// The path, content type and contents of each file.
#[rustfmt::skip]
const FILES: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/assets/style.css", "text/css; charset=utf-8", include_str!("style.css")),
    ("/assets/icon.svg", "image/svg+xml", include_str!("icon.svg")),
    ("/assets/api.js", SCRIPT_TYPE, include_str!("api.js")),
    ("/assets/dom.js", SCRIPT_TYPE, include_str!("dom.js")),
    ("/assets/lookup.js", SCRIPT_TYPE, include_str!("lookup.js")),
    ("/assets/main.js", SCRIPT_TYPE, include_str!("main.js")),
    ("/assets/reference.js", SCRIPT_TYPE, include_str!("reference.js")),
    ("/assets/render.js", SCRIPT_TYPE, include_str!("render.js")),
    ("/assets/validators.js", SCRIPT_TYPE, include_str!("validators.js")),
];
const SECURITY_POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

pub(super) fn contains_path(path: &str) -> bool {
    FILES.iter().any(|file| file.0 == path)
}

pub(super) fn build_router() -> Router {
    FILES
        .into_iter()
        .fold(Router::new(), |router, (path, content_type, contents)| {
            let headers = [
                (CONTENT_TYPE, content_type),
                (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
                (X_CONTENT_TYPE_OPTIONS, "nosniff"),
                (CACHE_CONTROL, "no-cache"),
            ];
            router.route(path, get((headers, contents)))
        })
}
