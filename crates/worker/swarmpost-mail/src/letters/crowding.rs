//! Keeps strangers' text from filling the disk, where it would stop everybody else's mail.
//!
//! Any of it may be wanted, so it is stored until too much of it is unseen, or the disk is nearly full. After that it waits
//! in the swarm, no drop takes it, and its mailbox is read again once there is room.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, limits::HEAD_BYTES_MAX};
use swarmpost_envelope::{Content, Opened};
use swarmpost_store::{Keys, Left, Mailbox, Setting};

use crate::letters::take::Arrival;
use crate::{FREE_BYTES_MIN, Result, Tx};

const CROWDING: Setting<Crowding> = Setting::new("crowding");
/// What strangers may take of the [`FREE_BYTES_MIN`] that files leave for text.
const SHARE_BYTES: u64 = FREE_BYTES_MIN / 4;
/// What a message takes besides its head, in rows and indexes.
const OVERHEAD_BYTES: u64 = 1024;
/// The most that their messages may take while neither a person nor a program has had them.
pub(crate) const UNSEEN_BYTES_MAX: u64 = if cfg!(test) { 12 << 20 } else { 250_000_000 };
/// More heads than a page has.
const PAGE_HEADS: u64 = 1024;
/// How many messages the store had when those bytes were last measured, and what they came to.
const UNSEEN: Setting<(u64, u64)> = Setting::new("strangers' unseen bytes");

#[derive(Default, Serialize, Deserialize)]
struct Crowding {
    /// What they have taken since the disk last had room.
    bytes: u64,
    left: BTreeMap<MailboxId, Left>,
    /// What had been left in each mailbox that is being read again, and has yet to be met.
    owed: BTreeMap<MailboxId, Left>,
}

impl Crowding {
    /// Takes a head that the device has not had before off what is owed.
    fn meet(&mut self, arrival: &Arrival) {
        if let Some(owed) = self.owed.get_mut(&arrival.mailbox).filter(|owed| is_among(owed, arrival.number))
        {
            owed.count = owed.count.saturating_sub(1);
        }
    }
}

pub(crate) fn joined(one: Left, other: Left) -> Left {
    Left { first: one.first.min(other.first), last: one.last.max(other.last), count: one.count + other.count }
}

pub(crate) fn is_among(left: &Left, number: u64) -> bool {
    (left.first..=left.last).contains(&number)
}

impl Tx<'_> {
    /// How many of strangers' messages wait in the swarm until the disk has room.
    pub fn crowded_out(&self) -> Result<u64> {
        Ok(self.crowding()?.left.values().map(|left| left.count).sum())
    }

    /// The number of a mailbox's first.
    pub(crate) fn first_crowded_out(&self, name: &MailboxId) -> Result<Option<u64>> {
        let Crowding { left, owed, .. } = self.crowding()?;
        Ok([left, owed].iter().filter_map(|of| of.get(name)).map(|left| left.first).min())
    }

    /// Whether any head may need [`Tx::crowd_out`].
    pub(crate) fn is_crowded(&self) -> Result<bool> {
        Ok(self.free_bytes() < FREE_BYTES_MIN
            || self.unseen_bound(PAGE_HEADS)? > UNSEEN_BYTES_MAX
            || self.setting(CROWDING)?.is_some())
    }

    /// Whether a head counts towards the strangers' share.
    pub(crate) fn is_crowding(&self, mailbox: &Mailbox, opened: &Opened) -> Result<bool> {
        Ok((self.free_bytes() < FREE_BYTES_MIN || self.is_too_much_unseen()?)
            && match mailbox.keys {
                Keys::Person(_) => self.gate().is_stranger(&opened.from)?,
                Keys::Group(group) => self.gate().is_request(&group)?,
                Keys::Shared(_) => false,
            })
    }

    /// Returns whether a head of so many `bytes` at the cursor stays in the swarm.
    pub(crate) fn crowd_out(
        &self,
        mailbox: &Mailbox,
        arrival: &Arrival,
        opened: &Opened,
        bytes: usize,
    ) -> Result<bool> {
        if !matches!(opened.content, Content::Chat { .. }) || !self.first_sight(&mailbox.name, arrival.id)? {
            return Ok(false);
        }
        let (mut crowding, number) = (self.crowding()?, arrival.number);
        if arrival.passed && crowding.left.get(&mailbox.name).is_some_and(|left| is_among(left, number)) {
            return Ok(true);
        }
        crowding.meet(arrival);
        let is_crowding = self.is_crowding(mailbox, opened)?;
        if is_crowding && self.is_too_much_unseen()? {
            crowding.bytes = SHARE_BYTES;
        }
        let stays = is_crowding && crowding.bytes >= SHARE_BYTES;
        if stays {
            let left = crowding.left.entry(mailbox.name).or_insert(Left { first: number, last: 0, count: 0 });
            left.count += u64::from(number > left.last);
            (left.first, left.last) = (left.first.min(number), left.last.max(number));
        } else if is_crowding {
            crowding.bytes += bytes as u64 + OVERHEAD_BYTES;
        }
        self.put_crowding(&crowding).map(|()| stays)
    }

    /// Hears that a head has been shown ahead of the cursor, which will then pass it unopened, or not at all.
    pub(crate) fn meet_ahead(&self, arrival: &Arrival) -> Result<()> {
        let mut crowding = self.crowding()?;
        crowding.meet(arrival);
        self.put_crowding(&crowding)
    }

    /// Counts as dropped what is still owed, if a drop has taken the `numbers` that it ends in.
    pub(crate) fn settle_dropped(&self, mailbox: &mut Mailbox, numbers: RangeInclusive<u64>) -> Result<()> {
        let mut crowding = self.crowding()?;
        let Some(owed) = crowding.owed.get_mut(&mailbox.name).filter(|owed| numbers.contains(&owed.last))
        else {
            return Ok(());
        };
        mailbox.dropped += std::mem::take(&mut owed.count);
        self.put_crowding(&crowding)
    }

    /// At a mailbox's end, counts as expired what was left there and has not been met again.
    pub(crate) fn settle_crowding(&self, mailbox: &mut Mailbox) -> Result<()> {
        let mut crowding = self.crowding()?;
        if let Some(owed) = crowding.owed.remove(&mailbox.name) {
            mailbox.expired += owed.count;
            self.put_crowding(&crowding)?;
        }
        self.changes.borrow_mut().mailboxes |= crowding.bytes > 0 && self.has_room_again()?;
        Ok(())
    }

    /// If the disk has room again, has what was left read again.
    pub(crate) fn end_crowding(&self) -> Result<()> {
        let mut crowding = self.crowding()?;
        if crowding.bytes == 0 || !self.has_room_again()? {
            return Ok(());
        }
        let left = std::mem::take(&mut crowding.left);
        self.put_crowding(&Crowding { bytes: 0, ..crowding })?;
        for (name, left) in left {
            let Some(mut mailbox) = self.db.mailboxes().find(&name)? else { continue };
            self.read_again_for(&mut mailbox, left)?;
        }
        Ok(())
    }

    /// Has a mailbox read again for the sake of `heads`. Those that are gone by then are counted as missed.
    pub(crate) fn read_again_for(&self, mailbox: &mut Mailbox, heads: Left) -> Result<()> {
        let mut crowding = self.crowding()?;
        crowding.owed.entry(mailbox.name).and_modify(|owed| *owed = joined(*owed, heads)).or_insert(heads);
        mailbox.rewind();
        self.db.mailboxes().put(mailbox)?;
        self.put_crowding(&crowding)
    }

    /// Forgets what was left in a mailbox whose history has changed, since all of it is read again.
    pub(crate) fn forget_crowding(&self, name: &MailboxId) -> Result<()> {
        let mut crowding = self.crowding()?;
        crowding.left.remove(name);
        crowding.owed.remove(name);
        self.put_crowding(&crowding)
    }

    /// With a margin, since each end reads a whole mailbox again.
    fn has_room_again(&self) -> Result<bool> {
        Ok(self.free_bytes() >= FREE_BYTES_MIN + SHARE_BYTES
            && self.measure_unseen()? <= UNSEEN_BYTES_MAX / 10 * 9)
    }

    fn is_too_much_unseen(&self) -> Result<bool> {
        let (count, bytes) = self.setting(UNSEEN)?.unwrap_or_default();
        // Measuring reads every unseen message, so it waits until the answer could have changed.
        let may_differ = self.unseen_bound(0)? > UNSEEN_BYTES_MAX && count != self.db.messages().count()?;
        Ok(bytes > UNSEEN_BYTES_MAX || may_differ && self.measure_unseen()? > UNSEEN_BYTES_MAX)
    }

    /// The most that strangers' unseen messages could take, after `more` have come.
    fn unseen_bound(&self, more: u64) -> Result<u64> {
        let (count, bytes) = self.setting(UNSEEN)?.unwrap_or_default();
        Ok(bytes
            + (self.db.messages().count()?.abs_diff(count) + more) * (HEAD_BYTES_MAX as u64 + OVERHEAD_BYTES))
    }

    fn measure_unseen(&self) -> Result<u64> {
        let mut total = 0;
        for (conversation, count, bytes) in self.db.messages().unseen_sizes()? {
            if self.gate().is_request(&conversation)? {
                total += bytes + count * OVERHEAD_BYTES;
            }
        }
        self.set_setting(UNSEEN, &(self.db.messages().count()?, total)).map(|()| total)
    }

    fn crowding(&self) -> Result<Crowding> {
        Ok(self.setting(CROWDING)?.unwrap_or_default())
    }

    fn put_crowding(&self, crowding: &Crowding) -> Result<()> {
        match crowding.bytes == 0 && crowding.left.is_empty() && crowding.owed.is_empty() {
            true => Ok(self.db.remove_setting(CROWDING)?),
            false => self.set_setting(CROWDING, crowding),
        }
    }
}
