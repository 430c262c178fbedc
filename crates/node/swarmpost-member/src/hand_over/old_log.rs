//! Finding what a set-aside log has that its shard has lost. All of this blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::{ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, WallTime};
use swarmpost_log::{Entry, Error, Log, Result};
use swarmpost_map::{Date, EpochName, Epochs, Fate, Lives, SavedAt};
use swarmpost_replica::{KIND_DATA, SetAside};
use swarmpost_wire::mail::{ItemId, Lane};

use super::OldMail;
use crate::checkpoints::{seal, unseal};
use crate::command::{Command, Lanes, Mail};
use crate::custody::Custody;
use crate::ledger;

const SCAN_BYTES: usize = 4 << 20;
const PARCEL_ITEMS_MAX: usize = 256;
const PARCEL_BYTES: usize = 128 << 10;
const LEFT_VERSION: u8 = 1;
const RECEIPT_VERSION: u8 = 2;
/// Stands for the epoch of a log's end, which does not say. Only dates then count.
const UNNAMED: EpochName = EpochName([u8::MAX; 4]);

/// The posts whose records are not back. After a restart only these are offered, since the rest may have come and expired.
#[derive(Serialize, Deserialize)]
struct Left {
    since: Date,
    posts: BTreeMap<u64, MailboxId>,
}

/// Covers all that the shard has taken of a log, and so tells whether that must be offered again.
pub struct Receipt(SavedAt);

impl Receipt {
    pub fn read(bytes: &[u8]) -> Option<Self> {
        let released = || unseal::<(SavedAt, bool)>(1, bytes).map(|(taken, _)| taken);
        unseal(RECEIPT_VERSION, bytes).or_else(released).map(Self)
    }

    pub fn bytes(&self) -> Vec<u8> {
        seal(RECEIPT_VERSION, &self.0)
    }

    /// Whether the shard has lost what it took.
    pub fn is_void(&self, epochs: &Epochs, lives: &Lives) -> bool {
        epochs.fate(self.0, lives) == Fate::Lost
    }
}

pub struct OldLog {
    log: Box<Log>,
    /// Whether it is only the uncommitted end of a log, which a later leader has overwritten.
    is_end: bool,
    opened_at: WallTime,
    /// For its [`Receipt`].
    pub taken: Option<SavedAt>,
    unscanned: RangeInclusive<u64>,
    /// The lost mail that has yet to be offered, by index.
    lost: BTreeMap<u64, MailboxId>,
    /// From each index on, the epoch that lost it.
    lost_in: BTreeMap<u64, EpochName>,
    /// The indexes of parts, by message. All go with a lost head, since the shard may have let those that it kept expire.
    parts: BTreeMap<(MailboxId, MessageId), Vec<u64>>,
    /// The mailboxes whose records are not back. Their posts wait for the next round.
    postponed: BTreeSet<MailboxId>,
    /// The posts that this round has come to, each with its ID if it has been offered.
    posts: BTreeMap<u64, (MailboxId, Option<ItemId>)>,
    /// As the log's folder has it.
    left: Option<Left>,
    /// Whether it is an unchecked log, in which no saved mail has been found lost so far.
    seems_needless: bool,
    is_damaged: bool,
    custody: Option<Custody>,
    /// The time of the mail that is being scanned, if release 0.6.0 logged one.
    served: Option<Date>,
    expired: Lanes<u64>,
    dropped: BTreeMap<MailboxId, Lanes<u64>>,
    /// The tag of each record, by its number.
    records: BTreeMap<(MailboxId, u32), [u8; 16]>,
}

impl OldLog {
    pub fn new(log: Box<Log>, left: &[u8], name: &str, opened_at: WallTime) -> Self {
        let (custody, expired) = ledger::custody_and_expiry(&log.snapshot().data);
        let (lost, lost_in, parts, postponed, posts, dropped, records) = Default::default();
        Self {
            unscanned: log.first_index()..=log.last_index(),
            log,
            taken: None,
            is_end: SetAside::is_end(name),
            opened_at,
            lost,
            lost_in,
            parts,
            postponed,
            posts,
            left: unseal(LEFT_VERSION, left),
            seems_needless: SetAside::is_unchecked(name) && left.is_empty(),
            is_damaged: false,
            custody,
            served: None,
            expired,
            dropped,
            records,
        }
    }

    pub fn receipt(&self) -> Option<Receipt> {
        self.taken.map(Receipt)
    }

    /// A sound log without epochs is an earlier release's. It may have lain here for any time, so it has nothing to offer.
    pub fn is_spent(&self) -> bool {
        self.unscanned.is_empty() && (self.lost.is_empty() || self.predates_epochs())
    }

    fn predates_epochs(&self) -> bool {
        self.custody.is_none() && !self.is_damaged && !self.is_end
    }

    /// Whether the cold start that it missed was only a reboot, as far as its mail goes, or it is an end that is spent.
    pub fn is_needless(&self) -> bool {
        self.unscanned.is_empty() && self.seems_needless || self.is_end && self.is_spent()
    }

    /// Has this post, and its mailbox's later ones, wait for the next round.
    pub fn postpone(&mut self, OldMail { mailbox, item, .. }: &OldMail) {
        let first = self.posts.iter().rfind(|(_, post)| **post == (*mailbox, Some(item.item_id())));
        let first = first.map_or(0, |(index, _)| *index);
        self.posts.retain(|index, (of, _)| of != mailbox || *index >= first);
        self.postponed.insert(*mailbox);
    }

    fn postponed_posts(&self) -> BTreeMap<u64, MailboxId> {
        let all = self.posts.iter().map(|(&index, &(mailbox, _))| (index, mailbox));
        all.filter(|(_, mailbox)| self.postponed.contains(mailbox)).collect()
    }

    /// Whether a round has ended with other posts left than the folder's note has.
    pub fn has_unnoted_posts(&self) -> bool {
        self.is_spent()
            && !self.postponed.is_empty()
            && self.left.as_ref().is_none_or(|left| left.posts != self.postponed_posts())
    }

    /// A new such note.
    pub fn note_posts_left(&mut self, now: Date) -> Vec<u8> {
        let since = self.left.as_ref().map_or(now, |left| left.since);
        seal(LEFT_VERSION, self.left.insert(Left { since, posts: self.postponed_posts() }))
    }

    /// Once those are noted, has them offered again, unless they have waited for `wait_max`. Returns whether there are any.
    pub fn start_round(&mut self, now: Date, wait_max: Duration) -> bool {
        let is_due = self.is_spent() && !self.postponed.is_empty() && !self.has_unnoted_posts();
        if let Some(left) = self.left.as_mut().filter(|left| !left.since.is_known()) {
            left.since = now;
        }
        let Some(left) = self.left.as_ref().filter(|left| is_due && now.since(left.since) < wait_max) else {
            return false;
        };
        (self.lost, self.posts, self.postponed) = (left.posts.clone(), BTreeMap::new(), BTreeSet::new());
        true
    }

    /// The next of what a shard with these `epochs` has lost. There is none until all drops and expiries are known.
    pub fn step(&mut self, epochs: &Epochs, lives: &Lives) -> Result<Vec<OldMail>> {
        if self.unscanned.is_empty() {
            return self.next_mail();
        }
        let mut bytes = 0;
        while bytes < SCAN_BYTES
            && let Some(index) = self.unscanned.next()
        {
            if let Some(entry) = self.command_at(index)? {
                self.note(&entry, epochs, lives);
                bytes += entry.data.len();
            } else if self.log.is_damaged(index) {
                tracing::warn!(index, "an entry of a set-aside log is damaged, and cannot be handed over");
                // It may have been the epochs, or a later time.
                (self.is_damaged, self.served) = (true, None);
            }
        }
        Ok(Vec::new())
    }

    fn note(&mut self, &Entry { index, term, ref data, .. }: &Entry, epochs: &Epochs, lives: &Lives) {
        let raise =
            |gone: &mut Lanes<u64>, to: Lanes<u64>| *gone = Lanes::from_fn(|lane| gone[lane].max(to[lane]));
        match Command::decode(data) {
            Ok(Command::Mail(mail)) if mail.kind.lane() == Lane::Bulk => {
                self.parts.entry((mail.mailbox, mail.id)).or_default().push(index)
            }
            Ok(Command::Mail(head))
                if self.left.as_ref().is_none_or(|left| left.posts.contains_key(&index)) =>
            {
                self.note_head(&head, (index, term), epochs, lives)
            }
            Ok(Command::Drop { mailbox, through }) => {
                raise(self.dropped.entry(mailbox).or_default(), through)
            }
            Ok(Command::Served(time)) => self.served = Some(time),
            Ok(Command::Expire(through)) => raise(&mut self.expired, through),
            Ok(Command::Put { mailbox, put, .. } | Command::Copy { mailbox, put, .. }) if put.last => {
                let id = put.record.id();
                self.records.insert((mailbox, id.number), id.tag);
            }
            Ok(Command::Custody(custody)) => self.custody = Some(*custody),
            _ => {}
        }
    }

    fn note_head(&mut self, head: &Mail<'_>, (index, term): (u64, u64), epochs: &Epochs, lives: &Lives) {
        let own = self.custody.as_ref();
        let epoch =
            if self.is_end { UNNAMED } else { own.map(|own| own.epochs.current()).unwrap_or_default() };
        let term = own.map_or(0, |own| own.term_in_epoch(term).unwrap_or(u8::MAX));
        let time = head.tag.credible_date(self.opened_at).map_or(Date::UNKNOWN, Date::of);
        let saved = SavedAt { epoch, term, index, time };
        let is_kept = self.served.is_some_and(|time| !epochs.has_lost(SavedAt { time, ..saved }, lives));
        let fate = if is_kept { Fate::Kept } else { epochs.fate(saved, lives) };
        let Some(cut) = epochs.cut_of(saved).filter(|_| fate != Fate::Kept) else { return };
        // Any reboot may cut off entries that were never committed.
        let later = epochs.after(cut.name).unwrap_or_default();
        let follows_loss = later.iter().chain([cut]).any(|it| it.loss.is_some());
        let may_be_saved =
            index <= self.log.hard_state().commit || follows_loss || epochs.after(epoch).is_none();
        self.seems_needless &= !may_be_saved || self.predates_epochs();
        // A post that was never saved must not come in after its author's removal.
        if fate == Fate::InDoubt || self.is_end && head.record > 0 && !follows_loss {
            return;
        }
        let parts = self.parts.get(&(head.mailbox, head.id)).into_iter().flatten();
        let parts = parts.filter(|&&part| head.parts.is_some_and(|parts| part >= parts.first_index));
        for &index in parts.chain([&index]) {
            self.lost.insert(index, head.mailbox);
            if self.lost_in.range(..=index).next_back().is_none_or(|(_, name)| *name != cut.name) {
                self.lost_in.insert(index, cut.name);
            }
        }
    }

    fn next_mail(&mut self) -> Result<Vec<OldMail>> {
        let (mut all, mut bytes) = (Vec::new(), 0);
        while bytes < PARCEL_BYTES
            && all.len() < PARCEL_ITEMS_MAX
            && let Some((index, mailbox)) = self.lost.pop_first()
        {
            if self.postponed.contains(&mailbox) {
                self.posts.insert(index, (mailbox, None));
                continue;
            }
            let Some(Entry { data, .. }) = self.command_at(index)? else { continue };
            let Ok(Command::Mail(mail)) = Command::decode(&data) else { continue };
            let lane = mail.kind.lane();
            if index > self.expired[lane]
                && self.dropped.get(&mail.mailbox).is_none_or(|gone| mail.number > gone[lane])
            {
                let record = (mail.record, self.records.get(&(mail.mailbox, mail.record)).copied());
                self.posts.extend((mail.record > 0).then_some((index, (mailbox, Some(mail.item_id())))));
                all.push(OldMail {
                    mailbox: mail.mailbox,
                    record,
                    saved_at: mail.tag.credible_date(self.opened_at).unwrap_or(self.opened_at),
                    lost_in: self.lost_in.range(..=index).next_back().map_or(UNNAMED, |(_, name)| *name),
                    may_be_unsaved: self.is_end,
                    item: mail.item(&data),
                });
            }
            bytes += data.len();
        }
        Ok(all)
    }

    /// `None` for Raft's own entries, and for damaged ones.
    fn command_at(&self, index: u64) -> Result<Option<Entry>> {
        match self.log.entry(index) {
            Err(Error::Damaged(_)) => Ok(None),
            entry => Ok(Some(entry?).filter(|entry| entry.kind == KIND_DATA)),
        }
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_base::{MessageId, PublicKey};
    use swarmpost_disk::MemoryDisk;
    use swarmpost_log::{Config, HardState, Snapshot};
    use swarmpost_map::{Epoch, Kept, Start};
    use swarmpost_wire::mail::{ItemKind, Tag};

    use super::*;

    /// Whether a text from the first day is offered after a loss on the hundredth, if the log has this `time` for it.
    fn is_offered(time: Command<'_>, start: Option<Start>) -> bool {
        let (mailbox, id, kind) =
            (MailboxId(PublicKey([1; 32])), MessageId([2; 16]), ItemKind::Head { parts: 0 });
        let mail =
            Mail { mailbox, number: 1, tag: Tag([3; 8]), record: 0, id, kind, parts: None, body: b"old" };
        let commands = [Command::Custody(Box::default()), time, Command::Mail(mail)];
        let entry = |(command, index): (&Command<'_>, _)| Entry {
            index,
            term: 1,
            kind: KIND_DATA,
            data: command.encode(),
        };
        let snapshot = Snapshot { index: 1, term: 1, data: Default::default() };
        let state = HardState { term: 1, vote: 0, commit: 1, extra: Default::default() };
        let (disk, config) = (MemoryDisk::default().shared(), Config { segment_bytes: 1 << 20 });
        let mut log = Log::create(disk, "log", config, 1, snapshot, state.clone()).unwrap();
        log.append(&Vec::from_iter(commands.iter().zip(2..).map(entry)), state).unwrap();

        let (mut log, mut epochs) =
            (OldLog::new(Box::new(log), &[], "0-1", WallTime(1_800_000_000_000)), Epochs::default());
        let loss = Epoch {
            name: EpochName([1; 4]),
            kept: Kept::default(),
            began: Date(100 * 86_400),
            loss: None,
            start,
        };
        epochs.begin(loss, Duration::from_hours(14 * 24));
        (0..2).any(|_| !log.step(&epochs, &Lives::default()).unwrap().is_empty())
    }

    #[test]
    fn a_log_of_an_earlier_release_revives_no_expired_mail_and_offers_the_rest() {
        let expired_through = |expired| Some(Start { expired, is_expiry_known: true, ..Start::default() });
        assert!(!is_offered(Command::Served(Date(1)), None));
        assert!(is_offered(Command::Served(Date(99 * 86_400)), None));
        assert!(!is_offered(Command::Confirm, expired_through(4)), "expired mail is back");
        assert!(is_offered(Command::Confirm, expired_through(3)));
    }
}
