//! Holds posts after a loss that this device has seen and its shard has not, since a removal may have gone with it.
//!
//! Once the shard knows, by a proof or from the operator, it is in a new era and refuses the posts itself.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, ShardId};
use swarmpost_map::{EpochName, Epochs, Lives, Map};
use swarmpost_store::Setting;
use swarmpost_wire::custody::Stub;

use super::{Evidence, Groups, Kept, route::Route};
use crate::Result;

const UNPROVED: Setting<BTreeMap<ShardId, Unproved>> = Setting::new("unproved losses");
const REASON: &str = "its swarm has had a loss, which may have let a removed person back in, and this device cannot prove it. Posts wait until each of the group's admins has run `group vouch`, which this device or the operator's `network new-history` asks them to, or you go on with `group join`";

#[derive(Serialize, Deserialize)]
struct Unproved {
    /// That of some lost mail.
    stub: Stub,
    noticed_in: EpochName,
    /// Those whose posts wait.
    groups: BTreeSet<PublicKey>,
}

impl Groups<'_> {
    /// Hears that `shard` has lost the mail of `stubs`. Its groups are held if its `epochs` do not account for that.
    pub(crate) fn hear_of_lost_mail(
        self,
        map: &Map,
        shard: ShardId,
        epochs: &Epochs,
        stubs: &[Stub],
    ) -> Result<()> {
        // Mail also counts as lost if its epoch has only been crowded out of the list.
        let lists_all = epochs.after(EpochName::default()).is_some();
        let news = stubs.iter().rfind(|stub| epochs.is_news_of_loss(stub.saved));
        if news.is_none() && !stubs.iter().any(|stub| lists_all || epochs.after(stub.saved.epoch).is_some()) {
            return Ok(());
        }
        let mut there = self.all()?;
        there.retain(|kept| {
            map.shard_of(&kept.tracker.entry.charter.mailbox) == shard && !kept.tracker.is_founding()
        });
        // A loss that the epochs tell of may be an earlier one. Only a group's era shows which.
        there.iter().try_for_each(|kept| self.suspect(kept, Evidence::Stub))?;
        let Some(&stub) = news.or(stubs.last().filter(|_| epochs.last_loss().is_none())) else {
            return Ok(());
        };
        let groups = there.iter().map(Kept::key).collect();
        let mut all = self.unproved()?;
        all.insert(shard, Unproved { stub, noticed_in: epochs.current(), groups });
        self.0.set_setting(UNPROVED, &all)
    }

    /// Ends the hold on a shard's groups, if its proof has been shown and its `epochs` tell of a loss.
    pub(crate) fn review_unproved(self, shard: ShardId, epochs: &Epochs) -> Result<()> {
        let mut all = self.unproved()?;
        let Some(loss) = all.remove(&shard) else { return Ok(()) };
        self.0.changes.borrow_mut().outbox.extend(loss.groups.iter().map(|key| MailboxId(*key)));
        // The map in hand may be from before the restore, and tell of a loss that the shard has forgotten.
        let is_since = epochs.after(loss.noticed_in).is_some();
        if is_since && epochs.last_loss().is_some() && !self.is_asking(shard)? {
            self.0.set_setting(UNPROVED, &all)?;
            self.0.retry_refused()?;
        }
        Ok(())
    }

    /// Hears a shard's present `epochs`. A second restore may have taken the one in which its loss was noticed.
    pub(crate) fn carry_unproved(self, shard: ShardId, epochs: &Epochs, lives: &Lives) -> Result<()> {
        let mut all = self.unproved()?;
        match all.get_mut(&shard).filter(|loss| epochs.has_lost(loss.stub.saved, lives)) {
            Some(loss) => loss.noticed_in = epochs.current(),
            None => return Ok(()),
        }
        self.0.set_setting(UNPROVED, &all)
    }

    /// The shards whose groups are held, each with a stub that shows its loss.
    pub(crate) fn unproved_stubs(self) -> Result<BTreeMap<ShardId, Stub>> {
        Ok(self.unproved()?.into_iter().map(|(shard, loss)| (shard, loss.stub)).collect())
    }

    /// What such a loss makes of a group's posts, if there is one.
    pub(super) fn unproved_route(self, kept: &Kept) -> Result<Option<Route>> {
        Ok(match self.unproved()?.into_iter().find(|(_, loss)| loss.groups.contains(&kept.key())) {
            Some((shard, _)) if self.is_asking(shard)? => Some(Route::Wait),
            Some(_) => Some(Route::Held(REASON.to_owned())),
            None => self.is_suspected(kept)?.then(|| Route::Held(REASON.to_owned())),
        })
    }

    /// The groups that are held although their shard has answered.
    pub(super) fn held_unproved(self) -> Result<BTreeSet<PublicKey>> {
        let mut held = BTreeSet::new();
        for (shard, loss) in self.unproved()? {
            if !self.is_asking(shard)? {
                held.extend(loss.groups);
            }
        }
        Ok(held)
    }

    /// Lets a group's posts go regardless.
    pub(super) fn go_on_unproved(self, key: &PublicKey) -> Result<()> {
        let mut all = self.unproved()?;
        if !all.values_mut().any(|loss| loss.groups.remove(key)) {
            return Ok(());
        }
        self.0.set_setting(UNPROVED, &all)
    }

    fn is_asking(self, shard: ShardId) -> Result<bool> {
        Ok(self.0.db.stubs().doubted()?.contains(&shard))
    }

    fn unproved(self) -> Result<BTreeMap<ShardId, Unproved>> {
        Ok(self.0.setting(UNPROVED)?.unwrap_or_default())
    }
}
