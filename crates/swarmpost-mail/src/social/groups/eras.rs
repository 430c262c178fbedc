//! How groups hear of a loss in their swarms. What they then do is [`swarmpost_group::tracker::Vouching`].

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_envelope::Address;
use swarmpost_group::Reserved;
use swarmpost_store::Keys;
use swarmpost_wire::mail::{Era, LossMark};

use super::{Groups, Kept};
use crate::Result;

impl Groups<'_> {
    /// Hears that a mailbox's swarm has given something up.
    pub(crate) fn hear_of_loss(self, mailbox: &MailboxId) -> Result<()> {
        if *mailbox == self.0.identity().mailbox() {
            // No fetch shows whether a close, a leave or a removal has gone with it.
            for mut kept in self.all()? {
                if kept.is_read_out || !kept.tracker.is_in() {
                    kept.tracker.doubt();
                    self.put(&mut kept)?;
                }
            }
        }
        self.check_list()
    }

    /// Hears the mark on a page that ends a mailbox.
    pub(crate) fn hear_mark(self, keys: &Keys, loss: Option<LossMark>) -> Result<()> {
        let Keys::Group(key) = keys else { return Ok(()) };
        match self.get(key)? {
            Some(mut kept) => {
                let era = Era { loss, ..kept.tracker.era() };
                self.hear_era(&mut kept, era)
            }
            None => Ok(()),
        }
    }

    /// Brings groups into the history of maps that the device is in.
    pub(super) fn follow_history(self, all: &mut [Kept]) -> Result<()> {
        let maps = self.0.db.setting(crate::incoming::HISTORY)?.unwrap_or(0);
        all.iter_mut().filter(|kept| kept.tracker.era().maps < maps).try_for_each(|kept| {
            let era = Era { maps, ..kept.tracker.era() };
            self.hear_era(kept, era)
        })
    }

    /// Hears the era of a swarm that has refused a request. That member's map may be older than this device's.
    pub(super) fn hear_refusal(self, key: &PublicKey, era: Era) -> Result<bool> {
        let Some(mut kept) = self.get(key)? else { return Ok(false) };
        let era = Era { maps: era.maps.max(kept.tracker.era().maps), ..era };
        self.hear_era(&mut kept, era).map(|()| true)
    }

    /// Whether another device of the worker's may know of changes that this one never saw.
    pub(super) fn has_other_devices(self) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM reserved_names WHERE name = ?)";
        self.0.value(sql, [Reserved::SEVERAL_DEVICES.name])
    }

    /// Whether a group waits for the word of this admin, which the device does not give unasked.
    pub(super) fn awaits_own_word(self, kept: &Kept) -> Result<bool> {
        Ok(kept.tracker.lacks_own_word(&self.0.identity().address())
            && (self.has_other_devices()? || crate::social::is_request(self.0, &kept.key())?))
    }

    pub(super) fn hear_word(self, from: Address, key: &PublicKey, era: Era) -> Result<()> {
        self.update(key, |kept| kept.tracker.hear_word(from, era))
    }

    fn hear_era(self, kept: &mut Kept, era: Era) -> Result<()> {
        if kept.tracker.era() == era {
            return Ok(());
        }
        kept.tracker.hear_era(era);
        self.put(kept)
    }
}
