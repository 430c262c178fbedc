//! All that a device still owes besides messages. The field names are its JSON.

use std::collections::BTreeMap;

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_envelope::Address;
use swarmpost_group::account::{AccountState, Fact};
use swarmpost_group::tracker::Standing;
use swarmpost_wire::mail::Refusal;

use super::{Groups, Kept, TaskName};
use crate::social::Failure;
use crate::{Result, Tx};

/// One piece of work that waits on this device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owed {
    /// The group's key, as in [`crate::social::Conversation::key`]. The list of groups has none.
    pub key: Option<String>,
    /// The group's name.
    pub group: Option<String>,
    /// What it is.
    pub kind: OwedKind,
    /// Whether it waits for the worker's answer, and not for the network.
    pub held: bool,
    /// How many it stands for: one, or that many invitations or notices.
    pub count: u64,
    /// The addresses of those whom it is about.
    pub people: Vec<String>,
    /// All that in words. It holds names: escape it before showing it.
    pub text: String,
    /// Whether a swarm has turned it down, as `text` says. It is tried again.
    pub refused: bool,
}

/// See [`Owed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OwedKind {
    /// A change to a group that is not in force.
    Change,
    /// Fetching a group's keys, putting back ones that its swarm lost, or locking out an admin who has stepped down.
    Keys,
    /// Invitations that are not saved. Until one is, that person does not know of the group.
    Invitations,
    /// Word of a leave, or answers to invitations and roll calls.
    Notices,
    /// Finding the worker's groups, or recording them so that the recovery phrase finds them.
    List,
    /// Enrolling, revoking or signing devices out, and telling others of it.
    Staff,
}

impl Tx<'_> {
    /// What is owed for one group, or for all. The worker's list of groups belongs to each.
    pub fn owed(&self, only: Option<&PublicKey>) -> Result<Vec<Owed>> {
        let (groups, mut all) = (self.groups(), Vec::new());
        let keys = match only {
            Some(key) => vec![*key],
            None => self.group_conversations()?.into_iter().map(|(key, _)| key).collect(),
        };
        for key in keys {
            let group = self.about(&key)?.and_then(|about| about.name);
            let owed = |kind, held, count, people: &[Address], text| {
                let people = people.iter().map(|person| self.address_text(person)).collect::<Result<_>>()?;
                Ok::<_, crate::Error>(Owed {
                    key: Some(HEXLOWER.encode(&key.0)),
                    group: group.clone(),
                    kind,
                    held,
                    count,
                    people,
                    text,
                    refused: false,
                })
            };
            let mut add = |kind, held, count, people: &[Address], text| {
                owed(kind, held, count, people, text).map(|one| all.push(one))
            };
            if let Some(kept) = groups.get(&key)? {
                for question in groups.decisions(&key)?.questions {
                    add(OwedKind::Change, true, 1, question.wish.people(), self.question_text(&question)?)?;
                }
                if let Some(question) = groups.question_of_posts(&kept)? {
                    add(OwedKind::Change, true, 1, &[], question)?;
                }
                if kept.tracker.changes_waiting() > 0 {
                    for wish in groups.archive(&key)?.wishes() {
                        match wish.people() == [self.identity().address()] && kept.tracker.is_founding() {
                            true => add(OwedKind::Change, false, 1, &[], "making the group".to_owned())?,
                            false => add(OwedKind::Change, false, 1, wish.people(), self.wish_text(wish)?)?,
                        }
                    }
                }
                if kept.tracker.awaits_mirror() {
                    add(
                        OwedKind::Change,
                        false,
                        1,
                        &[],
                        "having another swarm keep its new keys".to_owned(),
                    )?;
                }
                if kept.owes_keys() {
                    add(OwedKind::Keys, false, 1, &[], "bringing its keys up to date".to_owned())?;
                }
                if kept.tracker.is_leave_waiting() {
                    add(OwedKind::Change, false, 1, &[], "leaving".to_owned())?;
                }
            }
            let refusals = self.db.groups().refusals::<Refusal>(&key)?;
            let mut by_refusal = BTreeMap::<_, (Vec<_>, u64)>::new();
            for place in self.db.groups().unsent_notices_of(&key)? {
                let (invited, others) =
                    by_refusal.entry(refusals.get(&place).map(Refusal::to_string)).or_default();
                match groups.invitee(place)?.filter(|person| *person != self.identity().address()) {
                    Some(person) => invited.push(person),
                    None => *others += 1,
                }
            }
            for (refusal, (invited, others)) in by_refusal {
                let (first, why) =
                    (all.len(), refusal.as_ref().map(|why| format!(" (refused: {why})")).unwrap_or_default());
                if !invited.is_empty() {
                    let text = format!("inviting {}{why}", self.names_text(&invited, 0)?);
                    all.push(owed(OwedKind::Invitations, false, invited.len() as u64, &invited, text)?);
                }
                if others > 0 {
                    let text = format!("telling its admins, or your other devices{why}");
                    all.push(owed(OwedKind::Notices, false, others, &[], text)?);
                }
                all[first..].iter_mut().for_each(|one| one.refused = refusal.is_some());
            }
        }
        if groups.is_list_owed()? {
            let text = "bringing your list of groups up to date".to_owned();
            all.push(Owed {
                key: None,
                group: None,
                kind: OwedKind::List,
                held: false,
                count: 1,
                people: Vec::new(),
                text,
                refused: false,
            });
        }
        if let count @ 1.. =
            if only.is_none() { self.staff().owed()? + groups.unsent_staff_notices()? } else { 0 }
        {
            let refused = self.staff().is_book_full()?;
            let why = if refused { " (refused: the staff list has no room for more)" } else { "" };
            let text = format!("enrolling, revoking or signing devices out{why}");
            let (kind, people) = (OwedKind::Staff, Vec::new());
            all.push(Owed { key: None, group: None, kind, held: false, count, people, text, refused });
        }
        if only.is_none() && self.staff().awaits_naming()? {
            let (kind, people) = (OwedKind::Staff, Vec::new());
            let text = self.staff().naming_text()?;
            all.push(Owed {
                key: None,
                group: None,
                kind,
                held: false,
                count: 1,
                people,
                text,
                refused: false,
            });
        }
        for Failure { text, .. } in if only.is_none() { self.staff_failures()? } else { Vec::new() } {
            let (kind, people) = (OwedKind::Staff, Vec::new());
            all.push(Owed {
                key: None,
                group: None,
                kind,
                held: true,
                count: 1,
                people,
                text,
                refused: false,
            });
        }
        for refusal in if only.is_none() { self.safety_calls().owed()? } else { Vec::new() } {
            let why = refusal.as_ref().map(|why| format!(" (refused: {why})")).unwrap_or_default();
            let (text, refused) = (format!("answering a roll call{why}"), refusal.is_some());
            let (kind, people) = (OwedKind::Notices, Vec::new());
            all.push(Owed { key: None, group: None, kind, held: false, count: 1, people, text, refused });
        }
        Ok(all)
    }

    /// The sums of [`Owed::count`] for what is not held, and for what is, without opening any of it.
    pub fn owed_counts(&self) -> Result<[u64; 2]> {
        let (groups, mut decisions) = (self.groups(), self.groups().all_decisions()?);
        let (mut queued, mut held) = (
            self.db.groups().unsent_notices(None)? + u64::from(groups.is_list_owed()?),
            self.staff().failed()?,
        );
        queued += u64::from(self.staff().awaits_naming()?);
        queued += self.staff().owed()? + self.safety_calls().owed()?.len() as u64;
        for kept in groups.all()? {
            queued += u64::from(kept.tracker.changes_waiting()) + u64::from(kept.owes_keys());
            held += decisions.remove(&kept.key()).unwrap_or_default().questions.len() as u64;
            held += u64::from(groups.question_of_posts(&kept)?.is_some());
        }
        Ok([queued, held])
    }
}

impl Kept {
    /// A change that waits sees to the keys as well.
    fn owes_keys(&self) -> bool {
        let tracker = &self.tracker;
        let is_able = (tracker.standing() == Standing::Member || tracker.is_unsure()) && !self.must_move;
        is_able
            && tracker.changes_waiting() == 0
            && (tracker.holds_up_reading() || tracker.is_changing() || tracker.is_noting_sign_out())
    }
}

impl Groups<'_> {
    /// The work that has yet to put on the list what mail has told this device. After a drop, the worker's other
    /// devices can learn that only there.
    pub fn before_drop(self) -> Result<Option<TaskName>> {
        let state = self.list_state()?;
        if state.is_behind || state.has_news {
            let is_from_mail =
                |fact: &&Fact| matches!(fact, Fact::Group { .. } | Fact::Word { .. } | Fact::Timer(..));
            let mut told = AccountState::default();
            told.merge(self.all_facts()?.facts().filter(is_from_mail).cloned());
            if self.list()?.with(&self.list_record()?, &told).is_some() {
                return Ok(Some(TaskName::List));
            }
        }
        let untried = self.all()?.into_iter().find(|kept| kept.tracker.is_trying_offer());
        Ok(untried.map(|kept| TaskName::Group(kept.key())))
    }

    /// How many lost posts are refused, and how many unknown, whose author may no longer post. They are kept in case that
    /// right comes back, and no sync can do anything for them.
    pub(crate) fn parked_posts(self) -> Result<[u64; 2]> {
        let mut all = [0; 2];
        for kept in self.all()?.iter().filter(|kept| kept.may_post() == Some(false)) {
            let [refused, unknown] = self.0.db.outbox().resent_counts_for(&MailboxId(kept.key()))?;
            all = [all[0] + refused, all[1] + unknown];
        }
        Ok(all)
    }

    /// Takes back the unsent invitations of people whom the worker removes. A full mailbox would keep them owed.
    pub(super) fn withdraw_invitations(self, key: &PublicKey, people: &[Address]) -> Result<()> {
        for place in self.0.db.groups().unsent_notices_of(key)? {
            if self.invitee(place)?.is_some_and(|person| people.contains(&person)) {
                self.0.db.groups().remove_notice(place)?;
            }
        }
        Ok(())
    }
}
