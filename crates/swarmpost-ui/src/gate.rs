//! Keeps out other users of this machine, and other sites in the same browser.
//!
//! The secret is the first segment of every path. A cookie would not do: browsers send one to every port of 127.0.0.1.

use std::{net::SocketAddr, sync::Arc};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use rand::RngExt;

const HEADERS: [(&str, &str); 5] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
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
    secret: String,
}

impl Gate {
    pub(crate) fn new(address: SocketAddr) -> Self {
        let secret: [u8; 16] = swarmpost_base::system_random().random();
        Self { host: address.to_string(), secret: data_encoding::HEXLOWER.encode(&secret) }
    }

    pub(crate) fn url(&self) -> String {
        format!("http://{}/{}/", self.host, self.secret)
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
        let right_secret = verify_slices_are_equal(secret.as_bytes(), self.secret.as_bytes()).is_ok();
        (right_host && right_origin && right_secret).then(|| format!("/{rest}").parse().ok())?
    }
}

pub(crate) async fn admit(State(gate): State<Arc<Gate>>, mut request: Request, next: Next) -> Response {
    let mut response = match gate.check(&request) {
        Some(rest) => {
            *request.uri_mut() = rest;
            next.run(request).await
        }
        None => (StatusCode::FORBIDDEN, "Open the link that \"swarmpost ui\" printed. It changes each time.")
            .into_response(),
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
        let gate = Gate { host: "127.0.0.1:7".into(), secret: "abc".into() };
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
}
