//! `doctor`: each thing that can keep mail from moving, with what to do about it.

use std::{fs, path::Path, time::Instant};

use serde_json::json;
use swarmpost_base::WallTime;
use swarmpost_client::Handle;
use swarmpost_client::requests as ask;
use swarmpost_wire::link::Obstacle;
use tokio::time::timeout;

use super::words::{count, time};
use super::{files, link::Patience, session::Session};
use crate::{exit::Exit, output::Output};

/// The start of 2025. A clock before this has been reset.
const EARLIEST: WallTime = WallTime(1_735_689_600_000);
/// Room for the largest message, in the store and written out.
const FREE_BYTES_MIN: u64 = 100_000_000;

enum Finding {
    Ok(String),
    /// Worth knowing, though mail moves.
    Note(String),
    Problem(String),
}

struct Report {
    output: Output,
    problems: u64,
}

impl Report {
    /// Returns whether later checks can build on this one.
    fn add(&mut self, check: &str, finding: Finding) -> anyhow::Result<bool> {
        let (verdict, detail) = match &finding {
            Finding::Ok(detail) => ("ok", detail),
            Finding::Note(detail) => ("note", detail),
            Finding::Problem(detail) => ("problem", detail),
        };
        let passed = !matches!(finding, Finding::Problem(_));
        self.problems += u64::from(!passed);
        let fields = json!({ "check": check, "verdict": verdict, "detail": detail });
        self.output.result("check", &fields, format!("{verdict:8}{check:12}{detail}")).map(|()| passed)
    }
}

pub async fn doctor(session: &Session, patience: Patience) -> anyhow::Result<()> {
    let (home, mut report) = (session.unlock()?, Report { output: session.output, problems: 0 });
    report.add("key", permissions(home.path())?)?;
    if let Some(warning) = files::left_readable(&home).filter(|_| session.is_locked()) {
        report.add("downloads", Finding::Note(warning))?;
    }
    report.add("disk", free_space(home.path())?)?;
    let store = match super::repair::check(session, &home) {
        Ok(()) => Finding::Ok("every record passes its check".into()),
        Err(error) => Finding::Problem(error.to_string()),
    };
    if report.add("store", store)? {
        let client = session.connect(&home)?;
        client.set_online(true);
        report.add("clock", clock(&client)?)?;
        if let Some(text) = super::warnings::describe_room(client.call(ask::GetRoom {})?) {
            report.add("quota", Finding::Problem(text))?;
        }
        if report.add("link", link(&client, patience).await)? {
            report.add("mailbox", mailbox(&client, patience).await)?;
        }
        for finding in interference(&client)? {
            report.add("network", finding)?;
        }
        report.add("outbox", outbox(&client)?)?;
        client.close().await;
    }
    match report.problems {
        0 => Ok(()),
        problems => Err(Exit::Unhealthy.because(format!("found {}", count(problems, "problem")))),
    }
}

fn permissions(folder: &Path) -> anyhow::Result<Finding> {
    for entry in fs::read_dir(folder)? {
        let (facts, path) = entry.and_then(|entry| Ok((entry.metadata()?, entry.path())))?;
        let is_ours = path.file_name().is_some_and(|name| {
            ["key", "mail.db"].iter().any(|ours| name.to_string_lossy().starts_with(ours))
        });
        let Some(is_open) = swarmpost_system::is_open_to_others(&facts) else {
            return Ok(Finding::Note("not checked; keep this folder inside your user's profile".into()));
        };
        if is_ours && is_open {
            return Ok(Finding::Problem(format!("others may read it; run: chmod go= {}", path.display())));
        }
    }
    Ok(Finding::Ok("only you can read your key and mail".into()))
}

fn free_space(folder: &Path) -> anyhow::Result<Finding> {
    let free = swarmpost_system::free_bytes(folder)?;
    let text = format!("{} free", indicatif::DecimalBytes(free));
    Ok(if free < FREE_BYTES_MIN {
        Finding::Problem(format!("only {text}; make room"))
    } else {
        Finding::Ok(text)
    })
}

fn clock(client: &Handle) -> anyhow::Result<Finding> {
    let ask::Status { now, progress, .. } = client.call(ask::GetStatus {})?;
    Ok(match now < progress.last_sync.unwrap_or_default().max(EARLIEST) {
        true => {
            Finding::Note(format!("it has gone back to {}; mail works, but shows wrong times", time(now)))
        }
        false => Finding::Ok(format!("{}; mail does not depend on it", time(now))),
    })
}

async fn link(client: &Handle, patience: Patience) -> Finding {
    let connected = timeout(patience.timeout, client.connected()).await;
    if let (Err(_), Ok(Some(seconds))) = (&connected, client.call(ask::GetWaitInLine {})) {
        return Finding::Problem(format!(
            "a guard answers, and you are {}",
            super::in_line::describe(seconds)
        ));
    }
    match connected {
        Err(_) => Finding::Problem(match client.obstacle().unwrap_or(Obstacle::Silence) {
            obstacle @ (Obstacle::Silence | Obstacle::HungUp) => {
                format!("{obstacle}; check the connection, or ask for a newer invite")
            }
            obstacle => obstacle.to_string(),
        }),
        Ok(Err(error)) => Finding::Problem(error.to_string()),
        Ok(Ok(link)) => {
            let text = format!(
                "guard {} answers in {} ms, with map {}",
                link.guard,
                link.rtt.as_millis(),
                link.map_version
            );
            match link.tcp {
                true if client.call(ask::IsTcpOnly {}).is_ok_and(|is_chosen| is_chosen) => {
                    Finding::Ok(format!("{text}, by TCP as you chose"))
                }
                true => Finding::Note(format!(
                    "{text}; UDP is blocked or hampered, or a proxy is in use, and TCP is slower on a lossy link"
                )),
                false => Finding::Ok(text),
            }
        }
    }
}

/// What this device's own transfers have met. A trial would cost more bytes than most checks are worth.
fn interference(client: &Handle) -> anyhow::Result<Vec<Finding>> {
    let Some((at, seen)) = client.call(ask::GetInterference {})? else { return Ok(Vec::new()) };
    let (kbit, size) = (|rate: u32| rate.div_ceil(125), |bytes: u64| format!("{} kB or more", bytes / 1000));
    let texts = [
        seen.udp_rate.map(|rate| {
            format!("it throttles UDP to about {} kbit/s, so large transfers turn to TCP", kbit(rate))
        }),
        seen.policed_rate.map(|rate| {
            format!("it is throttled or weak: it carries about {} kbit/s, and drops the rest", kbit(rate))
        }),
        seen.udp_flow_bytes.map(|bytes| {
            format!("it cuts each UDP flow after {}, so large transfers turn to TCP", size(bytes))
        }),
        seen.tcp_flow_bytes.map(|bytes| {
            format!("it cuts each TCP connection after {}, so mail goes in pieces", size(bytes))
        }),
    ];
    Ok(texts
        .into_iter()
        .flatten()
        .map(|text| Finding::Note(format!("{text}; seen by {}", time(at))))
        .collect())
}

/// Ends at the first page, so that a check does not cost a whole backlog.
async fn mailbox(client: &Handle, patience: Patience) -> Finding {
    let (started, pages) = (Instant::now(), || client.call(ask::CountOwnPages {}));
    let first_page = async {
        let before = pages()?;
        client.until(|| Ok((pages()? > before).then_some(()))).await
    };
    let answer = async {
        tokio::select! {
            fetched = client.fetch() => fetched,
            paged = first_page => paged,
        }
    };
    match timeout(patience.timeout, answer).await {
        Ok(Ok(())) => Finding::Ok(format!(
            "your swarm answers in {} ms, through three hops",
            started.elapsed().as_millis()
        )),
        Ok(Err(error)) => Finding::Problem(error.to_string()),
        Err(_) => {
            Finding::Problem("the link works, but your swarm does not answer; tell the operator".into())
        }
    }
}

fn outbox(client: &Handle) -> anyhow::Result<Finding> {
    let (summary, unqueued) = (client.call(ask::GetSummary {})?, client.call(ask::ListUnqueued {})?);
    let not_sent = unqueued.iter().filter(|one| one.problem.is_some()).count() as u64;
    Ok(match summary.refused + not_sent {
        0 => Finding::Ok(format!("{} waiting, and none refused", summary.outbox + unqueued.len() as u64)),
        refused => {
            Finding::Problem(format!("{} refused; `swarmpost outbox` says why", count(refused, "message")))
        }
    })
}
