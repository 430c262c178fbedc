//! `/metrics`, `/healthz` and `/readyz`. Each is answered by the node's own loop, so a stuck node fails all three.

use std::convert::Infallible;
use std::time::Duration;

use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use swarmpost_map::NodeRole;
use swarmpost_wire::report::{CopyHealth, RoleReport, ShardReport};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::driver::Urgent;
use crate::metrics::{self, Page};

const CONNECTIONS_MAX: usize = 16;
const CONNECTION_LIFE: Duration = Duration::from_secs(5);
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// A request for the node's report.
pub type Question = oneshot::Sender<RoleReport>;

pub async fn serve(listener: TcpListener, role: NodeRole, questions: mpsc::UnboundedSender<Urgent>) {
    let mut connections = JoinSet::new();
    loop {
        if connections.len() == CONNECTIONS_MAX {
            connections.join_next().await;
        }
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let questions = questions.clone();
        let pages = service_fn(move |request| {
            let (path, questions) = (request.uri().path().to_owned(), questions.clone());
            async move {
                let (question, report) = oneshot::channel();
                questions.send(Urgent::Question(question)).ok();
                Ok::<_, Infallible>(page(&path, role, report.await.ok()))
            }
        });
        let connection =
            http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), pages);
        connections.spawn(timeout(CONNECTION_LIFE, connection));
    }
}

fn page(path: &str, role: NodeRole, report: Option<RoleReport>) -> Response<String> {
    let (status, body) = match (path, report) {
        (_, None) => (StatusCode::SERVICE_UNAVAILABLE, "stopping\n".into()),
        ("/healthz", _) => (StatusCode::OK, "ok\n".into()),
        ("/readyz", Some(RoleReport { ready: true, .. })) => (StatusCode::OK, "ready\n".into()),
        ("/readyz", _) => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n".into()),
        ("/metrics", Some(report)) => (StatusCode::OK, metrics(role, &report)),
        _ => (StatusCode::NOT_FOUND, "try /metrics, /healthz or /readyz\n".into()),
    };
    Response::builder()
        .status(status)
        .header(
            CONTENT_TYPE,
            if path == "/metrics" { metrics::CONTENT_TYPE } else { "text/plain; charset=utf-8" },
        )
        .body(body)
        .expect("the header is valid")
}

/// The only labels are the role and the release.
fn metrics(role: NodeRole, report: &RoleReport) -> String {
    let count =
        |test: fn(&ShardReport) -> bool| report.shards.iter().filter(|shard| test(shard)).count() as u64;
    let copies = [
        ("copies", count(|_| true)),
        ("copies_leading", count(|shard| shard.leads_in_term.is_some())),
        ("copies_catching_up", count(|shard| shard.health == CopyHealth::CatchingUp)),
        ("copies_waiting", count(|shard| matches!(shard.health, CopyHealth::Waiting(_)))),
        ("copies_bytes", report.shards.iter().map(|shard| shard.bytes).sum()),
    ];
    let values = [("ready", report.ready.into())]
        .into_iter()
        .chain(copies.into_iter().filter(|_| role == NodeRole::Storage))
        .chain(report.metrics.iter().map(|(name, value)| (name.as_str(), *value)));
    let (mut page, role) = (Page::default(), ("role", role.to_string()));
    page.add("info", [(vec![role.clone(), ("release", env!("CARGO_PKG_VERSION").to_owned())], 1)]);
    values.for_each(|(name, value)| page.add(name, [(vec![role.clone()], value)]));
    page.into_text()
}
