//! What has happened in each group, as its members are shown it. The field names are its JSON.

use std::collections::BTreeMap;

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, WallTime};
use swarmpost_envelope::Address;
use swarmpost_group::{EventKind, Step};
use swarmpost_store::Setting;

use super::Groups;
use crate::{Result, Row, Tx};

/// What a sentence names before it only counts.
const NAMED_MAX: usize = 5;
const REJECTIONS: Setting<BTreeMap<PublicKey, u64>> = Setting::new("unreported rejections");

/// What happened. New variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupEventKind {
    /// The group was made.
    Created,
    /// An admin added people.
    Joined,
    /// People left.
    Left,
    /// An admin removed people.
    Removed,
    /// Members became admins.
    Promoted,
    /// Admins became ordinary members.
    Demoted,
    /// The group has another name.
    Renamed,
    /// Its last admin left.
    Closed,
    /// This worker is no longer a member.
    YouWereRemoved,
    /// An invitation waits for [`Tx::join_group`].
    Invited,
    /// A change of this worker's was not made.
    Rejected,
    /// The swarm lost changes, and others have taken their place.
    Undone,
    /// A change of this worker's waits for [`Tx::confirm_changes`] or [`Tx::cancel_changes`].
    Held,
    /// Nothing shows that the authors of some posts were members.
    Unchecked,
    /// Members became posters.
    PosterAdded,
    /// They are posters no longer.
    PosterRemoved,
    /// Its posts have another timer.
    TimerSet,
}

/// The sealed column of `group_events`.
#[derive(Serialize, Deserialize)]
struct Logged {
    kind: GroupEventKind,
    by: Option<Address>,
    people: Vec<Address>,
    others: u32,
    reason: Option<String>,
    /// Only in events that release 0.2.0 stored.
    after: Option<Row>,
    at: WallTime,
}

/// One thing that happened in a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupEvent {
    /// Later events have higher numbers.
    pub number: i64,
    /// The group's key, as in [`crate::social::Conversation::key`].
    pub key: String,
    /// The group's name.
    pub group: Option<String>,
    /// What happened.
    pub event: GroupEventKind,
    /// The address of the admin who did it.
    pub by: Option<String>,
    /// The addresses of those to whom it happened.
    pub people: Vec<String>,
    /// How many more there were.
    pub others: u32,
    /// All that in a sentence. It holds names: escape it before showing it.
    pub text: String,
    /// The message that it follows in [`Tx::history`], unless it is before all.
    pub after_row: Option<Row>,
    /// When this device heard of it, by the device's clock.
    pub at: WallTime,
}

impl Tx<'_> {
    /// A group's last `limit` events, oldest first.
    pub fn group_events(&self, key: &PublicKey, limit: u32) -> Result<Vec<GroupEvent>> {
        self.db.groups().events(key, limit)?.into_iter().map(|event| self.describe_event(event)).collect()
    }

    /// The event with this [`GroupEvent::number`].
    pub fn group_event(&self, number: i64) -> Result<Option<GroupEvent>> {
        let found = self.db.feed().group_event(number)?;
        found.map(|(key, logged)| self.describe_event((number, PublicKey(key), logged))).transpose()
    }

    /// The events of all groups that this has not returned before.
    pub fn take_group_events(&self) -> Result<Vec<GroupEvent>> {
        self.db.groups().take_new_events()?.into_iter().map(|event| self.describe_event(event)).collect()
    }

    /// How many changes were not made, since this was last called for their group or for all. It is for a program that
    /// answers with that. [`Tx::take_group_events`] does not count, as its warning may go to a log that nobody reads.
    pub fn take_rejections(&self, group: Option<&PublicKey>) -> Result<u64> {
        let mut all = self.rejections()?;
        let taken: u64 =
            all.extract_if(.., |key, _| group.is_none_or(|group| group == key)).map(|(_, count)| count).sum();
        if taken > 0 { self.set_setting(REJECTIONS, &all).map(|()| taken) } else { Ok(0) }
    }

    fn rejections(&self) -> Result<BTreeMap<PublicKey, u64>> {
        Ok(self.setting(REJECTIONS)?.unwrap_or_default())
    }

    pub(super) fn name_or_address(&self, person: &Address) -> Result<String> {
        self.name_even_revoked(person)?.map_or_else(|| self.address_text(person), Ok)
    }

    /// A few of `people` by name, and how many more there are with the `others`.
    pub(super) fn names_text(&self, people: &[Address], others: u32) -> Result<String> {
        let name = |person: &Address| {
            if *person == self.identity().address() {
                Ok("you".to_owned())
            } else {
                self.name_or_address(person)
            }
        };
        let mut names = people.iter().take(NAMED_MAX).map(name).collect::<Result<Vec<_>>>()?.join(", ");
        match people.len().saturating_sub(NAMED_MAX) + others as usize {
            0 => {}
            more if names.is_empty() => names = format!("{more} more"),
            more => names += &format!(" and {more} more"),
        }
        Ok(names)
    }

    fn describe_event(&self, (number, key, logged): (i64, PublicKey, Logged)) -> Result<GroupEvent> {
        use GroupEventKind::*;
        let Logged { kind, by, people, others, reason, after, at } = logged;
        let (names, admin) = (self.names_text(&people, others)?, self.names_text(by.as_slice(), 0)?);
        let text = match kind {
            Created => format!("{admin} made the group"),
            Joined => format!("{admin} added {names}"),
            Left => format!("{names} left"),
            Removed => format!("{admin} removed {names}"),
            Promoted => format!("{admin} made {names} admin"),
            Demoted => format!("{admin} made {names} an ordinary member"),
            Renamed => format!("{admin} renamed the group"),
            Closed => format!("{admin} closed the group"),
            PosterAdded => format!("{admin} made {names} a poster"),
            PosterRemoved => format!("{admin} stopped {names} being a poster"),
            TimerSet => format!("{admin} changed the timer"),
            YouWereRemoved if self.access()? == crate::social::Access::SignedOut => {
                "this device was signed out, and has been shut out of the group".to_owned()
            }
            YouWereRemoved => {
                "you were removed, and have missed any posts that this device had not fetched by then"
                    .to_owned()
            }
            Invited if let Some(reason) = reason => reason,
            Invited => "you were added, and this device reads no more groups unasked; join it, or leave it"
                .to_owned(),
            Rejected => format!("your change was not made: {}", reason.unwrap_or_default()),
            Held | Unchecked => reason.unwrap_or_default(),
            Undone => "its swarm lost recent changes; an admin who knew of them makes them again".to_owned(),
        };
        Ok(GroupEvent {
            number,
            key: HEXLOWER.encode(&key.0),
            group: self.about(&key)?.and_then(|about| about.name),
            event: kind,
            by: by.map(|by| self.address_text(&by)).transpose()?,
            people: people.iter().map(|person| self.address_text(person)).collect::<Result<_>>()?,
            others,
            text,
            after_row: self.db.display().before_event(&key, number, after)?,
            at,
        })
    }
}

impl Groups<'_> {
    pub(super) fn log(self, key: &PublicKey, kind: GroupEventKind, reason: Option<String>) -> Result<()> {
        if kind == GroupEventKind::Undone {
            self.0.db.display().pin_events(key)?;
        } else if kind == GroupEventKind::Rejected {
            let mut all = self.0.rejections()?;
            *all.entry(*key).or_default() += 1;
            self.0.set_setting(REJECTIONS, &all)?;
        }
        self.add_event(key, None, Logged { reason, ..self.event(kind) })
    }

    pub(super) fn log_step(self, key: &PublicKey, step: Step) -> Result<()> {
        let is_all_staff = self.0.staff().is_all_staff(key)?;
        for swarmpost_group::Event { kind, people, others } in step.events {
            let kind = match kind {
                // An organisation's comings and goings would bury its announcements.
                EventKind::Joined | EventKind::Removed if is_all_staff => continue,
                EventKind::Created => GroupEventKind::Created,
                EventKind::Joined => GroupEventKind::Joined,
                EventKind::Left => GroupEventKind::Left,
                EventKind::Removed => GroupEventKind::Removed,
                EventKind::Promoted => GroupEventKind::Promoted,
                EventKind::Demoted => GroupEventKind::Demoted,
                EventKind::Renamed => GroupEventKind::Renamed,
                EventKind::Closed => GroupEventKind::Closed,
                EventKind::PosterAdded => GroupEventKind::PosterAdded,
                EventKind::PosterRemoved => GroupEventKind::PosterRemoved,
                EventKind::TimerSet => GroupEventKind::TimerSet,
            };
            let logged = Logged { by: Some(step.by), people, others, ..self.event(kind) };
            self.add_event(key, Some(step.number), logged)?;
        }
        Ok(())
    }

    pub(super) fn has_events(self, key: &PublicKey) -> Result<bool> {
        Ok(!self.0.db.groups().events::<Logged>(key, 1)?.is_empty())
    }

    /// Hears that what looked like the worker's removal was their own leave, or a sign-out that they have undone.
    pub(super) fn retract_removal(self, key: &PublicKey) -> Result<()> {
        let events = self.0.db.groups().events::<Logged>(key, u32::MAX)?;
        let removal = events.iter().rfind(|(.., logged)| logged.kind == GroupEventKind::YouWereRemoved);
        Ok(removal.map_or(Ok(()), |(place, ..)| self.0.db.groups().remove_event(*place))?)
    }

    fn event(self, kind: GroupEventKind) -> Logged {
        Logged { kind, by: None, people: Vec::new(), others: 0, reason: None, after: None, at: self.0.wall() }
    }

    fn add_event(self, key: &PublicKey, record: Option<u32>, logged: Logged) -> Result<()> {
        // What the worker did themselves is no news to them.
        let is_new = logged.by != Some(self.0.identity().address()) || logged.kind == GroupEventKind::Left;
        let now = self.0.db.display().now(self.0.wall())?;
        Ok(self.0.db.groups().add_event(key, is_new, record, now, &logged)?)
    }
}
