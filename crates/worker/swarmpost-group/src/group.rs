//! A record, as one member reads it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, SigningKey, codec};
use swarmpost_envelope::{Address, DeviceKeys};
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{Shelves, SignedRecord};

use crate::charter::admin_key;
use crate::moves::Followed;
use crate::notes::Noted;
use crate::terms::{TermsSlot, post_key_place};
use crate::tree::{self, Holder, Shape, Tree};
use crate::{MembershipId, Secret, Step, Terms, history};

/// The first differs only in its [`TermsSlot`].
const VERSION: u8 = 2;

/// What all members know. Two who hold the same record find the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// The name that an admin gave it. Like any text from others, it is not safe to print as it is.
    pub name: String,
    /// Whether only admins and [posters](Terms::posters) may post.
    pub announce: bool,
    /// Whether it has ended. Its posts can still be read.
    pub closed: bool,
    /// Whether an admin has stepped down, and still knows the admin secret. The next change replaces it.
    pub needs_renewal: bool,
    /// Never empty, unless it is closed.
    pub admins: Vec<Admin>,
    /// How many members it has, admins included.
    pub count: u32,
    /// All of them, unless there are more than [`crate::LISTED_MAX`].
    pub listed: Vec<Address>,
    pub(crate) named_in: u32,
}

/// One admin, or one poster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admin {
    /// Who.
    pub address: Address,
    pub(crate) since: u32,
}

/// Why a record gives a device no keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Shut {
    /// Shelves that it needs are not there.
    #[error("part of the group's record is missing")]
    Incomplete,
    /// The leaf is empty, or another's.
    #[error("not a member")]
    NotMember,
    /// No admin made it, or a later release did.
    #[error("the group's record cannot be read by this release")]
    Unreadable,
}

/// A group at one record, with the keys of one member.
#[derive(Clone, Debug)]
pub struct Group {
    /// Where it lives.
    pub mailbox: MailboxId,
    /// The record, with the shelves that this member has.
    pub held: Held,
    /// This member's place.
    pub membership: MembershipId,
    /// What all members know.
    pub state: State,
    /// Likewise.
    pub terms: Terms,
    pub(crate) followed: Option<Followed>,
    /// The seed of the posting key, for a poster of announcements.
    pub(crate) post_seed: Option<Secret>,
    pub(crate) shape: Shape,
    /// The key of posts, with the number of the record that made it.
    pub(crate) key: (u32, Secret),
    /// That key before any leave note. The keys that fetch and send come from it.
    pub(crate) signed_key: Secret,
    pub(crate) notes: Vec<Noted>,
    /// See [`Group::doubting_leaves`].
    pub(crate) doubted: BTreeSet<Address>,
    pub(crate) admin_secret: Option<Secret>,
    /// The disputed records under which posts may have been saved, each with the record that overruled it.
    pub(crate) overruled: Vec<(u32, Self)>,
}

impl Group {
    /// Reads `held` as `me`, who was given `leaf`.
    pub fn open(mailbox: MailboxId, held: Held, me: &DeviceKeys, leaf: u16) -> Result<Self, Shut> {
        let record = held.record().filter(|_| !held.lacking().meets(Shelves::OWN)).ok_or(Shut::Incomplete)?;
        let (version, shape, sealed) =
            split_body(record).filter(|_| held.is_authentic(&mailbox)).ok_or(Shut::Unreadable)?;
        if held.lacking().meets(tree::shelves_above(leaf)) {
            return Err(Shut::Incomplete);
        }
        let (membership, secret) =
            tree::open_leaf(held.slots(), &mailbox, me, leaf).ok_or(Shut::NotMember)?;
        let admin_secret =
            Some(secret.clone()).filter(|secret| admin_key(secret).public() == held.admin(&mailbox));
        let leaf_key = match &admin_secret {
            Some(admin_secret) => {
                Tree { mailbox: &mailbox, admin_secret, shape }.key_of_leaf(held.slots(), leaf)
            }
            None => Some(secret),
        };
        let root = leaf_key.clone().and_then(|key| tree::climb(held.slots(), shape, leaf, key));
        let notes = held.leave_notes();
        let number = notes.first().map_or(held.id(), |(parent, _)| *parent).number;
        let body = root.and_then(|root| root.open::<((u32, Secret), State)>(&("body", number), sealed));
        let (key, state) = body.ok_or(Shut::Unreadable)?;
        let signed_key = key.1.clone();
        let TermsSlot { followed, terms, post_keys } =
            TermsSlot::open(held.slots(), version, &signed_key, number);
        let own = terms.posters.iter().zip(&post_keys).find(|(poster, _)| poster.address == me.address());
        let post_seed = own.and_then(|(_, sealed)| leaf_key?.open(&post_key_place(number), sealed));
        let mut group = Self {
            mailbox,
            held,
            membership,
            state,
            terms,
            followed,
            post_seed,
            shape,
            key,
            signed_key,
            notes: Vec::new(),
            doubted: BTreeSet::new(),
            admin_secret,
            overruled: Vec::new(),
        };
        group.overruled = group.open_overruled(me);
        notes.iter().try_for_each(|(parent, note)| group.take_note(me, *parent, note))?;
        Ok(group)
    }

    /// Whether this member may change it.
    pub fn is_admin(&self) -> bool {
        self.admin_secret.is_some() && !self.state.closed
    }

    /// The shelves that this member asks for.
    pub fn shelves(&self) -> Shelves {
        if self.admin_secret.is_some() {
            self.shape.shelves()
        } else {
            self.shape.shelves_for(self.membership.leaf)
        }
    }

    /// The key that fetches from the mailbox.
    pub fn read_key(&self) -> SigningKey {
        read_key(&self.signed_key)
    }

    /// The key that signs sends, if this member may post.
    pub fn post_key(&self) -> Option<SigningKey> {
        let admin_secret = self.admin_secret.as_ref().filter(|_| self.state.announce);
        let may = !self.state.closed && (admin_secret.is_some() || !self.state.announce);
        let given = || {
            self.post_seed.as_ref().filter(|_| !self.state.closed).map(|seed| SigningKey::from_seed(seed.0))
        };
        may.then(|| post_key(&self.signed_key, admin_secret)).or_else(given)
    }

    /// The keys of every post that has not expired, oldest first, each with the number of the record that made it.
    pub fn seal_keys(&self) -> Vec<(u32, [u8; 32])> {
        let old = self.steps().into_iter().filter_map(|step| step.old_key);
        let keys = old.chain([self.key.clone()]);
        let own = keys.map(|(number, key)| (number, key.derive("swarmpost 2 group posts", &()).0));
        let disputed = self.overruled.iter().flat_map(|(_, disputed)| disputed.seal_keys());
        BTreeSet::from_iter(own.chain(disputed)).into_iter().collect()
    }

    /// The changes that the record still lists, oldest first.
    pub fn steps(&self) -> Vec<Step> {
        let mut steps = history::steps(&self.held, &self.signed_key);
        steps.extend(self.notes.iter().map(|note| note.step.clone()));
        steps
    }

    /// Every member with their membership, if this is an admin who has the whole tree.
    pub fn roster(&self) -> Option<Vec<(Address, MembershipId)>> {
        let holders = self.holders()?.into_iter().zip(0..=u16::MAX);
        let admitted = |(holder, leaf): (Option<Holder>, u16)| {
            holder.map(|Holder { address, joined, .. }| (address, MembershipId { joined, leaf }))
        };
        Some(holders.filter_map(admitted).collect())
    }

    pub(crate) fn has_admin(&self, person: &Address) -> bool {
        self.state.admins.iter().any(|admin| admin.address == *person)
    }

    pub(crate) fn holders(&self) -> Option<Vec<Option<Holder>>> {
        let stays = |holder: &Holder| self.believed_leavers().all(|leaver| *leaver != holder.address);
        Some(self.holders_in_tree()?.into_iter().map(|holder| holder.filter(stays)).collect())
    }

    /// Those who have left by a leave note are still there.
    pub(crate) fn holders_in_tree(&self) -> Option<Vec<Option<Holder>>> {
        let admin_secret =
            self.admin_secret.as_ref().filter(|_| self.held.lacking() == Shelves::default())?;
        Tree { mailbox: &self.mailbox, admin_secret, shape: self.shape }.holders(self.held.slots())
    }
}

/// The shelves that the holder of `leaf` asks for, by a record that they have yet to open.
pub fn shelves_for(record: &SignedRecord, leaf: u16) -> Option<Shelves> {
    Some(split_body(record)?.1.shelves_for(leaf))
}

pub(crate) fn read_key(key: &Secret) -> SigningKey {
    key.signing_key("swarmpost 2 group read key", &())
}

/// In an announcement group it takes the admin secret too.
pub(crate) fn post_key(key: &Secret, admin_secret: Option<&Secret>) -> SigningKey {
    key.signing_key("swarmpost 2 group post key", &admin_secret)
}

pub(crate) fn seal_body(
    shape: Shape,
    root: &Secret,
    number: u32,
    key: &(u32, Secret),
    state: &State,
) -> Vec<u8> {
    [codec::encode(&(VERSION, shape)), root.seal(&("body", number), &(key, state))].concat()
}

fn split_body(record: &SignedRecord) -> Option<(u8, Shape, &[u8])> {
    match codec::decode_prefix::<(u8, Shape)>(&record.record.body).ok()? {
        ((version @ 1..=VERSION, shape), sealed) if shape.is_valid() => Some((version, shape, sealed)),
        _ => None,
    }
}
