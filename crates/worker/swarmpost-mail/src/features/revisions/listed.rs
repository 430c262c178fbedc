//! Withdrawals rest in the worker's list, since a backup may be older and their letters are in other people's mailboxes.

use swarmpost_base::MessageId;
use swarmpost_group::account::{Fact, Withdrawals};
use swarmpost_store::Setting;

use super::Version;
use super::lists::Revision;
use crate::features::witness::Witness;
use crate::table::Place;
use crate::{Result, Tx};

/// Set while the list lacks one.
const UNLISTED: Setting<()> = Setting::new("has unlisted withdrawals");

impl Version {
    /// Hears that a letter of this device's has been saved.
    pub(super) fn list_if_withdrawal(&self, tx: &Tx) -> Result<()> {
        let Some(Revision { is_withdrawal: true, version, .. }) = self.revision else { return Ok(()) };
        let Place(message) = self.subject.place_of_id(tx, self.subject.first.id);
        tx.merge_facts([Fact::Withdrawn(Withdrawals::of(message, version))])?;
        tx.set_setting(UNLISTED, &())
    }
}

impl Tx<'_> {
    /// Has them written with a fetch. A write beside the letter would show its swarm whose list this is.
    pub(crate) fn list_withdrawals(&self) -> Result<()> {
        if self.setting(UNLISTED)?.is_none() {
            return Ok(());
        }
        self.db.remove_setting(UNLISTED)?;
        self.groups().list_has_news()
    }

    /// Hears of those that another device has made.
    pub(crate) fn take_withdrawals(&self, listed: &Withdrawals) -> Result<()> {
        listed.messages().try_for_each(|message| {
            Revision::bare(Witness { id: MessageId(message), saved_at: None })
                .add_at(self, Place(message))?;
            self.follow_listed_withdrawal(Place(message))
        })
    }
}
