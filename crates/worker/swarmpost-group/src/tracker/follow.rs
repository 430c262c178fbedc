//! What a tracker makes of the record that the swarm holds.

use std::collections::BTreeSet;

use rand::{CryptoRng, RngExt};
use swarmpost_envelope::DeviceKeys;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{Known, RecordPage, Shelves, SignedRecord};

use super::exposed::judge_exposure;
use super::{Archive, Chore, Context, Effect, Parting, Phase, Standing, Tracker, Trouble, View};
use crate::bridge::may_follow;
use crate::tree::open_leaf;
use crate::{Cause, EventKind, Group, Intent, Question, Rejection, Secret, Shut, Wish, shelves_for};

impl Tracker {
    /// Takes the whole answer to `known`. `doubts` is that of an [`super::Ask::Get`], and absent for a fetch.
    pub fn take_pages(
        &mut self,
        cx: &mut Context<impl CryptoRng>,
        known: Known,
        doubts: Option<u32>,
        pages: Vec<RecordPage>,
    ) {
        let held = cx.archive.held.clone();
        let Some(RecordPage { record, lacking, oldest, .. }) = pages.first().cloned() else { return };
        if known.id.number > 0 && known.id != held.id() {
            // A later answer has overtaken it, unless a repair has lost the archive.
            return if self.view.as_ref().is_some_and(|view| view.known.id == known.id) {
                self.doubt()
            };
        }
        let keeping = pages.last().and_then(RecordPage::keeping);
        self.hear_whole_in(keeping.and_then(|keeping| keeping.whole_in));
        if let Some(doubts) = doubts {
            self.fetch.awaits_mirror &=
                doubts != self.fetch.doubts || keeping.is_some_and(|it| it.awaits_mirror);
            self.fetch.answered = doubts;
            self.fetch.awaits_turn &= doubts != self.fetch.doubts;
            self.fetch.whole.take_if(|wanted| *wanted == known.shelves && known.id.number == 0);
        }
        (self.trouble, self.oldest) = (None, oldest);
        self.next_post =
            pages.iter().flat_map(RecordPage::turns).map(|turn| turn.first).max().filter(|first| *first > 1);

        let id = record.as_ref().map(SignedRecord::id).unwrap_or_default();
        let can_fill = Shelves(lacking.0 & !held.lacking().0) != Shelves::default();
        if self.put_back_leave(cx, id, lacking) {
            return self.doubt();
        }
        if held.descends_from(id) && (id != held.id() || can_fill) && self.may_put_back(cx, id.number) {
            // Only a record that has been in force is ever held, so the swarm has lost it.
            self.send_again(id.number, lacking);
            return self.doubt();
        }
        // Somebody else has put back the shelves that this device was sending.
        self.upload
            .take_if(|upload| !upload.is_attempt() && upload.lacking != Shelves::default() && !can_fill);
        let Some(record) = record else {
            self.trouble = (self.founding.is_none() && self.is_in()).then_some(Trouble::Lost);
            return if !self.is_in() {
                self.shut_out(cx, 0)
            };
        };
        let needed =
            self.leaves().filter_map(|leaf| shelves_for(&record, leaf)).fold(0, |all, more| all | more.0);
        let base = if known.id.number == 0 { Held::default() } else { held };
        let next = base.followed_by(record, pages.into_iter().flat_map(|page| page.slots));
        if self.recognize_attempt(cx, &next).is_some_and(|own| own.has_new_key()) {
            self.fetch.awaits_mirror = keeping.is_some_and(|it| it.awaits_mirror);
        }
        let was_whole = known.id.number == 0 && needed & !known.shelves.0 == 0;
        let opened = self.open(cx.me, &next);
        let is_usurped = !self.yield_to_rival(cx, &next, opened.as_ref())
            && !may_follow(&self.entry.charter.mailbox, &cx.archive.held, &next);
        match opened {
            Ok(group) if self.stays_out(cx, &group, is_usurped) => self.shut_out(cx, 0),
            // Somebody who is out takes a new membership as any newcomer does.
            Ok(group) if is_usurped && (!self.is_out() || self.has_ended(group.membership)) => {
                self.resist(cx, &next, Some(group), lacking)
            }
            Err(Shut::NotMember) if is_usurped && !self.is_out() => self.resist(cx, &next, None, lacking),
            Ok(group) => self.adopt(cx, group, lacking),
            Err(Shut::Incomplete) if !was_whole && !lacking.meets(known.shelves) => {
                self.fetch.whole = Some(Shelves(needed));
            }
            Err(Shut::Incomplete) if needed != 0 => self.trouble = Some(Trouble::Lost),
            Err(Shut::Incomplete | Shut::Unreadable) => self.trouble = Some(Trouble::Unreadable),
            Err(Shut::NotMember) if self.may_be_false_leave(cx.me, &next) => {
                self.trouble = Some(Trouble::FalseLeave)
            }
            Err(Shut::NotMember) => {
                // The swarm may have lost the record that an invitation speaks of.
                self.offers.retain(|membership| membership.joined > id.number);
                if self.view.is_some() || self.offers.is_empty() {
                    self.shut_out(cx, id.number);
                }
                self.trouble = (!self.offers.is_empty()).then_some(Trouble::Lost);
            }
        }
        cx.archive.take_receipt(keeping.map(|keeping| keeping.receipt));
    }

    /// The group as an answer showed it to a device that had `held`. Nothing is adopted, since the device may have a
    /// later record by now, or have been removed.
    pub fn open_answer(&self, me: &DeviceKeys, mut held: Held, pages: &[RecordPage]) -> Option<Group> {
        for answer in pages.split_inclusive(|page| page.end) {
            let slots = answer.iter().flat_map(|page| page.slots.iter().cloned());
            let next = held.clone().followed_by(answer[0].record.clone()?, slots);
            held = may_follow(&self.entry.charter.mailbox, &held, &next).then_some(next)?;
        }
        self.open(me, &held).ok()
    }

    /// Ends the intents of this device's last upload if `in_force` follows from it, though no answer said that it was taken.
    /// The worker may since have lost the right to see its outcome, or whom to invite.
    fn recognize_attempt(&mut self, cx: &mut Context<impl CryptoRng>, in_force: &Held) -> Option<Group> {
        let attempt = cx.archive.attempt.take_if(|attempt| in_force.descends_from(attempt.id()))?;
        let upload = self.upload.take_if(|upload| upload.record == attempt.id());
        let (carried, reader) = upload.map(|upload| (upload.carried(), upload.reader)).unzip();
        let group = self.open(cx.me, &attempt).ok();
        if group.is_none() && cx.archive.parting.is_none() {
            cx.archive.parting = Some(Parting(reader.map(|reader| (attempt.clone(), reader))));
        }
        let listed = || Some(group.as_ref()?.steps().pop()?.intents);
        let outcomes = carried.flatten().or_else(listed).unwrap_or_default();
        self.settle_attempt(cx, group.as_ref(), attempt.id().number, &outcomes);
        group
    }

    /// Whether a record that shuts the worker out still has their leaf, under a key that a signed-out device has.
    fn may_be_false_leave(&self, me: &DeviceKeys, held: &Held) -> bool {
        let Some(before) = me.before_last_move().filter(|_| self.standing() == Standing::Member) else {
            return false;
        };
        self.leaves()
            .any(|leaf| open_leaf(held.slots(), &self.entry.charter.mailbox, &before, leaf).is_some())
    }

    /// Every leaf that may be this worker's, the likeliest first.
    fn leaves(&self) -> impl Iterator<Item = u16> {
        let own = self.view.as_ref().map(|view| &view.membership).or(self.entry.memberships.last());
        let mut tried = BTreeSet::new();
        own.into_iter()
            .chain(self.offers.iter().rev())
            .map(|membership| membership.leaf)
            .filter(move |&leaf| tried.insert(leaf))
    }

    pub(super) fn open(&self, me: &DeviceKeys, held: &Held) -> Result<Group, Shut> {
        let mut worst = Shut::NotMember;
        for leaf in self.leaves() {
            match Group::open(self.entry.charter.mailbox, held.clone(), me, leaf) {
                Ok(group) => return Ok(group),
                Err(Shut::NotMember) => {}
                Err(shut) => worst = shut,
            }
        }
        Err(worst)
    }

    /// Moves to a record that is in force at a swarm which lacks the shelves `lost`.
    pub(super) fn adopt(&mut self, cx: &mut Context<impl CryptoRng>, group: Group, lost: Shelves) {
        let (id, missing) = (group.held.id(), Shelves(group.shelves().0 & group.held.lacking().0));
        if group.is_admin() && missing.0 & !lost.0 != 0 {
            self.fetch.whole = Some(group.shelves());
            return;
        }
        let exposure = judge_exposure(cx, &group);
        let chore = match self.gather_lost(cx, &group) {
            true if group.is_admin() => Some(Chore::Merge),
            _ if exposure.is_some() => exposure,
            _ if group.has_outdated_leaves(cx.keys) => Some(Chore::Rekey),
            // Word of a leave may wait in the admin's mailbox.
            _ if group.is_admin() && group.predates_notes() => Some(Chore::Rekey),
            _ => (group.is_admin() && group.needs_record()).then_some(Chore::Renew),
        };
        if group.is_admin() {
            let new = group.notes.iter().filter(|note| note.step.number > cx.archive.held.id().number);
            let is_news = |(member, key): &(_, _)| cx.keys.get(member).is_none_or(|known| known.1 != *key);
            let leavers = new.clone().flat_map(|note| &note.step.events).flat_map(|event| &event.people);
            cx.effects.extend(leavers.copied().map(Effect::CheckLeaver));
            cx.effects.extend(
                new.filter_map(|note| note.sign_out)
                    .filter(is_news)
                    .map(|(member, _)| Effect::CheckSignOut(member)),
            );
            if group.unheeded_note() > Some(cx.archive.held.id().number) {
                let others = group.state.listed.iter().filter(|member| **member != cx.me.address());
                cx.effects.extend(others.copied().map(Effect::CheckSignOut));
            }
        }
        let effects_before = cx.effects.len();

        // Keys of lost records stay, for posts that were fetched and not yet opened.
        let keys: Vec<_> = group.seal_keys().into_iter().map(|(number, key)| (number, Secret(key))).collect();
        self.keys.retain(|old| old.0 >= keys[0].0 && !keys.contains(old));
        self.keys.extend(keys);
        self.view = Some(View {
            known: Known { id, shelves: Shelves(group.shelves().0 & !(missing.0 & lost.0)) },
            state: group.state.clone(),
            chore,
            is_admin: group.is_admin(),
            membership: group.membership,
            read: Secret(*group.read_key().seed()),
            post: group.post_key().map(|key| Secret(*key.seed())),
        });
        if self.upload.as_ref().is_some_and(|upload| upload.base != id.number) || cx.archive.held.id() != id {
            (self.upload, cx.archive.attempt) = (None, None);
        }
        self.invite_latecomers(cx, &group);
        take_over_invitations(cx, &group);
        cx.archive.move_to(group.held.clone());
        self.founding = None;
        self.offers.retain(|membership| membership.joined > id.number);
        self.entry.name.clone_from(&group.state.name);
        self.terms.clone_from(&group.terms);
        self.entry.merge(&crate::Entry { memberships: [group.membership].into(), ..self.entry.clone() });
        self.take_membership(cx, &group);
        // A leaver is shown nothing, unless they prove to stay.
        if self.is_in() {
            let shown =
                self.shown_through.replace(id.number).unwrap_or(group.membership.joined.saturating_sub(1));
            let unseen = group.steps().into_iter().filter(|step| step.number > shown);
            cx.effects.splice(effects_before..effects_before, unseen.map(Effect::Show));
        }
        self.review_questions(cx, Some(&group));
        self.vouch(cx, &group);
        self.plan_leave_note(cx, &group);
        self.plan_sign_out_note(cx, &group);
        // An admin cannot change a tree that the swarm has lost part of.
        if group.is_admin() && missing != Shelves::default() && self.is_changing() {
            (self.trouble, self.fetch.whole) = (Some(Trouble::Lost), Some(group.shelves()));
        }
    }

    fn take_membership(&mut self, cx: &mut Context<impl CryptoRng>, group: &Group) {
        let (me, joined, may_close) = (cx.me.address(), group.membership.joined, cx.decisions.may_close);
        let release = if may_close { Wish::Close(me, joined) } else { Wish::Release(me, joined) };
        // Only a leave that would have closed the group makes an admin give themselves a membership.
        let is_kept = matches!(self.standing(), Standing::Leaving | Standing::Left)
            && !self.entry.left.contains(&group.membership)
            && joined > 1
            && group.steps().iter().any(|step| step.number == joined && step.by == me);
        let is_new = self.phase.is_leave_new() && (!is_kept || may_close);
        if is_kept && !may_close {
            cx.hold(Question { wish: release.clone(), made_at: joined, cause: Cause::WouldClose });
        }
        if (is_new || is_kept && may_close) && !self.has_been_out(cx.me, group) {
            // They were added again while still a member, and asked to leave before they heard of it.
            self.entry.merge(&crate::Entry { left: [group.membership].into(), ..self.entry.clone() });
        }
        let is_given_up = self.entry.left.contains(&group.membership);
        if is_new && !is_given_up {
            // The leave may be an old one that a backup has brought back, so they are asked to repeat it.
            cx.effects.push(Effect::Rejected(Rejection::Outdated));
        }
        if let Phase::Left { is_new, .. } = &mut self.phase {
            *is_new = false;
        }
        let is_own_leave = cx.archive.parting.take().is_some() || !cx.archive.lost.is_in(group);
        if is_own_leave && self.standing() == Standing::Gone {
            // Its leave is lost, and is made again.
            self.phase = Phase::new(Standing::Left);
        }
        match &self.phase {
            // A swarm that has gone back may have a membership from before the worker was added again.
            Phase::Member | Phase::Invited if is_given_up && self.has_left() => {
                self.phase = Phase::new(Standing::Leaving);
            }
            Phase::Member | Phase::Invited => {}
            _ if !is_given_up => (self.phase, cx.decisions.may_close) = (Phase::Member, false),
            Phase::Leaving { .. } => {}
            _ if group.state.closed => self.phase = Phase::new(Standing::Gone),
            phase if !group.is_admin() => {
                let admins: Vec<_> = group.state.admins.iter().map(|admin| admin.address).collect();
                if !matches!(phase, Phase::Left { told, .. } if *told == admins) {
                    cx.effects.push(Effect::Leave(admins.clone(), group.membership));
                    (self.phase, self.renewed_at) = (Phase::Left { is_new: false, told: admins }, cx.now);
                }
            }
            _ if cx.archive.wishes().any(|wish| *wish == release) => {}
            _ => {
                let (id, made_at) = (cx.random.random(), group.held.id().number);
                cx.archive.intents.push(Intent { id, made_at, wish: release });
            }
        }
    }

    /// Whether the record shows that the last membership which the worker gave up has been freed.
    fn has_been_out(&self, me: &DeviceKeys, group: &Group) -> bool {
        let since = self.entry.left.last().map_or(0, |membership| membership.joined);
        let mut events =
            group.steps().into_iter().filter(|step| step.number > since).flat_map(|step| step.events);
        events.any(|event| {
            matches!(event.kind, EventKind::Left | EventKind::Removed) && event.people.contains(&me.address())
        })
    }

    /// Record `number` has no membership for the worker. The one that they last held is kept: it may show an admin whom nobody
    /// else knows of.
    pub(super) fn shut_out(&mut self, cx: &mut Context<impl CryptoRng>, number: u32) {
        self.go_out(number);
        let outcomes: Vec<_> =
            cx.archive.intents.iter().map(|intent| (intent.id, Err(Rejection::NotAdmin))).collect();
        self.settle(cx, None, &outcomes);
        let Archive { held, parting, lost, .. } = std::mem::take(cx.archive);
        *cx.archive = Archive { held, parting, lost, ..Archive::default() };
        // Posts that are held would go if the worker were added again.
        let asked = cx.decisions.questions.len();
        cx.decisions.questions.retain(|question| matches!(question.wish, Wish::Remove(_)));
        cx.effects
            .extend((cx.decisions.questions.len() < asked).then_some(Effect::Rejected(Rejection::NotAdmin)));
        cx.decisions.may_close = false;
        (self.upload, self.founding, self.fetch.whole) = (None, None, None);
        if let Some(view) = &mut self.view {
            (view.is_admin, view.chore, view.post) = (false, None, None);
        }
    }
}

/// The device that added somebody may be lost before they have answered, so every admin of that time sees to it.
fn take_over_invitations(cx: &mut Context<impl CryptoRng>, group: &Group) {
    let (me, known) = (cx.me.address(), cx.archive.held.id().number);
    let Some(mut roster) = group.roster() else { return };
    let since = group.state.admins.iter().find(|admin| admin.address == me).map_or(0, |admin| admin.since);
    let of_others =
        BTreeSet::from_iter(group.steps().iter().filter(|step| step.by != me).map(|step| step.number));
    let is_owed = |joined| if of_others.contains(&joined) { joined > since } else { cx.has_other_devices };
    let invited = BTreeSet::from_iter(cx.effects.iter().filter_map(|effect| match effect {
        Effect::Invite(person, _) | Effect::InviteAgain(person, _) => Some(*person),
        _ => None,
    }));
    roster.retain(|(person, membership)| {
        membership.joined > known && *person != me && is_owed(membership.joined) && !invited.contains(person)
    });
    cx.effects.extend(roster.into_iter().map(|(person, membership)| Effect::AwaitAnswer(person, membership)));
}
