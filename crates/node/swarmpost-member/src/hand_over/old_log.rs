//! Finding what a set-aside log has that its shard has lost. All of this blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::{ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId};
use swarmpost_log::{Entry, Error, Log, Result};
use swarmpost_map::{Epochs, Lives, LossKind, SavedAt, ServedTime};
use swarmpost_replica::KIND_DATA;
use swarmpost_wire::mail::{ItemId, Lane};

use super::OldMail;
use crate::checkpoints::{seal, unseal};
use crate::command::{Command, Lanes};
use crate::custody::Custody;
use crate::ledger;

const SCAN_BYTES: usize = 4 << 20;
const PARCEL_ITEMS_MAX: usize = 256;
const PARCEL_BYTES: usize = 128 << 10;
const LEFT_VERSION: u8 = 1;

/// The posts whose records are not back. After a restart only these are offered, since the rest may have come and expired.
#[derive(Serialize, Deserialize)]
struct Left {
    since: ServedTime,
    posts: BTreeMap<u64, MailboxId>,
}

/// What tells whether a log must be offered again.
#[derive(Serialize, Deserialize)]
pub struct Receipt {
    /// Covers all that the shard has taken of it.
    taken: SavedAt,
    /// Whether mail was passed over as expired, by a clock that may not be the shard's.
    has_guessed: bool,
}

impl Receipt {
    /// Whether the shard has lost what it took, or has since been declared restored, which makes that guess wrong.
    pub fn is_void(&self, epochs: &Epochs, lives: &Lives) -> bool {
        let mut later = epochs.after(self.taken.epoch).unwrap_or_default().iter();
        epochs.has_lost(self.taken, lives)
            || self.has_guessed
                && later.any(|it| {
                    it.loss == Some(LossKind::Restored) && epochs.was_waiting(self.taken, it, lives)
                })
    }
}

pub struct OldLog {
    log: Box<Log>,
    /// These two make its [`Receipt`].
    pub taken: Option<SavedAt>,
    has_guessed: bool,
    unscanned: RangeInclusive<u64>,
    /// The lost mail that has yet to be offered, by index.
    lost: BTreeMap<u64, MailboxId>,
    /// Those of them for which the log has named no time so far.
    undated: Vec<SavedAt>,
    /// The indexes of the other parts, by message. The shard may have let them expire, if it lost their head.
    other_parts: BTreeMap<(MailboxId, MessageId), Vec<u64>>,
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
    /// The time of the mail that is being scanned, if the log has said.
    served: Option<ServedTime>,
    expired: Lanes<u64>,
    dropped: BTreeMap<MailboxId, Lanes<u64>>,
    /// The tag of each record, by its number.
    records: BTreeMap<(MailboxId, u32), [u8; 16]>,
}

impl OldLog {
    pub fn new(log: Box<Log>, left: &[u8], is_unchecked: bool) -> Self {
        let (custody, expired) = ledger::custody_and_expiry(&log.snapshot().data);
        let (lost, undated, other_parts, postponed, posts, dropped, records) = Default::default();
        Self {
            unscanned: log.first_index()..=log.last_index(),
            log,
            taken: None,
            has_guessed: false,
            lost,
            undated,
            other_parts,
            postponed,
            posts,
            left: unseal(LEFT_VERSION, left),
            seems_needless: is_unchecked && left.is_empty(),
            is_damaged: false,
            custody,
            served: None,
            expired,
            dropped,
            records,
        }
    }

    pub fn receipt(&self) -> Option<Receipt> {
        self.taken.map(|taken| Receipt { taken, has_guessed: self.has_guessed })
    }

    /// A sound log without epochs is an earlier release's. It may have lain here for any time, so it has nothing to offer.
    pub fn is_spent(&self) -> bool {
        self.unscanned.is_empty() && (self.lost.is_empty() || self.predates_epochs())
    }

    fn predates_epochs(&self) -> bool {
        self.custody.is_none() && !self.is_damaged
    }

    /// Whether the cold start that it missed was only a reboot, as far as its mail goes.
    pub fn is_needless(&self) -> bool {
        self.unscanned.is_empty() && self.seems_needless && (!self.has_guessed || self.predates_epochs())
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
    pub fn note_posts_left(&mut self, now: ServedTime) -> Vec<u8> {
        let since = self.left.as_ref().map_or(now, |left| left.since);
        seal(LEFT_VERSION, self.left.insert(Left { since, posts: self.postponed_posts() }))
    }

    /// Once those are noted, has them offered again, unless they have waited for `wait_max`. Returns whether there are any.
    pub fn start_round(&mut self, now: ServedTime, wait_max: Duration) -> bool {
        let is_due = self.is_spent() && !self.postponed.is_empty() && !self.has_unnoted_posts();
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
            Ok(Command::Mail(mail)) => {
                let own = self.custody.as_ref();
                let epoch = own.map(|own| own.epochs.current()).unwrap_or_default();
                let term = own.map_or(0, |own| own.term_in_epoch(term).unwrap_or(u8::MAX));
                // Parts live as long as their head does.
                let time = self.served.filter(|_| mail.kind.lane() == Lane::Main);
                let saved = SavedAt { epoch, term, index, time: time.unwrap_or(ServedTime(u32::MAX)) };
                let is_left = self.left.as_ref().is_none_or(|left| left.posts.contains_key(&index));
                if is_left && epochs.has_lost(saved, lives) {
                    // Any reboot may cut off entries that were never committed.
                    let follows_loss =
                        epochs.after(epoch).is_none_or(|later| later.iter().any(|it| it.loss.is_some()));
                    let may_be_saved = index <= self.log.hard_state().commit || follows_loss;
                    self.seems_needless &= !may_be_saved || self.predates_epochs();
                    self.lost.insert(index, mail.mailbox);
                    self.undated.extend((time.is_none() && mail.kind.lane() == Lane::Main).then_some(saved));
                    if let Some(parts) = mail.parts {
                        let others = self.other_parts.remove(&(mail.mailbox, mail.id)).unwrap_or_default();
                        let claimed = others.into_iter().filter(|&part| part >= parts.first_index);
                        self.lost.extend(claimed.map(|part| (part, mail.mailbox)));
                    }
                } else if mail.kind.lane() == Lane::Bulk {
                    self.other_parts.entry((mail.mailbox, mail.id)).or_default().push(index);
                } else {
                    self.has_guessed |= is_left && epochs.after(epoch).is_none();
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
                    self.has_guessed |= epochs.after(saved.epoch).is_none();
                }
            }
            Ok(Command::Rules(rules)) => self.served = rules.dates_mail().then_some(ServedTime(0)),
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
                    saved_at: mail.tag.date(),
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
    use swarmpost_map::{Epoch, EpochName, Kept};
    use swarmpost_wire::mail::{ItemKind, Tag};

    use super::*;
    use crate::command::Mail;

    /// Whether a text from the first day is offered after a loss on the hundredth, if `time` follows it in the log.
    fn is_offered(time: Command<'_>) -> bool {
        let (mailbox, id, kind) =
            (MailboxId(PublicKey([1; 32])), MessageId([2; 16]), ItemKind::Head { parts: 0 });
        let mail =
            Mail { mailbox, number: 1, tag: Tag([3; 8]), record: 0, id, kind, parts: None, body: b"old" };
        let commands = [Command::Custody(Box::default()), Command::Mail(mail), time];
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

        let (mut log, mut epochs) = (OldLog::new(Box::new(log), &[], false), Epochs::default());
        let loss = Epoch {
            name: EpochName([1; 4]),
            kept: Kept::default(),
            began: ServedTime(100 * 86_400),
            loss: None,
        };
        epochs.begin(loss, Duration::from_hours(14 * 24));
        (0..2).any(|_| !log.step(&epochs, &Lives::default()).unwrap().is_empty())
    }

    #[test]
    #[should_panic(expected = "expired mail is back")]
    fn open_n1806_a_log_of_the_last_release_revives_no_expired_mail() {
        assert!(!is_offered(Command::Served(ServedTime(1))));
        assert!(!is_offered(Command::Confirm), "expired mail is back");
    }
}
