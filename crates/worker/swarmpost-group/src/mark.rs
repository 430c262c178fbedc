//! What a record says of the last loss in its swarm.

use swarmpost_base::codec;
use swarmpost_wire::held::{MARK_SLOT, Mark};
use swarmpost_wire::record::SUMS;

use crate::Group;
use crate::draft::Draft;

impl Group {
    /// The mark on its record.
    pub fn mark(&self) -> Option<Mark> {
        self.held.mark()
    }
}

impl Draft<'_> {
    pub(crate) fn put_mark(&mut self, mark: Option<Mark>) {
        let data = mark.as_ref().map(codec::encode).unwrap_or_default();
        if self.slots.get(SUMS, MARK_SLOT).map_or(&[][..], |old| old) != data {
            self.put(SUMS, MARK_SLOT, data);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swarmpost_base::Random;
    use swarmpost_envelope::DeviceKeys;
    use swarmpost_wire::held::MARK_EXTRA;
    use swarmpost_wire::mail::Era;
    use swarmpost_wire::record::SignedRecord;

    use super::*;
    use crate::change::Plan;
    use crate::charter::admin_key;

    const VOUCHED: Option<Mark> = Some(Mark::Vouched(Era { maps: 7, loss: None }));

    fn marked(group: &Group, me: &DeviceKeys, mark: Option<Mark>) -> Group {
        let plan = Plan { mark, ..Plan::after(group, me, 0) };
        let changed = group.change_by(&plan, &[], &mut Random::seed_from_u64(1));
        Group::open(group.mailbox, changed.unwrap().next.unwrap().0, me, 0).unwrap()
    }

    #[test]
    fn a_mark_outlasts_a_record_by_a_release_that_knows_of_none() {
        let me = DeviceKeys::from_seed([1; 32]);
        let group = marked(&Group::founding(&me, [0; 16], "team", false), &me, VOUCHED);
        // Release 0.3.0 starts from the slots of the record before, and from nothing else of it.
        let mut draft = Draft::after(&group.held);
        draft.put_history(&[], 0);
        let key = admin_key(group.admin_secret.as_ref().unwrap());
        let held = draft.sign(&group.mailbox, &key, key.public(), key.public(), Vec::new());
        assert!(held.is_authentic(&group.mailbox));
        assert_eq!(Group { held, ..group.clone() }.mark(), VOUCHED);
        assert_eq!(marked(&group, &me, None).mark(), None);
    }

    #[test]
    fn a_mark_among_the_extras_is_read() {
        let me = DeviceKeys::from_seed([1; 32]);
        let group = marked(&Group::founding(&me, [0; 16], "team", false), &me, None);
        let mut record = group.held.record().unwrap().record.clone();
        record.extras.push((MARK_EXTRA, codec::encode(&VOUCHED.unwrap()).into()));
        let key = admin_key(group.admin_secret.as_ref().unwrap());
        let held = group.held.clone().followed_by(SignedRecord::new(&group.mailbox, record, &key), []);
        assert_eq!(Group { held, ..group }.mark(), VOUCHED);
    }
}
