//! Leaving less to seize: `timer` and `wipe`.

use std::io::{self, IsTerminal};
use std::time::Duration;

use clap::Args;
use serde_json::json;
use swarmpost_client::Home;
use swarmpost_client::requests::{self as ask};

use super::{session::Session, words};
use crate::exit::Exit;

#[derive(Args)]
pub struct Timer {
    /// A person, or a group that you are an admin of
    who: String,
    /// How long a message stays once it is read, or saved if it is yours: such as 1h or 7d, or `off`
    #[arg(value_parser = parse_seconds)]
    time: Option<u32>,
}

#[derive(Args)]
pub struct Wipe {
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

fn parse_seconds(text: &str) -> Result<u32, &'static str> {
    let time = swarmpost_base::durations::parse(text).ok().filter(|time| *time >= Duration::from_secs(1));
    let seconds = time.and_then(|time| time.as_secs().try_into().ok());
    seconds.or((text == "off").then_some(0)).ok_or("give a time such as 1h or 7d, or `off`")
}

pub async fn timer(session: &Session, given: Timer) -> anyhow::Result<()> {
    let client = session.offline()?;
    if given.time.is_some() {
        super::people::read_list(&client, super::send::BRIEF_WAIT).await?;
    }
    let conversation = match given.time {
        Some(_) => client.call(ask::LookUpCurrent { name: given.who })?,
        None => client.call(ask::LookUp { name: given.who })?,
    };
    if let Some(seconds) = given.time {
        client.call(ask::SetTimer { conversation, seconds })?;
        session.output.note("The change goes out at the next sync, or with your next message.");
    }
    let seconds = client.call(ask::GetTimer { conversation })?;
    let unconfirmed = client.call(ask::IsTimerUnconfirmed { conversation })?;
    let fate =
        seconds.map_or("stay".to_owned(), |seconds| format!("disappear after {}", words::period(seconds)));
    let text = match unconfirmed {
        true => format!(
            "Your new messages {fate}. Theirs keep the earlier timer until their device has fetched this change."
        ),
        false => format!("New messages {fate}."),
    };
    session.output.result("timer", &json!({ "disappears_after": seconds, "unconfirmed": unconfirmed }), text)
}

pub fn wipe(session: &Session, given: Wipe) -> anyhow::Result<()> {
    let folder = session.folder.display();
    if !given.yes {
        let loss = format!("destroys the key and all mail in {folder}, sent or not");
        if !io::stdin().is_terminal() {
            return Err(Exit::BadInput.because(format!("this {loss}; add --yes")));
        }
        eprint!("This {loss}. Only your recovery phrase brings the address back. Type \"wipe\": ");
        if io::stdin().lines().next().transpose()?.is_none_or(|answer| answer.trim() != "wipe") {
            return Err(Exit::BadInput.because("nothing was wiped"));
        }
    }
    let staying = Home::wipe(&session.folder)?;
    staying.iter().for_each(|path| session.output.note(format!("{} stays.", path.display())));
    if Home::exists(&session.folder) {
        anyhow::bail!("the key in {folder} could not be removed");
    }
    let staying = Vec::from_iter(staying.iter().map(|path| path.to_string_lossy()));
    session.output.result("wiped", &json!({ "staying": staying }), format!("Wiped {folder}."))
}
