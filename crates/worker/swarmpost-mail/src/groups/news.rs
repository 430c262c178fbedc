//! What must be read before a post, since the group's swarm may not know that a member is out.

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_store::Setting;

use super::{Groups, setting};
use crate::{Result, Row};

/// For each group: present while [`Groups::is_news_late`].
const IS_LATE: Setting<bool> = Setting::new("news is late in");

/// For each group: the posts that their author has chosen to send even if the news is late.
const GOING_ON: Setting<Vec<Row>> = Setting::new("posts that go without news in");

impl Groups<'_> {
    /// Whether anything must be read before a post to a group.
    pub fn needs_news(self, key: &PublicKey) -> Result<bool> {
        Ok(self.depends_on_book(key)?
            || self.get(key)?.map_or(Ok(false), |kept| self.other_books(&kept).map(|all| !all.is_empty()))?
            || self.mailbox_with_notes(key)?.is_some())
    }

    /// Has fetched whatever shows who of its members has been revoked.
    pub fn ask_for_revocations(self, key: &PublicKey) -> Result<()> {
        self.get(key)?.map_or(Ok(()), |kept| self.ask_other_books(&kept))?;
        if self.depends_on_book(key)? { self.0.staff().ask_for_revocations() } else { Ok(()) }
    }

    /// Whether that has yet to be answered. If the book `is_late`, the all-staff list may answer for it.
    pub fn are_revocations_coming(self, key: &PublicKey, is_late: bool) -> Result<bool> {
        Ok(self.depends_on_book(key)? && self.0.staff().are_revocations_coming(is_late)?
            || self.get(key)?.map_or(Ok(false), |kept| self.are_other_books_coming(&kept))?)
    }

    /// Whether the news has kept a group's posts waiting, and not come since.
    pub fn is_news_late(self, key: &PublicKey) -> Result<bool> {
        Ok(self.0.setting(setting(IS_LATE, key))?.is_some())
    }

    /// Hears whether it has.
    pub fn set_news_late(self, key: &PublicKey, is_late: bool) -> Result<()> {
        match (self.is_news_late(key)?, is_late) {
            (false, true) => self.0.set_setting(setting(IS_LATE, key), &true),
            (true, false) => {
                self.0.db.remove_setting(setting(IS_LATE, key))?;
                // The posts may count as refused, and a sync would end before they have gone.
                self.0.retry_refused()
            }
            _ => Ok(()),
        }
    }

    /// Whether posts wait for late news now.
    pub(super) fn awaits_news(self, key: &PublicKey) -> Result<bool> {
        Ok(self.is_news_late(key)?
            && self.0.outgoing().has_mail(&MailboxId(*key))?
            && (self.are_revocations_coming(key, true)? || self.mailbox_with_notes(key)?.is_some()))
    }

    /// Lets the posts that wait now go without it. Later posts wait again.
    pub(super) fn go_without_news(self, key: &PublicKey) -> Result<()> {
        self.0.set_setting(setting(GOING_ON, key), &self.0.db.outbox().rows_for(&MailboxId(*key))?)
    }

    /// The last place in the outbox of those.
    pub fn last_to_go_without_news(self, key: &PublicKey) -> Result<Option<i64>> {
        let mut last = None;
        for row in self.0.setting(setting(GOING_ON, key))?.unwrap_or_default() {
            last = last.max(self.0.db.outbox().get(row)?.map(|queued| queued.place));
        }
        Ok(last)
    }

    /// The last urgent post that waits for a group.
    pub(super) fn last_urgent(self, key: &PublicKey) -> Result<Option<Row>> {
        let (outbox, queue) = (self.0.db.outbox(), MailboxId(*key));
        let Some(place) = outbox.last_place(&queue, true)? else { return Ok(None) };
        for row in outbox.rows_for(&queue)? {
            if outbox.get(row)?.is_some_and(|queued| queued.place == place) {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }
}
