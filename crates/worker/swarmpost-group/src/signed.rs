//! Proof of who made a step. After a loss a former admin may hold the admin key, so admins sign as themselves too.

use std::collections::BTreeSet;

use swarmpost_base::{Signature, codec};
use swarmpost_envelope::DeviceKeys;
use swarmpost_wire::held::{Held, MARK_SLOT};
use swarmpost_wire::record::{RecordId, SUMS};

use crate::draft::Draft;
use crate::merge::lineage;
use crate::{Group, Secret, Step};

const PURPOSE: &str = "swarmpost 4 group step";
/// The signatures of so many steps are kept, in the slots after the mark.
const KEPT: u32 = 64;

/// The slot in which the author of a disputed record says which records are theirs.
const CLAIM_SLOT: u32 = MARK_SLOT + 1 + KEPT;
const CLAIM: &str = "swarmpost 5 group claim";

impl Group {
    /// Has `author` own up to this record and those of theirs just before it, in a way that an admin whom they put out can
    /// check. Without the charter's `nonce`, a swarm cannot.
    pub(crate) fn claim(&self, draft: &mut Draft, nonce: [u8; 16], author: &DeviceKeys) {
        let others =
            self.steps().into_iter().rfind(|step| step.by != author.address()).map_or(0, |step| step.number);
        let after = lineage(&self.held).find(|id| id.number >= others).unwrap_or(self.held.id());
        let signature =
            author.signing_key().sign(CLAIM, &codec::encode(&(self.mailbox, nonce, after, draft.number)));
        draft.put(SUMS, CLAIM_SLOT, codec::encode(&(after, signature)));
    }

    /// Whether one admin, whom this record's line had put out of office, made all of `other` since the two parted.
    pub(crate) fn is_usurped_by(&self, other: &Held, nonce: [u8; 16]) -> bool {
        let claim =
            other.slots().get(SUMS, CLAIM_SLOT).map(|data| codec::decode::<(RecordId, Signature)>(data));
        let Some(Ok((after, signature))) = claim else { return false };
        let signed = codec::encode(&(self.mailbox, nonce, after, other.id().number));
        let parted =
            lineage(&self.held).filter(|id| other.descends_from(*id)).last().unwrap_or(self.held.id());
        let lost =
            self.steps().into_iter().filter(|step| step.number > parted.number).flat_map(|step| step.events);
        let mut former = lost.filter(|event| !event.kind.gives()).flat_map(|event| event.people);
        after.number <= parted.number
            && parted != other.id()
            && former.any(|one| !self.has_admin(&one) && one.0.verify(CLAIM, &signed, &signature).is_ok())
    }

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
