//! How many groups a device reads unasked, and what becomes of the rest.

use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_group::tracker::Standing;
use swarmpost_group::{Charter, MembershipId};

use super::{GROUPS_MAX, GroupEventKind, Groups, Kept};
use crate::Result;
use crate::people::contacts::Group;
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
            if self.is_own_team(kept) {
                kept.tracker.join();
                self.put(kept)?;
                continue;
            } else if self.has_events(&key)? {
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

    /// Those take no room, even on a restored device that has yet to learn that it is a registrar.
    pub(super) fn is_own_team(self, kept: &Kept) -> bool {
        kept.tracker.entry.charter.registrar() == Some(self.0.identity().address())
    }

    fn has_room(self, census: &Census, is_trusted: bool) -> Result<bool> {
        Ok(census.active < GROUPS_MAX
            && (is_trusted || census.of_strangers < STRANGERS_GROUPS_MAX && !self.is_budget_spent()?))
    }

    fn census(self) -> Result<Census> {
        let (mut census, me) = (Census::default(), self.0.identity().address());
        for (key, about) in self.0.group_conversations()? {
            let is_own_team = |group: &Group| group.admin == me && group.nonce.starts_with(&Charter::STAFF);
            match about.group.filter(|group| !is_own_team(group)).map(|group| group.membership) {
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

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swarmpost_base::{Random, WallTime};
    use swarmpost_envelope::Identity;
    use swarmpost_group::Entry;
    use swarmpost_map::testing::TestNetwork;

    use super::*;
    use crate::Store;
    use crate::groups::staff::team_nonce;

    #[test]
    fn a_restored_registrars_teams_take_no_room() {
        let (me, invite) = (Identity::from_seed([1; 32]), TestNetwork::new(4, 1, 5, 1).invite);
        let store = Store::in_memory(me, &invite, &mut Random::seed_from_u64(1)).unwrap();
        let found = store.write(WallTime(1), |tx| {
            for team in 0..GROUPS_MAX + 10 {
                let name = format!("team {team}");
                let (charter, memberships) =
                    (Charter::new(tx.identity(), team_nonce(&name)), [MembershipId::FIRST].into());
                tx.groups().take_entry(&Entry { charter, name, memberships, left: [].into() })?;
            }
            let joined =
                tx.groups().all()?.iter().filter(|it| it.tracker.standing() == Standing::Member).count();
            Ok::<_, crate::Error>((joined, tx.groups().has_room(&tx.groups().census()?, true)?))
        });
        assert_eq!(found.unwrap().0, (GROUPS_MAX + 10, true));
    }
}
