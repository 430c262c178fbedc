//! Who may have written a group's posts. It is worked out once for each record, and kept.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_group::tracker::Tracker;
use swarmpost_group::{Authors, EventKind};
use swarmpost_store::{Keys, Mailbox, Setting};
use swarmpost_wire::mail::Page;
use swarmpost_wire::record::{RecordId, TURNS_MAX, Turn};

use super::{GroupEventKind, Groups, setting};
use crate::Result;

const AUTHORS: Setting<(RecordId, Authors)> = Setting::new("authors in");
/// A part of those that is small enough to open for each post.
const FORMER: Setting<Option<Authors>> = Setting::new("former authors in");
/// Those whose posts were shown while the record could not say whether they were members.
const UNCHECKED: Setting<BTreeSet<Address>> = Setting::new("unchecked authors in");
const CANNOT_CHECK: &str = "this group's record is from release 0.2.0, and does not say who its members were. Later posts may be by somebody who is not one; you are told whose once an admin has connected";
/// For each record, the first post that was stored under it.
const TURNS: Setting<BTreeMap<u32, u64>> = Setting::new("turns in");
/// The numbers of posts that a storage node has brought back after a loss, until the device has read past them.
const HANDED_OVER: Setting<BTreeSet<u64>> = Setting::new("posts handed over in");
/// Of the turns that the device has read past.
const TURNS_KEPT: usize = 4 * TURNS_MAX;

impl Groups<'_> {
    /// Keeps what a swarm has said of where its records came into force.
    pub(super) fn note_turns(self, key: &PublicKey, turns: Vec<Turn>) -> Result<()> {
        let Some(latest) = turns.iter().map(|turn| turn.record).max() else { return Ok(()) };
        let mut known = self.turns(key)?;
        // The swarm may have lost later ones.
        known.retain(|record, _| *record < latest);
        known.extend(turns.iter().map(|turn| (turn.record, turn.first)));
        let mailbox =
            self.get(key)?.map(|kept| self.0.db.mailboxes().find(&kept.tracker.entry.charter.mailbox));
        let read = mailbox.transpose()?.flatten().map_or(0, |mailbox| mailbox.cursor.number);
        let count = TURNS_KEPT + known.values().filter(|first| **first > read).count();
        self.0.set_setting(setting(TURNS, key), &BTreeMap::from_iter(known.into_iter().rev().take(count)))
    }

    /// Hears of a page, before its posts are opened.
    pub(crate) fn note_handed_over(self, mailbox: &Mailbox, page: &Page) -> Result<()> {
        let (Keys::Group(key), [_, ..]) = (&mailbox.keys, &page.handed_over[..]) else { return Ok(()) };
        let mut numbers = self.0.setting(setting(HANDED_OVER, key))?.unwrap_or_default();
        numbers.retain(|number| *number > mailbox.cursor.number);
        numbers.extend(&page.handed_over);
        self.0.set_setting(setting(HANDED_OVER, key), &numbers)
    }

    /// Whether post `number` was first stored after its author was put out. A member can seal one with an earlier key.
    pub(crate) fn is_after_end(self, key: &PublicKey, author: &Address, number: u64) -> Result<bool> {
        let Some(record) = self.record_at(key, number)? else { return Ok(false) };
        let former = self.0.setting(setting(FORMER, key))?.flatten();
        Ok(former.is_some_and(|former| former.has_ended(author, record))
            && !self.0.setting(setting(HANDED_OVER, key))?.is_some_and(|all| all.contains(&number)))
    }

    /// The record under which post `number` was stored.
    fn record_at(self, key: &PublicKey, number: u64) -> Result<Option<u32>> {
        Ok(self.turns(key)?.into_iter().rfind(|(_, first)| *first <= number).map(|(record, _)| record))
    }

    /// Whether somebody was an admin or a poster when post `number` was stored, and has only lost that place since.
    pub(crate) fn was_demoted_after(self, key: &PublicKey, person: &Address, number: u64) -> Result<bool> {
        let Some((record, kept)) = self.record_at(key, number)?.zip(self.get(key)?) else { return Ok(false) };
        let Some(group) = kept.tracker.group(&self.archive(key)?, &self.0.keys()?) else { return Ok(false) };
        let later =
            group.steps().into_iter().filter(|step| step.number > record).flat_map(|step| step.events);
        let theirs =
            Vec::from_iter(later.filter(|event| event.people.contains(person)).map(|event| event.kind));
        Ok(matches!(theirs.first(), Some(EventKind::Demoted | EventKind::PosterRemoved))
            && !theirs.iter().any(|kind| matches!(kind, EventKind::Removed | EventKind::Left)))
    }

    /// Whether somebody had lost the right to speak for the group when post `number` was stored.
    pub(crate) fn was_demoted_before(self, key: &PublicKey, person: &Address, number: u64) -> Result<bool> {
        let Some((record, kept)) = self.record_at(key, number)?.zip(self.get(key)?) else { return Ok(false) };
        let Some(group) = kept.tracker.group(&self.archive(key)?, &self.0.keys()?) else { return Ok(false) };
        let earlier =
            group.steps().into_iter().filter(|step| step.number <= record).flat_map(|step| step.events);
        let last = earlier.filter(|event| event.people.contains(person)).map(|event| event.kind).next_back();
        Ok(matches!(last, Some(EventKind::Demoted | EventKind::PosterRemoved)))
    }

    /// As [`Groups::was_demoted_after`], but they may also have left.
    pub(crate) fn stepped_down_after(self, key: &PublicKey, person: &Address, number: u64) -> Result<bool> {
        let Some((record, kept)) = self.record_at(key, number)?.zip(self.get(key)?) else { return Ok(false) };
        let Some(group) = kept.tracker.group(&self.archive(key)?, &self.0.keys()?) else { return Ok(false) };
        let (mut was_admin, mut is_known) = (false, false);
        for step in group.steps() {
            for event in &step.events {
                let appoints =
                    step.by == *person && matches!(event.kind, EventKind::Created | EventKind::Promoted);
                let theirs = event.people.contains(person).then_some(event.kind);
                if !appoints && theirs.is_none() {
                    continue;
                } else if step.number <= record {
                    was_admin = appoints || theirs == Some(EventKind::Promoted);
                } else if theirs == Some(EventKind::Removed) {
                    return Ok(false);
                } else if !std::mem::replace(&mut is_known, true) {
                    // A member may not have the step that made them an admin.
                    was_admin |= appoints || theirs == Some(EventKind::Demoted);
                }
            }
        }
        Ok(was_admin && is_known)
    }

    /// Those whom the record's steps name as having left or been removed.
    pub(crate) fn departed(self, key: &PublicKey) -> Result<BTreeSet<Address>> {
        let Some(kept) = self.get(key)? else { return Ok(BTreeSet::new()) };
        let group = kept.tracker.group(&self.archive(key)?, &self.0.keys()?);
        let events = group.into_iter().flat_map(|group| group.steps()).flat_map(|step| step.events);
        let ends = events.filter(|event| matches!(event.kind, EventKind::Removed | EventKind::Left));
        Ok(ends.flat_map(|event| event.people).collect())
    }

    /// Hears that a post is to be shown. The worker is told first if its author cannot be checked.
    pub(crate) fn note_author(self, key: &PublicKey, author: &Address) -> Result<()> {
        let Some(former) = self.0.setting(setting(FORMER, key))?.flatten().filter(|it| !it.can_judge(0))
        else {
            return Ok(());
        };
        if former.can_judge(u32::MAX - 1) {
            // A roll has come since, which names today's members and not those who went unnamed.
            let all = self.0.setting(setting(AUTHORS, key))?;
            return all.map_or(Ok(()), |(_, all)| self.name_outsiders(key, &all, [*author].into()));
        }
        let mut unchecked = self.0.setting(setting(UNCHECKED, key))?.unwrap_or_default();
        if unchecked.is_empty() {
            self.log(key, GroupEventKind::Unchecked, Some(CANNOT_CHECK.to_owned()))?;
        }
        if unchecked.insert(*author) {
            self.0.set_setting(setting(UNCHECKED, key), &unchecked)
        } else {
            Ok(())
        }
    }

    /// Checks the authors that could not be checked, if the record has a roll by now. No post need come for that.
    pub(super) fn recheck_authors(self, tracker: &Tracker) -> Result<()> {
        let unchecked = self.0.setting(setting(UNCHECKED, &tracker.entry.charter.conversation()))?;
        unchecked.map_or(Ok(()), |_| self.authors(tracker).map(drop))
    }

    fn name_outsiders(
        self,
        key: &PublicKey,
        members: &Authors,
        mut authors: BTreeSet<Address>,
    ) -> Result<()> {
        authors.retain(|author| !members.names(author));
        for author in authors {
            let name = self.0.name_or_address(&author)?;
            let text = format!(
                "{name} has posted here, and the group's record does not show that they were a member"
            );
            self.log(key, GroupEventKind::Unchecked, Some(text))?;
        }
        Ok(())
    }

    /// Whether a group's mailbox may hold posts by `person`.
    pub(crate) fn may_have_posted(self, key: &PublicKey, person: &Address) -> Result<bool> {
        let Some(kept) = self.get(key)?.filter(|kept| kept.tracker.is_in()) else { return Ok(false) };
        Ok(self.authors(&kept.tracker)?.is_none_or(|all| all.names(person) || all.has_now(person)))
    }

    pub(crate) fn posts_before_joining(self, key: &PublicKey) -> Result<u64> {
        let Some(kept) = self.get(key)? else { return Ok(0) };
        Ok(kept.tracker.posts_before_joining(&self.archive(key)?))
    }

    pub(super) fn turns(self, key: &PublicKey) -> Result<BTreeMap<u32, u64>> {
        Ok(self.0.setting(setting(TURNS, key))?.unwrap_or_default())
    }

    /// `None` if a repair has lost the record. Posts then pass unchecked, since refusing a member's would lose it.
    pub(super) fn authors(self, tracker: &Tracker) -> Result<Option<Arc<Authors>>> {
        let (tx, key) = (self.0, tracker.entry.charter.conversation());
        let record = tracker.view.as_ref().map(|view| view.known.id);
        let kept = tx.kept_authors().get(&key).filter(|(of, _)| Some(*of) == record).cloned();
        // The transaction that stored them may have been undone.
        if let Some((_, authors)) = kept
            && tx.setting(setting(FORMER, &key))?.flatten() == Some(authors.former())
        {
            return Ok(Some(authors));
        }
        if let Some((of, authors)) = tx.setting(setting(AUTHORS, &key))?.filter(|(of, _)| Some(*of) == record)
        {
            let authors = Arc::new(authors);
            tx.kept_authors().insert(key, (of, authors.clone()));
            return Ok(Some(authors));
        }
        let group = tracker.group(&self.archive(&key)?, &tx.keys()?);
        let authors = group.as_ref().map(|group| group.authors());
        if tx.is_writing()? {
            tx.set_setting(setting(FORMER, &key), &authors.as_ref().map(Authors::former))?;
        }
        let Some((group, authors)) = group.zip(authors) else { return Ok(None) };
        if tx.is_writing()? {
            tx.set_setting(setting(AUTHORS, &key), &(group.held.id(), authors.clone()))?;
            if !group.lacks_roll()
                && let Some(unchecked) = tx.setting(setting(UNCHECKED, &key))?
            {
                tx.db.remove_setting(setting(UNCHECKED, &key))?;
                self.name_outsiders(&key, &authors, unchecked)?;
            }
            if group.is_admin() && group.lacks_roll() {
                // Release 0.2.0 opened this record. Opening it again has the roll written.
                self.doubt(&key)?;
            }
        }
        Ok(Some(Arc::new(authors)))
    }
}
