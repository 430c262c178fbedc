//! Contacts and conversation history.

use std::time::Duration;

use clap::{Args, Subcommand};
use serde_json::json;
use swarmpost_client::requests as ask;
use swarmpost_client::social::{Conversation, Membership};
use swarmpost_client::{Address, Error, Handle, Row};

use super::{send::BRIEF_WAIT, session::Session, words};
use crate::output::Output;

const HISTORY_MESSAGES: u32 = 50;

#[derive(Subcommand)]
pub enum ContactCommand {
    /// Give an address a name, which then works wherever an address does, and is never anybody else's
    Add {
        name: String,
        /// Spaces in it do not matter
        #[arg(required = true)]
        address: Vec<String>,
    },
    /// List contacts, requests and blocked senders
    List,
    /// Forget a name, and keep the messages
    Remove { name: String },
    /// Pass over everything that a person sends from now on, in groups too
    Block { person: String },
    /// Hear from a person again
    Unblock { person: String },
}

#[derive(Args)]
pub struct History {
    /// A contact, group or address. Without one, conversations are listed
    with: Option<String>,
    /// How many messages to show [default: 50 of a conversation, and all that wait]. A list of conversations is always whole
    #[arg(long, value_name = "COUNT")]
    limit: Option<u32>,
    /// Show messages from before this number
    #[arg(long, value_name = "ROW", requires = "with")]
    before: Option<i64>,
    /// Show the messages whose files are still in the swarm
    #[arg(long, conflicts_with = "with")]
    waiting: bool,
}

/// See [`ask::ReadListFirst`]. A device that cannot read it within `limit` goes by what it knows.
pub async fn read_list(client: &Handle, limit: Duration) -> Result<(), Error> {
    if !limit.is_zero() && client.call(ask::ReadListFirst {})? {
        client.set_online(true);
        let is_read = || Ok::<_, Error>(client.call(ask::IsListRead {})?.then_some(()));
        _ = tokio::time::timeout(limit, client.until(is_read)).await;
        client.clone().close().await;
    }
    Ok(())
}

pub async fn contact(session: &Session, command: ContactCommand) -> anyhow::Result<()> {
    let (client, output) = (session.offline()?, session.output);
    if let ContactCommand::Block { .. } | ContactCommand::Unblock { .. } = &command {
        read_list(&client, BRIEF_WAIT).await?;
    }
    let changed = |person: &str, done: &str, key: Address| {
        let ask::Person { name, address, .. } = client.call(ask::GetPerson { key })?;
        let fields = json!({ "change": done.to_lowercase(), "name": name, "address": address });
        output.result("contact_changed", &fields, format!("{done} {}.", name.as_deref().unwrap_or(person)))
    };
    match command {
        ContactCommand::Add { name, address } => {
            let person = address.join(" ");
            changed(&person, "Added", client.call(ask::AddContact { name, person: person.clone() })?)
        }
        ContactCommand::Remove { name } => {
            changed(&name, "Removed", client.call(ask::RemoveContact { person: name.clone() })?)
        }
        ContactCommand::Block { person } => changed(
            &person,
            "Blocked",
            client.call(ask::SetBlocked { person: person.clone(), blocked: true })?,
        ),
        ContactCommand::Unblock { person } => changed(
            &person,
            "Unblocked",
            client.call(ask::SetBlocked { person: person.clone(), blocked: false })?,
        ),
        ContactCommand::List => {
            let mut people = client.call(ask::Conversations { all: true })?;
            people.retain(|one| one.group.is_none() && (one.name.is_some() || one.request || one.blocked));
            people.sort_by_cached_key(|one| (one.name.is_none(), one.name.as_deref().map(str::to_lowercase)));
            list(
                output,
                "contact",
                &people,
                "No contacts yet. Add one with `swarmpost contact add NAME ADDRESS`.",
                |one| {
                    let [address, name] =
                        [&one.address, &one.name].map(|text| text.as_deref().unwrap_or_default());
                    format!("{address}  {name}{}", marks(one))
                },
            )
        }
    }
}

pub fn history(session: &Session, history: History) -> anyhow::Result<()> {
    let (client, output) = (session.offline()?, session.output);
    let limit = history.limit.unwrap_or(if history.waiting { u32::MAX } else { HISTORY_MESSAGES });
    // The one more shows whether any are left out.
    let asked = limit.saturating_add(1);
    let mut rows = match &history.with {
        Some(with) => {
            let conversation = client.call(ask::LookUp { name: with.clone() })?;
            client.call(ask::History { conversation, before: history.before.map(Row), limit: asked })?
        }
        None if history.waiting => client.call(ask::WaitingFiles { limit: asked })?,
        None => {
            let mut all = client.call(ask::Conversations { all: true })?;
            all.retain(|one| one.last.is_some());
            return list(output, "conversation", &all, "No messages yet.", |one| {
                let when = one.last.as_ref().map(|last| words::time(last.written_at)).unwrap_or_default();
                format!("{when}  {}{}", title(one), marks(one))
            });
        }
    };
    if rows.len() > limit as usize {
        rows.remove(if history.waiting { limit as usize } else { 0 });
        output.note(match rows.first().filter(|_| !history.waiting) {
            Some(first) => format!("There are earlier messages: give `--before {first}`."),
            None => "There are more messages: give a higher `--limit`.".to_owned(),
        });
    } else if rows.is_empty() && !output.is_json() {
        output.note("No messages.");
    }
    let mut timed = Vec::new();
    client.each_line(&rows, |line| {
        timed.extend(line.disappears_after.map(|_| line.row));
        output.result("message", &line, words::message(&line, None))
    })?;
    if !timed.is_empty() {
        // A store that cannot be written must still be read.
        client.call(ask::StartTimers { rows: timed }).ok();
    }
    Ok(())
}

pub fn list(
    output: Output,
    kind: &str,
    conversations: &[Conversation],
    if_empty: &str,
    text: impl Fn(&Conversation) -> String,
) -> anyhow::Result<()> {
    if conversations.is_empty() && !output.is_json() {
        output.note(if_empty);
    }
    conversations.iter().try_for_each(|one| output.result(kind, one, text(one)))
}

pub fn title(conversation: &Conversation) -> &str {
    conversation.name.as_deref().or(conversation.address.as_deref()).unwrap_or_default()
}

pub fn marks(conversation: &Conversation) -> &'static str {
    match conversation.group.as_ref().map(|group| group.state) {
        _ if conversation.group.as_ref().is_some_and(|group| group.leave_waits) => {
            " (your leave is not yet in force)"
        }
        Some(Membership::Left) => " (you left)",
        Some(Membership::Removed) => " (you were removed)",
        Some(Membership::Closed) => " (closed)",
        Some(Membership::Invited) => " (not read until you join it)",
        _ if conversation.blocked => " (blocked)",
        _ if conversation.revoked.is_some() => " (revoked)",
        _ if conversation.request => " (request)",
        _ => "",
    }
}
