//! Making, changing and leaving groups.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_envelope::Address;
use swarmpost_mail::social::{GROUP_MEMBERS_MAX, GroupEvent, InputError, Membership, Owed, Word};
use swarmpost_mail::{Error, Result, Row, Tx};

use super::{Person, Who};
use crate::request::{commands, queries};

/// What can be asked of a group. People are given by name or address.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupChange {
    /// Adds members.
    Add(Vec<String>),
    /// Removes members, and changes the keys.
    Remove(Vec<String>),
    /// Makes members admins. In a team or an all-staff list, which can have no other admin, it makes them posters.
    Promote(Vec<String>),
    /// Undoes that.
    Demote(Vec<String>),
    /// Gives it another name, for all its members.
    Rename(String),
    /// See [`Tx::join_group`].
    Join,
    /// See [`Tx::vouch_for_group`].
    Vouch,
    /// Leaves it, once the queued posts have gone.
    Leave,
    /// The same, even if that closes it for everyone.
    Close,
    /// Makes its held changes after all.
    Confirm,
    /// Gives them up.
    Cancel,
    /// See [`Tx::add_posters`].
    AddPosters(Vec<String>),
    /// See [`Tx::remove_posters`].
    RemovePosters(Vec<String>),
}

impl GroupChange {
    pub(super) fn ends_own_posting(&self, tx: &Tx) -> Result<bool> {
        Ok(match self {
            Self::Leave | Self::Close => true,
            Self::Demote(people) => tx.resolve_people(people)?.contains(&tx.identity().address()),
            _ => false,
        })
    }
}

/// A change that this device has taken on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueuedChange {
    /// The group.
    pub key: PublicKey,
    /// The number of its last event before the change.
    pub last_event: Option<i64>,
    /// For [`IsGoalMet`].
    pub goal: Option<Goal>,
    /// Whether no earlier changes were waiting, whose failure would say nothing of this one.
    pub is_alone: bool,
    /// The names of those who are left out of a new group, since they are revoked.
    pub left_out: Option<String>,
}

/// How a group stands once a change is in force.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Goal {
    /// These are all members, or none is.
    Members(Vec<Address>, bool),
    /// These are all admins, or none is.
    Admins(Vec<Address>, bool),
    /// These are all posters, or none is.
    Posters(Vec<Address>, bool),
    /// It has this name.
    Named(String),
    /// The worker is in it.
    In {
        /// Or has left, if they joined only to let their last posts go.
        was_leaving: bool,
    },
    /// The worker is not.
    Out,
}

/// What [`GetGroupWork`] gives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupWork {
    /// How many changes are not yet in force.
    pub changes: u64,
    /// How many notices are not yet saved.
    pub notices: u64,
    /// How many of those a full mailbox has refused.
    pub refused: u64,
    /// All of that in words.
    pub owed: Vec<Owed>,
    /// See [`Tx::own_word`].
    pub word: Word,
    /// Whether the record that [`CheckGroup`] asked for has come.
    pub is_checked: bool,
    /// Whether it has no admin left.
    pub is_closed: bool,
    /// Whether the worker is in it.
    pub membership: Option<Membership>,
}

queries!(
    /// A group's members, each with whether they are an admin, and whether a poster.
    fn GroupMembers(tx: &Tx, key: PublicKey) -> Result<Vec<(Person, bool, bool)>> {
        let (members, admins, posters) =
            (tx.members(&key, GROUP_MEMBERS_MAX)?, tx.admins(&key)?, tx.posters(&key)?);
        let describe = |one| Ok((Person::of(tx, one)?, admins.contains(&one), posters.contains(&one)));
        members.into_iter().map(describe).collect()
    }

    /// A group's last `limit` events, oldest first.
    fn GroupLog(tx: &Tx, key: PublicKey, limit: u32) -> Result<Vec<GroupEvent>> {
        tx.admin_of(&key)?.ok_or(InputError::NotAGroup)?;
        tx.group_events(&key, limit)
    }

    /// Whether the worker is an admin or a poster of a group, by the record that this device has.
    fn SpeaksForGroup(tx: &Tx, key: PublicKey) -> Result<bool> {
        tx.safety_calls().are_heeded_in(&key)
    }

    /// What this device has yet to do for a group.
    fn GetGroupWork(tx: &Tx, key: PublicKey) -> Result<GroupWork> {
        let [changes, notices, refused] = tx.unfinished_changes(&key)?;
        Ok(GroupWork {
            changes,
            notices,
            refused,
            owed: tx.owed(Some(&key))?,
            word: tx.own_word(&key)?,
            is_checked: tx.is_group_checked(&key)?,
            is_closed: tx.admins(&key)?.is_empty(),
            membership: tx.membership(&key)?,
        })
    }

    /// What is owed besides messages, for one group or for all.
    fn ListOwed(tx: &Tx, group: Option<PublicKey>) -> Result<Vec<Owed>> {
        tx.owed(group.as_ref())
    }

    /// The changes that wait for the worker's answer.
    fn Questions(tx: &Tx) -> Result<Vec<Owed>> {
        let owed = if tx.owed_counts()?[1] > 0 { tx.owed(None)? } else { Vec::new() };
        Ok(owed.into_iter().filter(|owed| owed.held).collect())
    }

    /// The names of the groups that cannot go on for now, each with the reason.
    fn GroupsInTrouble(tx: &Tx) -> Result<Vec<(String, String)>> {
        tx.groups_in_trouble()
    }

    /// Whether anything for a group waits for the network.
    fn IsGroupWaiting(tx: &Tx, key: PublicKey) -> Result<bool> {
        let has_work = tx.unfinished_changes(&key)? != [0; 3] || tx.outgoing().has_mail(&MailboxId(key))?;
        let is_unsure = !tx.is_group_checked(&key)? || tx.groups().is_reading_locks(&key)?;
        Ok(has_work || is_unsure || tx.owed(Some(&key))?.iter().any(|owed| !owed.held))
    }

    /// Whether that waits for a fetch.
    fn GroupAwaitsFetch(tx: &Tx, key: PublicKey) -> Result<bool> {
        tx.groups().awaits_reading(&key)
    }

    /// Whether a group stands as a change was to leave it. `None` if this device cannot tell.
    fn IsGoalMet(tx: &Tx, key: PublicKey, goal: Goal) -> Result<Option<bool>> {
        let is_active = tx.membership(&key)? == Some(Membership::Active);
        let agrees = |list: Vec<Address>, people: &[Address], wanted: bool| {
            let list = BTreeSet::from_iter(list);
            (is_active && !list.is_empty())
                .then(|| people.iter().all(|person| list.contains(person) == wanted))
        };
        Ok(match goal {
            Goal::Members(people, wanted) => agrees(tx.members(&key, GROUP_MEMBERS_MAX)?, &people, wanted),
            Goal::Admins(people, wanted) => agrees(tx.admins(&key)?, &people, wanted),
            Goal::Posters(people, wanted) => {
                let posters = tx.posters(&key)?;
                is_active.then(|| people.iter().all(|person| posters.contains(person) == wanted))
            }
            Goal::Named(name) => {
                Some(tx.look_up(&name).is_ok_and(|named| named == key)).filter(|_| is_active)
            }
            Goal::In { was_leaving } => {
                Some(is_active || was_leaving && tx.membership(&key)? == Some(Membership::Left))
            }
            Goal::Out => Some(!is_active),
        })
    }

    /// Whether what the worker wrote before a change must be prepared and queued first. That can take minutes, so
    /// nothing that takes away another's rights waits for it.
    fn EndsOwnPosting(tx: &Tx, change: GroupChange) -> Result<bool> {
        change.ends_own_posting(tx)
    }
);

commands!(
    /// Makes a group with the worker as its admin. If it is to `announce`, only admins and posters post.
    fn CreateGroup(tx: &Tx, name: String, people: Vec<String>, announce: bool) -> Result<QueuedChange> {
        let key = if announce { tx.create_announcement_group(&name) } else { tx.create_group(&name) }?;
        let mut members = tx.resolve_people(&people)?;
        let (revoked, left_out) = tx.revoked_among(&members)?.unzip();
        let revoked = BTreeSet::from_iter(revoked.into_iter().flatten());
        members.retain(|member| !revoked.contains(member));
        if !members.is_empty() {
            tx.add_members(&key, &members)?;
        }
        Ok(QueuedChange { key, last_event: None, goal: None, is_alone: true, left_out })
    }

    /// Queues a change to a group.
    fn ChangeGroup(tx: &Tx, group: Who, change: GroupChange) -> Result<QueuedChange> {
        let key = match change {
            // Whoever does these need not have confirmed the group.
            GroupChange::Join | GroupChange::Vouch | GroupChange::Leave | GroupChange::Close => {
                group.look_up(tx)
            }
            _ => group.resolve(tx),
        }?;
        let last_event = tx.group_events(&key, 1)?.pop().map(|event| event.number);
        let is_alone = tx.unfinished_changes(&key)?[0] == 0;
        Ok(QueuedChange { key, last_event, is_alone, left_out: None, goal: queue(tx, &key, change)? })
    }

    /// Has a group's record fetched.
    fn CheckGroup(tx: &Tx, key: PublicKey) -> Result<()> {
        tx.check_group(&key)
    }

    /// Sends the posts that wait for one group to another. Answers with that group, and their new rows.
    fn MovePosts(tx: &Tx, from: Who, to: Who) -> Result<(PublicKey, Vec<Row>)> {
        let key = to.resolve(tx)?;
        let rows = tx.move_posts(&from.look_up(tx)?, &key)?;
        Ok((key, rows))
    }

    /// How many changes were not made, since this was last asked for their group or for all.
    fn TakeRejections(tx: &Tx, group: Option<PublicKey>) -> Result<u64> {
        tx.take_rejections(group.as_ref())
    }

    /// Whether a restored device has found no groups after a loss. It says so once to a sync, and once `in_fetch`.
    fn TakeLostList(tx: &Tx, in_fetch: bool) -> Result<bool> {
        match in_fetch {
            true => Ok(tx.groups().awaits_first_fetch()? && tx.groups().take_lost_list_in_fetch()?),
            false => tx.groups().take_lost_list(),
        }
    }
);

fn queue(tx: &Tx, key: &PublicKey, change: GroupChange) -> Result<Option<Goal>> {
    let with = |people: Vec<String>, work: &dyn Fn(&[Address]) -> Result<()>| {
        tx.resolve_people(&people).and_then(|people| work(&people).map(|()| people))
    };
    let (registrar, admins) = (tx.registrar_of(key)?, tx.admins(key).unwrap_or_default());
    let role = |people: Vec<Address>, is_given: bool| {
        let is_admins = |one| registrar.is_none_or(|it| it == one) || !is_given && admins.contains(&one);
        if people.iter().copied().all(is_admins) {
            Goal::Admins(people, is_given)
        } else {
            Goal::Posters(people, is_given)
        }
    };
    Ok(Some(match change {
        GroupChange::AddPosters(people) => {
            Goal::Posters(with(people, &|all| tx.add_posters(key, all))?, true)
        }
        GroupChange::RemovePosters(people) => {
            let people = tx.resolve_with_old_keys(&people, &tx.posters(key)?)?;
            tx.remove_posters(key, &people).map(|()| Goal::Posters(people, false))?
        }
        GroupChange::Add(people) => Goal::Members(with(people, &|all| tx.add_members(key, all))?, true),
        GroupChange::Remove(people) => {
            let people = tx.resolve_with_old_keys(&people, &tx.members(key, GROUP_MEMBERS_MAX)?)?;
            tx.remove_members(key, &people).map(|()| Goal::Members(people, false))?
        }
        GroupChange::Promote(people) => role(with(people, &|all| tx.add_admins(key, all))?, true),
        GroupChange::Demote(people) => {
            let people = tx.resolve_with_old_keys(&people, &tx.admins(key)?)?;
            tx.remove_admins(key, &people).map(|()| role(people, false))?
        }
        GroupChange::Rename(name) => tx.rename_group(key, &name).map(|()| Goal::Named(name))?,
        GroupChange::Join => {
            tx.join_group(key).and_then(|()| tx.check_group(key))?;
            Goal::In { was_leaving: tx.membership(key)? == Some(Membership::Left) }
        }
        GroupChange::Leave => tx.leave_group(key).map(|()| Goal::Out)?,
        GroupChange::Close => tx.close_group(key).map(|()| Goal::Out)?,
        GroupChange::Vouch => return tx.vouch_for_group(key).map(|()| None),
        GroupChange::Cancel => return tx.cancel_changes(key).map(|()| None),
        GroupChange::Confirm => {
            return match tx.confirm_changes(key) {
                // An earlier call has confirmed it.
                Err(Error::Input(InputError::NothingHeld)) if tx.unfinished_changes(key)?[0] > 0 => Ok(None),
                confirmed => confirmed.map(|()| None),
            };
        }
    }))
}
