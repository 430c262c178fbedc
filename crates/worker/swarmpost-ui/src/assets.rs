//! The page's files. Those in `page/app` are the web app's alone.

use axum::{Router, http::header, routing::get};

const FILES: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/files.rs"));

/// Each with its path, its name and its contents.
fn files() -> impl Iterator<Item = (String, &'static str, &'static str)> {
    let in_folder = |folder, files: &'static [(&'static str, &'static str)]| {
        let path = move |name: &str| format!("{folder}{}", name.trim_end_matches("index.html"));
        files.iter().map(move |&(name, contents)| (path(name), name, contents))
    };
    in_folder("/", FILES).chain(in_folder("/languages/", swarmpost_languages::CATALOGUES))
}

/// Whether a path is one of them. They are the same for every worker.
pub(crate) fn is_asset(path: &str) -> bool {
    files().any(|(its, ..)| its == path)
}

pub(crate) fn routes() -> Router {
    files().fold(Router::new(), |router, (path, name, contents)| {
        let kind = match name.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("json") => "application/json",
            Some("svg") => "image/svg+xml",
            _ => "text/javascript; charset=utf-8",
        };
        router.route(&path, get(move || async move { ([(header::CONTENT_TYPE, kind)], contents) }))
    })
}
