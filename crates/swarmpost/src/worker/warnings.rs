//! Warnings about mail that is gone or soon will be, and news of groups.

use std::time::Duration;

use serde_json::json;
use swarmpost_base::WallTime;
use swarmpost_client::feed::{Cursor, News, Page, Token, Topic};
use swarmpost_client::requests as ask;
use swarmpost_client::social::{Access, GroupEventKind, Owed};
use swarmpost_client::{Error, Handle, Loss, Row};

use super::owed;
use super::words::{count, time};
use crate::output::Output;
use swarmpost_client::social::Room;

/// A worker may be days from the next link, so the warning has to come early.
const EXPIRY_WARNING: Duration = Duration::from_hours(4 * 24);
const EXPIRY_REMINDER: Duration = Duration::from_hours(24);

const LOSS: &str = "warning: a swarm that holds your mail has given some up after a failure. You get all that it still has, and the rest as its senders connect; ask for anything that does not come";

/// Unless the worker's mailbox has enough.
pub fn describe_room(room: Room) -> Option<String> {
    let state = match room {
        Room::Enough => return None,
        Room::Little => "nearly full, and may refuse large files",
        Room::OnlyShort => "full, and takes only short messages for a while",
        Room::Exhausted => "full, and refuses all mail but answers to roll calls",
    };
    Some(format!(
        "your mailbox is {state}. Run `swarmpost sync`, and then `swarmpost drop`. If that does not help, ask the operator for more room"
    ))
}

/// Says each thing once, however often it is asked to look.
pub struct Warnings {
    output: Output,
    /// How far this command has read on each topic. So it misses nothing that another command tells meanwhile.
    read: Vec<(Topic, Token)>,
    /// The questions and troubles of groups that were last told.
    standing: (Vec<Owed>, Vec<(String, String)>),
    /// When it last warned of files that will expire, and how many have waited ever since.
    expiring: Option<(WallTime, u64)>,
    /// Whether it has told of strangers' mail that still waits for room.
    is_crowded: bool,
    room: Room,
}

impl Warnings {
    pub fn new(output: Output) -> Self {
        Self {
            output,
            read: Vec::new(),
            standing: Default::default(),
            expiring: None,
            is_crowded: false,
            room: Room::Enough,
        }
    }

    pub fn tell(&mut self, client: &Handle) -> Result<(), Error> {
        self.tell_news(client, Topic::Warnings)?;
        self.tell_of_groups(client)?;
        self.tell_lasting(client)
    }

    /// The same for a command that will look again. A removal waits for the lock, which may explain it.
    pub fn tell_so_far(&mut self, client: &Handle) -> Result<(), Error> {
        if self.has_removal(client)? {
            let standing = client.call(ask::GetStanding {})?;
            if !standing.lock_open {
                return self.tell(client);
            }
        }
        self.tell_news(client, Topic::Warnings)?;
        self.tell_lasting(client)
    }

    fn has_removal(&self, client: &Handle) -> Result<bool, Error> {
        let waiting = self.page(client, Topic::Groups)?.news;
        Ok(waiting.iter().any(|(_, news)| matches!(news, News::Group { is_removed: true, .. })))
    }

    /// All but the mail that was missed, also by a removal, which is left for a command that fetches.
    pub fn tell_lasting(&mut self, client: &Handle) -> Result<(), Error> {
        if !self.has_removal(client)? {
            self.tell_of_groups(client)?;
        }
        self.tell_crowded(client)?;
        self.tell_room(client)?;
        self.tell_expiring(client)
    }

    pub fn tell_room(&mut self, client: &Handle) -> Result<(), Error> {
        let room = client.call(ask::GetRoom {})?;
        if let Some(text) = describe_room(room).filter(|_| self.room < room) {
            self.output.notice("mailbox_full", &json!({ "room": room }), format!("warning: {text}"));
        }
        self.room = room;
        Ok(())
    }

    fn tell_crowded(&mut self, client: &Handle) -> Result<(), Error> {
        let number = client.call(ask::GetStatus {})?.crowded_out;
        if !std::mem::replace(&mut self.is_crowded, number > 0) && number > 0 {
            let text = format!(
                "warning: the disk is nearly full or too much of their mail is unread, so {} from strangers will wait in the swarm; make room or read it before they expire",
                count(number, "message")
            );
            self.output.notice("crowded", &json!({ "count": number }), text);
        }
        Ok(())
    }

    fn page(&self, client: &Handle, topic: Topic) -> Result<Page, Error> {
        let own = self.read.iter().find(|(read, _)| *read == topic).map(|(_, token)| Cursor::After(*token));
        client.call(ask::ReadFeed {
            topic,
            cursor: own.unwrap_or(Cursor::Reader(reader(topic))),
            limit: u32::MAX,
        })
    }

    /// Tells what no command had told when this one began. Returns whether there was any.
    pub fn tell_news(&mut self, client: &Handle, topic: Topic) -> Result<bool, Error> {
        let Page { news, end, .. } = self.page(client, topic)?;
        self.read.retain(|(read, _)| *read != topic);
        self.read.push((topic, end));
        if news.is_empty() {
            return Ok(false);
        }
        news.into_iter().try_for_each(|(_, news)| self.tell_one(client, news))?;
        client.call(ask::Advance { reader: reader(topic), to: end }).map(|()| true)
    }

    fn tell_one(&self, client: &Handle, news: News) -> Result<(), Error> {
        let missed = |kind, number, what| {
            let text = format!("warning: {} {what}", count(number, "message"));
            self.output.notice(kind, &json!({ "count": number }), text);
        };
        // A swarm cannot tell a group's notice from a message, and nobody else has seen them.
        let gone = |kind, number, what| {
            let text =
                format!("warning: up to {} {what}; groups' notices count too", count(number, "message"));
            self.output.notice(kind, &json!({ "count": number }), text);
        };
        match news {
            News::Message(..) => {}
            News::Expired(number) => gone("expired", number, "expired before you could fetch"),
            News::Dropped(number) => {
                gone("dropped", number, "dropped by another of your devices before this one fetched")
            }
            News::Unopened(number) => {
                missed("unopened", number, "from a newer Swarmpost, to be opened when you upgrade")
            }
            News::Loss => self.output.notice("loss", &json!({}), LOSS),
            News::Failed(row) => {
                let why = why_failed(client, row)?;
                self.output.notice(
                    "failed",
                    &json!({ "row": row, "reason": why }),
                    format!("warning: #{row} was {why}"),
                );
            }
            News::Group { event, .. } => {
                let text = format!("{}: {}.", event.group.as_deref().unwrap_or("A group"), event.text);
                match event.event {
                    // A question is put until it is answered, and not only when it is new.
                    GroupEventKind::Held => {}
                    // That is no removal of the worker's, and the command ends by saying what it is.
                    GroupEventKind::YouWereRemoved
                        if client.call(ask::GetStanding {})?.access != Access::SignedIn => {}
                    GroupEventKind::YouWereRemoved => {
                        self.output.notice("loss", &json!({ "group": event.group, "key": event.key }), text)
                    }
                    _ => self.output.note(text),
                }
            }
        }
        Ok(())
    }

    fn tell_of_groups(&mut self, client: &Handle) -> Result<(), Error> {
        let had_events = self.tell_news(client, Topic::Groups)?;
        let standing = (client.call(ask::Questions {})?, client.call(ask::GroupsInTrouble {})?);
        if had_events || standing != self.standing {
            owed::ask(client, self.output)?;
            standing.1.iter().for_each(|(group, why)| self.output.note(format!("Warning: {group}: {why}.")));
            self.standing = standing;
        }
        Ok(())
    }

    fn tell_expiring(&mut self, client: &Handle) -> Result<(), Error> {
        let ask::Status { progress, now, .. } = client.call(ask::GetStatus {})?;
        let files = progress.files_waiting;
        let Some(at) = progress.files_expire_at.filter(|at| *at - now < EXPIRY_WARNING) else {
            self.expiring = None;
            return Ok(());
        };
        let recent = self.expiring.filter(|(then, before)| now - *then < EXPIRY_REMINDER && files <= *before);
        if recent.is_none() {
            let text = format!(
                "warning: files that you have not fetched start to expire at {}; `swarmpost history --waiting` lists them",
                time(at)
            );
            self.output.notice("expiring", &json!({ "files": files, "first_at": at }), text);
        }
        self.expiring = Some((recent.map_or(now, |(then, _)| then), files));
        Ok(())
    }
}

/// The commands share one cursor for each topic.
fn reader(topic: Topic) -> String {
    format!("commands: {topic:?}")
}

fn has_lost_its_words(client: &Handle, row: Row) -> Result<bool, Error> {
    client.call(ask::GetLine { row }).map(|line| line.superseded && !line.may_resend)
}

/// To follow a message, or a count of them, of which `row` is one.
pub fn why_failed(client: &Handle, row: Row) -> Result<String, Error> {
    let entry = client.call(ask::GetEntry { row }).ok();
    let (loss, is_whole) = entry.map_or((None, false), |entry| (entry.loss, !entry.file_deleted));
    Ok(match client.call(ask::IsIdTaken { row })? {
        true => {
            format!("not sent; another of your devices has sent a different message under the ID of #{row}")
        }
        false if matches!(loss, Some(Loss::NameMoved | Loss::NameMovedSince)) => {
            let reason = client.call(ask::GetLine { row })?.reason.unwrap_or_default();
            format!("not sent; #{row} was addressed by a name, and {reason}")
        }
        false if loss == Some(Loss::GivenUp) && is_whole && has_lost_its_words(client, row)? => {
            format!(
                "lost by the network and not sent again; #{row} has been corrected or withdrawn, so write anew what is still wanted"
            )
        }
        false if loss == Some(Loss::GivenUp) && is_whole => {
            format!(
                "lost by the network, or expired before that; `swarmpost resend {row}` sends #{row} again, and `history` marks any others"
            )
        }
        false if loss == Some(Loss::GivenUp) => {
            format!("lost by the network and not sent again; the file of #{row} is no longer on this device")
        }
        false => {
            "damaged on this device and not sent; run `swarmpost repair`, and see `swarmpost history`".into()
        }
    })
}
