//! Taking in a file that has come back. Any of its answers may be missing, cut short, or older than what the device has.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{Extras, MailboxId, SigningKey, codec};
use swarmpost_map::Map;
use swarmpost_wire::mail::{Refusal, Reply};
use swarmpost_wire::record::RecordPage;

use super::{Courier, CourierError, Delay, Errand, FileName, STATE, State, TRIPS, Trip};
use crate::jobs::{Outcome, TaskName};
use crate::{Event, Followed, Result};

/// A read that was cut short asks for so many times as much room in the next file.
pub(super) const GROWTH: u64 = 4;

/// Opens the chunks of a read with its mailbox's read key.
pub type Unseal = fn(&SigningKey, &[Bytes]) -> Vec<(Reply, Extras)>;

/// What a member has said to one onion.
pub struct Answer {
    /// That onion's place in its file.
    pub onion: usize,
    /// Its replies.
    pub replies: Vec<Reply>,
    /// The extras of the last.
    pub extras: Extras,
    /// Whether the member itself ended them.
    pub is_whole: bool,
    /// What opens the replies by the routes that this file has not used.
    pub other_keys: Vec<u8>,
}

/// What a file has brought. The field names are JSON's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// How many of the worker's messages it has shown to be saved.
    pub saved: u64,
    /// And how many of their answers to roll calls.
    pub answers_saved: u64,
    /// How many groups took none of the worker's posts, since those were sealed for members or keys that have changed.
    pub groups_changed: u64,
    /// How many messages have come.
    pub received: u64,
    /// How many of the packed file's requests have had no whole answer, in this file or an earlier one.
    pub unanswered: u64,
    /// Whether some mailbox had more mail than there was room for.
    pub has_more: bool,
    /// How many messages still lack some of their file, other than those that wait to be asked for.
    pub files_left: u64,
    /// Whether all of it had been taken before.
    pub is_repeat: bool,
    /// Whether some of it was damaged. The rest has been taken.
    pub is_damaged: bool,
    /// Whether it has brought a newer map, which the next file uses.
    pub is_map_new: bool,
    /// How far behind the device now is.
    #[serde(flatten)]
    pub delay: Delay,
}

impl Answer {
    pub(super) fn records(&self) -> Vec<RecordPage> {
        let pages = self.replies.iter();
        pages
            .filter_map(|it| if let Reply::Record(page) = it { Some((**page).clone()) } else { None })
            .collect()
    }
}

impl Errand {
    fn is_own_book(&self) -> bool {
        matches!(self, Self::Record(record) if record.name == TaskName::Book)
    }
}

impl Courier<'_> {
    /// Takes the `answers` in the file called `name`. It `has_map` if it has brought a true one.
    pub fn take(
        self,
        map: Option<&Map>,
        name: &FileName,
        answers: &[Answer],
        has_map: bool,
        unseal: Unseal,
    ) -> Result<Opened> {
        let (tx, mut state) = (self.0, self.state()?);
        let mut trip = TRIPS.get(tx, name)?.ok_or(CourierError::NotOurs)?;
        let asked = answers.iter().filter_map(|answer| trip.errands.get(answer.onion)?.as_ref());
        if asked.filter(|asked| asked.is_answered).any(|asked| asked.errand.is_own_book()) {
            // A second driver's copy may have later mail, and so later revocations.
            tx.staff().read_book_again()?;
        }
        let claimed = self.claimed_sign_outs()?;
        let is_overtaken = tx.incoming().complete_to(&tx.identity().mailbox())? > Some(trip.packed_at);
        let heard = Vec::from_iter(
            answers
                .iter()
                .filter_map(|answer| Some((&trip.errands.get(answer.onion)?.as_ref()?.errand, answer))),
        );
        let (saved, answers_saved) = map.map_or(Ok((0, 0)), |map| self.take_sends(map, &heard))?;
        let groups_changed = count_changed(&heard);
        let were_books_latest = self.take_records(&heard)?;
        let mut has_more = note_cut_records(&heard, &mut state);
        let (mut ended, mut up_to_date) = (BTreeSet::new(), BTreeSet::new());
        for (errand, answer) in &heard {
            let Some((ref mailbox, _)) = errand.read() else { continue };
            if self.has_record_of(mailbox, answer)? {
                up_to_date.insert(*mailbox);
            }
            match self.take_mailbox(errand, answer, unseal, trip.packed_at, &mut state)? {
                Some(true) => drop(ended.insert(*mailbox)),
                Some(false) => has_more |= answer.is_whole,
                None => {}
            }
        }
        if is_overtaken {
            self.undate_sign_outs(&claimed)?;
        }
        let has_book = heard.iter().any(|(it, _)| matches!(it, Errand::Record(record) if record.is_book()));
        self.take_news(&trip, &mut state, has_book, &up_to_date, &ended)?;
        if !were_books_latest {
            tx.staff().read_book_again()?;
            tx.outgoing()
                .mailboxes()?
                .iter()
                .try_for_each(|queue| tx.groups().ask_for_revocations(&queue.0))?;
        }
        for answer in answers.iter().filter(|answer| answer.is_whole) {
            let Some(open) = trip.errands.get_mut(answer.onion) else { continue };
            open.take_if(|asked| asked.errand.read().is_none() && !asked.errand.is_own_book());
            if let Some(asked) = open {
                (asked.keys, asked.is_answered) = (answer.other_keys.clone(), true);
                if let Errand::Mailbox { key, .. } = &mut asked.errand {
                    *key = None;
                }
            }
        }
        if has_map {
            state.map_at = state.map_at.max(Some(trip.packed_at));
        }
        TRIPS.put(tx, name, &trip)?;
        self.tend_records(&mut state)?;
        self.settle(&mut state)?;
        Ok(Opened {
            saved,
            answers_saved,
            groups_changed,
            received: self.count_received(),
            unanswered: trip.errands.iter().flatten().filter(|asked| !asked.is_answered).count() as u64,
            has_more,
            // A file is still wanted while its host unpacks it.
            files_left: tx.downloading().wanted()?.iter().filter(|file| file.bytes_left > 0).count() as u64,
            is_repeat: false,
            is_damaged: false,
            is_map_new: false,
            delay: self.present_delay()?,
        })
    }

    fn take_sends(self, map: &Map, heard: &[(&Errand, &Answer)]) -> Result<(u64, u64)> {
        let (mut messages, mut answers) = (0, 0);
        for (errand, Answer { replies, extras, .. }) in heard {
            match (errand, replies.first()) {
                (Errand::Heads { queue, mailbox, checked, heads }, Some(reply)) => {
                    self.hear_epochs(map, mailbox, *checked, extras)?;
                    messages += self.take_sent(map, (*queue, *mailbox), heads, (reply, extras))?;
                }
                (Errand::Parts { queue, first }, Some(reply)) => self.take_parts_sent(queue, first, reply)?,
                (Errand::Reply { name, mailbox, checked }, Some(reply)) => {
                    self.hear_epochs(map, mailbox, *checked, extras)?;
                    answers += u64::from(self.take_replied(map, *name, (reply, extras))?);
                }
                _ => {}
            }
        }
        Ok((messages, answers))
    }

    /// Groups' come before the book, which their keys open, and all before mail. Returns whether the books' answers are
    /// to the last time that they were asked for.
    fn take_records(self, heard: &[(&Errand, &Answer)]) -> Result<bool> {
        let mut jobs = Vec::from_iter(heard.iter().filter_map(|(errand, answer)| match errand {
            Errand::Record(record) => Some((record, answer.records())),
            _ => None,
        }));
        jobs.sort_by_key(|(record, _)| !matches!(record.name, TaskName::Group(_)));
        let mut are_latest = true;
        for (record, _) in jobs.iter().filter(|(record, _)| record.is_book()) {
            are_latest &= self.is_latest(record)?;
        }
        for (errand, answer) in heard {
            if let Errand::Mailbox { mailbox, known: Some(known), .. } = errand {
                self.take_records_of(mailbox, *known, &answer.records())?;
            }
        }
        jobs.into_iter().try_for_each(|(record, pages)| self.take_record(record, pages))?;
        // The list may have been read after the book, so it cannot vouch for that.
        self.0.staff().forget_that_book_is_new().map(|()| are_latest)
    }

    /// A mailbox, unless the device has stopped reading it since the file was packed.
    pub(super) fn followed(self, mailbox: &MailboxId) -> Result<Option<Followed>> {
        let is_read = self.0.db.mailboxes().is_reading(mailbox)?;
        if is_read { self.0.incoming().mailbox(mailbox) } else { Ok(None) }
    }

    /// Whether the device has the record that was in force for a read, or a later one. A read's mail follows its records.
    fn has_record_of(self, mailbox: &MailboxId, answer: &Answer) -> Result<bool> {
        let Some(held) = self.followed(mailbox)?.and_then(|it| it.record) else { return Ok(false) };
        let mut brought = answer.records().into_iter().filter_map(|page| page.record).map(|it| it.id());
        Ok(answer.replies.iter().any(|reply| matches!(reply, Reply::Collected(_)))
            && brought.all(|id| id.number < held.id.number || id == held.id))
    }

    /// Frees the posts whose news has come: the books, and the record that says who has joined their group.
    fn take_news(
        self,
        trip: &Trip,
        state: &mut State,
        has_book: bool,
        up_to_date: &BTreeSet<MailboxId>,
        ended: &BTreeSet<MailboxId>,
    ) -> Result<()> {
        let groups = self.0.groups();
        for (queue, briefing) in &trip.briefings {
            let read = if groups.mailbox_with_notes(&queue.0)?.is_some() { ended } else { up_to_date };
            let has_come = groups.mailbox(&queue.0)?.is_some_and(|mailbox| read.contains(&mailbox))
                && (has_book || !groups.reads_books(&queue.0)?)
                && !groups.are_revocations_coming(&queue.0, false)?;
            if has_come && state.briefed.get(queue).is_none_or(|old| old.through <= briefing.through) {
                state.briefed.insert(*queue, briefing.clone());
            }
        }
        Ok(())
    }

    /// Stores `state`, without what is no longer needed. The last sync is that of the courier's read, and not now.
    fn settle(self, state: &mut State) -> Result<()> {
        let tx = self.0;
        if tx.last_sync()? != state.last_sync {
            let read_at =
                tx.incoming().complete_to(&tx.identity().mailbox())?.unwrap_or_default().min(tx.wall());
            tx.set_last_sync(*state.last_sync.insert(read_at.max(state.last_sync.unwrap_or_default())))?;
        }
        let (read, queues) = (tx.incoming().mailboxes()?, tx.outgoing().mailboxes()?);
        let groups = tx.groups().with_mail()?;
        state
            .bytes
            .retain(|mailbox, _| groups.contains(mailbox) || read.iter().any(|it| it.mailbox == *mailbox));
        state.briefed.retain(|queue, _| queues.contains(queue));
        tx.set_setting(STATE, state)
    }

    fn count_received(self) -> u64 {
        let events = &self.0.changes.borrow().events;
        let rows = events.iter().filter_map(|event| match event {
            Event::Shown { row, .. } | Event::Delivered { row, .. } => Some(row),
            _ => None,
        });
        BTreeSet::from_iter(rows).len() as u64
    }
}

/// Has the records that there was no room for ask for more. Returns whether there are any.
fn note_cut_records(heard: &[(&Errand, &Answer)], state: &mut State) -> bool {
    let mut is_any = false;
    for (errand, answer) in heard {
        let mailbox = match errand {
            Errand::Mailbox { mailbox, .. } => *mailbox,
            Errand::Record(record) => record.mailbox(),
            _ => continue,
        };
        let pages = answer.records();
        if answer.is_whole && pages.last().is_some_and(|page| !page.end) {
            let bytes = state.bytes.entry(mailbox).or_default();
            *bytes = GROWTH.saturating_mul((codec::encoded_len(&pages) as u64).max(*bytes));
            is_any = true;
        }
    }
    is_any
}

fn count_changed(heard: &[(&Errand, &Answer)]) -> u64 {
    let changed = heard.iter().filter_map(|(errand, answer)| match (errand, answer.replies.first()?) {
        (Errand::Heads { queue, .. }, reply) if Outcome(reply).refusal() == Some(&Refusal::Stale) => {
            Some(queue)
        }
        _ => None,
    });
    BTreeSet::from_iter(changed).len() as u64
}
