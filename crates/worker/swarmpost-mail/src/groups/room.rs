//! How many groups a device reads unasked, and what becomes of the rest.

use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_group::MembershipId;
use swarmpost_group::tracker::Standing;

use super::{GROUPS_MAX, GroupEventKind, Groups, Kept};
use crate::Result;
use crate::social::Membership;

/// Anyone can send an invitation, and each group that is read costs a stream and whatever is posted there.
const STRANGERS_GROUPS_MAX: usize = 50;
/// Those past this go unanswered, and so come again.
const INVITATIONS_WAITING_MAX: usize = 1000;

/// How many groups a device has of each kind.
#[derive(Default)]
struct Census {
    active: usize,
    of_strangers: usize,
    waiting: usize,
}

impl Groups<'_> {
    /// How a device takes up a group that it has no tracker for, if it does.
    pub(super) fn first_standing(
        self,
        key: &PublicKey,
        inviter: Address,
        membership: MembershipId,
    ) -> Result<Option<Standing>> {
        Ok(match self.0.group(key)?.map(|group| group.membership) {
            Some(Membership::Active) => Some(Standing::Member),
            // They left a released group while its admin was moving it.
            Some(Membership::Left) if membership.joined == 1 => Some(Standing::Leaving),
            _ => match self.census()? {
                census if self.has_room(&census, self.0.is_contact(&inviter)?)? => Some(Standing::Member),
                census => (census.waiting < INVITATIONS_WAITING_MAX).then_some(Standing::Invited),
            },
        })
    }

    /// A group whose record has not been opened takes room, and may prove to be a past one. So those that found no room
    /// get it as it comes free, and only when no more will is the worker asked to join them.
    pub(super) fn give_out_room(self, all: &mut [Kept]) -> Result<()> {
        let mut may_come_free = all.iter().any(|kept| kept.tracker.is_unsure() && kept.tracker.is_in());
        let mut census = None;
        for kept in all.iter_mut().filter(|kept| kept.tracker.standing() == Standing::Invited) {
            let key = kept.key();
            if self.has_events(&key)? {
                continue;
            }
            let now = census.take().map_or_else(|| self.census(), Ok)?;
            // A group with a membership is on the worker's list, so another of their devices has read it.
            let is_trusted =
                !kept.tracker.entry.memberships.is_empty() || self.0.is_contact(&kept.inviter)?;
            if self.has_room(&now, is_trusted)? {
                kept.tracker.join();
                self.put(kept)?;
                may_come_free = true;
                continue;
            }
            if !may_come_free {
                self.log(&key, GroupEventKind::Invited, None)?;
            }
            census = Some(now);
        }
        Ok(())
    }

    fn has_room(self, census: &Census, is_trusted: bool) -> Result<bool> {
        Ok(census.active < GROUPS_MAX
            && (is_trusted || census.of_strangers < STRANGERS_GROUPS_MAX && !self.is_budget_spent()?))
    }

    fn census(self) -> Result<Census> {
        let mut census = Census::default();
        for (key, about) in self.0.group_conversations()? {
            match about.group.map(|group| group.membership) {
                Some(Membership::Active) => {
                    census.active += 1;
                    census.of_strangers += usize::from(self.0.is_request(&key, &about)?);
                }
                Some(Membership::Invited) => census.waiting += 1,
                _ => {}
            }
        }
        Ok(census)
    }
}
