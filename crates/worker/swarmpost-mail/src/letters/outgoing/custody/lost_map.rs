//! A device may hold a map that a restore of every node has lost, though it saw none of the lost mail.

use std::time::Duration;

use swarmpost_base::{MailboxId, WallTime};
use swarmpost_map::EpochName;
use swarmpost_store::Setting;

use super::Custody;
use crate::Result;

/// The map's version, and since when the device has held it. That is absent once the map is known to be lost.
const HELD: Setting<(u64, Option<WallTime>)> = Setting::new("map held since");
/// A member that has only just started may lack a newer map than this.
const SPREADING_TIME: Duration = Duration::from_secs(120);

impl Custody<'_> {
    pub(super) fn note_map_held(self) -> Result<()> {
        match self.tx.setting(HELD)? {
            Some((version, _)) if version == self.map.version => return Ok(()),
            Some((version, Some(_))) if self.map.has_skipped(version) => {
                self.tx.tell(|feature| feature.map_lost(self.tx))?
            }
            _ => {}
        }
        self.tx.set_setting(HELD, &(self.map.version, Some(self.tx.wall())))
    }

    /// Hears the `epoch` of a mailbox's shard, from a member whose map is older than the device's.
    ///
    /// A shard has the newest map when it begins an epoch. So if that came after the device's map, the network has gone back.
    pub fn hear_from_behind(self, mailbox: &MailboxId, epoch: EpochName) -> Result<()> {
        let (tx, published) = (self.tx, self.map.epochs(self.map.shard_of(mailbox)));
        if epoch != EpochName::default()
            && published.after(epoch).is_none()
            && let Some((version, Some(since))) = tx.setting(HELD)?
            && version == self.map.version
            && tx.wall() - since >= SPREADING_TIME
        {
            tx.set_setting(HELD, &(version, None))?;
            tx.tell(|feature| feature.map_lost(tx))?;
        }
        Ok(())
    }
}
