//! Posts that expired before the worker joined their group were never theirs to miss.
//!
//! The group's record says at which post they joined, unless release 0.4.0 or an earlier one added them. But all mail lives
//! equally long, so until an invitation would have expired, whatever has expired in its group is older than it.

use std::collections::BTreeMap;

use swarmpost_base::{PublicKey, WallTime};
use swarmpost_store::{Keys, Mailbox, Setting};
use swarmpost_wire::mail::Page;

use crate::{Result, Tx};

/// When the invitation expires to each group that has not been read yet, by the device's clock.
const INVITED: Setting<Invited> = Setting::new("invited until");

type Invited = BTreeMap<PublicKey, WallTime>;

impl Tx<'_> {
    /// Runs `take` for a notice in `mailbox`, which may be the first word of a group.
    pub(crate) fn noting_invitation(
        &self,
        mailbox: &Mailbox,
        expires_at: WallTime,
        take: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let groups = || self.db.groups().keys();
        let known = groups()?;
        take()?;
        let Some(group) = groups()?.into_iter().find(|group| !known.contains(group)) else { return Ok(()) };
        // An invitation is repeated if the first expired unread or was dropped, and then posts may have expired since.
        if mailbox.expired > 0 || mailbox.dropped > 0 {
            return Ok(());
        }
        let mut invited: Invited = self.setting(INVITED)?.unwrap_or_default();
        invited.retain(|_, until| *until > self.wall());
        invited.insert(group, expires_at);
        self.set_setting(INVITED, &invited)
    }

    /// The number through which what a group's first `page` calls gone was never the worker's.
    pub(crate) fn gone_before_joining(&self, mailbox: &Mailbox, page: &Page) -> Result<u64> {
        match mailbox.keys {
            Keys::Group(group) if mailbox.cursor.number == 0 && page.gone() > 0 => {
                self.gate().posts_before_joining(&group)
            }
            _ => Ok(0),
        }
    }

    /// Whether this is the first page of a group, and its invitation has yet to expire.
    pub(crate) fn has_just_joined(&self, mailbox: &Mailbox) -> Result<bool> {
        let (Keys::Group(group), 0) = (mailbox.keys, mailbox.cursor.number) else { return Ok(false) };
        let mut invited: Invited = self.setting(INVITED)?.unwrap_or_default();
        let Some(until) = invited.remove(&group) else { return Ok(false) };
        self.set_setting(INVITED, &invited).map(|()| self.wall() < until)
    }
}
