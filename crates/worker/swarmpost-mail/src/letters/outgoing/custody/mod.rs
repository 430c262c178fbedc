//! The device keeps a stub for all that it was told was saved, and sends again whatever a shard's epochs show lost.
//!
//! Neither expiry nor a reader's having it ends custody: the sender may be away for weeks, and the reader may have
//! another device. Only deleting a message does.

mod allowance;
mod captions;
mod carried;
mod decoys;
mod lost_map;
mod requeue;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{Extras, MailboxId, MessageId, ShardId, WallTime};
use swarmpost_map::{EpochName, Epochs, Fate, Map};
use swarmpost_store::{Setting, StubId};
use swarmpost_wire::custody::{LOST, Stub, requiring};
use swarmpost_wire::mail::{Item, ItemKind};

pub(crate) use self::carried::{Checked, Kept};
use self::requeue::{Repeat, Repeats};
use crate::letters::stored;
use crate::{Parcel, Result, Tx};

/// The setting that holds the last epoch of the worker's own shard that put the map in doubt.
const DOUBTED_FOR: Setting<EpochName> = Setting::new("map doubted for");

/// The sealed column of `stubs`.
#[derive(Serialize, Deserialize)]
struct Saved {
    stub: Stub,
    /// Where it is stored, and the name under which it waits in the outbox. They differ for a post.
    mailbox: MailboxId,
    queue: MailboxId,
    item: MessageId,
    head_bytes: usize,
    parts_bytes: usize,
    /// A notice's head as it was sent, since no message holds it.
    notice: Option<Bytes>,
}

/// The sealed column of `shards`.
#[derive(Serialize, Deserialize)]
struct Known {
    /// What the shard's stubs have been checked against.
    epochs: Epochs,
    /// The latest epoch in the last map that was looked at.
    published: EpochName,
    /// A stub that shows a loss of which the shard has yet to hear.
    proof: Option<Stub>,
}

/// What the engine needs in order to keep custody.
#[derive(Clone, Copy)]
pub struct Custody<'a> {
    tx: &'a Tx<'a>,
    map: &'a Map,
}

impl Tx<'_> {
    /// The engine's way to the stubs, under its newest `map`.
    pub fn custody<'a>(&'a self, map: &'a Map) -> Custody<'a> {
        Custody { tx: self, map }
    }
}

impl Saved {
    fn new(stub: Stub, mailbox: MailboxId, head: &Item) -> Self {
        let (item, head_bytes) = (head.id, head.body.len());
        Self { stub, mailbox, queue: mailbox, item, head_bytes, parts_bytes: 0, notice: None }
    }
}

impl Custody<'_> {
    /// The epoch that mail for `mailbox` has been checked against.
    pub fn checked(self, mailbox: &MailboxId) -> Result<EpochName> {
        Ok(self.known(self.map.shard_of(mailbox))?.epochs.current())
    }

    /// Keeps the stub of a head from `queue` that has been saved in `mailbox`.
    pub fn keep(self, queue: MailboxId, mailbox: MailboxId, head: &Parcel, stub: Stub) -> Result<()> {
        let (stubs, shard) = (self.tx.db.stubs(), self.map.shard_of(&mailbox));
        let mut saved = Saved { queue, ..Saved::new(stub, mailbox, &head.item) };
        if head.is_dummy() {
            return Ok(());
        } else if head.is_message() {
            if head.item.kind != (ItemKind::Head { parts: 0 }) {
                let manifest = self.tx.intact(head.row)?.as_ref().and_then(stored::manifest);
                saved.parts_bytes = manifest.map_or(0, |manifest| manifest.sealed_bytes());
            }
            stubs.put(head.row, shard, &saved)?;
            let date = stub.saved.time;
            let at = if date.is_known() { WallTime(u64::from(date.0) * 1000) } else { self.tx.wall() };
            self.tx.date_sent(head.row, at, head.is_again())?;
        } else {
            saved.notice = Some(head.item.body.clone());
            stubs.put_notice(StubId::at(head.place), shard, &saved)?;
        }
        self.check_new(shard, stub)
    }

    /// The same for an invitation, or any other notice.
    pub fn keep_notice(self, mailbox: MailboxId, head: &Item, stub: Stub) -> Result<()> {
        let (stubs, shard) = (self.tx.db.stubs(), self.map.shard_of(&mailbox));
        stubs.put_notice(
            None,
            shard,
            &Saved { notice: Some(head.body.clone()), ..Saved::new(stub, mailbox, head) },
        )?;
        self.check_new(shard, stub)
    }

    /// Checks the stubs against the map, and covers each loss that it makes public.
    pub fn follow_map(self) -> Result<()> {
        let (stubs, mut repeats) = (self.tx.db.stubs(), Repeats::default());
        let has_unchecked = self.tx.has_unchecked_stubs()?;
        self.tx.db.remove_setting(carried::UNCHECKED)?;
        for shard in stubs.shards()? {
            let published = self.published(shard);
            let known = match stubs.shard::<Known>(shard)? {
                // A reply may have said otherwise since, and after a restore the map in hand is the one that is wrong.
                Some(known) if known.published == published.published => {
                    // Or the reply came from a part of the swarm that was cut off, and has been given up.
                    if published
                        .epochs
                        .last_loss()
                        .is_some_and(|loss| known.epochs.after(loss.name).is_none())
                    {
                        stubs.set_doubted(shard, true)?;
                    }
                    if has_unchecked { known } else { continue }
                }
                Some(known) if known.epochs.is_later_than(&published.epochs) => {
                    Known { published: published.published, ..known }
                }
                Some(known) => match known.epochs.followed_by(&published.epochs) {
                    Some(epochs) => Known { epochs, ..published },
                    // Only the shard still lists the epochs that began while the device was away.
                    None => {
                        stubs.put_shard(shard, &Known { published: published.published, ..known })?;
                        stubs.set_doubted(shard, true)?;
                        continue;
                    }
                },
                None => published,
            };
            self.check(shard, known, &mut repeats)?;
        }
        self.tx.tell(|feature| feature.map_checked(self.tx, self.map))?;
        self.cover(self.shards().map(|shard| (shard, self.map.epochs(shard))), &mut repeats)?;
        self.note_map_held()?;
        self.tx.mend_allowance()?;
        self.requeue(repeats)
    }

    /// Hears a shard's `epochs`, in reply to a request for `mailbox` that `named` another. The member `is_behind` if its
    /// map is older than the device's.
    pub fn hear(self, mailbox: &MailboxId, named: EpochName, epochs: Epochs, is_behind: bool) -> Result<()> {
        let (shard, mut repeats) = (self.map.shard_of(mailbox), Repeats::default());
        let known = self.known(shard)?;
        if named != known.epochs.current() && known.epochs.after(epochs.current()).is_some() {
            // It was overtaken by the same news, or by later.
            return Ok(());
        }
        let epochs = known.epochs.followed_by(&epochs).unwrap_or(epochs);
        if named == epochs.current() {
            // Only a proof gets that answer, which says whether it was taken.
            let is_same = named == known.epochs.current();
            return Ok(if is_same {
                self.tx.db.stubs().put_shard(shard, &Known { epochs, ..known })
            } else {
                Ok(())
            }?);
        }
        let was_doubted = self.tx.db.stubs().doubted()?.contains(&shard);
        let is_news = self.check(shard, Known { epochs: epochs.clone(), ..known }, &mut repeats)?;
        if is_news && !was_doubted {
            self.doubt(|_| true)?;
        } else if is_behind && !was_doubted && self.map.epochs(shard).after(epochs.current()).is_none() {
            self.doubt(|other| other.epochs.current() == other.published)?;
        }
        self.cover([(shard, epochs)], &mut repeats)?;
        self.requeue(repeats)
    }

    /// Forgets the stubs of mail that had expired by `epoch`. A restore would make the shard forget that it has.
    pub fn hear_expired(self, mailbox: &MailboxId, epoch: EpochName, through: u64) -> Result<()> {
        let (stubs, shard, lives) = (self.tx.db.stubs(), self.map.shard_of(mailbox), self.map.lives());
        let epochs = self.known(shard)?.epochs;
        if epochs.current() != epoch {
            return Ok(());
        }
        for (id, _, Saved { stub, .. }) in stubs.in_shard(shard)? {
            // Otherwise its index may be of another log.
            let is_in_this_log = epochs.after(stub.saved.epoch).is_some();
            if is_in_this_log && stub.saved.index <= through && !epochs.has_lost(stub.saved, &lives) {
                stubs.remove(id)?;
            }
        }
        Ok(())
    }

    /// Hears that the worker's own shard is in `epoch`, and that no newer map is on its way.
    ///
    /// A restore takes the map's version back, so the device would ignore the maps that tell of it. But it begins an
    /// epoch in every shard.
    pub fn hear_own_epoch(self, epoch: EpochName) -> Result<()> {
        let published = self.map.epochs(self.map.shard_of(&self.tx.identity().mailbox()));
        if published.after(epoch).is_some() || self.tx.setting(DOUBTED_FOR)? == Some(epoch) {
            return Ok(());
        }
        self.tx.set_setting(DOUBTED_FOR, &epoch)?;
        self.doubt(|_| true)
    }

    /// The shards that are to be asked for their epochs, or shown a proof.
    pub fn doubted(self) -> Result<Vec<ShardId>> {
        let doubted = self.tx.db.stubs().doubted()?.into_iter();
        Ok(doubted.filter(|shard| (shard.0 as usize) < self.map.shards.len()).collect())
    }

    /// What goes with the probe of such a shard.
    pub fn question(self, shard: ShardId) -> Result<Extras> {
        let Known { epochs, proof, .. } = self.known(shard)?;
        let proof = proof.or(self.tx.gate().unproved_loss(shard)?);
        Ok(proof.iter().fold(requiring(epochs.current()), |extras, stub| extras.with(LOST, stub)))
    }

    /// Hears that it has answered that `question`. The answer may call for another, with a proof.
    pub fn answered(self, shard: ShardId, question: &Extras) -> Result<()> {
        let mut known = self.known(shard)?;
        known.proof.take_if(|proof| Some(*proof) == question.get(LOST));
        self.tx.db.stubs().put_shard(shard, &known)?;
        self.tx.db.stubs().set_doubted(shard, known.proof.is_some())?;
        self.tx.tell(|feature| feature.shard_answered(self.tx, shard, &known.epochs))
    }

    fn doubt(self, is_in_doubt: impl Fn(&Known) -> bool) -> Result<()> {
        for shard in self.tx.db.stubs().shards()? {
            if is_in_doubt(&self.known(shard)?) {
                self.tx.db.stubs().set_doubted(shard, true)?;
            }
        }
        Ok(())
    }

    fn published(self, shard: ShardId) -> Known {
        let epochs = self.map.epochs(shard);
        Known { published: epochs.current(), epochs, proof: None }
    }

    fn known(self, shard: ShardId) -> Result<Known> {
        Ok(self.tx.db.stubs().shard(shard)?.unwrap_or_else(|| self.published(shard)))
    }

    /// An acknowledgment may be slower than the news of its loss.
    fn check_new(self, shard: ShardId, stub: Stub) -> Result<()> {
        let mut repeats = Repeats::default();
        match self.tx.db.stubs().shard::<Known>(shard)? {
            Some(known) if !known.epochs.has_lost(stub.saved, &self.map.lives()) => {
                return self.tx.tell(|feature| feature.shard_saved(self.tx, self.map, shard));
            }
            known => self.check(shard, known.unwrap_or_else(|| self.published(shard)), &mut repeats)?,
        };
        if repeats.is_empty() {
            self.tx.tell(|feature| feature.shard_saved(self.tx, self.map, shard))?;
        }
        self.requeue(repeats)
    }

    /// Stores what is now `known` of a shard, and finds what it has lost. Returns whether the shard is unaware of that.
    fn check(self, shard: ShardId, mut known: Known, repeats: &mut Repeats) -> Result<bool> {
        let (stubs, mut is_news, mut lost) = (self.tx.db.stubs(), false, Vec::new());
        let lives = self.map.lives();
        for (id, row, saved) in stubs.in_shard::<Saved>(shard)? {
            let fate = known.epochs.fate(saved.stub.saved, &lives);
            if fate != Fate::Kept {
                if known.epochs.is_news_of_loss(saved.stub.saved) {
                    (known.proof, is_news) = (Some(saved.stub), true);
                }
                stubs.mark_lost(id)?;
                lost.push(saved.stub);
                repeats.insert(id.place(), Repeat { row, saved, is_in_doubt: fate == Fate::InDoubt });
            }
        }
        stubs.put_shard(shard, &known)?;
        if is_news {
            stubs.set_doubted(shard, true)?;
        }
        self.tx.tell(|feature| feature.shard_checked(self.tx, self.map, shard, &known.epochs, &lost))?;
        Ok(is_news)
    }
}
