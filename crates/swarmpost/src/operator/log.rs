//! `network log`.

use std::time::{Duration, UNIX_EPOCH};

use serde_json::json;
use swarmpost_directory::admin::{Change, ChangeLog, Request, Response};

use super::{session::Session, words};
use crate::{exit::Exit, output::Output};

/// The last moment that has a date with four digits for the year.
const MILLISECONDS_MAX: u64 = 253_402_300_799_000;

pub async fn fetch(session: &mut Session) -> anyhow::Result<ChangeLog> {
    let answer =
        session.persist(Exit::Unreachable, async |operator| operator.ask(&Request::Log).await).await?;
    let Response::Log(log) = answer else { anyhow::bail!("the directory's answer makes no sense") };
    Ok(log)
}

pub async fn list(mut session: Session, output: Output) -> anyhow::Result<()> {
    let log = fetch(&mut session).await?;
    if log.forgotten > 0 {
        output.note(format!("{} no longer fit.", words::count(log.forgotten as usize, "earlier change")));
    }
    log.changes.iter().try_for_each(|Change { at, version, what }| {
        let at =
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(at.0.min(MILLISECONDS_MAX)))
                .to_string();
        output.result(
            "change",
            &json!({ "at": at, "version": version, "what": what }),
            format!("{at}  {what}"),
        )
    })
}
