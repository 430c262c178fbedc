//! Groups that are requests: the worker has not taken them up, and their inviter is no contact.
//!
//! Anyone can make one. So its record has a budget, and the device writes nothing unasked that its admins could see.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, WallTime, codec};
use swarmpost_envelope::Address;
use swarmpost_group::tracker::{Standing, is_time_to_repeat};
use swarmpost_store::{Keys, Setting};
use swarmpost_wire::record::RecordPage;

use super::{GroupEventKind, Groups, Notice, Task, TaskName};
use crate::Result;
use crate::people::contacts::About;
use crate::social::is_request;

const SPENT: Setting<Spent> = Setting::new("spent on strangers' groups");
/// What all their records may take in a week: enough to join three groups of 20,000.
const SHARED_BYTES: usize = 2_000_000;
/// The same in low-data mode: enough to join one of 200.
const LOW_DATA_SHARED_BYTES: usize = 64_000;
/// What each may take in any case, so that one stranger cannot stop the others' groups.
const OWN_BYTES: usize = 8000;

#[derive(Serialize, Deserialize)]
struct Spent {
    since: WallTime,
    bytes: BTreeMap<PublicKey, usize>,
}

impl Groups<'_> {
    /// Counts a page of the record that `task` asked for. Returns whether to take it, and wait for more.
    pub fn afford(self, task: &Task, page: &RecordPage) -> Result<bool> {
        if let TaskName::Group(key) = task.name { self.spend(&key, page) } else { Ok(true) }
    }

    /// The same, for the record with which a swarm answers a fetch.
    pub fn afford_for(self, mailbox: &MailboxId, page: &RecordPage) -> Result<bool> {
        if let Keys::Group(key) = self.0.db.mailboxes().get(mailbox)?.keys {
            // Only a request for the record itself can be resumed.
            if self.is_repeated(mailbox, page)? {
                self.doubt(&key)?;
            }
            self.spend(&key, page)
        } else {
            Ok(true)
        }
    }

    /// Whether a stranger's new group must wait to be joined.
    pub(super) fn is_budget_spent(self) -> Result<bool> {
        let shared = if self.0.low_data()? { LOW_DATA_SHARED_BYTES } else { SHARED_BYTES };
        Ok(self.spent()?.bytes.values().sum::<usize>() > shared)
    }

    /// Hears that the worker has joined a group, posted to it or changed it.
    pub(crate) fn take_up(self, key: &PublicKey) -> Result<()> {
        let (was_request, about) = (is_request(self.0, key)?, self.0.about(key)?.unwrap_or_default());
        about.name.iter().try_for_each(|name| self.note_name_used(key, name))?;
        if !about.written_to {
            self.0.put_about(key, &About { written_to: true, ..about })?;
        }
        if was_request { self.catch_up(key) } else { Ok(()) }
    }

    /// Hears that a person has become a contact, and with that their groups are no requests.
    pub(crate) fn trust(self, inviter: &Address) -> Result<()> {
        let mut groups = self.0.group_conversations()?.into_iter();
        groups.try_for_each(|(key, about)| match about.group {
            Some(group) if group.admin == *inviter && !about.written_to => self.catch_up(&key),
            _ => Ok(()),
        })
    }

    /// Does what was put off while a group was a request.
    fn catch_up(self, key: &PublicKey) -> Result<()> {
        let has_room = self.0.check_room_for_group().is_ok();
        let has_moved = self.0.keys()?.moved().is_some();
        self.update(key, |kept| {
            if has_room {
                kept.tracker.join();
            }
            if kept.tracker.view.as_ref().is_some_and(|view| view.is_admin || has_moved) {
                kept.tracker.doubt();
            }
        })?;
        self.list_is_behind()
    }

    pub(super) fn spend(self, key: &PublicKey, page: &RecordPage) -> Result<bool> {
        let kept = if is_request(self.0, key)? { self.get(key)? } else { None };
        // The worker's own changes are asked for.
        let is_asked = |standing, changes| standing == Standing::Member && changes > 0;
        let Some(mut kept) =
            kept.filter(|kept| !is_asked(kept.tracker.standing(), kept.tracker.changes_waiting()))
        else {
            return Ok(true);
        };
        let mut spent = self.spent()?;
        *spent.bytes.entry(*key).or_default() += codec::encoded_len(page);
        self.0.set_setting(SPENT, &spent)?;
        if spent.bytes[key] <= OWN_BYTES || !self.is_budget_spent()? {
            return Ok(true);
        }
        match (kept.tracker.standing(), kept.tracker.entry.left.last()) {
            (Standing::Member, _) => {
                let reason = "its inviter is no contact, and it costs too much data to read unasked; join it, or leave it";
                self.log(key, GroupEventKind::Invited, Some(reason.to_owned()))?;
            }
            // Its admins cannot be learnt within the budget.
            (Standing::Leaving | Standing::Left, Some(&membership)) => {
                let mut told = [kept.inviter, self.0.identity().address()].into_iter();
                told.try_for_each(|person| {
                    self.notify(key, person, Notice::Leave { group: *key, membership })
                })?;
            }
            _ => {}
        }
        kept.tracker.set_aside();
        self.put(&mut kept).map(|()| false)
    }

    fn spent(self) -> Result<Spent> {
        let (now, spent) = (self.0.wall(), self.0.setting(SPENT)?);
        let spent = spent.filter(|spent| !is_time_to_repeat(spent.since, now));
        Ok(spent.unwrap_or(Spent { since: now, bytes: BTreeMap::new() }))
    }
}
