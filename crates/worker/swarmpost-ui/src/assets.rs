//! The page's files. Those in `page/app` are the web app's alone.

use axum::{Router, http::header, routing::get};

const FILES: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/files.rs"));

fn path_of(name: &str) -> String {
    format!("/{}", name.trim_end_matches("index.html"))
}

/// Whether a path is one of them. They are the same for every worker.
pub(crate) fn is_asset(path: &str) -> bool {
    FILES.iter().any(|(name, _)| path_of(name) == path)
}

pub(crate) fn routes() -> Router {
    FILES.iter().fold(Router::new(), |router, &(name, contents)| {
        let kind = match name.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("svg") => "image/svg+xml",
            _ => "text/javascript; charset=utf-8",
        };
        router.route(&path_of(name), get(move || async move { ([(header::CONTENT_TYPE, kind)], contents) }))
    })
}
