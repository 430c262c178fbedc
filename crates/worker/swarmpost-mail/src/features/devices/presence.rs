//! Which of the worker's devices are in use. Copies are written and read only while there is another.

use std::collections::BTreeSet;
use std::time::Duration;

use data_encoding::HEXLOWER;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, WallTime};
use swarmpost_group::account::{Fact, Presence};
use swarmpost_group::tracker::is_time_to_repeat;
use swarmpost_store::Setting;

use super::Devices;
use crate::Result;
use crate::social::Access;

/// This device's ID, and when it was linked or restored. The first device has 0 for that.
const OWN: Setting<([u8; 8], WallTime)> = Setting::new("this device");
/// The key in force at the last read of the list, and the others that were in use under it. Absent if there were none.
const PEERS: Setting<(PublicKey, BTreeSet<[u8; 8]>)> = Setting::new("devices in use");
/// What was sent before this is not told again, since the latest device would get it too.
const SINCE: Setting<WallTime> = Setting::new("in step since");
/// A device may claim any age. With the phrase alone it must get no older sent mail than a swarm gives it of received.
const CLAIMED_AGE_MAX: Duration = Duration::from_hours(14 * 24);
/// A device says each week that it is in use. One that has been silent for this long is taken to be gone.
const SILENCE_MAX: Duration = Duration::from_hours(35 * 24);

/// Another device that is signed in. The field names are its JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherDevice {
    /// Random, in hexadecimal.
    pub id: String,
    /// When it was linked or restored. The worker's first device has none.
    pub added_at: Option<WallTime>,
    /// A time within a week of its last sync.
    pub seen_at: WallTime,
    /// False if it has been sent the keys, and has yet to say that it has them.
    pub has_joined: bool,
}

impl Devices<'_> {
    /// The others that are in use, as far as this one has heard. A copy of a home does not show. One that is being
    /// signed out stays until the swarm has shut it out.
    pub fn others(self) -> Result<Vec<OtherDevice>> {
        let former = if self.0.is_signing_out()? { self.0.locks().key_in_force()? } else { None };
        let key = || former.map_or_else(|| self.key(), |key| Ok(key.public()));
        let mut all =
            Vec::from_iter(self.presences_under(key)?.1.into_iter().filter(|it| self.is_in_use(it)));
        all.sort_by_key(|it| it.added_at);
        let describe = |it: Presence| OtherDevice {
            id: HEXLOWER.encode(&it.id),
            added_at: Some(it.added_at).filter(|at| at.0 > 0),
            seen_at: it.seen_at,
            has_joined: has_joined(&it),
        };
        Ok(all.into_iter().map(describe).collect())
    }

    /// Whether there is any to keep in step with.
    pub fn has_peers(self) -> Result<bool> {
        let Some((key, _)) = self.0.setting(PEERS)? else { return Ok(false) };
        Ok(key == self.key()? && self.0.access()? == Access::SignedIn)
    }

    /// Hears that this device has just been linked under an `id`, or restored.
    pub(crate) fn note_added(self, id: Option<[u8; 8]>) -> Result<()> {
        self.0.set_setting(OWN, &(id.unwrap_or_else(|| self.new_id()), self.0.wall()))
    }

    /// Acts on what the list says of devices. One that has always been alone writes nothing there.
    pub(crate) fn review(self) -> Result<()> {
        let (tx, (listed, others)) = (self.0, self.presences()?);
        if others.is_empty() && tx.setting(OWN)?.is_none() || tx.access()? != Access::SignedIn {
            return Ok(());
        }
        if tx.setting(OWN)?.is_none() {
            tx.set_setting(OWN, &(self.new_id(), WallTime(0)))?;
        }
        let ((id, added_at), key) = (tx.setting(OWN)?.unwrap_or_default(), self.key()?);
        if listed.is_none_or(|it| {
            !has_joined(&it) || !others.is_empty() && is_time_to_repeat(it.seen_at, tx.wall())
        }) {
            // Past both, so that it wins over its linker's word and counts as its own, whatever the clocks say.
            let floor = listed.map_or(added_at, |it| it.seen_at.max(added_at));
            let seen_at = tx.wall().max(WallTime(floor.0.saturating_add(1)));
            tx.share([Fact::Presence(Presence { key, id, seen_at, added_at })])?;
        }
        let peers = BTreeSet::from_iter(others.iter().filter(|it| self.is_in_use(it)).map(|it| it.id));
        let before = tx.setting(PEERS)?.filter(|(of, _)| *of == key).map(|(_, ids)| ids).unwrap_or_default();
        if peers == before {
            return Ok(());
        } else if peers.is_empty() {
            return Ok(tx.db.remove_setting(PEERS)?);
        }
        // From the earliest, since that one may have yet to be told too.
        let added_at = others.iter().map(|it| it.added_at).min().filter(|_| !peers.is_subset(&before));
        tx.set_setting(PEERS, &(key, peers))?;
        tx.changes.borrow_mut().groups = true;
        let Some(added_at) = added_at else { return Ok(()) };
        let age = (tx.wall() - added_at).min(CLAIMED_AGE_MAX);
        let since = WallTime(tx.wall().0.saturating_sub(age.as_millis() as u64));
        tx.set_setting(SINCE, &since).and_then(|()| self.owe_recent())
    }

    /// From when every other device may be told what this one has sent. Only linking hands over what is older.
    pub(super) fn in_step_since(self) -> Result<WallTime> {
        Ok(self.0.setting(SINCE)?.unwrap_or_default())
    }

    /// When this device was linked or restored. The first has 0.
    pub(super) fn added_at(self) -> Result<WallTime> {
        Ok(self.0.setting(OWN)?.unwrap_or_default().1)
    }

    pub(super) fn own_id(self) -> Result<Option<[u8; 8]>> {
        Ok(self.0.setting(OWN)?.map(|(id, _)| id))
    }

    /// The key in force.
    pub(super) fn key(self) -> Result<PublicKey> {
        Ok(self.0.keys()?.latest().address().0)
    }

    fn new_id(self) -> [u8; 8] {
        self.0.random(|random| random.random())
    }

    /// This device's and the others', under the key in force.
    fn presences(self) -> Result<(Option<Presence>, Vec<Presence>)> {
        self.presences_under(|| self.key())
    }

    fn presences_under(
        self,
        key: impl FnOnce() -> Result<PublicKey>,
    ) -> Result<(Option<Presence>, Vec<Presence>)> {
        let presence = |fact| if let Fact::Presence(it) = fact { Some(it) } else { None };
        let mut all = Vec::from_iter(self.0.device_facts()?.into_iter().filter_map(presence));
        if all.is_empty() {
            return Ok((None, all));
        }
        let (key, id) = (key()?, self.own_id()?);
        all.retain(|it| it.key == key);
        let own = all.extract_if(.., |it| Some(it.id) == id).next();
        Ok((own, all))
    }

    fn is_in_use(self, presence: &Presence) -> bool {
        self.0.wall() - presence.seen_at < SILENCE_MAX
    }
}

/// A linker lists the new device as seen when it was added. A device's own word is always later.
fn has_joined(presence: &Presence) -> bool {
    presence.seen_at != presence.added_at
}
