//! What must hold of a group whenever its devices have nothing left to do.

use std::collections::BTreeSet;

use swarmpost_client::social::{self, Membership};
use swarmpost_client::{Address, State};

use super::story::{Kind, Roll, Story};
use crate::Worker;
use crate::ledger::Verdict;

/// One device's news can call for another's answer, and that for a third's.
const SYNCS_MAX: usize = 6;

impl Story {
    /// Syncs every device that is not away until they agree, and checks all that they then hold.
    pub(super) fn calm(&mut self) {
        let (mut verdict, mut syncs) = (Err(String::new()), 0);
        while verdict.is_err() && self.world.failure.is_none() && syncs < SYNCS_MAX {
            self.world.sync(&self.present());
            self.note_reports();
            // An answer is a new command, which the syncs so far cannot have carried out.
            syncs = if self.answer_questions() { 0 } else { syncs + 1 };
            verdict = self.agreed_roll().and_then(|roll| {
                self.check_changes(&roll).and_then(|()| self.check_posts(&roll)).map(|()| roll)
            });
        }
        match verdict {
            Ok(roll) => {
                let verdict = self.check_secrecy(&roll).and_then(|()| self.check_names());
                self.world.check(verdict);
                self.world.note(format_args!(
                    "calm: {:?} of {:?}",
                    self.numbers(&roll.admins),
                    self.numbers(&roll.members)
                ));
                self.unsettled.clear();
                self.posts.iter_mut().for_each(|post| post.behind.clear());
                self.note_refusals();
                // If everyone here has left, only those who are away can say how the group stands.
                if !roll.members.is_empty() {
                    let is_open = |person: &Address| !roll.admins.is_empty() && roll.members.contains(person);
                    self.changes.retain(|person, change| change.kind == Kind::Leave && is_open(person));
                    self.roll = roll;
                }
            }
            Err(what) => self.world.fail(what),
        }
    }

    /// Every device that calls itself a member lists the same members and admins, and is that of one of them.
    fn agreed_roll(&self) -> Result<Roll, String> {
        let mut rolls = Vec::new();
        for device in self.present() {
            let (summary, roll) = self.world.look(device, |tx| {
                let summary = tx.conversations()?.into_iter().find_map(|one| one.group);
                let Some(summary) = summary else { return Ok((None, Roll::default())) };
                let [members, admins] =
                    [tx.members(&self.group, 200)?, tx.admins(&self.group)?].map(BTreeSet::from_iter);
                Ok((Some(summary), Roll { members, admins }))
            });
            if summary.as_ref().is_some_and(|summary| {
                summary.changes_waiting > 0 || summary.waiting.is_some() && !self.awaits_absent_admin(device)
            }) {
                return Err(format!("stuck: {device:?} has {summary:?}"));
            }
            rolls.push((device, summary.map(|summary| summary.state), roll));
        }
        let Some((.., agreed)) =
            rolls.iter().find(|(_, state, _)| matches!(state, Some(Membership::Active | Membership::Closed)))
        else {
            return Ok(Roll::default());
        };
        // Adding a member again changes no roll.
        let active = rolls.iter().filter(|(_, state, _)| *state == Some(Membership::Active));
        let records = active.filter_map(|(device, ..)| Some(self.world.followed_group(*device)?.record?.id));
        let records = BTreeSet::from_iter(records);
        if records.len() > 1 {
            return Err(format!("one state: members hold the records {records:?}"));
        }
        for (device, state, roll) in &rolls {
            let is_member = agreed.members.contains(&self.world.address(*device));
            let is_right = match state {
                _ if agreed.admins.is_empty() => *state != Some(Membership::Active),
                Some(Membership::Active) => is_member && roll == agreed,
                _ => !is_member || self.is_leave_unheard(agreed, *device),
            };
            if !is_right {
                let [own, others] =
                    [roll, agreed].map(|roll| (self.numbers(&roll.members), self.numbers(&roll.admins)));
                return Err(format!(
                    "one state: {device:?} is {state:?} with {own:?}, and others have {others:?}"
                ));
            }
        }
        Ok(agreed.clone())
    }

    /// Somebody who was out when the admins answered for an undeclared restore must ask again, and an admin is away.
    /// Their posts must go at the first calm with every admin there.
    fn awaits_absent_admin(&self, device: Worker) -> bool {
        let is_away = |admin: &Address| self.present().iter().all(|&one| self.world.address(one) != *admin);
        self.has_gone_back
            && self.ever_out.contains(&self.world.address(device))
            && self.world.look(device, |tx| {
                let why = tx.conversations()?.into_iter().find_map(|one| one.group?.waiting);
                Ok(why.is_some_and(|why| why.contains("cannot prove"))
                    && tx.admins(&self.group)?.iter().any(is_away))
            })
    }

    /// A leaver's membership is freed only when an admin connects.
    fn is_leave_unheard(&self, roll: &Roll, device: Worker) -> bool {
        let has_left =
            self.changes.get(&self.world.address(device)).is_some_and(|change| change.kind == Kind::Leave);
        has_left && !self.present().iter().any(|&other| roll.admins.contains(&self.world.address(other)))
    }

    /// What was reported done is in force, and nothing has changed that nobody asked for.
    fn check_changes(&self, roll: &Roll) -> Verdict {
        if roll.admins.is_empty() && roll.members.len() > 1 && !self.may_be_closed {
            return Err("closed: nobody agreed to that".into());
        }
        for (number, person) in self.people.iter().enumerate().filter(|_| !roll.admins.is_empty()) {
            let [was, is] =
                [&self.roll, roll].map(|roll| (roll.members.contains(person), roll.admins.contains(person)));
            let change = self.changes.get(person).map(|change| (change.kind, change.is_done));
            let wanted = match change {
                None => was,
                Some((Kind::Add, _)) => (true, was.1),
                Some((Kind::Remove | Kind::Leave, _)) => (false, false),
                Some((Kind::Promote, _)) => (true, true),
                Some((Kind::Demote, _)) => (true, false),
            };
            let may_be_undone = change
                .is_some_and(|(kind, is_done)| !is_done || kind == Kind::Leave && !self.away.is_empty());
            if is != wanted && !(may_be_undone && is == was) && !self.unsettled.contains(person) {
                return Err(format!("in force: person {number} was {was:?}, and is {is:?} after {change:?}"));
            }
        }
        Ok(())
    }

    /// A member's post is saved, and every device of every member has every saved post.
    fn check_posts(&self, roll: &Roll) -> Verdict {
        let is_member = |device: Worker| {
            let state =
                self.world.look(device, |tx| Ok(tx.conversations()?.into_iter().find_map(|one| one.group)));
            state.filter(|group| {
                group.state == Membership::Active && roll.members.contains(&self.world.address(device))
            })
        };
        let members: Vec<_> = self
            .present()
            .into_iter()
            .filter_map(|device| Some((device, is_member(device)?.may_post)))
            .collect();
        for post in self.posts.iter().filter(|post| !post.is_abandoned) {
            let state = self.world.look(post.device, |tx| tx.entry(post.row)).state;
            if state != State::Saved {
                if members.contains(&(post.device, true)) && !self.awaits_absent_admin(post.device)
                    || state == State::Cancelled
                {
                    return Err(format!("saved: {:?} of {:?} is {state:?}", post.id, post.device));
                }
                continue;
            }
            if post.is_refused && !post.is_copied {
                return Err(format!("held: {:?} was refused, and has gone unasked", post.id));
            }
            if !post.is_copied && post.behind.iter().any(|person| roll.members.contains(person)) {
                return Err(format!("held: {:?} was saved, and the removal before it was not made", post.id));
            }
            for &(device, _) in &members {
                let has_it = self.world.look(device, |tx| {
                    let row =
                        tx.find(&self.group, post.id, false)?.or(tx.find(&self.group, post.id, true)?);
                    Ok(row.is_some_and(|row| tx.content(row).is_ok()))
                });
                if !has_it {
                    return Err(format!("delivered: {:?} was saved, and {device:?} lacks it", post.id));
                }
            }
        }
        Ok(())
    }

    /// Nothing was stored after a removal that the removed person wrote, or that any device of theirs can open.
    fn check_secrecy(&mut self, roll: &Roll) -> Verdict {
        if self.posts.iter().all(|post| post.barred.is_empty()) {
            return Ok(());
        }
        let is_reader = |device: &Worker| {
            roll.members.contains(&self.world.address(*device))
                && self.world.followed_group(*device).is_some()
        };
        let Some(reader) = self.present().into_iter().find(is_reader) else { return Ok(()) };
        for item in self.world.stored_posts(reader) {
            let Some(post) = self.posts.iter().find(|post| post.id == item.id) else { continue };
            if post.barred.contains(&post.author) {
                return Err(format!("removed: {:?} was stored after its author's removal", item.id));
            }
            let is_barred = |device: &&Worker| post.barred.contains(&self.world.address(**device));
            let opens = |device: &&Worker| {
                self.world.look(**device, |tx| social::testing::opens(tx, &self.group, &item))
            };
            if let Some(device) = self.devices.iter().filter(is_barred).find(opens) {
                return Err(format!("removed: {device:?} can open {:?}", item.id));
            }
        }
        Ok(())
    }

    fn note_refusals(&mut self) {
        for post in &mut self.posts {
            post.is_refused |= self.world.look(post.device, |tx| {
                let is_out = tx.membership(&self.group)? == Some(Membership::Removed);
                Ok(is_out && matches!(tx.entry(post.row)?.state, State::Queued | State::Refused(_)))
            });
        }
    }

    fn numbers(&self, some: &BTreeSet<Address>) -> Vec<usize> {
        (0..self.people.len()).filter(|&number| some.contains(&self.people[number])).collect()
    }
}
