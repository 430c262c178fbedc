//! How the real admin takes a group back from a former one, and how members read what was posted meanwhile.

use rand::CryptoRng;
use swarmpost_base::SigningKey;
use swarmpost_envelope::DeviceKeys;
use swarmpost_wire::held::Held;
use swarmpost_wire::overruled::Overruled;
use swarmpost_wire::record::SHELVES;

use crate::change::Plan;
use crate::claim::Ruling;
use crate::draft::ANCESTORS_MIN;
use crate::merge::lineage;
use crate::tree::open_leaf;
use crate::{Draft, Group, Merge};

impl Group {
    /// The record that follows this one and carries `disputed`, with the key that reads under it. `real` is this
    /// one, or the last before it that has a receipt.
    pub(crate) fn overruling(
        &self,
        me: &DeviceKeys,
        real: &Held,
        disputed: &Held,
        ruling: &Ruling,
        random: &mut impl CryptoRng,
    ) -> Option<(Held, SigningKey)> {
        // Posts are stored under their record's number, which must not go back. Empty steps make up the difference.
        let mut last = self.clone();
        while last.held.id().number < disputed.id().number {
            let (next, _) = last.rekeyed(&Plan::after(&last, me, 0), &Merge::default(), random)?;
            last = Self::open(self.mailbox, next, me, self.membership.leaf).ok()?;
        }
        let overruled = Some(Overruled { real: real.clone(), disputed: disputed.clone() });
        last.rekeyed(&Plan { overruled, ..Plan::after(&last, me, 0) }, &ruling.merge_into(&last)?, random)
    }

    /// The disputed records that this one carries and that `me` was a member of, each with the record that overruled it.
    pub(crate) fn open_overruled(&self, me: &DeviceKeys) -> Vec<(u32, Self)> {
        let open = |(number, Overruled { disputed, .. })| {
            // Somebody whom both lines added may have another leaf there.
            let parted = lineage(&self.held).filter(|id| disputed.descends_from(*id)).last();
            let added = parted.map_or(u32::MAX, |id| id.number + 1)..number;
            let others = (0..=u16::MAX).take_while(|_| added.contains(&self.membership.joined));
            let mut leaves = [self.membership.leaf].into_iter().chain(others);
            let leaf = leaves.find(|&leaf| open_leaf(disputed.slots(), &self.mailbox, me, leaf).is_some())?;
            Some((number, Self::open(self.mailbox, disputed, me, leaf).ok()?))
        };
        Overruled::all_in(&self.held).into_iter().filter_map(open).collect()
    }
}

impl Draft<'_> {
    /// Carries the disputed record of `plan`, and lets go of those whose overruling is no longer listed.
    pub(crate) fn carry(&mut self, plan: &Plan) -> Option<()> {
        let oldest = plan.oldest.min(self.number.saturating_sub(ANCESTORS_MIN));
        let carried = (0..SHELVES).flat_map(|shelf| self.slots.carried(shelf));
        for slot in Vec::from_iter(carried.filter(|slot| slot.written <= oldest && !slot.data.is_empty())) {
            self.put(slot.shelf, slot.index, Vec::new());
        }
        if let Some(overruled) = &plan.overruled {
            for (shelf, index, data) in overruled.slots_beside(&self.slots)? {
                self.put(shelf, index, data);
            }
        }
        Some(())
    }
}
