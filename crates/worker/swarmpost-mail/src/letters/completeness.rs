//! Up to when each mailbox is complete: all that was saved in it before then has been taken.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, WallTime};
use swarmpost_store::Setting;

use super::incoming::Incoming;
use crate::Result;

const COMPLETE: Setting<Complete> = Setting::new("complete to");

#[derive(Serialize, Deserialize)]
struct Complete {
    at: WallTime,
    /// Whether that is by the device's clock, and not by a member's.
    is_by_device: bool,
    /// Where the cursor stood. Once that has been set back, the date says nothing.
    number: u64,
}

impl Incoming<'_> {
    /// Hears that a read on a link has reached the end. It vouches only for the time at which it was `asked`, since its
    /// last page may have been long on the way.
    pub fn note_end(&self, name: &MailboxId, asked: WallTime) -> Result<()> {
        // Each push is an end, and need not cost a write.
        if self.complete_to(name)? == Some(asked) { Ok(()) } else { self.set_complete(name, asked, true) }
    }

    /// Hears what a member has vouched for, in answer to a file that was `packed` then. An older date is replaced, so
    /// that a member's clock counts before the device's.
    pub(crate) fn note_collected(&self, name: &MailboxId, at: WallTime, packed: WallTime) -> Result<()> {
        let is_overtaken = self.complete_to(name)? > Some(at.max(packed));
        if is_overtaken { Ok(()) } else { self.set_complete(name, at, false) }
    }

    /// `None` if no read has shown it.
    pub(crate) fn complete_to(&self, name: &MailboxId) -> Result<Option<WallTime>> {
        let Some(Complete { at, is_by_device, number }) = self.0.setting(complete_of(name))? else {
            return Ok(None);
        };
        let was_clock_ahead = is_by_device && at > self.0.wall();
        Ok((!was_clock_ahead && number <= self.cursor_number(name)?).then_some(at))
    }

    fn set_complete(&self, name: &MailboxId, at: WallTime, is_by_device: bool) -> Result<()> {
        self.0
            .set_setting(complete_of(name), &Complete { at, is_by_device, number: self.cursor_number(name)? })
    }

    fn cursor_number(&self, name: &MailboxId) -> Result<u64> {
        Ok(self.0.db.mailboxes().find(name)?.map_or(0, |mailbox| mailbox.cursor.number))
    }
}

fn complete_of(mailbox: &MailboxId) -> Setting<Complete> {
    COMPLETE.of(data_encoding::HEXLOWER.encode(mailbox.as_bytes()))
}
