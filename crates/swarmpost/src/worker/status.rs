//! `status`, and low-data mode.

use indicatif::DecimalBytes;
use serde::Serialize;
use serde_json::json;
use swarmpost_client::requests as ask;
use swarmpost_client::social::Progress;

use super::words::{count, time};
use super::{session::Session, warnings::Warnings};

pub fn status(session: &Session) -> anyhow::Result<()> {
    #[derive(Serialize)]
    struct Status {
        address: String,
        #[serde(flatten)]
        progress: Progress,
        #[serde(flatten)]
        standing: ask::Standing,
        in_line_seconds: Option<u64>,
        courier: Option<ask::Delay>,
    }
    let client = session.offline()?;
    let (address, progress) = (client.call(ask::OwnAddress {})?, client.call(ask::GetStatus {})?.progress);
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
         Inbox      {new} not printed yet, {messages_left} still to fetch, {expired} messages or notices expired before you fetched them{others}{unreadable}\n\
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
    let courier = client.call(ask::GetCourier {})?;
    text.extend(courier.map(|delay| format!("\nCourier    {}", super::courier::describe(&delay))));
    let in_line_seconds = client.call(ask::GetWaitInLine {})?;
    text.extend(in_line_seconds.map(|seconds| format!("\nLink       {}", super::in_line::describe(seconds))));
    let standing = client.call(ask::GetStanding {})?;
    text += &super::devices::describe(&standing);
    session.output.result(
        "status",
        &Status { address, progress, standing, in_line_seconds, courier },
        text,
    )?;
    Ok(Warnings::new(session.output).tell_lasting(&client)?)
}

pub fn low_data(session: &Session, on: bool) -> anyhow::Result<()> {
    session.offline()?.call(ask::SetLowData { on })?;
    let text = match on {
        true => "Low-data mode is on. Files over 8 kB stay in the swarm until you `swarmpost save` them.",
        false => "Low-data mode is off. Files that were waiting come when you next connect.",
    };
    session.output.result("low_data", &json!({ "on": on }), text)
}
