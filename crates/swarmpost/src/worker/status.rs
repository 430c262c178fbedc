//! `status`, low-data mode, and warnings about mail that has expired or soon will.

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
    let (address, progress) = (client.address().to_string(), client.read(|tx| tx.progress())?);
    let Progress { queued, refused, unknown, failed, new, messages_left, expired, unreadable, .. } = progress;
    let if_any =
        |number: u64, what: &str| if number > 0 { format!(", {number} {what}") } else { String::new() };
    let (failed, unreadable) =
        (if_any(failed, "damaged and not sent"), if_any(unreadable, "that could not be opened"));
    let mut text = format!(
        "Address    {address}\n\
         Outbox     {queued} queued, {refused} refused, {unknown} unknown{failed}\n\
         Inbox      {new} not printed yet, {messages_left} still to fetch, {expired} expired before you fetched them{unreadable}\n\
         Last sync  {}\n\
         Data used  {} sent, {} received\n\
         Low data   {}",
        progress.last_sync.map_or("never".to_owned(), time),
        DecimalBytes(progress.bytes_sent),
        DecimalBytes(progress.bytes_received),
        if progress.low_data { "on" } else { "off" },
    );
    if let Some(at) = progress.files_expire_at {
        text += &format!(
            ": {} in the swarm, the first until {}",
            count(progress.files_waiting, "file"),
            time(at)
        );
    }
    session.output.result("status", &Status { address, progress }, text)?;
    warn(&client, session.output, expired).map(drop)
}

pub fn low_data(session: &Session, on: bool) -> anyhow::Result<()> {
    session.offline()?.write(|tx| tx.set_low_data(on))?;
    let text = match on {
        true => "Low-data mode is on. Files over 8 kB stay in the swarm until you `swarmpost save` them.",
        false => "Low-data mode is off. Files that were waiting come when you next connect.",
    };
    session.output.result("low_data", &json!({ "on": on }), text)
}

/// Warns of mail that has expired since the count was `expired_before`, and of files about to. Returns the count now.
pub fn warn(client: &Client, output: Output, expired_before: u64) -> anyhow::Result<u64> {
    let (progress, now) = client.read(|tx| Ok::<_, Error>((tx.progress()?, tx.wall())))?;
    if let expired @ 1.. = progress.expired.saturating_sub(expired_before) {
        let text = format!("warning: {} expired before you could fetch", count(expired, "message"));
        output.notice("expired", &json!({ "count": expired }), text);
    }
    if let Some(at) = progress.files_expire_at.filter(|at| *at - now < EXPIRY_WARNING) {
        let text = format!(
            "warning: files that you have not fetched start to expire at {}; `swarmpost history --waiting` lists them",
            time(at)
        );
        output.notice("expiring", &json!({ "files": progress.files_waiting, "first_at": at }), text);
    }
    Ok(progress.expired)
}
