//! Several devices: linking one, listing them, and read marks.

use std::io::{self, IsTerminal};
use std::time::Duration;

use clap::Subcommand;
use serde_json::json;
use swarmpost_base::system_random;
use swarmpost_client::requests as ask;
use swarmpost_client::social::{Access, StaffError};
use swarmpost_client::{Client, Founding, Home, Identity, Options, Receive};

use super::account::{self, Join};
use super::link::{self, Patience};
use super::{session::Session, words};
use crate::exit::Exit;

pub const EXAMPLES: &str = "Example:
  swarmpost device join --invite invite.txt     On the new device. It shows a code, and waits
  swarmpost device link LINK-ABCDE-...          On the device that you have";

#[derive(Subcommand)]
pub enum DeviceCommand {
    /// On a new device: show a code, and wait for `device link` on one that you have
    #[group(skip)]
    Join {
        #[command(flatten)]
        join: Join,
        /// How long the code is good for
        #[arg(long, default_value = "15m", value_parser = link::parse_wait, value_name = "TIME")]
        timeout: Duration,
    },
    /// Give your identity, contacts and latest mail to the new device that shows this code
    Link {
        /// The code
        #[arg(required = true)]
        code: Vec<String>,
        /// At a terminal, do not ask first
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        patience: Patience,
    },
    /// List your other devices, as of the last sync
    List,
    /// Print the invite that a new device needs
    Invite,
}

pub async fn device(session: &Session, command: DeviceCommand) -> anyhow::Result<()> {
    match command {
        DeviceCommand::Join { join, timeout } => wait_for_link(session, join, timeout).await,
        DeviceCommand::Link { code, yes, patience } => link(session, code.concat(), yes, patience).await,
        DeviceCommand::List => list(session),
        DeviceCommand::Invite => {
            let invite = session.offline()?.call(ask::GetInvite {})?;
            session.output.result("invite", &json!({ "invite": invite }), &invite)
        }
    }
}

/// Nothing is written until the other device has answered.
async fn wait_for_link(session: &Session, join: Join, timeout: Duration) -> anyhow::Result<()> {
    let (invite, passphrase) = join.for_new_home(session)?;
    let options = Options { receive: Receive::Push, ..Options::default() };
    let waiting = Client::in_memory(Identity::generate(&mut system_random()), &invite, options)?;
    let (code, _) = waiting.call(ask::GetLinkCode {})?;
    session.output.result("link_code", &json!({ "code": code }), &code)?;
    session.output.note("On your other device, run `swarmpost device link` with that code, or enter it under Me on the page. Waiting...");
    let answer = waiting.until(|| waiting.check_health().and_then(|()| waiting.call(ask::GetGrant {})));
    let late = |_| {
        Exit::Unreachable
            .because("no device has answered, and that code is now useless; run this again for a new one")
    };
    let waited = async { Ok(tokio::time::timeout(timeout, answer).await.map_err(late)??) };
    let grant = link::until_interrupted(&waiting, waited).await?.ok_or_else(link::interrupted)?;
    let founder = Founding::Link { invite: invite.to_string(), grant }.check(&mut system_random())?;
    account::print_address(session, &Home::found(&session.folder, &founder, passphrase.as_deref())?, false)?;
    session.output.note("Linked. Check that this is your address. `swarmpost sync` brings your contacts, groups and latest mail.");
    Ok(())
}

async fn link(session: &Session, code: String, yes: bool, patience: Patience) -> anyhow::Result<()> {
    let client = session.offline()?;
    if !yes && io::stdin().is_terminal() {
        eprint!(
            "Whoever has that device will read your mail and write as you. If it is yours, and in front of you, type \"link\": "
        );
        if io::stdin().lines().next().transpose()?.is_none_or(|answer| answer.trim() != "link") {
            return Err(Exit::BadInput.because("nothing was linked"));
        }
    }
    client.call(ask::LinkDevice { code: code.clone() })?;
    client.set_online(true);
    let work = async {
        match super::devices::settled(&client).await?.access {
            Access::SignedIn => {}
            Access::SignedOut => return Err(Exit::Refused.because(StaffError::SignedOut)),
            Access::Revoked => return Err(Exit::Refused.because(StaffError::YouAreRevoked)),
        }
        let is_linking = || client.check_health().and_then(|()| client.call(ask::IsLinking {}));
        Ok(client.until(|| Ok((!is_linking()?).then_some(()))).await?)
    };
    if let Err(error) = patience.run(&client, None, work).await {
        if client.call(ask::CancelLink { code })? || Exit::of(&error) == Exit::Refused {
            return Err(error);
        }
        return Err(Exit::Unknown.because(format!(
            "{error:#}. That device has your keys, or gets them at your next sync. `swarmpost sign-out` undoes that"
        )));
    }
    let text = "Your keys and latest mail are on their way to that device, which says when it is linked. `swarmpost backup` can bring it the rest. `swarmpost sign-out` undoes this.";
    session.output.result("linked", &json!({}), text)
}

pub fn mark_read(session: &Session, who: String) -> anyhow::Result<()> {
    let client = session.offline()?;
    client.call(ask::MarkAllRead { conversation: client.call(ask::LookUp { name: who })? })?;
    session.output.result("marked_read", &json!({}), "Marked as read.")
}

fn list(session: &Session) -> anyhow::Result<()> {
    let client = session.offline()?;
    let others = client.call(ask::ListDevices {})?;
    if client.call(ask::GetStanding {})?.signing_out {
        session.output.note("Your sign-out has not reached the network yet, so your other devices still read your mail. Run `swarmpost sync`.");
    } else if others.is_empty() {
        session.output.note("No other device is in use.");
    }
    others.iter().try_for_each(|other| {
        let added = other.added_at.map_or("your first".to_owned(), |at| format!("added {}", words::time(at)));
        let text = match other.has_joined {
            true => format!("{}  {added}, in use as of {}", other.id, words::time(other.seen_at)),
            false => format!("{}  {added}, not heard from yet", other.id),
        };
        session.output.result("device", other, text)
    })
}
