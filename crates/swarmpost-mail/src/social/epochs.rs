//! A member's way through a group's epochs: one mailbox after another, taking unsent posts along.

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_envelope::{Destination, GroupKeys, MailboxKeys};

use super::contacts::{About, Group};
use super::{InputError, Membership};
use crate::{Result, Row, State, Tx};

/// The `stage` column of `epochs`.
const WAITING: u8 = 0;
const OPEN: u8 = 1;
const CLOSED: u8 = 2;
/// Each open epoch costs a stream, and an admin who skips numbers could open any number.
pub(super) const OPEN_EPOCHS_MAX: usize = 8;

pub(super) struct Epoch {
    pub group: PublicKey,
    pub number: u32,
    pub mailbox: MailboxId,
    stage: u8,
}

impl Epoch {
    /// Whether its posts are shown. Nothing is after its `Close`, so a removed member cannot be heard.
    pub(super) fn is_open(&self) -> bool {
        self.stage == OPEN
    }

    pub(super) fn is_closed(&self) -> bool {
        self.stage == CLOSED
    }
}

impl Tx<'_> {
    pub(super) fn group(&self, key: &PublicKey) -> Result<Option<Group>> {
        Ok(self.about(key)?.and_then(|about| about.group))
    }

    pub(super) fn active_group(&self, key: &PublicKey) -> Result<Group> {
        let group = self.group(key)?.ok_or(InputError::NotAGroup)?;
        if group.membership == Membership::Active { Ok(group) } else { Err(InputError::NotInGroup.into()) }
    }

    pub(super) fn put_group(&self, key: &PublicKey, group: Group) -> Result<()> {
        self.put_about(key, &About { group: Some(group), ..self.about(key)?.unwrap_or_default() })
    }

    pub(super) fn active_groups(&self) -> Result<Vec<(PublicKey, Group)>> {
        let mut active = Vec::new();
        for key in self.column("SELECT DISTINCT conversation FROM epochs", [])?.into_iter().map(PublicKey) {
            let group = self.group(&key)?.filter(|group| group.membership == Membership::Active);
            active.extend(group.map(|group| (key, group)));
        }
        Ok(active)
    }

    pub(super) fn epoch_of(&self, mailbox: &MailboxId) -> Result<Option<Epoch>> {
        Ok(self.epochs_where("mailbox", mailbox.as_bytes())?.pop())
    }

    /// Oldest first.
    pub(super) fn epochs(&self, group: &PublicKey) -> Result<Vec<Epoch>> {
        self.epochs_where("conversation", &group.0)
    }

    fn epochs_where(&self, column: &str, value: &[u8; 32]) -> Result<Vec<Epoch>> {
        let sql = format!(
            "SELECT conversation, epoch, mailbox, stage FROM epochs WHERE {column} = ? ORDER BY epoch"
        );
        self.rows(&sql, [value], |found| {
            let (group, mailbox) = (PublicKey(found.get(0)?), MailboxId(PublicKey(found.get(2)?)));
            Ok(Epoch { group, number: found.get(1)?, mailbox, stage: found.get(3)? })
        })
    }

    /// The keys of epoch `first` and every later one, oldest first.
    pub(super) fn keys_from(&self, group: &PublicKey, first: u32) -> Result<Vec<GroupKeys>> {
        let sql = "SELECT sealed FROM epochs WHERE conversation = ? AND epoch >= ? ORDER BY epoch";
        self.rows(sql, (group.0, first), |found| self.unseal(found.get(0)?))
    }

    pub(super) fn newest_epoch(&self, group: &PublicKey) -> Result<GroupKeys> {
        let sql = "SELECT sealed FROM epochs WHERE conversation = ? ORDER BY epoch DESC LIMIT 1";
        let sealed = self.column(sql, [group.0])?.pop();
        self.unseal(sealed.ok_or(InputError::KeysLost)?)
    }

    /// Keeps an epoch's keys, and reads it as soon as its turn has come. Keys that are already here change nothing.
    pub(super) fn learn_epoch(&self, group: &PublicKey, keys: &GroupKeys) -> Result<()> {
        self.keep_epoch(group, keys)?;
        self.open_next_epochs(group)
    }

    pub(super) fn keep_epoch(&self, group: &PublicKey, keys: &GroupKeys) -> Result<()> {
        self.execute(
            "INSERT OR IGNORE INTO epochs VALUES (?, ?, ?, ?, ?)",
            (keys.mailbox().as_bytes(), group.0, keys.epoch(), WAITING, self.seal(keys)),
        )
        .map(drop)
    }

    pub(super) fn close_epoch(&self, epoch: &Epoch) -> Result<()> {
        self.set_stage(epoch, CLOSED)?;
        self.open_next_epochs(&epoch.group)
    }

    /// Stops reading and posting. The history stays, and so do the cursors, in case the worker is added again.
    pub(super) fn end_membership(&self, key: &PublicKey, group: Group, membership: Membership) -> Result<()> {
        self.put_group(key, Group { membership, ..group })?;
        self.pause_epochs(key)?;
        self.unechoed(key)?.into_iter().try_for_each(|row| self.cancel(row).map(drop))?;
        self.execute("DELETE FROM unechoed WHERE conversation = ?", [key.0]).map(drop)
    }

    pub(super) fn pause_epochs(&self, key: &PublicKey) -> Result<()> {
        self.epochs(key)?
            .iter()
            .filter(|epoch| epoch.is_open())
            .try_for_each(|epoch| self.set_stage(epoch, WAITING))
    }

    /// The echoes of these posts may be what expired, and others have seen them. They must not be sent again.
    pub(super) fn forget_saved_posts(&self, epoch: &Epoch) -> Result<()> {
        let mut awaited = self.awaited_echoes()?.into_iter().filter(|(mailbox, _)| *mailbox == epoch.mailbox);
        awaited.try_for_each(|(_, row)| self.confirm_post(row))
    }

    /// Posts that a swarm has stored and that have not been read back. They may yet prove to lie beyond a `Close`.
    pub fn awaited_echoes(&self) -> Result<Vec<(MailboxId, Row)>> {
        let rows =
            self.column("SELECT row FROM unechoed CROSS JOIN messages USING (row) WHERE phase = 1", [])?;
        rows.into_iter().map(Row).map(|row| Ok((self.entry(row)?.mailbox, row))).collect()
    }

    /// Whether a post has yet to be read back.
    pub(crate) fn is_unechoed(&self, row: Row) -> Result<bool> {
        self.value("SELECT EXISTS (SELECT 1 FROM unechoed WHERE row = ?)", [row.0])
    }

    /// Stops waiting for a post to be read back.
    pub fn confirm_post(&self, row: Row) -> Result<()> {
        self.execute("DELETE FROM unechoed WHERE row = ?", [row.0]).map(drop)
    }

    pub(super) fn open_next_epochs(&self, group: &PublicKey) -> Result<()> {
        let epochs = self.epochs(group)?;
        for (place, epoch) in epochs.iter().enumerate() {
            // After a gap in the numbers there is no `Close` to wait for.
            let behind = epochs[..place]
                .last()
                .is_some_and(|last| last.number + 1 == epoch.number && last.stage != CLOSED);
            if epoch.stage == WAITING && !behind {
                self.set_stage(epoch, OPEN)?;
                let keys = self.keys_from(group, epoch.number)?;
                self.start_reading(&MailboxKeys::Group(keys[0].clone()))?;
                if let [newest] = &keys[..] {
                    self.move_posts(group, newest)?;
                }
            }
        }
        let epochs = self.epochs(group)?;
        let mut surplus = epochs.iter().rev().filter(|epoch| epoch.is_open()).skip(OPEN_EPOCHS_MAX);
        surplus.try_for_each(|epoch| self.set_stage(epoch, CLOSED))
    }

    /// Seals for a new epoch every post that nobody has been shown, in the order written.
    fn move_posts(&self, group: &PublicKey, keys: &GroupKeys) -> Result<()> {
        let to = Destination::Group(keys.clone());
        for row in self.unechoed(group)? {
            let entry = self.entry(row)?;
            // A repair can leave a saved post without its file, or newer than all the keys that are left.
            let movable = self.can_be_sent(row, &self.listed(row)?.record)?
                && self.group_keys_of(row)?.is_some_and(|old| old.epoch() <= keys.epoch());
            if movable && !matches!(entry.state, State::Cancelled | State::Abandoned | State::Failed) {
                self.redirect(row, &to)?;
            }
        }
        Ok(())
    }

    /// The keys that a post is sealed with.
    pub(super) fn group_keys_of(&self, row: Row) -> Result<Option<GroupKeys>> {
        let to = crate::stored::destination(&self.listed(row)?.record);
        Ok(if let Some(Destination::Group(keys)) = to { Some(keys) } else { None })
    }

    fn unechoed(&self, group: &PublicKey) -> Result<Vec<Row>> {
        let sql =
            "SELECT row FROM unechoed JOIN messages USING (row) WHERE unechoed.conversation = ? ORDER BY row";
        Ok(self.column(sql, [group.0])?.into_iter().map(Row).collect())
    }

    fn set_stage(&self, epoch: &Epoch, stage: u8) -> Result<()> {
        self.execute("UPDATE epochs SET stage = ? WHERE mailbox = ?", (stage, epoch.mailbox.as_bytes()))?;
        if stage == OPEN { Ok(()) } else { self.stop_reading(&epoch.mailbox) }
    }
}
