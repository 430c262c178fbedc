//! What a leader makes of one record and its mirrors' copies: which is the newest, and whether anything can be missing.

use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{MailboxId, ShardId};
use swarmpost_wire::held::Mark;
use swarmpost_wire::keeping::Receipt;
use swarmpost_wire::mail::{Era, Refusal};

use super::letters::Summary;
use crate::command::Command;
use crate::custody::Custody;
use crate::leader::{Chores, Desk};
use crate::note::{self, Mirror, Note, Order};

/// A new note renews the leases of the copies.
const NOTE_LIFE: Duration = Duration::from_hours(30 * 24);

/// What the mirrors show of a record after a loss.
#[derive(PartialEq)]
enum Finding {
    Whole,
    Doubtful,
    /// A mirror that could tell has yet to answer.
    Open,
}

impl Desk<'_> {
    /// Brings a record's note up to date, and has it sent to or fetched from the mirrors that differ.
    pub(super) fn review(&mut self, mailbox: &MailboxId) -> Result<Chores, Refusal> {
        if let Some(shard) = self.mirror_ahead(mailbox) {
            self.leader.mirrors.peers.entry(shard).or_default().enqueue(*mailbox, true);
            return Ok(Chores::Done);
        }
        if self.is_recovering(mailbox) {
            return Ok(Chores::Unfinished);
        }
        if self.current_note(mailbox).is_some() || self.finding(mailbox) != Finding::Open {
            self.write_note(mailbox)?;
        }
        // Only what is committed goes to a mirror.
        if self.leader.draft.lease(mailbox).is_some() {
            return Ok(Chores::Unfinished);
        }
        let Some(note) = self.current_note(mailbox) else { return Ok(Chores::Done) };
        // A copy from before a loss must not pass for the newest after the next one.
        let outdated = self.copies(mailbox).filter(|(_, copy)| copy.note.order.age < note.order.age);
        let is_urgent = note.mirrored_keys != note::keys(mailbox, self.held(mailbox));
        for shard in Vec::from_iter(outdated.map(|(shard, _)| shard).chain(note.shards())) {
            self.leader.mirrors.peers.entry(shard).or_default().enqueue(*mailbox, is_urgent);
        }
        Ok(Chores::Done)
    }

    /// Whether posts and changes must wait, because the shard has had a loss and a mirror may have a later record.
    pub(in crate::leader) fn is_recovering(&mut self, mailbox: &MailboxId) -> bool {
        self.follow_network();
        let mirrors = &self.leader.mirrors;
        self.mirror_ahead(mailbox).is_some()
            || self.is_patient()
                && mirrors.peers.values().any(|peer| peer.history.is_none())
                && self.current_note(mailbox).is_none()
                && self.finding(mailbox) != Finding::Whole
    }

    /// Hears that a worker has changed a record.
    pub(in crate::leader) fn note_change(&mut self, mailbox: &MailboxId) {
        self.follow_network();
        if self.leader.draft.lease(mailbox).is_some() {
            self.leader.mirrors.unreviewed.insert(*mailbox);
            // The review tries again.
            _ = self.write_note(mailbox);
        }
    }

    /// Hears that the directory may have taken a lock.
    pub(in crate::leader) fn note_deposit(&mut self, mailbox: &MailboxId) {
        if note::keeping(mailbox, self.held(mailbox)).is_some_and(|it| it.awaits_mirror) {
            self.leader.mirrors.unreviewed.insert(*mailbox);
        }
    }

    /// The mirror whose copy should take the place of this shard's.
    pub(super) fn mirror_ahead(&self, mailbox: &MailboxId) -> Option<ShardId> {
        let (held, age) = (self.held(mailbox), self.age());
        let own = Note::of(held).map(|note| note.order);
        let is_ahead = |(shard, copy): &(ShardId, &Summary)| match copy.note.order {
            _ if self.leader.mirrors.peers[shard].rivals.contains(mailbox) => false,
            _ if copy.id == held.id() => {
                copy.lacking != held.lacking() && copy.lacking.0 & !held.lacking().0 == 0
            }
            // With no loss since, it has lapsed here.
            order if held.record().is_none() => order.age < age,
            order => {
                order.age <= age
                    && (Some(order) > own || order.age < age && copy.id.number > held.id().number)
            }
        };
        self.copies(mailbox).filter(is_ahead).max_by_key(|(_, copy)| copy.note.order).map(|(shard, _)| shard)
    }

    /// The record's note, if it was written in this era.
    pub(super) fn current_note(&self, mailbox: &MailboxId) -> Option<Note> {
        Note::of(self.held(mailbox)).filter(|note| note.order.age == self.age())
    }

    fn copies(&self, mailbox: &MailboxId) -> impl Iterator<Item = (ShardId, &Summary)> {
        let peers = self.leader.mirrors.peers.iter().filter(|(_, peer)| peer.history.is_some());
        peers.filter_map(|(&shard, peer)| Some((shard, peer.copies.get(mailbox)?)))
    }

    /// No removal is done before a mirror that the last note names has it. So if none of those has lost anything, and
    /// none has a later note, there was no later removal.
    fn finding(&self, mailbox: &MailboxId) -> Finding {
        let (held, age, own) = (self.held(mailbox), self.age(), Note::of(self.held(mailbox)));
        let notes = self.copies(mailbox).map(|(_, copy)| &copy.note).chain(&own);
        let Some(last) = notes.max_by_key(|note| note.order) else { return Finding::Doubtful };
        // A restore of every node takes the mirrors back too.
        if last.whole_in.is_none()
            || last.order.age.maps != age.maps
            || !held.descends_from(last.receipt.record)
        {
            return Finding::Doubtful;
        }
        let history = |mirror: &Mirror| self.leader.mirrors.peers.get(&mirror.shard)?.history;
        let has_copy = |mirror: &Mirror| self.copies(mailbox).any(|(shard, _)| shard == mirror.shard);
        if last.mirrors.iter().any(|mirror| history(mirror).is_some_and(|now| Some(now) != mirror.history)) {
            Finding::Doubtful
        } else if last.mirrors.iter().any(|mirror| history(mirror).is_none()) {
            Finding::Open
        } else if last.mirrors.iter().any(has_copy) {
            Finding::Whole
        } else {
            Finding::Doubtful
        }
    }

    fn write_note(&mut self, mailbox: &MailboxId) -> Result<(), Refusal> {
        let Some(mut lease) = self.lease(mailbox).filter(|lease| lease.held.record().is_some()).cloned()
        else {
            return Ok(());
        };
        let old = Note::of(&lease.held);
        // This node's map is behind that of the leader before.
        if old.as_ref().is_some_and(|old| old.order.age > self.age()) {
            return Ok(());
        }
        self.adopt_rules()?;
        // The shard's key outlasts a restore from before the record, and the note's outlasts the shard.
        let derive =
            |key: &[u8]| blake3::derive_key("swarmpost 5 receipt key", &[key, mailbox.as_bytes()].concat());
        let key =
            old.as_ref().map(|old| old.receipt_key).or(self.custody().map(Custody::lasting_key).map(derive));
        let key = key.unwrap_or_else(|| self.leader.random.random());
        let mut note = self.next_note(mailbox, old.as_ref(), &key);
        if self.is_mirrored(mailbox, &note) {
            (note.former, note.mirrored_keys) = (Vec::new(), note::keys(mailbox, &lease.held));
        }
        if Some(&note) != old.as_ref() {
            lease.held.set_note(note.encode());
            let index = self.propose(&Command::Note { mailbox: *mailbox, note: note.encode() })?;
            self.leader.draft.note_lease(index, *mailbox, lease);
        }
        Ok(())
    }

    /// The note that the record should have, which is `old` if nothing has happened.
    fn next_note(&self, mailbox: &MailboxId, old: Option<&Note>, key: &[u8; 32]) -> Note {
        let (held, era, age, now) = (self.held(mailbox), self.era(), self.age(), self.time());
        let is_whole = era == Era::default()
            || held.mark() == Some(Mark::Vouched(era))
            || held.record().is_some_and(|record| record.book_whole_in() == Some(age))
            || match old.filter(|old| old.order.age == age) {
                Some(old) => old.whole_in == Some(era),
                None => self.finding(mailbox) == Finding::Whole,
            };
        let wanted = self.leader.mirrors.wanted.clone();
        // Mirrors change one step at a time, so that each set knows of the next.
        let (mirrors, former) = match old {
            Some(old) if old.mirrors == wanted || !old.former.is_empty() => {
                (old.mirrors.clone(), old.former.clone())
            }
            Some(old) => (wanted, old.mirrors.clone()),
            None => (wanted, Vec::new()),
        };
        let earlier = old.map(|old| old.receipt).filter(|receipt| receipt.record == held.id());
        let note = Note {
            order: Order { age, serial: old.map_or(0, |old| old.order.serial) },
            written: old
                .map(|old| old.written)
                .filter(|&at| at <= now && now - at < NOTE_LIFE)
                .unwrap_or(now),
            receipt: Receipt::new(key, mailbox, held.id(), earlier.map_or(age, |receipt| receipt.age)),
            receipt_key: *key,
            whole_in: is_whole.then_some(era),
            mirrors,
            former,
            mirrored_keys: old.map_or_else(|| note::first_keys(mailbox, held), |old| old.mirrored_keys),
        };
        let rivals = self.copies(mailbox).map(|(_, copy)| copy).filter(|copy| {
            let order = copy.note.order;
            order.age == age && (order > note.order || order == note.order && copy.id != held.id())
        });
        match rivals.map(|copy| copy.note.order.serial).max() {
            None if Some(&note) == old => note,
            rival => Note {
                order: Order { age, serial: rival.unwrap_or(note.order.serial).saturating_add(1) },
                ..note
            },
        }
    }

    /// Mirrors that have no room for a record have no copy that could mislead, so nothing waits for them.
    fn is_mirrored(&self, mailbox: &MailboxId, note: &Note) -> bool {
        let peer = |mirror: &Mirror| self.leader.mirrors.peers.get(&mirror.shard);
        let copy = |mirror: &Mirror| peer(mirror)?.copies.get(mailbox);
        let has_it = |mirror: &Mirror| copy(mirror).is_some_and(|copy| copy.note.order == note.order);
        let is_full = |mirror: &Mirror| {
            copy(mirror).is_none()
                && peer(mirror).is_some_and(|peer| peer.refused.get(mailbox) == Some(&note.order))
        };
        [&note.mirrors, &note.former].iter().all(|set| set.iter().any(has_it) || set.iter().all(is_full))
            // A mirror in the same swarm would burn with the shard.
            && (note.mirrors.iter().any(|mirror| mirror.history.is_some() && has_it(mirror)) || !self.awaits_deposit(mailbox))
    }
}
