//! What must be read before a post, since the group's swarm may not know that a member is out.

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_store::Setting;

use super::{Groups, Kept, setting};
use crate::{Error, Result, Row};

/// For each group: present while [`Groups::is_news_late`].
const IS_LATE: Setting<bool> = Setting::new("news is late in");

/// For each group: the posts that their author has chosen to send even if the news is late.
const GOING_ON: Setting<Vec<Row>> = Setting::new("posts that go without news in");

impl Groups<'_> {
    /// Whether anything must be read before a post to a group.
    pub fn needs_news(self, key: &PublicKey) -> Result<bool> {
        Ok(self.get(key)?.map_or(Ok(false), |kept| self.may_have_revoked(&kept))?
            || self.mailbox_with_notes(key)?.is_some())
    }

    /// The record in hand says nothing of who is in a private group by now. A team gets a new key when a guest joins.
    fn may_have_revoked(self, kept: &Kept) -> Result<bool> {
        let has_books = !self.named_books()?.is_empty() && !self.0.staff().is_team(kept)?;
        Ok(kept.tracker.view.is_some() && has_books
            || self.depends_on_book(&kept.key())?
            || !self.other_books(kept)?.is_empty())
    }

    /// Whether a book is among that news, by the record in hand.
    pub(crate) fn reads_books(self, key: &PublicKey) -> Result<bool> {
        Ok(self.depends_on_book(key)? && self.0.staff().open_book()?.is_some()
            || self.get(key)?.map_or(Ok(false), |kept| self.other_books(&kept).map(|all| !all.is_empty()))?)
    }

    /// Has fetched whatever shows who is in it, and who of those has been revoked.
    pub fn ask_for_revocations(self, key: &PublicKey) -> Result<()> {
        let Some(kept) = self.get(key)? else { return Ok(()) };
        if self.may_have_revoked(&kept)? {
            self.check_record(key)?;
        }
        self.ask_other_books(&kept)?;
        if self.depends_on_book(key)? { self.0.staff().ask_for_revocations() } else { Ok(()) }
    }

    /// Whether the books or locks have yet to answer. If the book `is_late`, the all-staff list may answer for it.
    pub fn are_revocations_coming(self, key: &PublicKey, is_late: bool) -> Result<bool> {
        Ok(self.depends_on_book(key)? && self.0.staff().are_revocations_coming(is_late)?
            || self.has_suspects(key)?
            || self.get(key)?.map_or(Ok(false), |kept| {
                Ok::<_, Error>(self.are_other_books_coming(&kept)? || self.awaits_unlisted(&kept)?)
            })?)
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
            && (self.are_revocations_coming(key, true)?
                || self.is_record_coming(key)?
                || self.mailbox_with_notes(key)?.is_some()))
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
