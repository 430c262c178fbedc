//! The `group` commands.

use std::collections::BTreeSet;

use clap::{Args, Subcommand};
use serde_json::json;
use swarmpost_base::PublicKey;
use swarmpost_client::social::{GROUP_MEMBERS_MAX, GroupEvent, GroupEventKind, InputError, Membership, Word};
use swarmpost_client::{Address, Client, Error, Tx};

use super::people::{list, marks, title};
use super::words::{self, count};
use super::{
    owed,
    send::Delivery,
    session::Session,
    vouch::{ADVICE, vouch},
};
use crate::{exit::Exit, output::Output};

#[derive(Subcommand)]
pub enum GroupCommand {
    /// Make a group, with you as its admin
    Create {
        name: String,
        /// Its first members: names or addresses
        people: Vec<String>,
        /// Let only admins post
        #[arg(long)]
        announce: bool,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// Add people to a group of which you are an admin
    Add(Change),
    /// Remove people from a group of which you are an admin, and change its keys
    Remove(Change),
    /// Choose who may change a group
    #[command(subcommand)]
    Admin(AdminCommand),
    /// Give a group another name, for all its members
    Rename {
        group: String,
        name: String,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// Confirm a group whose inviter is not a contact, that waits at a limit, or whose swarm has had a loss
    Join(Own),
    /// As an admin, say that no device of yours knows of a removal which the group's swarm has lost
    Vouch(Own),
    /// Leave a group, once your queued posts have gone
    Leave {
        #[command(flatten)]
        own: Own,
        /// Close it for everyone, if you are its only admin
        #[arg(long)]
        close: bool,
    },
    /// Make a group's held changes after all. `swarmpost outbox` says why each is held
    Confirm(Own),
    /// Give up a group's held changes. Posts that were held behind a removal then go, to that person too
    Cancel(Own),
    /// Send the posts that wait for one group to another
    MovePosts {
        from: String,
        to: String,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// List your groups
    List,
    /// List a group's members
    Members { group: String },
    /// Show who joined, left or was removed
    Log {
        group: String,
        /// How many events to show
        #[arg(long, default_value_t = 50, value_name = "COUNT")]
        limit: u32,
    },
}

#[derive(Subcommand)]
pub enum AdminCommand {
    /// Make members admins
    Add(Change),
    /// Make admins ordinary members. Name yourself to hand the group over
    Remove(Change),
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
pub struct Own {
    group: String,
    #[command(flatten)]
    delivery: Delivery,
}

/// A change that this device has taken on.
struct Queued {
    key: PublicKey,
    name: String,
    /// What to say once it is in force.
    done: &'static str,
    /// The group's last event before it.
    last_event: Option<i64>,
    goal: Option<Goal>,
    /// Whether no earlier changes were waiting, whose failure would say nothing of this one.
    is_alone: bool,
    delivery: Delivery,
}

/// Queues a change to a group.
type Work<'a> = dyn Fn(&Tx, &PublicKey) -> Result<Option<Goal>, Error> + 'a;

/// How a group stands once a change is in force.
enum Goal {
    /// These are all members, or none is.
    Members(Vec<Address>, bool),
    Admins(Vec<Address>, bool),
    Named(String),
    /// Unless they were leaving already, and joined to let their last posts go.
    In {
        was_leaving: bool,
    },
    Out,
}

impl Goal {
    /// `None` if this device cannot tell.
    fn is_met(&self, tx: &Tx, key: &PublicKey) -> Result<Option<bool>, Error> {
        let is_active = tx.membership(key)? == Some(Membership::Active);
        let agrees = |list: Vec<Address>, people: &[Address], wanted: bool| {
            let list = BTreeSet::from_iter(list);
            (is_active && !list.is_empty())
                .then(|| people.iter().all(|person| list.contains(person) == wanted))
        };
        Ok(match self {
            Self::Members(people, wanted) => agrees(tx.members(key, GROUP_MEMBERS_MAX)?, people, *wanted),
            Self::Admins(people, wanted) => agrees(tx.admins(key)?, people, *wanted),
            Self::Named(name) => {
                Some(tx.look_up(name).is_ok_and(|named| named == *key)).filter(|_| is_active)
            }
            Self::In { was_leaving } => {
                Some(is_active || *was_leaving && tx.membership(key)? == Some(Membership::Left))
            }
            Self::Out => Some(!is_active),
        })
    }
}

pub async fn group(session: &Session, command: GroupCommand) -> anyhow::Result<()> {
    let (client, output) = (session.offline()?, session.output);
    // Whoever joins or leaves a group need not have confirmed it.
    let find = match command {
        GroupCommand::Join(_) | GroupCommand::Leave { .. } => |tx: &Tx, name: &str| tx.look_up(name),
        _ => |tx: &Tx, name: &str| tx.resolve(name),
    };
    let queue = async |name: String, done, delivery: Delivery, work: &Work| {
        let try_once = || {
            client.write(|tx| {
                let key = find(tx, &name)?;
                let last_event = tx.group_events(&key, 1)?.pop().map(|event| event.number);
                let is_alone = tx.unfinished_changes(&key)?[0] == 0;
                Ok((key, last_event, is_alone, work(tx, &key)?))
            })
        };
        let mut taken = try_once();
        if let Err(Error::Input(error)) = &taken
            && let Ok(key) = client.read(|tx| find(tx, &name))
            && catch_up(&client, &key, error, &delivery).await
        {
            taken = try_once();
        }
        taken.map(|(key, last_event, is_alone, goal)| Queued {
            key,
            name,
            done,
            last_event,
            goal,
            is_alone,
            delivery,
        })
    };
    let change = async |change: Change,
                        done,
                        goal: fn(Vec<Address>) -> Goal,
                        work: fn(&Tx, &PublicKey, &[Address]) -> Result<(), Error>| {
        queue(change.group, done, change.delivery, &|tx, key| {
            let people = tx.resolve_people(&change.people)?;
            work(tx, key, &people).map(|()| Some(goal(people)))
        })
        .await
    };
    let queued = match command {
        GroupCommand::List => return list_groups(&client, output),
        GroupCommand::Members { group } => return list_members(&client, output, &group),
        GroupCommand::Log { group, limit } => return log(&client, output, &group, limit),
        GroupCommand::MovePosts { from, to, delivery } => {
            return move_posts(&client, output, &from, &to, delivery).await;
        }
        GroupCommand::Create { name, people, announce, delivery } => client.write(|tx| {
            let key = if announce { tx.create_announcement_group(&name) } else { tx.create_group(&name) }?;
            if !people.is_empty() {
                tx.add_members(&key, &tx.resolve_people(&people)?)?;
            }
            Ok(Queued { key, name, done: "Created", last_event: None, goal: None, is_alone: true, delivery })
        }),
        GroupCommand::Add(it) => {
            change(
                it,
                "Added to",
                |people| Goal::Members(people, true),
                |tx, key, people| tx.add_members(key, people),
            )
            .await
        }
        GroupCommand::Remove(it) => {
            change(
                it,
                "Removed from",
                |people| Goal::Members(people, false),
                |tx, key, people| tx.remove_members(key, people),
            )
            .await
        }
        GroupCommand::Admin(AdminCommand::Add(it)) => {
            change(
                it,
                "Made admin of",
                |people| Goal::Admins(people, true),
                |tx, key, people| tx.add_admins(key, people),
            )
            .await
        }
        GroupCommand::Admin(AdminCommand::Remove(it)) => {
            change(
                it,
                "No longer admin of",
                |people| Goal::Admins(people, false),
                |tx, key, people| tx.remove_admins(key, people),
            )
            .await
        }
        GroupCommand::Rename { group, name, delivery } => {
            queue(group, "Renamed", delivery, &|tx, key| {
                tx.rename_group(key, &name).map(|()| Some(Goal::Named(name.clone())))
            })
            .await
        }
        GroupCommand::Join(Own { group, delivery }) => {
            queue(group, "Joined", delivery, &|tx, key| tx.join_group(key).and_then(|()| stay_in(tx, key)))
                .await
        }
        GroupCommand::Vouch(Own { group, delivery }) => {
            return vouch(&client, output, &group, delivery).await;
        }
        GroupCommand::Leave { own: Own { group, delivery }, close } => {
            let leave =
                |tx: &Tx, key: &PublicKey| if close { tx.close_group(key) } else { tx.leave_group(key) };
            queue(group, "Left", delivery, &|tx, key| leave(tx, key).map(|()| Some(Goal::Out))).await
        }
        GroupCommand::Confirm(Own { group, delivery }) => {
            queue(group, "Changed", delivery, &|tx, key| match tx.confirm_changes(key) {
                // An earlier run has confirmed it.
                Err(Error::Input(InputError::NothingHeld)) if tx.unfinished_changes(key)?[0] > 0 => Ok(None),
                confirmed => confirmed.map(|()| None),
            })
            .await
        }
        GroupCommand::Cancel(Own { group, delivery }) => {
            queue(group, "Gave up the held changes to", delivery, &|tx, key| {
                tx.cancel_changes(key).map(|()| None)
            })
            .await
        }
    };
    let queued = queued.map_err(|error| match error {
        Error::Input(InputError::WouldClose) => Exit::BadInput.because(format!("{error} with --close")),
        error => error.into(),
    })?;
    carry_out(&client, output, queued).await
}

fn stay_in(tx: &Tx, key: &PublicKey) -> Result<Option<Goal>, Error> {
    tx.check_group(key)?;
    Ok(Some(Goal::In { was_leaving: tx.membership(key)? == Some(Membership::Left) }))
}

/// If a change was turned down by what the device last heard, tries to hear more. Returns whether it was.
async fn catch_up(client: &Client, key: &PublicKey, error: &InputError, delivery: &Delivery) -> bool {
    use InputError::*;
    let hear = async || {
        // Only an invitation tells of a new seat.
        if *error == NotInGroup {
            return client.fetch().await;
        }
        let mut changes = client.changes();
        client.write(|tx| tx.check_group(key))?;
        while !client.read(|tx| tx.is_group_checked(key))? && changes.changed().await.is_ok() {}
        Ok(())
    };
    let may_be_outdated =
        matches!(error, NotAMember | NotAnAdmin | NotAdmin | NotInGroup | WouldClose | Rejected(_));
    if may_be_outdated {
        // Whatever stops that, the first answer stands.
        _ = delivery.attempt(client, async |limit| Ok(_ = tokio::time::timeout(limit, hear()).await)).await;
    }
    may_be_outdated
}

/// Tells a person, beside a command's own output, what has happened in their groups.
pub fn tell_news(client: &Client, output: Output) -> Result<(), Error> {
    tell_events(client, output)?;
    owed::ask(client, output)?;
    for one in client.read(|tx| tx.groups_in_trouble())? {
        output.note(format!("Warning: {}: {}.", one.0, one.1));
    }
    Ok(())
}

fn tell_events(client: &Client, output: Output) -> Result<(), Error> {
    for event in client.write(|tx| tx.take_group_events())? {
        let text = format!("{}: {}.", event.group.as_deref().unwrap_or("A group"), event.text);
        match event.event {
            // A question is put until it is answered, and not only when it is new.
            GroupEventKind::Held => {}
            GroupEventKind::YouWereRemoved => {
                output.notice("loss", &json!({ "group": event.group, "key": event.key }), text)
            }
            _ => output.note(text),
        }
    }
    Ok(())
}

/// Tries to send all that waits for a group. Being turned away is no refusal: it goes out after `rejoin`.
async fn flush(client: &Client, output: Output, key: &PublicKey, delivery: &Delivery) -> anyhow::Result<()> {
    let attempt = async |limit| {
        match tokio::time::timeout(limit, owed::flush(client, key)).await {
            Ok(Err(Error::BadPass)) => output.note(format!("Warning: {}.", words::bad_pass())),
            Ok(flushed) => flushed?,
            Err(_) => {}
        }
        Ok(())
    };
    delivery.attempt(client, attempt).await
}

async fn carry_out(client: &Client, output: Output, queued: Queued) -> anyhow::Result<()> {
    let Queued { key, name, done, last_event, goal, is_alone, delivery } = queued;
    flush(client, output, &key, &delivery).await?;
    let ([changes, notices, refused], mut events, owed) = client.read(|tx| {
        Ok::<_, Error>((tx.unfinished_changes(&key)?, tx.group_events(&key, u32::MAX)?, tx.owed(Some(&key))?))
    })?;
    events.retain(|event| Some(event.number) > last_event);
    let is_met = goal.as_ref().map_or(Ok(None), |goal| client.read(|tx| goal.is_met(tx, &key)))?;
    let has_failed =
        |event: &&GroupEvent| matches!(event.event, GroupEventKind::Rejected | GroupEventKind::Held);
    if let Some(failure) = events.iter().rfind(has_failed) {
        owed::ask(client, output)?;
        if is_alone || matches!(goal, None | Some(Goal::In { .. })) || changes == 0 && is_met != Some(true) {
            if failure.event == GroupEventKind::Rejected {
                client.write(|tx| tx.take_rejections(Some(&key)))?;
            }
            return Err(Exit::Refused.because(&failure.text));
        }
        tell_events(client, output)?;
    }
    if let Some(question) = owed.iter().find(|one| one.held && changes > 0 && done == "Left" && delivery.wait)
    {
        return Err(
            Exit::Refused.because(format!("leaving waits for your answer: {}", owed::describe(question)))
        );
    }
    if changes > 0 && done == "Left" && client.read(|tx| tx.own_word(&key))? == Word::Asked {
        let why = format!("leaving {name} waits for your word, since its swarm has had a loss. {ADVICE}");
        if delivery.wait {
            return Err(Exit::Refused.because(why));
        }
        output.note(format!("Warning: {why}."));
    }
    if changes == 0 && is_met == Some(false) {
        return Err(Exit::Refused
            .because(format!("another change to {name} has undone it; see `swarmpost group log`")));
    }
    if delivery.wait
        && matches!(goal, Some(Goal::In { .. }))
        && !client.read(|tx| tx.is_group_checked(&key))?
    {
        return Err(Exit::Unknown.because(format!(
            "{name} is joined on this device, but its swarm has not said that you are still in it"
        )));
    }
    let is_closed = client.read(|tx| tx.admins(&key))?.is_empty();
    let text = match (changes, notices) {
        (0, _) if is_closed => format!("{name} is closed, for everyone."),
        (0, 0) => format!("{done} {name}."),
        (0, _) => format!("{done} {name}. The others are told when you next connect."),
        _ => {
            format!("The change to {name} is queued, and not yet in force. It is tried whenever you connect.")
        }
    };
    let (unsent, uninvited) = (changes + notices, owed::uninvited(&owed));
    let fields = json!({ "name": name, "unsent": unsent, "in_force": changes == 0, "uninvited": uninvited });
    output.result("group_changed", &fields, text)?;
    if changes == 0 {
        owed::warn_of_invitations(output, &owed);
    }
    // Somebody whose mailbox is full has been added all the same. A leave is nothing until its admins hear of it.
    let is_told = refused == notices && (done != "Left" || notices == 0);
    match changes {
        _ if !delivery.wait => Ok(()),
        0 if is_told => Ok(()),
        0 => Err(Exit::Unknown.because(format!("{} not saved yet", count(notices, "notice")))),
        _ => Err(Exit::Unknown.because("the change is not in force yet")),
    }
}

async fn move_posts(
    client: &Client,
    output: Output,
    from: &str,
    to: &str,
    delivery: Delivery,
) -> anyhow::Result<()> {
    let (key, rows) = client.write(|tx| {
        let key = tx.resolve(to)?;
        Ok::<_, Error>((key, tx.move_posts(&tx.look_up(from)?, &key)?))
    })?;
    flush(client, output, &key, &delivery).await?;
    let unsent = client.read(|tx| {
        // If nothing was left to move, an earlier run may have moved it.
        let is_moved = |row: &_| match rows.is_empty() {
            true => tx.entry(*row).is_ok_and(|entry| entry.conversation == key),
            false => rows.contains(row),
        };
        Ok::<_, Error>(tx.outbox_rows()?.into_iter().filter(is_moved).count() as u64)
    })?;
    let text = format!("Moved {} to {to}.", count(rows.len() as u64, "post"));
    output.result("posts_moved", &json!({ "rows": rows, "unsent": unsent }), text)?;
    match delivery.wait && unsent > 0 {
        true => {
            Err(Exit::Unknown
                .because(format!("{} not saved yet; see `swarmpost outbox`", count(unsent, "post"))))
        }
        false => Ok(()),
    }
}

fn list_groups(client: &Client, output: Output) -> anyhow::Result<()> {
    let mut groups = client.read(|tx| tx.conversations())?;
    groups.retain(|one| one.group.is_some());
    list(output, "group", &groups, "No groups yet. Make one with `swarmpost group create NAME`.", |one| {
        let about = one.group.as_ref().map(|group| {
            let admin = match (group.you_are_admin, group.admins.len()) {
                (false, _) => "",
                (true, 1) => ", and you are the admin",
                (true, _) => ", and you are an admin",
            };
            let announce = if group.announce { "; only admins post" } else { "" };
            let reasons =
                group.questions.iter().chain(group.waiting.iter().filter(|_| group.questions.is_empty()));
            let waiting = String::from_iter(reasons.map(|reason| format!("; {reason}")));
            format!("{}{admin}{announce}{waiting}", count(group.member_count.into(), "member"))
        });
        format!("{}: {}{}", title(one), about.unwrap_or_default(), marks(one))
    })
}

fn list_members(client: &Client, output: Output, group: &str) -> anyhow::Result<()> {
    let (members, admins) = client.read(|tx| {
        let key = tx.look_up(group)?;
        Ok::<_, Error>((tx.members(&key, GROUP_MEMBERS_MAX)?, tx.admins(&key)?))
    })?;
    if members.is_empty() {
        output.note("The list has not arrived yet, or has over 200 members and only the admins have it.");
    }
    let describe =
        |tx: &Tx, member: &Address| Ok::<_, Error>((*member, tx.address_text(member)?, tx.name_of(member)?));
    let members =
        client.read(|tx| members.iter().map(|member| describe(tx, member)).collect::<Result<Vec<_>, _>>())?;
    members.into_iter().try_for_each(|(member, address, name)| {
        let (admin, you) = (admins.contains(&member), if member == client.address() { "you" } else { "" });
        let text =
            format!("{address}  {}{}", name.as_deref().unwrap_or(you), if admin { " (admin)" } else { "" });
        output.result("member", &json!({ "address": address, "name": name, "admin": admin }), text)
    })
}

fn log(client: &Client, output: Output, group: &str, limit: u32) -> anyhow::Result<()> {
    let events = client.read(|tx| {
        let key = tx.look_up(group)?;
        tx.admin_of(&key)?.ok_or(InputError::NotAGroup)?;
        tx.group_events(&key, limit)
    })?;
    events.iter().try_for_each(|event| {
        output.result("group_event", event, format!("{}  {}", words::time(event.at), event.text))
    })
}
