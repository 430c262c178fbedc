//! Finding what a set-aside log has that its shard has lost. All of this blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::{mem, ops::RangeInclusive};

use swarmpost_base::MailboxId;
use swarmpost_log::{Entry, Error, Log, Result};
use swarmpost_map::{Epochs, Lives, SavedAt, ServedTime};
use swarmpost_replica::KIND_DATA;
use swarmpost_wire::mail::Lane;

use super::OldMail;
use crate::command::{Command, Lanes};
use crate::custody::{Custody, FULL_RECORD_LEVEL};
use crate::ledger;

const SCAN_BYTES: usize = 4 << 20;
const PARCEL_ITEMS_MAX: usize = 256;
const PARCEL_BYTES: usize = 128 << 10;

pub struct OldLog {
    log: Box<Log>,
    unscanned: RangeInclusive<u64>,
    /// The lost mail that has yet to be offered, by index.
    lost: BTreeMap<u64, MailboxId>,
    /// Those of them for which the log has named no time so far.
    undated: Vec<SavedAt>,
    /// The mailboxes whose records are not back. Their posts wait for the next round.
    postponed: BTreeSet<MailboxId>,
    /// The posts that this round has come to.
    posts: BTreeMap<u64, MailboxId>,
    custody: Option<Custody>,
    /// The time of the mail that is being scanned, if the log has said.
    served: Option<ServedTime>,
    expired: Lanes<u64>,
    dropped: BTreeMap<MailboxId, Lanes<u64>>,
    /// The tag of each record, by its number.
    records: BTreeMap<(MailboxId, u32), [u8; 16]>,
}

impl OldLog {
    pub fn new(log: Box<Log>) -> Self {
        let (custody, expired) = ledger::custody_and_expiry(&log.snapshot().data);
        let (lost, undated, postponed, posts, dropped, records) = Default::default();
        Self {
            unscanned: log.first_index()..=log.last_index(),
            log,
            lost,
            undated,
            postponed,
            posts,
            custody,
            served: None,
            expired,
            dropped,
            records,
        }
    }

    /// A log without epochs is an earlier release's. It may have lain here for any time, so it has nothing to offer.
    pub fn is_spent(&self) -> bool {
        self.unscanned.is_empty() && (self.lost.is_empty() || self.custody.is_none())
    }

    pub fn postpone(&mut self, mailbox: MailboxId) {
        self.postponed.insert(mailbox);
    }

    /// Once it is spent, has the posts that were postponed offered again. Returns whether there are any.
    pub fn start_round(&mut self) -> bool {
        if !self.is_spent() || self.postponed.is_empty() {
            return false;
        }
        let postponed = mem::take(&mut self.postponed);
        self.lost = mem::take(&mut self.posts);
        self.lost.retain(|_, mailbox| postponed.contains(mailbox));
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
            }
        }
        Ok(Vec::new())
    }

    fn note(&mut self, &Entry { index, term, ref data, .. }: &Entry, epochs: &Epochs, lives: &Lives) {
        let raise =
            |gone: &mut Lanes<u64>, to: Lanes<u64>| *gone = Lanes::from_fn(|lane| gone[lane].max(to[lane]));
        match Command::decode(data) {
            Ok(Command::Mail(mail)) => {
                let own = self.custody.as_ref();
                let epoch = own.map(|own| own.epochs.current()).unwrap_or_default();
                let term = own.map_or(0, |own| own.term_in_epoch(term).unwrap_or(u8::MAX));
                // Parts live as long as their head does.
                let time = self.served.filter(|_| mail.kind.lane() == Lane::Main);
                let saved = SavedAt { epoch, term, index, time: time.unwrap_or(ServedTime(u32::MAX)) };
                if epochs.has_lost(saved, lives) {
                    self.lost.insert(index, mail.mailbox);
                    self.undated.extend((time.is_none() && mail.kind.lane() == Lane::Main).then_some(saved));
                }
            }
            Ok(Command::Drop { mailbox, through }) => {
                raise(self.dropped.entry(mailbox).or_default(), through)
            }
            Ok(Command::Served(time)) => {
                self.served = Some(time);
                // They were saved no later than this.
                for saved in
                    self.undated.drain(..).filter(|&it| !epochs.has_lost(SavedAt { time, ..it }, lives))
                {
                    self.lost.remove(&saved.index);
                }
            }
            Ok(Command::Rules(rules)) => {
                self.served = (rules.feature_level >= FULL_RECORD_LEVEL).then_some(ServedTime(0))
            }
            Ok(Command::Expire(through)) => raise(&mut self.expired, through),
            Ok(Command::Put { mailbox, put, .. } | Command::Copy { mailbox, put, .. }) if put.last => {
                let id = put.record.id();
                self.records.insert((mailbox, id.number), id.tag);
            }
            Ok(Command::Custody(custody)) => self.custody = Some(*custody),
            _ => {}
        }
    }

    fn next_mail(&mut self) -> Result<Vec<OldMail>> {
        let (mut all, mut bytes) = (Vec::new(), 0);
        while bytes < PARCEL_BYTES
            && all.len() < PARCEL_ITEMS_MAX
            && let Some((index, mailbox)) = self.lost.pop_first()
        {
            if self.postponed.contains(&mailbox) {
                self.posts.insert(index, mailbox);
                continue;
            }
            let Some(Entry { data, .. }) = self.command_at(index)? else { continue };
            let Ok(Command::Mail(mail)) = Command::decode(&data) else { continue };
            let lane = mail.kind.lane();
            if index > self.expired[lane]
                && self.dropped.get(&mail.mailbox).is_none_or(|gone| mail.number > gone[lane])
            {
                let record = (mail.record, self.records.get(&(mail.mailbox, mail.record)).copied());
                self.posts.extend((mail.record > 0).then_some((index, mailbox)));
                all.push(OldMail { mailbox: mail.mailbox, record, item: mail.item(&data) });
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
