//! Contacts, groups and conversation history.

use clap::{Args, Subcommand};
use serde_json::json;
use swarmpost_base::PublicKey;
use swarmpost_client::social::{Conversation, GROUP_MEMBERS_MAX, InputError, Membership};
use swarmpost_client::{Address, Client, Error, Row, Tx};

use super::words::{self, count};
use super::{send::Delivery, session::Session};
use crate::{exit::Exit, output::Output};

#[derive(Subcommand)]
pub enum ContactCommand {
    /// Give an address a name, which then works wherever an address does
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

#[derive(Subcommand)]
pub enum GroupCommand {
    /// Make a group, with you as its admin
    Create {
        name: String,
        /// Its first members: names or addresses
        people: Vec<String>,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// Add people to a group that you made
    Add(Change),
    /// Remove people from a group that you made, and change its keys
    Remove(Change),
    /// Leave a group. If you made it, this closes it for everyone
    Leave {
        group: String,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// List your groups
    List,
    /// List a group's members
    Members { group: String },
}

#[derive(Args)]
pub struct Change {
    group: String,
    /// Names or addresses
    #[arg(required = true)]
    people: Vec<String>,
    #[command(flatten)]
    delivery: Delivery,
}

#[derive(Args)]
pub struct History {
    /// A contact, group or address. Without one, conversations are listed
    with: Option<String>,
    /// How many messages to show. A list of conversations is always whole
    #[arg(long, default_value_t = 50, value_name = "COUNT")]
    limit: u32,
    /// Show messages from before this number
    #[arg(long, value_name = "ROW", requires = "with")]
    before: Option<i64>,
    /// Show the messages whose files are still in the swarm
    #[arg(long, conflicts_with = "with")]
    waiting: bool,
}

pub fn contact(session: &Session, command: ContactCommand) -> anyhow::Result<()> {
    let (client, output) = (session.offline()?, session.output);
    let change = |person: &str, done: &str, work: &dyn Fn(&Tx, &Address) -> Result<(), Error>| {
        let address = client
            .write(|tx| tx.resolve_person(person).and_then(|address| work(tx, &address).map(|()| address)))?;
        let name = client.read(|tx| tx.name_of(&address))?;
        let fields = json!({ "change": done.to_lowercase(), "name": name, "address": address.to_string() });
        output.result("contact_changed", &fields, format!("{done} {}.", name.as_deref().unwrap_or(person)))
    };
    match command {
        ContactCommand::Add { name, address } => {
            change(&address.join(" "), "Added", &|tx, to| tx.add_contact(&name, to))
        }
        ContactCommand::Remove { name } => {
            change(&name, "Removed", &|tx, address| tx.remove_contact(address))
        }
        ContactCommand::Block { person } => {
            change(&person, "Blocked", &|tx, address| tx.set_blocked(address, true))
        }
        ContactCommand::Unblock { person } => {
            change(&person, "Unblocked", &|tx, address| tx.set_blocked(address, false))
        }
        ContactCommand::List => {
            let mut people = client.read(|tx| tx.conversations())?;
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

pub async fn group(session: &Session, command: GroupCommand) -> anyhow::Result<()> {
    let (client, output) = (session.offline()?, session.output);
    let everyone = |tx: &Tx, people: &[String]| {
        people.iter().map(|one| tx.resolve_person(one)).collect::<Result<Vec<_>, _>>()
    };
    let (name, done, delivery) = match command {
        GroupCommand::List => return list_groups(&client, output),
        GroupCommand::Members { group } => return list_members(&client, output, &group),
        GroupCommand::Create { name, people, delivery } => {
            client.write(|tx| match (tx.create_group(&name)?, everyone(tx, &people)?) {
                (_, people) if people.is_empty() => Ok(()),
                (group, people) => tx.add_members(&group, &people),
            })?;
            (name, "Created", delivery)
        }
        GroupCommand::Add(Change { group, people, delivery }) => {
            client.write(|tx| tx.add_members(&tx.resolve(&group)?, &everyone(tx, &people)?))?;
            (group, "Added to", delivery)
        }
        GroupCommand::Remove(Change { group, people, delivery }) => {
            client.write(|tx| tx.remove_members(&tx.resolve(&group)?, &everyone(tx, &people)?))?;
            (group, "Removed from", delivery)
        }
        GroupCommand::Leave { group, delivery } => {
            client.write(|tx| tx.leave_group(&tx.resolve(&group)?))?;
            (group, "Left", delivery)
        }
    };
    let mut is_turned_away = false;
    let announce = async |limit| {
        match tokio::time::timeout(limit, client.flush()).await {
            // Not a refusal: the change is made on this device, and goes out after `rejoin`.
            Ok(Err(Error::BadPass)) => is_turned_away = true,
            Ok(flushed) => flushed?,
            Err(_) => {}
        }
        Ok(())
    };
    delivery.attempt(&client, announce).await?;
    let (unsent, refused) = client.read(|tx| tx.unsent_notices())?;
    let later = if unsent > 0 { " The others are told when you next connect." } else { "" };
    output.result(
        "group_changed",
        &json!({ "name": name, "unsent": unsent }),
        format!("{done} {name}.{later}"),
    )?;
    if is_turned_away {
        output.note(format!("Warning: {}.", words::bad_pass()));
    }
    let exit = if refused == unsent { Exit::Refused } else { Exit::Unknown };
    match delivery.wait && unsent > 0 {
        true => {
            Err(exit.because(format!("{} not saved yet; see `swarmpost outbox`", count(unsent, "notice"))))
        }
        false => Ok(()),
    }
}

fn list_groups(client: &Client, output: Output) -> anyhow::Result<()> {
    let mut groups = client.read(|tx| tx.conversations())?;
    groups.retain(|one| one.group.is_some());
    let me = client.address().to_string();
    list(output, "group", &groups, "No groups yet. Make one with `swarmpost group create NAME`.", |one| {
        let about = one.group.as_ref().map(|group| {
            let admin = if group.admin == me { ", and you are the admin" } else { "" };
            format!("{}{admin}", count(group.member_count.into(), "member"))
        });
        format!("{}: {}{}", title(one), about.unwrap_or_default(), marks(one))
    })
}

fn list_members(client: &Client, output: Output, group: &str) -> anyhow::Result<()> {
    let members = client.read(|tx| {
        let key: PublicKey = tx.resolve(group)?;
        let admin = tx.admin_of(&key)?.ok_or(InputError::NotAGroup)?;
        let members = tx.members(&key, GROUP_MEMBERS_MAX)?.into_iter();
        members
            .map(|member| Ok((member, tx.name_of(&member)?, member == admin)))
            .collect::<Result<Vec<_>, Error>>()
    })?;
    if members.is_empty() {
        output.note("The list has not arrived yet, or has over 200 members and only the admin has it.");
    }
    members.into_iter().try_for_each(|(address, name, admin)| {
        let shown = name.as_deref().unwrap_or(if address == client.address() { "you" } else { "" });
        let text = format!("{address}  {shown}{}", if admin { " (admin)" } else { "" });
        output.result(
            "member",
            &json!({ "address": address.to_string(), "name": name, "admin": admin }),
            text,
        )
    })
}

pub fn history(session: &Session, history: History) -> anyhow::Result<()> {
    let (client, output) = (session.offline()?, session.output);
    let entries = match &history.with {
        Some(with) => {
            client.read(|tx| tx.history(&tx.resolve(with)?, history.before.map(Row), history.limit))?
        }
        None if history.waiting => client.read(|tx| tx.downloads(history.limit))?,
        None => {
            let mut all = client.read(|tx| tx.conversations())?;
            all.retain(|one| one.last.is_some());
            return list(output, "conversation", &all, "No messages yet.", |one| {
                let when = one.last.as_ref().map(|last| words::time(last.written_at)).unwrap_or_default();
                format!("{when}  {}{}", title(one), marks(one))
            });
        }
    };
    if entries.is_empty() && !output.is_json() {
        output.note("No messages.");
    }
    entries.into_iter().try_for_each(|entry| {
        let line = client.read(|tx| tx.line(entry))?;
        output.result("message", &line, words::message(&line, None))
    })
}

fn list(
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

fn title(conversation: &Conversation) -> &str {
    conversation.name.as_deref().or(conversation.address.as_deref()).unwrap_or_default()
}

fn marks(conversation: &Conversation) -> &'static str {
    match conversation.group.as_ref().map(|group| group.state) {
        Some(Membership::Left) => " (you left)",
        Some(Membership::Removed) => " (you were removed)",
        Some(Membership::Closed) => " (closed)",
        _ if conversation.blocked => " (blocked)",
        _ if conversation.request => " (request)",
        _ => "",
    }
}
