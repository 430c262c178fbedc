//! The `group` commands.

use clap::{ArgGroup, Args, Subcommand};
use serde_json::json;
use swarmpost_base::PublicKey;
use swarmpost_client::feed::Topic;
use swarmpost_client::requests::{self as ask, Goal, GroupChange, GroupWork, QueuedChange, Who};
use swarmpost_client::social::{GroupEvent, GroupEventKind, InputError, Word};
use swarmpost_client::{Error, Handle};

use super::people::{list, marks, title};
use super::people_file::{Lines, People};
use super::words::{self, count};
use super::{
    owed,
    send::Delivery,
    session::Session,
    vouch::{ADVICE, vouch},
    warnings::Warnings,
};
use crate::{exit::Exit, output::Output};

const MADE_POSTER: &str = "Made poster of";
const NO_POSTER: &str = "No longer poster of";

#[derive(Subcommand)]
pub enum GroupCommand {
    /// Make a group, with you as its admin
    Create {
        name: String,
        #[command(flatten)]
        people: People,
        /// Let only admins post, and the members whom they choose with `group poster add`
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
    /// Choose which members may post announcements and call rolls, without being able to change the group
    #[command(subcommand)]
    Poster(PosterCommand),
    /// Give a group another name, for all its members
    Rename {
        group: String,
        name: String,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// Confirm a group whose inviter is not a contact, or that waits at a limit. Or send the posts that wait, though somebody who is out may read them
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
    /// Give up a group's held changes. Posts that were held behind a removal then go, to that person too; those from before you were added again are cancelled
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
    /// Make members admins. A team or all-staff has no admin but the registrar, so there they become posters
    Add(Change),
    /// Make admins ordinary members. Name yourself to hand the group over
    Remove(Change),
}

#[derive(Subcommand)]
pub enum PosterCommand {
    /// Make members posters
    Add(Change),
    /// Make posters ordinary members
    Remove(Change),
}

#[derive(Args)]
#[command(group = ArgGroup::new("whom").args(["people", "from", "json_people"]).multiple(true).required(true))]
pub struct Change {
    group: String,
    #[command(flatten)]
    people: People,
    #[command(flatten)]
    delivery: Delivery,
}

#[derive(Args)]
pub struct Own {
    group: String,
    #[command(flatten)]
    delivery: Delivery,
}

pub async fn group(session: &Session, command: GroupCommand) -> anyhow::Result<()> {
    let (client, output) = (session.offline()?, session.output);
    let mut lines = Lines::default();
    let mut about = |Change { group, people, delivery }, change: fn(_) -> _, done| {
        people.read().map(|(found, people)| {
            lines = found;
            (group, change(people), done, delivery)
        })
    };
    let (name, change, done, delivery) = match command {
        GroupCommand::List => return list_groups(&client, output),
        GroupCommand::Members { group } => return list_members(&client, output, group),
        GroupCommand::Log { group, limit } => return log(&client, output, group, limit),
        GroupCommand::MovePosts { from, to, delivery } => {
            return move_posts(&client, output, from, to, delivery).await;
        }
        GroupCommand::Vouch(Own { group, delivery }) => {
            return vouch(&client, output, &group, delivery).await;
        }
        GroupCommand::Create { name, people, announce, delivery } => {
            let (lines, people) = people.read()?;
            let request = ask::CreateGroup { name: name.clone(), people, announce };
            let queued = client.call(request).map_err(|error| lines.explain(error))?;
            return carry_out(&client, output, queued, &name, "Created", delivery).await;
        }
        GroupCommand::Add(it) => about(it, GroupChange::Add, "Added to")?,
        GroupCommand::Remove(it) => about(it, GroupChange::Remove, "Removed from")?,
        GroupCommand::Admin(AdminCommand::Add(it)) => about(it, GroupChange::Promote, "Made admin of")?,
        GroupCommand::Admin(AdminCommand::Remove(it)) => {
            about(it, GroupChange::Demote, "No longer admin of")?
        }
        GroupCommand::Poster(PosterCommand::Add(it)) => about(it, GroupChange::AddPosters, MADE_POSTER)?,
        GroupCommand::Poster(PosterCommand::Remove(it)) => about(it, GroupChange::RemovePosters, NO_POSTER)?,
        GroupCommand::Rename { group, name, delivery } => {
            (group, GroupChange::Rename(name), "Renamed", delivery)
        }
        GroupCommand::Join(it) => (it.group, GroupChange::Join, "Joined", it.delivery),
        GroupCommand::Leave { own, close: false } => (own.group, GroupChange::Leave, "Left", own.delivery),
        GroupCommand::Leave { own, close: true } => (own.group, GroupChange::Close, "Left", own.delivery),
        GroupCommand::Confirm(it) => (it.group, GroupChange::Confirm, "Changed", it.delivery),
        GroupCommand::Cancel(it) => {
            (it.group, GroupChange::Cancel, "Gave up the held changes to", it.delivery)
        }
    };
    if matches!(change, GroupChange::Leave | GroupChange::Close) && !client.call(ask::AreNamesSettled {})? {
        super::people::read_list(&client, delivery.limit()).await?;
    }
    let request = ask::ChangeGroup { group: Who::Named(name.clone()), change };
    let mut queued = client.call(request.clone());
    if let Err(Error::Input(error)) = &queued
        && let Ok(key) = client.call(ask::LookUp { name: name.clone() })
        && catch_up(&client, key, error, &delivery).await
    {
        queued = client.call(request);
    }
    let queued = queued.map_err(|error| match error {
        Error::Input(InputError::WouldClose) => Exit::BadInput.because(format!("{error} with --close")),
        error => lines.explain(error),
    })?;
    let done = match queued.goal {
        Some(Goal::Posters(_, true)) if done != MADE_POSTER => {
            output.note(format!(
                "Only the registrar is admin of {name}. As posters, they may post and call rolls."
            ));
            MADE_POSTER
        }
        Some(Goal::Posters(_, false)) => NO_POSTER,
        _ => done,
    };
    carry_out(&client, output, queued, &name, done, delivery).await
}

/// If a change was turned down by what the device last heard, tries to hear more. Returns whether it was.
async fn catch_up(client: &Handle, key: PublicKey, error: &InputError, delivery: &Delivery) -> bool {
    use InputError::*;
    let hear = async || {
        // Only an invitation tells of a new membership.
        if *error == NotInGroup {
            return client.fetch().await;
        }
        client.call(ask::CheckGroup { key })?;
        client.until(|| Ok(client.call(ask::GetGroupWork { key })?.is_checked.then_some(()))).await
    };
    let may_be_outdated = matches!(
        error,
        NotAMember | NotAnAdmin | NotAPoster | NotAdmin | NotInGroup | WouldClose | Rejected(_)
    );
    if may_be_outdated {
        // Whatever stops that, the first answer stands.
        _ = delivery.attempt(client, async |limit| Ok(_ = tokio::time::timeout(limit, hear()).await)).await;
    }
    may_be_outdated
}

/// Tries to send all that waits for a group. Being turned away is no refusal: it goes out after `rejoin`.
async fn flush(client: &Handle, output: Output, key: &PublicKey, delivery: &Delivery) -> anyhow::Result<()> {
    let attempt = async |limit| {
        match tokio::time::timeout(limit, owed::flush(client, key)).await {
            Ok(Err(error)) if let Some(why) = words::turned_away(&error) => {
                output.note(format!("Warning: {why}."))
            }
            Ok(flushed) => flushed?,
            Err(_) => {}
        }
        Ok(())
    };
    delivery.attempt(client, attempt).await
}

/// `done` is what to say once the change is in force.
async fn carry_out(
    client: &Handle,
    output: Output,
    queued: QueuedChange,
    name: &str,
    done: &str,
    delivery: Delivery,
) -> anyhow::Result<()> {
    let QueuedChange { key, last_event, goal, is_alone, left_out } = queued;
    if let Some(names) = left_out {
        output.note(format!("Warning: these are revoked, and so are left out: {names}."));
    }
    flush(client, output, &key, &delivery).await?;
    let GroupWork { changes, notices, refused, owed, word, is_checked, is_closed, .. } =
        client.call(ask::GetGroupWork { key })?;
    let mut events = client.call(ask::GroupLog { key, limit: u32::MAX })?;
    events.retain(|event| Some(event.number) > last_event);
    let is_met = goal.clone().map_or(Ok(None), |goal| client.call(ask::IsGoalMet { key, goal }))?;
    let has_failed =
        |event: &&GroupEvent| matches!(event.event, GroupEventKind::Rejected | GroupEventKind::Held);
    if let Some(failure) = events.iter().rfind(has_failed) {
        owed::ask(client, output)?;
        if is_alone || matches!(goal, None | Some(Goal::In { .. })) || changes == 0 && is_met != Some(true) {
            if failure.event == GroupEventKind::Rejected {
                client.call(ask::TakeRejections { group: Some(key) })?;
            }
            return Err(Exit::Refused.because(&failure.text));
        }
        Warnings::new(output).tell_news(client, Topic::Groups)?;
    }
    if let Some(question) = owed.iter().find(|one| one.held && changes > 0 && done == "Left" && delivery.wait)
    {
        return Err(
            Exit::Refused.because(format!("leaving waits for your answer: {}", owed::describe(question)))
        );
    }
    if changes > 0 && done == "Left" && word == Word::Asked {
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
    if delivery.wait && matches!(goal, Some(Goal::In { .. })) && !is_checked {
        return Err(Exit::Unknown.because(format!(
            "{name} is joined on this device, but its swarm has not said that you are still in it"
        )));
    }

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
    client: &Handle,
    output: Output,
    from: String,
    to: String,
    delivery: Delivery,
) -> anyhow::Result<()> {
    let (key, rows) = client.call(ask::MovePosts { from: Who::Named(from), to: Who::Named(to.clone()) })?;
    flush(client, output, &key, &delivery).await?;
    let waiting = client.call(ask::Outbox { conversation: Some(key) })?;
    // If nothing was left to move, an earlier run may have moved it.
    let unsent = waiting.iter().filter(|row| rows.is_empty() || rows.contains(row)).count() as u64;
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

fn list_groups(client: &Handle, output: Output) -> anyhow::Result<()> {
    let mut groups = client.call(ask::Conversations { all: false })?;
    groups.retain(|one| one.group.is_some());
    list(output, "group", &groups, "No groups yet. Make one with `swarmpost group create NAME`.", |one| {
        let about = one.group.as_ref().map(|group| {
            let admin = match (group.you_are_admin, group.admins.len()) {
                (false, _) => "",
                (true, 1) => ", and you are the admin",
                (true, _) => ", and you are an admin",
            };
            let announce = match (group.announce, group.posters.len() as u64) {
                (false, _) => String::new(),
                (true, 0) => "; only admins post".to_owned(),
                (true, posters) => format!("; only admins and {} post", count(posters, "poster")),
            };
            let reasons =
                group.questions.iter().chain(group.waiting.iter().filter(|_| group.questions.is_empty()));
            let waiting = String::from_iter(reasons.map(|reason| format!("; {reason}")));
            format!("{}{admin}{announce}{waiting}", count(group.member_count.into(), "member"))
        });
        format!("{}: {}{}", title(one), about.unwrap_or_default(), marks(one))
    })
}

fn list_members(client: &Handle, output: Output, name: String) -> anyhow::Result<()> {
    let members = client.call(ask::GroupMembers { key: client.call(ask::LookUp { name })? })?;
    if members.is_empty() {
        output.note("The list has not arrived yet, or has over 200 members and only the admins have it.");
    }
    members.into_iter().try_for_each(|(ask::Person { key, address, name }, admin, poster)| {
        let you = if key == client.address() { "you" } else { "" };
        let role = if admin {
            " (admin)"
        } else if poster {
            " (poster)"
        } else {
            ""
        };
        let text = format!("{address}  {}{role}", name.as_deref().unwrap_or(you));
        output.result(
            "member",
            &json!({ "address": address, "name": name, "admin": admin, "poster": poster }),
            text,
        )
    })
}

fn log(client: &Handle, output: Output, name: String, limit: u32) -> anyhow::Result<()> {
    let events = client.call(ask::GroupLog { key: client.call(ask::LookUp { name })?, limit })?;
    events.iter().try_for_each(|event| {
        output.result("group_event", event, format!("{}  {}", words::time(event.at), event.text))
    })
}
