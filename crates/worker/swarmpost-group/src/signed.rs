//! Proof of who made a step. After a loss a former admin may hold the admin key, so admins sign as themselves too.

use std::collections::BTreeSet;

use swarmpost_base::{Signature, codec};
use swarmpost_envelope::DeviceKeys;
use swarmpost_wire::held::MARK_SLOT;
use swarmpost_wire::record::SUMS;

use crate::draft::Draft;
use crate::{Group, Secret, Step};

const PURPOSE: &str = "swarmpost 4 group step";
/// The signatures of so many steps are kept, in the slots after the mark.
const KEPT: u32 = 64;

/// The slots from here on hold a disputed record's claim.
pub(crate) const CLAIM_SLOT: u32 = MARK_SLOT + 1 + KEPT;

impl Group {
    /// `key` is the one in force after `step`.
    pub(crate) fn sign_step(&self, draft: &mut Draft, step: &Step, key: &Secret, author: &DeviceKeys) {
        let signature = author.signing_key().sign(PURPOSE, &codec::encode(&(self.mailbox, step)));
        draft.put(SUMS, slot(step), key.seal(&(PURPOSE, step.number), &signature));
    }

    /// The numbers of the steps that their authors have signed.
    pub(crate) fn signed_steps(&self) -> BTreeSet<u32> {
        let (mut steps, mut key) = (BTreeSet::new(), self.key.1.clone());
        for step in self.steps().into_iter().rev() {
            let sealed = self.held.slots().get(SUMS, slot(&step));
            let signature = sealed.and_then(|sealed| key.open::<Signature>(&(PURPOSE, step.number), sealed));
            key = step.old_key.as_ref().map_or(key, |(_, old)| old.clone());
            let signed = codec::encode(&(self.mailbox, &step));
            if signature.is_some_and(|signature| step.by.0.verify(PURPOSE, &signed, &signature).is_ok()) {
                steps.insert(step.number);
            }
        }
        steps
    }
}

fn slot(step: &Step) -> u32 {
    MARK_SLOT + 1 + step.number % KEPT
}
