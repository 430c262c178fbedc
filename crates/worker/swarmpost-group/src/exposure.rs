//! Who is out of a group, and still has the key of its posts.
//!
//! A member who signs devices out says so by a **sign-out note** on the record. It travels as a leave note does, so the
//! swarm refuses every post whose author has not seen it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, Signature, codec};
use swarmpost_envelope::{Address, DeviceKeys};
use swarmpost_wire::held::Held;
use swarmpost_wire::record::RecordId;

use crate::tree::open_leaf;
use crate::{Group, LatestKeys};

const PURPOSE: &str = "swarmpost 6 group sign-out";

/// Names one reason for posts to wait, until an admin next changes the key.
pub type Exposure = [u8; 16];

/// Whom the worker's organisation has revoked.
pub trait Revoked {
    /// Whether `person` is one of them.
    fn includes(&self, person: &Address) -> bool;

    /// Whether `person` is not on its staff, so that another organisation could revoke them.
    fn is_guest(&self, person: &Address) -> bool;

    /// Those who may still be in a group that has these `admins`. Listing them is slow.
    fn left_to(&self, admins: &[crate::Admin]) -> Vec<Address>;
}

/// What a member on 0.6.0 posted in place of a note, since the record took none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostedNote {
    /// The record that made the key of posts which is no longer safe.
    pub epoch: u32,
    /// The key that they have moved to, unless they have left.
    pub moved_to: Option<PublicKey>,
}

/// The last of each author.
pub type PostedNotes = BTreeMap<Address, PostedNote>;

#[derive(Serialize)]
enum Reason {
    Left(Address, u32),
    Revoked(Address),
    MovedTo(Address, PublicKey),
    Unheeded(u32),
    NoRoom,
}

/// It is sealed with the key of posts. A signed-out device can sign one too, so an admin takes no key from it, and goes
/// by the member's lock.
#[derive(Serialize, Deserialize)]
struct SignOut {
    member: Address,
    moved_to: PublicKey,
    signature: Signature,
}

impl Group {
    /// The record by which `me` says that devices which they have signed out still open their leaf, unless this one says
    /// so already, or takes no more notes.
    pub(crate) fn with_sign_out(&self, me: &DeviceKeys, keys: &LatestKeys) -> Option<Held> {
        let (member, moved_to) = self.own_unfollowed_move(me, keys)?;
        if self.is_admin() || self.sign_outs().any(|noted| noted == (member, moved_to)) {
            return None;
        }
        let parent = self.held.id();
        let signature = me.signing_key().sign(PURPOSE, &codec::encode(&(self.mailbox, parent, moved_to)));
        self.with_note(self.key.1.seal(&(PURPOSE, parent), &SignOut { member, moved_to, signature }))
    }

    pub(crate) fn open_sign_out(&self, parent: RecordId, note: &[u8]) -> Option<(Address, PublicKey)> {
        let SignOut { member, moved_to, signature } = self.key.1.open(&(PURPOSE, parent), note)?;
        member.0.verify(PURPOSE, &codec::encode(&(self.mailbox, parent, moved_to)), &signature).ok()?;
        self.may_have_member(&member).then_some((member, moved_to))
    }

    /// The members whose sign-out notes the record has, each with the key that they have moved to.
    pub(crate) fn sign_outs(&self) -> impl Iterator<Item = (Address, PublicKey)> {
        self.notes.iter().filter_map(|note| note.sign_out)
    }

    /// The last note since the key changed that an admin on 0.5.0 has taken away unread. It leaves a step that is empty
    /// and unsigned, and no longer says who has signed out.
    pub(crate) fn unheeded_note(&self) -> Option<u32> {
        if self.state.listed.is_empty() || self.state.announce || self.followed.is_some() {
            return None;
        }
        let mut steps = self.steps();
        steps.truncate(steps.len() - self.notes.len());
        let under_key = steps.iter().rev().take_while(|step| step.old_key.is_none());
        let mut empty = under_key.filter(|step| step.events.is_empty() && step.intents.is_empty()).peekable();
        let signed = empty.peek().map(|_| self.signed_steps())?;
        // Still earlier releases signed no step.
        let between = *signed.first()?..*signed.last()?;
        empty.map(|step| step.number).find(|number| between.contains(number) && !signed.contains(number))
    }

    /// All that `me` can tell would get their posts to somebody who is out. An admin finds moves in the tree, and puts the
    /// revoked out.
    pub(crate) fn exposures(
        &self,
        me: &DeviceKeys,
        keys: &LatestKeys,
        revoked: &dyn Revoked,
        posted: &PostedNotes,
    ) -> BTreeSet<Exposure> {
        let mut reasons = Vec::new();
        // No new key will come to a device that is shut out itself.
        let is_signed_out =
            keys.get(&me.address()).is_some_and(|(_, key)| *key != me.latest().signing_key().public());
        if self.post_key().is_some() && !is_signed_out && !revoked.includes(&me.address()) {
            reasons.extend(self.unheeded_note().map(Reason::Unheeded));
            reasons.extend(self.is_full_of_notes().then_some(Reason::NoRoom));
            let mut moves = Vec::from_iter(self.sign_outs());
            if !self.is_admin() {
                moves.extend(self.unfollowed_moves(keys).chain(self.own_unfollowed_move(me, keys)));
                reasons.extend(self.revoked_members(revoked).into_iter().map(Reason::Revoked));
                let current =
                    posted.iter().filter(|(_, note)| note.epoch == self.key.0 && self.predates_notes());
                reasons.extend(current.map(|(&by, note)| {
                    note.moved_to.map_or(Reason::Left(by, 0), |key| Reason::MovedTo(by, key))
                }));
            }
            reasons.extend(moves.into_iter().map(|(member, key)| Reason::MovedTo(member, key)));
        }
        let mut all = self.leavers_exposures();
        all.extend(reasons.iter().filter_map(|reason| self.name_of(reason)));
        all
    }

    /// Those of them that a [key note](Group::with_new_key) ends.
    pub(crate) fn leavers_exposures(&self) -> BTreeSet<Exposure> {
        let leavers = self.leavers_with_key().into_iter();
        leavers.filter_map(|(leaver, number)| self.name_of(&Reason::Left(leaver, number))).collect()
    }

    fn name_of(&self, reason: &Reason) -> Option<Exposure> {
        self.signed_key.derive("swarmpost 6 group exposure", reason).0.first_chunk().copied()
    }

    /// The last move of `me`, if it is in force and a device from before it opens their leaf.
    pub(crate) fn own_unfollowed_move(
        &self,
        me: &DeviceKeys,
        keys: &LatestKeys,
    ) -> Option<(Address, PublicKey)> {
        let (_, key) = keys.get(&me.address()).filter(|(_, key)| *key == me.latest().address().0)?;
        open_leaf(self.held.slots(), &self.mailbox, &me.before_last_move()?, self.membership.leaf)?;
        Some((me.address(), *key))
    }

    fn revoked_members(&self, revoked: &dyn Revoked) -> Vec<Address> {
        if !self.state.listed.is_empty() {
            return self.state.listed.iter().copied().filter(|member| revoked.includes(member)).collect();
        }
        let mut people = revoked.left_to(&self.state.admins);
        if !people.is_empty() {
            let members = self.members();
            people.retain(|person| {
                members.as_ref().is_some_and(|all| all.names(person) && all.has_now(person))
            });
        }
        people
    }
}
