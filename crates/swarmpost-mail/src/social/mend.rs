//! What a repair does for contacts and groups, once the intact rows of a damaged store have been copied.

use swarmpost_base::PublicKey;
use swarmpost_envelope::{GroupId, MailboxKeys};

use super::contacts::{About, Group};
use super::notices::Notice;
use super::{Membership, NOTICES};
use crate::{Result, Row, Salvage, Tx};

impl Tx<'_> {
    /// Takes groups' keys from the other places that hold them.
    pub(crate) fn remake_keys(&self, keys_whole: bool, members_whole: bool) -> Result<()> {
        if !keys_whole {
            self.remake_epochs()?;
        }
        self.remake_own_groups(members_whole)?;
        self.active_groups()?.iter().try_for_each(|(key, _)| self.open_next_epochs(key))
    }

    /// Reads only the groups that are fit to be read, and names those that are not.
    pub(crate) fn mend_groups(
        &self,
        keys_whole: bool,
        members_whole: bool,
        salvage: &mut Salvage,
    ) -> Result<()> {
        for key in self.column("SELECT DISTINCT conversation FROM epochs", [])?.into_iter().map(PublicKey) {
            // Without its admin's key, a `Close` would go unheeded. The next `Welcome` opens the group again.
            if self.group(&key)?.is_none() {
                self.pause_epochs(&key)?;
            }
            for (epoch, keys) in self.epochs(&key)?.iter().zip(self.keys_from(&key, 0)?) {
                self.start_reading(&MailboxKeys::Group(keys))?;
                if !epoch.is_open() {
                    self.stop_reading(&epoch.mailbox)?;
                }
            }
        }
        let sql = "INSERT OR IGNORE INTO unechoed SELECT row, conversation FROM outbox
                   WHERE gated AND conversation IN (SELECT conversation FROM epochs)";
        self.execute(sql, [])?;
        self.list_nameless_people()?;

        for key in self.column("SELECT key FROM conversations", [])?.into_iter().map(PublicKey) {
            let Some(About { name: Some(name), group: Some(group), .. }) = self.about(&key)? else {
                continue;
            };
            if group.membership != Membership::Active {
                continue;
            }
            if !keys_whole && self.epochs(&key)?.iter().all(|epoch| epoch.is_closed()) {
                self.ask_for_keys(&key)?;
                salvage.lost_keys.push(name.clone());
            }
            let is_admin = group.admin == self.identity().address();
            // The count that a list is checked against is in the group's own row, and in its last notice.
            let unsure = salvage.lost_names != Some(0) && salvage.lost_messages != Some(0);
            if !members_whole && is_admin && (!self.remake_members(&key, group)? || unsure) {
                salvage.lost_members.push(name);
            }
        }
        Ok(())
    }

    /// An epoch's keys are also with each unsent post, and with its cursor, whose group any of its posts names.
    fn remake_epochs(&self) -> Result<()> {
        let sql =
            "SELECT row FROM messages WHERE outgoing AND phase = 0 AND conversation != ? ORDER BY row DESC";
        for row in self.column(sql, [NOTICES.0])?.into_iter().map(Row) {
            let (entry, keys) = (self.entry(row)?, self.group_keys_of(row)?);
            if let Some(keys) = keys.filter(|_| entry.conversation != entry.mailbox.0) {
                self.keep_epoch(&entry.conversation, &keys)?;
            }
        }
        for mailbox in self.db.mailboxes().reading()? {
            let (name, MailboxKeys::Group(keys)) = (mailbox.name, crate::stored::mailbox_keys(&mailbox.keys))
            else {
                continue;
            };
            if self.epoch_of(&name)?.is_some() {
                continue;
            }
            self.stop_reading(&name)?;
            let sql = "SELECT row FROM messages WHERE conversation != ? ORDER BY row DESC";
            for row in self.column(sql, [NOTICES.0])? {
                let entry = self.entry(Row(row))?;
                if entry.mailbox == name {
                    self.keep_epoch(&entry.conversation, &keys)?;
                    break;
                }
            }
        }
        Ok(())
    }

    /// An admin has kept every `Welcome` that they sent themselves, and each holds a group's name and keys.
    fn remake_own_groups(&self, members_whole: bool) -> Result<()> {
        let known = self.active_groups()?;
        for entry in self.history(&NOTICES, None, u32::MAX)?.into_iter().rev() {
            // An epoch that ended long ago must not be opened again: its `Close` has expired.
            if let Some(Notice::Welcome { nonce, keys, .. }) = Notice::of(&entry.message.data)
                && entry.mailbox == entry.from.mailbox()
                && self
                    .keys_from(&GroupId::new(&entry.from, &nonce).conversation(), keys.epoch() + 1)?
                    .is_empty()
            {
                self.hear_again(&entry.mailbox, entry.from, &entry.message.data)?;
            }
        }
        for (key, group) in self.active_groups()? {
            if members_whole && !known.iter().any(|(known, _)| *known == key) {
                self.put_group(&key, Group { member_count: self.listed_count(&key)?, ..group })?;
            }
        }
        Ok(())
    }

    /// Returns whether an admin's list is whole.
    fn remake_members(&self, key: &PublicKey, mut group: Group) -> Result<bool> {
        if let Some(epoch) = self.epochs(key)?.pop().filter(|epoch| !epoch.is_closed())
            && let Some((count, listed)) = self.longest_list_sent(&epoch)?
        {
            listed.iter().try_for_each(|member| self.list_member(key, member, epoch.number))?;
            group.member_count = group.member_count.max(count);
            self.put_group(key, group)?;
        }
        Ok(self.listed_count(key)? == group.member_count)
    }

    /// Mail is listed only under a conversation, so people whose name was lost get one without.
    fn list_nameless_people(&self) -> Result<()> {
        let sql = "SELECT max(row), max(outgoing) FROM messages
                   WHERE conversation NOT IN (SELECT key FROM conversations) GROUP BY conversation";
        for (row, written_to) in self.rows(sql, [], |found| Ok((Row(found.get(0)?), found.get(1)?)))? {
            let entry = self.entry(row)?;
            let other = if entry.outgoing { entry.mailbox.0 } else { entry.from.0 };
            if entry.conversation == other {
                self.put_about(&other, &About { written_to, ..About::default() })?;
            }
        }
        Ok(())
    }
}
