//! Keeps out other users of this machine, and other sites in the same browser.
//!
//! The secret is the first segment of every path. A cookie would not do: browsers send one to every port of 127.0.0.1.
//! The link's own secret ends up in the browser's history, so the page replaces it with one that is in no link. From then on
//! the link gives only the page's files.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use rand::RngExt;

use crate::assets::is_asset;

/// The page posts to this, followed by the secret that it has chosen.
const CLAIM: &str = "claim/";
const SECRET_BYTES: usize = 16;
const REFUSAL: &str = "This link is old, or another browser has used it. Run “swarmpost ui” again, and open the link that it prints.";

const HEADERS: [(&str, &str); 5] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; media-src blob:; connect-src 'self'; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
    ),
    ("cross-origin-resource-policy", "same-origin"),
    // Unlike `no-referrer`, this keeps the `Origin` header on the page's own posts.
    ("referrer-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    // The browser's cache would keep mail on disk, outside the store's encryption.
    ("cache-control", "no-store"),
];

pub(crate) struct Gate {
    host: String,
    in_link: String,
    claimed: OnceLock<String>,
}

impl Gate {
    pub(crate) fn new(address: SocketAddr) -> Self {
        let secret: [u8; SECRET_BYTES] = swarmpost_base::system_random().random();
        Self {
            host: address.to_string(),
            in_link: data_encoding::HEXLOWER.encode(&secret),
            claimed: OnceLock::new(),
        }
    }

    pub(crate) fn url(&self) -> String {
        format!("http://{}/{}/", self.host, self.in_link)
    }

    /// What follows the secret, if the request may pass.
    fn check(&self, request: &Request) -> Option<Uri> {
        let headers = request.headers();
        // Another name for this port means that some site has pointed its own DNS at it.
        let right_host = headers.get(header::HOST).is_some_and(|host| *host == *self.host);
        let right_origin =
            headers.get(header::ORIGIN).is_none_or(|origin| *origin == *format!("http://{}", self.host));
        let path = request.uri().path_and_query()?.as_str();
        let (secret, rest) = path.strip_prefix('/')?.split_once('/')?;
        let uri: Uri = format!("/{rest}").parse().ok().filter(|_| right_host && right_origin)?;
        let may_pass = match rest.strip_prefix(CLAIM) {
            Some(chosen) => {
                request.method() == Method::POST
                    && is_same(secret, &self.in_link)
                    && chosen.len() == 2 * SECRET_BYTES
                    && is_same(chosen, self.claimed.get_or_init(|| chosen.to_owned()))
            }
            None if is_asset(uri.path()) => is_same(secret, &self.in_link),
            None => is_same(secret, self.claimed.get().unwrap_or(&self.in_link)),
        };
        may_pass.then_some(uri)
    }
}

fn is_same(one: &str, other: &str) -> bool {
    verify_slices_are_equal(one.as_bytes(), other.as_bytes()).is_ok()
}

pub(crate) async fn admit(State(gate): State<Arc<Gate>>, mut request: Request, next: Next) -> Response {
    let mut response = match gate.check(&request) {
        Some(rest) if rest.path()[1..].starts_with(CLAIM) => StatusCode::NO_CONTENT.into_response(),
        Some(rest) => {
            *request.uri_mut() = rest;
            next.run(request).await
        }
        None => (StatusCode::FORBIDDEN, REFUSAL).into_response(),
    };
    for (name, value) in HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_secret_from_the_pages_own_host_and_origin_passes() {
        let gate = Gate { host: "127.0.0.1:7".into(), in_link: "abc".into(), claimed: OnceLock::new() };
        let check = |path: &str, host: &str, origin: Option<&str>| {
            let mut request = Request::builder().uri(path).header(header::HOST, host);
            if let Some(origin) = origin {
                request = request.header(header::ORIGIN, origin);
            }
            gate.check(&request.body(Default::default()).unwrap()).map(|uri| uri.to_string())
        };
        assert_eq!(check("/abc/api/state?after=1", "127.0.0.1:7", None).unwrap(), "/api/state?after=1");
        assert_eq!(check("/abc/", "127.0.0.1:7", Some("http://127.0.0.1:7")).unwrap(), "/");
        for path in ["/", "//", "/abd/", "/ab/", "/abcd/", "/api/state", "/api/state?/abc/"] {
            assert_eq!(check(path, "127.0.0.1:7", None), None, "{path}");
        }
        assert_eq!(check("/abc/", "rebound.example:7", None), None);
        for origin in ["http://127.0.0.1:8", "https://site.example", "null"] {
            assert_eq!(check("/abc/", "127.0.0.1:7", Some(origin)), None, "{origin}");
        }
    }

    #[test]
    fn a_link_that_has_been_claimed_gives_only_the_pages_files() {
        let gate = Gate { host: "127.0.0.1:7".into(), in_link: "abc".into(), claimed: OnceLock::new() };
        let passes = |method: &str, path: String| {
            let request = Request::builder().method(method).uri(path).header(header::HOST, "127.0.0.1:7");
            gate.check(&request.body(Default::default()).unwrap()).is_some()
        };
        let (first, second) = ("1".repeat(32), "2".repeat(32));
        assert!(!passes("POST", format!("/abd/claim/{second}")) && !passes("POST", "/abc/claim/".into()));
        // Each tab claims it again.
        assert!((0..2).all(|_| passes("POST", format!("/abc/claim/{first}"))));
        assert!(!passes("POST", format!("/abc/claim/{second}")));
        for path in ["api/state", "api/call", "api/files/1"] {
            assert!(passes("GET", format!("/{first}/{path}")));
            assert!(!passes("GET", format!("/abc/{path}")) && !passes("GET", format!("/{second}/{path}")));
        }
        assert!(passes("GET", "/abc/main.js".into()));
    }
}
