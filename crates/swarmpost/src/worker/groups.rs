//! The `group` commands.

use clap::{Args, Subcommand};
use serde_json::json;
use swarmpost_base::PublicKey;
use swarmpost_client::social::{GROUP_MEMBERS_MAX, InputError};
use swarmpost_client::{Client, Error};

use super::people::{list, marks, title};
use super::words::{self, count};
use super::{send::Delivery, session::Session};
use crate::{exit::Exit, output::Output};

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

pub async fn group(session: &Session, command: GroupCommand) -> anyhow::Result<()> {
    let (client, output) = (session.offline()?, session.output);
    let (name, done, delivery) = match command {
        GroupCommand::List => return list_groups(&client, output),
        GroupCommand::Members { group } => return list_members(&client, output, &group),
        GroupCommand::Create { name, people, delivery } => {
            client.write(|tx| match (tx.create_group(&name)?, tx.resolve_people(&people)?) {
                (_, people) if people.is_empty() => Ok(()),
                (group, people) => tx.add_members(&group, &people),
            })?;
            (name, "Created", delivery)
        }
        GroupCommand::Add(Change { group, people, delivery }) => {
            client.write(|tx| tx.add_members(&tx.resolve(&group)?, &tx.resolve_people(&people)?))?;
            (group, "Added to", delivery)
        }
        GroupCommand::Remove(Change { group, people, delivery }) => {
            client.write(|tx| tx.remove_members(&tx.resolve(&group)?, &tx.resolve_people(&people)?))?;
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
    let me = client.read(|tx| tx.own_address_text())?;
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
        let address = client.read(|tx| tx.address_text(&address))?;
        let text = format!("{address}  {shown}{}", if admin { " (admin)" } else { "" });
        output.result("member", &json!({ "address": address, "name": name, "admin": admin }), text)
    })
}
