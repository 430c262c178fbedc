//! `network log`.

use jiff::Timestamp;
use serde_json::json;
use swarmpost_directory::admin::{Change, ChangeLog, Request, Response};

use super::{session::Session, words};
use crate::{exit::Exit, output::Output};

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
        let at = format!("{:.0}", Timestamp::from_second((at.0 / 1000) as i64).unwrap_or(Timestamp::MAX));
        output.result(
            "change",
            &json!({ "at": at, "version": version, "what": what }),
            format!("{at}  {what}"),
        )
    })
}
