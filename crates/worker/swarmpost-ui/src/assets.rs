//! The page's files.

use axum::{Router, http::header, routing::get};

const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 18] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../page/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/api.js", SCRIPT, include_str!("../page/api.js")),
    ("/composer.js", SCRIPT, include_str!("../page/composer.js")),
    ("/conversations.js", SCRIPT, include_str!("../page/conversations.js")),
    ("/dialogs.js", SCRIPT, include_str!("../page/dialogs.js")),
    ("/dom.js", SCRIPT, include_str!("../page/dom.js")),
    ("/focus.js", SCRIPT, include_str!("../page/focus.js")),
    ("/format.js", SCRIPT, include_str!("../page/format.js")),
    ("/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/message.js", SCRIPT, include_str!("../page/message.js")),
    ("/owed.js", SCRIPT, include_str!("../page/owed.js")),
    ("/secret.js", SCRIPT, include_str!("../page/secret.js")),
    ("/status.js", SCRIPT, include_str!("../page/status.js")),
    ("/stretch.js", SCRIPT, include_str!("../page/stretch.js")),
    ("/thread.js", SCRIPT, include_str!("../page/thread.js")),
    ("/unread.js", SCRIPT, include_str!("../page/unread.js")),
];

/// Whether a path is one of them. They are the same for every worker.
pub(crate) fn is_asset(path: &str) -> bool {
    FILES.iter().any(|(known, ..)| *known == path)
}

pub(crate) fn routes() -> Router {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, contents)| {
        router.route(path, get(move || async move { ([(header::CONTENT_TYPE, kind)], contents) }))
    })
}
