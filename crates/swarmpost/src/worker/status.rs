//! `status`, low-data mode, and warnings about mail that is gone or soon will be.

use std::time::Duration;

use indicatif::DecimalBytes;
use serde::Serialize;
use serde_json::json;
use swarmpost_client::{Client, Error, social::Progress};

use super::session::Session;
use super::words::{count, time};
use crate::output::Output;

/// A worker may be days from the next link, so the warning has to come early.
const EXPIRY_WARNING: Duration = Duration::from_hours(4 * 24);

pub fn status(session: &Session) -> anyhow::Result<()> {
    #[derive(Serialize)]
    struct Status {
        address: String,
        #[serde(flatten)]
        progress: Progress,
    }
    let client = session.offline()?;
    let (address, progress) = (client.read(|tx| tx.own_address_text())?, client.read(|tx| tx.progress())?);
    let Progress { queued, refused, unknown, failed, new, messages_left, expired, unreadable, .. } = progress;
    let if_any =
        |number: u64, what: &str| if number > 0 { format!(", {number} {what}") } else { String::new() };
    let (failed, unreadable) =
        (if_any(failed, "failed and not sent"), if_any(unreadable, "that were not mail"));
    let held = if_any(progress.held, "held for your answer");
    let others = if_any(progress.dropped, "dropped by another device")
        + &if_any(progress.unopened, "that need a newer Swarmpost");
    let mut text = format!(
        "Address    {address}\n\
         Outbox     {queued} queued, {refused} refused, {unknown} unknown{held}{failed}\n\
         Inbox      {new} not printed yet, {messages_left} still to fetch, {expired} expired before you fetched them{others}{unreadable}\n\
         Last sync  {}\n\
         Data used  {} sent, {} received\n\
         Low data   {}",
        progress.last_sync.map_or("never".to_owned(), time),
        DecimalBytes(progress.bytes_sent),
        DecimalBytes(progress.bytes_received),
        if progress.low_data { "on" } else { "off" },
    );
    if progress.owed > 0 {
        text += &format!(
            "\nGroups     {} of the queued are changes and invitations; `swarmpost outbox` lists them",
            progress.owed
        );
    }
    if let Some(at) = progress.files_expire_at {
        text += &format!(
            "\nFiles      {} in the swarm, the first until {}",
            count(progress.files_waiting, "file"),
            time(at)
        );
    }
    if progress.losses > 0 {
        text += "\nLoss       a swarm has given up some mail, which may have been for you";
    }
    session.output.result("status", &Status { address, progress }, text)?;
    warn(&client, session.output, &progress).map(drop)
}

pub fn low_data(session: &Session, on: bool) -> anyhow::Result<()> {
    session.offline()?.write(|tx| tx.set_low_data(on))?;
    let text = match on {
        true => "Low-data mode is on. Files over 8 kB stay in the swarm until you `swarmpost save` them.",
        false => "Low-data mode is off. Files that were waiting come when you next connect.",
    };
    session.output.result("low_data", &json!({ "on": on }), text)
}

/// Warns of mail that has been missed since `before`, and of files that soon will be. Returns the counts now.
pub fn warn(client: &Client, output: Output, before: &Progress) -> anyhow::Result<Progress> {
    let (progress, now) = client.read(|tx| Ok::<_, Error>((tx.progress()?, tx.wall())))?;
    let missed = [
        ("expired", progress.expired.saturating_sub(before.expired), "expired before you could fetch"),
        (
            "dropped",
            progress.dropped.saturating_sub(before.dropped),
            "dropped by another of your devices before this one fetched",
        ),
        (
            "unopened",
            progress.unopened.saturating_sub(before.unopened),
            "from a newer Swarmpost, to be opened when you upgrade",
        ),
    ];
    for (kind, number, what) in missed.into_iter().filter(|(_, number, _)| *number > 0) {
        output.notice(
            kind,
            &json!({ "count": number }),
            format!("warning: {} {what}", count(number, "message")),
        );
    }
    super::groups::tell_news(client, output)?;
    if progress.losses > before.losses {
        let text = "warning: a swarm that holds your mail has given some up after a failure. You get all that it still has; ask for anything that you were expecting";
        output.notice("loss", &json!({}), text);
    }
    if let Some(at) = progress.files_expire_at.filter(|at| *at - now < EXPIRY_WARNING) {
        let text = format!(
            "warning: files that you have not fetched start to expire at {}; `swarmpost history --waiting` lists them",
            time(at)
        );
        output.notice("expiring", &json!({ "files": progress.files_waiting, "first_at": at }), text);
    }
    Ok(progress)
}
