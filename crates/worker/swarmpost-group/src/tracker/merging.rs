//! What a tracker does when the swarm's record lacks steps that were once in force. [`crate::Lost`] has the rules.

use rand::CryptoRng;
use swarmpost_wire::held::Held;
use swarmpost_wire::keeping::Receipt;
use swarmpost_wire::overruled::Overruled;
use swarmpost_wire::record::{SUCCESSIONS, SUMS, Shelves};

use super::{Archive, Context, Effect, Tracker, Trouble, Uploaded};
use crate::bridge::may_follow;
use crate::change::Plan;
use crate::merge::lineage;
use crate::{Cause, Charter, EventKind, Group, Lost, Question, Shut};

impl Archive {
    /// Holds `next`. A node of 0.5.0 answers an upload with no receipt, so what the last one speaks of is kept until another comes.
    pub(super) fn move_to(&mut self, next: Held) {
        let old = std::mem::replace(&mut self.held, next);
        if old.id() != self.held.id() && self.receipt.is_some_and(|receipt| receipt.record == old.id()) {
            let keys = old.slots().since(0, Shelves::default().with(SUMS).with(SUCCESSIONS));
            self.receipted = old.record().map(|record| Held::default().followed_by(record.clone(), keys));
        }
    }

    /// Keeps the earliest receipt for the latest record of the line that is held.
    pub fn take_receipt(&mut self, new: Option<Receipt>) {
        let receipts = [self.receipt, new].into_iter().flatten();
        let of =
            |held: &Held| receipts.clone().filter(|one| one.record == held.id()).min_by_key(|one| one.age);
        self.receipted.take_if(|old| of(&self.held).is_some() || !self.held.descends_from(old.id()));
        self.receipt = of(self.receipted.as_ref().unwrap_or(&self.held));
    }
}

impl Tracker {
    /// Keeps what the record that is held has, and `group` lacks. Returns whether any step is yet to be merged.
    pub(super) fn gather_lost(&mut self, cx: &mut Context<impl CryptoRng>, group: &Group) -> bool {
        let (old, me) = (self.group(cx.archive, cx.me), cx.me.address());
        let Archive { held, lost, parting, intents, .. } = cx.archive;
        if *lost == Lost::default() && !self.readmitted.is_empty() {
            // Release 0.4.0 kept only the names, and a repair may have lost the archive.
            lost.add_ending(held.id().number, EventKind::Removed, self.readmitted.clone());
        }
        let forked_after = old.and_then(|old| lost.gather(&old, group));
        if parting.is_some() && group.is_admin() && self.entry.left.contains(&group.membership) {
            lost.add_ending(forked_after.unwrap_or(held.id().number), EventKind::Left, vec![me]);
        }
        if forked_after.is_some() || !self.readmitted.is_empty() {
            self.readmitted = lost.readmitted(group);
        }
        let is_merged = lost.is_in(group);
        // The steps may make this member an admin. Once the admins have vouched, only a removal is worth keeping.
        let is_over = is_merged || !group.is_admin() && self.is_sound() && lost.readmitted(group).is_empty();
        if is_over && intents.is_empty() {
            *lost = Lost::default();
        }
        if let Some(after) = forked_after {
            self.go_back_to(cx, after);
            cx.effects.push(Effect::Forked);
        }
        !is_merged
    }

    /// Has an admin make the record that lists the lost steps, if any is missing. Returns whether it has.
    pub(super) fn plan_merge(&mut self, cx: &mut Context<impl CryptoRng>, group: &Group) -> bool {
        let lost = cx.archive.lost.clone();
        group.is_admin() && !lost.is_in(group) && self.upload_merge(cx, &lost, group, None).is_some()
    }

    /// Keeps to the record that is held, since a former admin may have made the swarm's, which lacks the shelves `lacking`.
    /// An admin of both merges them, and one who is no admin of the other asks the swarm to take theirs instead.
    pub(super) fn resist(
        &mut self,
        cx: &mut Context<impl CryptoRng>,
        swarms: &Held,
        fork: Option<Group>,
        lacking: Shelves,
    ) {
        (self.trouble, self.upload) = (Some(Trouble::FormerAdmin), None);
        let own = self.group(cx.archive, cx.me).filter(|own| own.admin_secret.is_some());
        let Some(own) = own else { return };
        let fork = match fork {
            Some(fork) if fork.is_admin() => fork,
            fork => return self.overrule(cx, &own, (swarms, fork.as_ref()), lacking),
        };
        let mut lost = cx.archive.lost.clone();
        lost.gather(&own, &fork);
        if fork.held.lacking().0 & fork.shelves().0 & !lacking.0 != 0 {
            self.fetch.whole = Some(fork.shelves());
        } else if self.upload_merge(cx, &lost, &fork, Some(&own)).is_none() {
            return;
        }
        self.doubt();
    }

    fn overrule(
        &mut self,
        cx: &mut Context<impl CryptoRng>,
        own: &Group,
        fork @ (swarms, _): (&Held, Option<&Group>),
        lacking: Shelves,
    ) {
        let real = cx.archive.receipted.as_ref().unwrap_or(&own.held);
        let ruling = own.rule_on(fork, real.id().number, &cx.me.address(), self.entry.charter.nonce);
        let Some((receipt, ruling)) = cx.archive.receipt.zip(ruling) else { return };
        if swarms.lacking().0 & own.shelves().0 & !lacking.0 != 0 {
            self.fetch.whole = Some(own.shelves());
        } else if let Some((next, reader)) = own.overruling(cx.me, real, swarms, &ruling, cx.random) {
            self.attempt(cx.archive, own, next, &reader, Vec::new());
            self.upload
                .iter_mut()
                .for_each(|upload| (upload.base, upload.of) = (0, Uploaded::Rival(receipt)));
        } else {
            return;
        }
        self.doubt();
    }

    /// Forgets a record of a disputed line, if the swarm has replaced that by a `rival` which was right to overrule it.
    /// Returns whether it has.
    pub(super) fn yield_to_rival<R>(
        &mut self,
        cx: &mut Context<R>,
        rival: &Held,
        opened: Result<&Group, &Shut>,
    ) -> bool {
        let (held, Charter { mailbox, nonce, .. }) = (&cx.archive.held, &self.entry.charter);
        let is_rival = lineage(rival).any(|id| id.number == held.id().number && id != held.id());
        let is_of_line = |(_, Overruled { disputed, .. }): &(u32, Overruled)| {
            disputed.descends_from(held.id())
                && disputed.is_authentic(mailbox)
                && may_follow(mailbox, held, disputed)
        };
        let carried = is_rival.then(|| Overruled::all_in(rival).into_iter().find(is_of_line)).flatten();
        let yields = carried.is_some_and(|(number, overruled)| match opened {
            Ok(group) => group.upholds(number, &overruled, *nonce),
            // Whoever is out can check nothing, and risks nothing.
            Err(shut) => *shut == Shut::NotMember,
        });
        if yields {
            let shared =
                lineage(&std::mem::take(&mut cx.archive.held)).filter(|id| rival.descends_from(*id)).last();
            self.go_back_to(cx, shared.unwrap_or_default().number);
            cx.effects.push(Effect::Overruled);
            self.end_dispute();
        }
        yields
    }

    /// Hears that other records have taken the place of those after number `after`.
    fn go_back_to<R>(&mut self, cx: &mut Context<R>, after: u32) {
        self.shown_through = self.shown_through.min(Some(after));
        // None of them was made knowing of those.
        cx.archive.intents.iter_mut().for_each(|intent| intent.made_at = intent.made_at.min(after));
    }

    /// Takes the swarm's record as it stands, though a former admin may have made it.
    pub fn accept_fork(&mut self, archive: &mut Archive) {
        if self.trouble == Some(Trouble::FormerAdmin) && self.upload.is_none() {
            (archive.held, self.trouble) = (Held::default(), None);
            self.fetch.whole = self.view.as_ref().map(|view| view.known.shelves);
            self.doubt();
        }
    }

    fn upload_merge(
        &mut self,
        cx: &mut Context<impl CryptoRng>,
        lost: &Lost,
        group: &Group,
        trusted: Option<&Group>,
    ) -> Option<()> {
        let mut merge = lost.merge(group, trusted, cx.me.address())?;
        for wish in std::mem::take(&mut merge.doubtful) {
            if cx.decisions.questions.iter().all(|question| question.wish != wish) {
                cx.hold(Question { wish, made_at: group.held.id().number, cause: Cause::Overtaken });
            }
        }
        let plan = Plan { keys: cx.keys, ..Plan::after(group, cx.me, self.oldest) };
        let (next, reader) = group.merged_by(plan, merge, trusted, cx.random)?;
        self.attempt(cx.archive, group, next, &reader, Vec::new());
        Some(())
    }
}
