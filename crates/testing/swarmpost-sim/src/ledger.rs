//! What workers have sent and been told, and whether it all agrees with the promises.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::{MailboxId, MessageId, SigningKey, limits::ACK_COPIES_MIN};
use swarmpost_replica::READ_FRESHNESS;
use swarmpost_wire::custody::Stub;
use swarmpost_wire::mail::{Cursor, LossMark, Tag};

use crate::copies::Witness;

/// How stale a claim of "that is the end" may be when it leaves the member. The promise allows five seconds.
const STALENESS_MAX: Duration = READ_FRESHNESS.saturating_add(Duration::from_millis(500));

pub(crate) type Verdict = Result<(), String>;

pub(crate) struct Ledger {
    /// The shortest that has been in force.
    pub retention: Duration,
    pub mailboxes: BTreeMap<MailboxId, Account>,
    pub stubs: BTreeMap<(MailboxId, MessageId), Stub>,
    pub acknowledgments: u64,
    pub pages: u64,
    /// False where devices send what the world does not hear of, as they do for groups.
    pub judges_pages: bool,
}

#[derive(Default)]
pub(crate) struct Account {
    /// The owner's key, if the world made the mailbox.
    pub key: Option<SigningKey>,
    messages: BTreeMap<MessageId, Message>,
    /// What readers have found at each number.
    order: BTreeMap<u64, MessageId>,
    /// The tag that came with each number at which a page ended.
    tags: BTreeMap<u64, Tag>,
    /// The highest number that any page has reached.
    pub highest_number: u64,
    /// The highest number that the owner has asked to drop.
    pub dropped_through: u64,
    /// The highest number that any page has called expired.
    pub expired_through: u64,
    /// The mark of loss on the latest page, and those from before losses, which no page may have again.
    mark: Option<LossMark>,
    old_marks: Vec<Option<LossMark>>,
    /// Cursors from before a loss, each with the message that it followed.
    pub old_cursors: Vec<(Cursor, MessageId)>,
    /// Whether an empty item may stand where a damaged one was given up.
    pub has_stand_ins: bool,
    pub has_had_loss: bool,
}

struct Message {
    /// Its parts and its head.
    pieces: usize,
    digest: Option<u64>,
    first_sent: Duration,
    /// When a member first acknowledged it.
    saved: Option<Duration>,
    /// Attempts that have not been refused.
    open_attempts: u32,
    /// The lowest number at which it has been read.
    number: Option<u64>,
    /// The lowest end that a member has claimed since the message had to be visible.
    due_by: u64,
    /// If it was saved again once this number had expired: that number, and when.
    renewed: Option<(u64, Duration)>,
    /// Whether a loss may have taken a part and left its head.
    may_lack_part: bool,
}

/// A page as a reader saw it.
pub(crate) struct Reading<'a> {
    pub after: u64,
    pub expired: u64,
    /// Each ID, with a digest of the contents if the reader has one.
    pub messages: &'a [(MessageId, Option<u64>)],
    pub end: bool,
    /// When it left the member.
    pub time: Duration,
}

impl Ledger {
    pub fn new(retention: Duration) -> Self {
        Self {
            retention,
            mailboxes: BTreeMap::new(),
            stubs: BTreeMap::new(),
            acknowledgments: 0,
            pages: 0,
            judges_pages: true,
        }
    }

    pub fn account(&mut self, mailbox: MailboxId) -> &mut Account {
        self.mailboxes.entry(mailbox).or_default()
    }

    pub fn attempt(
        &mut self,
        mailbox: MailboxId,
        id: MessageId,
        pieces: usize,
        digest: Option<u64>,
        now: Duration,
    ) {
        self.account(mailbox).attempt(id, pieces, digest, now);
    }

    /// One attempt certainly stored nothing.
    pub fn refused(&mut self, mailbox: MailboxId, id: MessageId) -> Verdict {
        let Some(message) = self.account(mailbox).messages.get_mut(&id) else { return Ok(()) };
        message.open_attempts = message.open_attempts.saturating_sub(1);
        let is_stored = message.number.is_some() || message.saved.is_some();
        ensure(message.open_attempts > 0 || !is_stored, || {
            format!("honest: {id:?} was refused, but is stored")
        })
    }

    pub fn saved(&mut self, mailbox: MailboxId, id: MessageId, witness: &Witness) -> Verdict {
        self.acknowledgments += 1;
        let retention = self.retention;
        let account = self.account(mailbox);
        let message = account.messages.get_mut(&id).ok_or_else(|| format!("saved: {id:?} was never sent"))?;
        message.saved = Some(message.saved.map_or(witness.time, |saved| saved.min(witness.time)));
        if message.may_be_gone(witness.time, retention, account.dropped_through) {
            return Ok(());
        }
        let copies = witness.copies(&mailbox, id, message.pieces, ACK_COPIES_MIN);
        ensure(copies >= ACK_COPIES_MIN, || {
            format!("saved: {id:?} was acknowledged with {copies} fsynced copies")
        })
    }

    /// `id` was saved by a request that was made when `expired_through` had gone. If it was among those, it is owed again.
    pub fn renewed(&mut self, mailbox: MailboxId, id: MessageId, expired_through: u64, now: Duration) {
        let account = self.account(mailbox);
        let last = account.order.iter().rfind(|(_, each)| **each == id).map(|(number, _)| *number);
        let expired = last.filter(|number| (account.dropped_through + 1..=expired_through).contains(number));
        if let Some((message, number)) = account.messages.get_mut(&id).zip(expired) {
            message.renewed = Some((number, now));
        }
    }

    pub fn page(&mut self, mailbox: MailboxId, page: &Reading<'_>) -> Verdict {
        self.pages += 1;
        if !self.judges_pages {
            return Ok(());
        }
        let retention = self.retention;
        let account = self.account(mailbox);
        let first = page.after + page.expired;
        if page.expired > 0 {
            account.check_expiry(first, page.time, retention)?;
        }
        for (&(id, digest), number) in page.messages.iter().zip(first + 1..) {
            if account.has_stand_ins && !account.messages.contains_key(&id) {
                account.attempt(id, 1, None, Duration::ZERO);
            }
            account.place(id, digest, number, page.time, retention)?;
        }
        let last = first + page.messages.len() as u64;
        account.highest_number = account.highest_number.max(last);
        // A reader may be ahead of the member, and then the page ends at the reader's cursor.
        for (id, message) in account.messages.iter_mut().filter(|_| page.end) {
            let is_due = message.saved.is_some_and(|saved| saved + STALENESS_MAX < page.time);
            if is_due && !message.may_be_gone(page.time, retention, account.dropped_through) {
                message.due_by = message.due_by.min(last);
                message.check_visible(*id)?;
            }
            if let Some((after, _)) = message.renewed.take_if(|(_, at)| *at + STALENESS_MAX < page.time) {
                let may_be_there = |number| account.order.get(&number).is_none_or(|found| found == id);
                ensure((after + 1..=last).any(may_be_there), || {
                    format!("saved: {id:?} was acknowledged after it had expired, and was not stored again")
                })?;
            }
        }
        Ok(())
    }

    /// A member said at `now` that it has no such part of a message.
    pub fn part_missing(&mut self, mailbox: MailboxId, id: MessageId, index: u16, now: Duration) -> Verdict {
        let retention = self.retention;
        let account = self.account(mailbox);
        let is_owed = account.messages.get(&id).is_some_and(|message| {
            usize::from(index) + 1 < message.pieces
                && message.saved.is_some_and(|saved| saved + STALENESS_MAX < now)
                && !message.may_be_gone(now, retention, account.dropped_through)
        });
        ensure(!is_owed, || format!("saved: part {index} of {id:?} went before its head"))
    }

    /// Checks, once a mailbox has been read from start to end, that every saved message has been met or has expired.
    pub fn check_complete(&mut self, mailbox: MailboxId, now: Duration) -> Verdict {
        let retention = self.retention;
        let account = self.account(mailbox);
        let unseen = account
            .messages
            .iter()
            .filter(|(_, message)| message.saved.is_some() && message.number.is_none());
        let mut room = (1..=account.expired_through).filter(|number| !account.order.contains_key(number));
        for (id, message) in unseen {
            let excused =
                message.may_be_gone(now, retention, account.dropped_through) && room.next().is_some();
            ensure(excused, || format!("saved: {id:?} was acknowledged, and is lost"))?;
        }
        Ok(())
    }
}

impl Account {
    fn attempt(&mut self, id: MessageId, pieces: usize, digest: Option<u64>, now: Duration) {
        let new = Message {
            pieces,
            digest,
            first_sent: now,
            saved: None,
            open_attempts: 0,
            number: None,
            due_by: u64::MAX,
            renewed: None,
            may_lack_part: false,
        };
        let message = self.messages.entry(id).or_insert(new);
        message.open_attempts += 1;
        // An ID that is sent with two bodies may keep either.
        message.digest.take_if(|known| Some(*known) != digest);
    }

    /// The last cursor that was handed out and is not past `number`.
    pub fn cursor(&self, number: u64) -> Cursor {
        let known = self.tags.range(..=number).next_back();
        known.map_or(Cursor::default(), |(&number, &tag)| Cursor { number, tag })
    }

    pub fn hand_out(&mut self, Cursor { number, tag }: Cursor) -> Verdict {
        let known = *self.tags.entry(number).or_insert(tag);
        ensure(known == tag, || format!("ordered: number {number} had {known:?}, and now has {tag:?}"))
    }

    /// After an accepted loss, a reader can always tell that there was one.
    pub fn note_mark(&mut self, mark: Option<LossMark>) -> Verdict {
        self.mark = mark;
        ensure(!self.old_marks.contains(&mark), || "honest: a page does not tell of an accepted loss".into())
    }

    /// The messages that no reader has met, and that cannot have expired or been dropped.
    pub fn missing(&self, now: Duration, retention: Duration) -> impl Iterator<Item = MessageId> {
        let is_missing = move |message: &Message| {
            message.number.is_none() && !message.may_be_gone(now, retention, self.dropped_through)
        };
        self.messages.iter().filter(move |(_, message)| is_missing(message)).map(|(id, _)| *id)
    }

    pub fn expect_new_mark(&mut self) {
        self.old_marks.push(self.mark);
    }

    /// Forgets the order, and owes only those saved messages for which `survives` is true, given their pieces.
    pub fn give_up(&mut self, survives: impl Fn(MessageId, usize) -> bool) {
        let Self { key, mut messages, order, tags, mark, old_marks, has_stand_ins, .. } =
            std::mem::take(self);
        for (id, message) in &mut messages {
            message.may_lack_part |= message.pieces > 1 && !survives(*id, message.pieces);
            // Of a worker's file, only the least number of pieces is known.
            message.saved.take_if(|_| message.digest.is_none() || !survives(*id, message.pieces));
            (message.number, message.due_by, message.renewed) = (None, u64::MAX, None);
        }
        let old_cursors =
            tags.into_iter().map(|(number, tag)| (Cursor { number, tag }, order[&number])).collect();
        *self = Self {
            key,
            messages,
            mark,
            old_marks,
            old_cursors,
            has_stand_ins,
            has_had_loss: true,
            ..Self::default()
        };
    }

    fn check_expiry(&mut self, through: u64, now: Duration, retention: Duration) -> Verdict {
        self.expired_through = self.expired_through.max(through);
        if through <= self.dropped_through {
            return Ok(());
        }
        // A message that expired and was sent again takes another number, and can expire again.
        let lives = |message: &Message| {
            (now.saturating_sub(message.first_sent).as_millis() / retention.as_millis()) as u64
        };
        let possible = self.dropped_through + self.messages.values().map(lives).sum::<u64>();
        ensure(through <= possible, || {
            format!("expiry: {through} were called expired, but only {possible} can be")
        })?;
        let young = self
            .order
            .range(self.dropped_through + 1..=through)
            .find(|(_, id)| lives(&self.messages[id]) == 0);
        young.map_or(Ok(()), |(number, id)| Err(format!("expiry: {id:?} at {number} expired early")))
    }

    fn place(
        &mut self,
        id: MessageId,
        digest: Option<u64>,
        number: u64,
        now: Duration,
        retention: Duration,
    ) -> Verdict {
        let message = self
            .messages
            .get(&id)
            .ok_or_else(|| format!("ordered: {id:?} was never sent to this mailbox"))?;
        ensure(message.open_attempts > 0, || format!("honest: {id:?} was refused, but is stored"))?;
        let is_intact = message.digest.zip(digest).is_none_or(|(sent, read)| sent == read);
        ensure(is_intact, || format!("saved: {id:?} came back changed"))?;
        if let Some(known) = self.order.insert(number, id) {
            return ensure(known == id, || {
                format!("ordered: number {number} was {known:?}, and is now {id:?}")
            });
        }
        let may_repeat = |message: &Message| message.may_be_gone(now, retention, self.dropped_through);
        // A head whose part was given up is still served, and a resend stores the message once more.
        let is_made_whole = self.has_stand_ins
            && message.may_lack_part
            && self.order.values().filter(|each| **each == id).count() == 2;
        if let Some(other) = message.number.filter(|_| !may_repeat(message) && !is_made_whole) {
            return Err(format!("once: {id:?} is at both {other} and {number}"));
        }
        for (&other_number, other_id) in self.order.iter().filter(|(other, _)| **other != number) {
            let other = &self.messages[other_id];
            let (earlier, later) = if other_number < number { (other, message) } else { (message, other) };
            let is_reversed =
                !may_repeat(later) && later.saved.is_some_and(|saved| saved < earlier.first_sent);
            ensure(!is_reversed, || {
                format!("ordered: {id:?} and {other_id:?} are not in the order of their saving")
            })?;
        }
        let message = self.messages.get_mut(&id).expect("found above");
        message.number = Some(message.number.map_or(number, |known| known.min(number)));
        // An earlier life that nobody read may be the one that was due.
        if message.may_be_gone(now, retention, self.dropped_through) {
            message.due_by = u64::MAX;
        }
        message.check_visible(id)
    }
}

impl Message {
    fn may_be_gone(&self, now: Duration, retention: Duration, dropped_through: u64) -> bool {
        now >= self.first_sent + retention || self.number.unwrap_or(1) <= dropped_through
    }

    fn check_visible(&self, id: MessageId) -> Verdict {
        let (number, end) = (self.number.unwrap_or(0), self.due_by);
        ensure(number <= end, || {
            format!("ordered: a member ended the mailbox at {end}, long after {id:?} was saved at {number}")
        })
    }
}

pub(crate) fn ensure(holds: bool, broken: impl FnOnce() -> String) -> Verdict {
    if holds { Ok(()) } else { Err(broken()) }
}

#[cfg(test)]
mod tests;
