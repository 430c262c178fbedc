//! The key tree. Each member has a leaf, and can find the keys from there to the root, and no others.
//!
//! A node's key is derived from that of the child under which a leaf was last written, and its slot holds it sealed
//! for the other child. So writing a leaf renews every key above it, for one sealed key on each level.

use std::collections::BTreeSet;

use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, codec};
use swarmpost_envelope::{Address, DeviceKeys};
use swarmpost_wire::held::Slots;
use swarmpost_wire::mail::Era;
use swarmpost_wire::record::{self, Shelves};

use crate::draft::Draft;
use crate::moves::Moved;
use crate::{MembershipId, Secret};

/// The shelf of the nodes that stand above more than one block.
pub(crate) const TOP: u8 = record::BRIDGE.0;
/// Those nodes take slots 1 to 63. Every member has the shelf, so it also holds the bridge over a fork, and the roll.
pub(crate) const BRIDGE: u32 = record::BRIDGE.1;
pub(crate) const ROLL_FIRST: u32 = BLOCKS;
const FIRST_BLOCK: u8 = 4;
/// A block is a shelf: 1,024 leaves, and the nodes above them that stand above no others.
const BLOCK_LEVELS: u32 = 10;
const BLOCK_LEAVES: u32 = 1 << BLOCK_LEVELS;
const BLOCKS: u32 = 64;
/// After a block's leaves, a slot for each says which posts came before its holder. The swarm sees that anyway.
const STARTS: u32 = 2 * BLOCK_LEAVES;
/// The fewest members who ask for the same shelves, unless the whole group is smaller.
const CROWD_MIN: usize = 1024;

/// The number of the first post that may have been stored since a member joined.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Start {
    pub first: u64,
    /// A loss can number posts anew. A full group has room for only this much of the era.
    era: [u8; 2],
}

impl Start {
    pub fn new(first: u64, era: Era) -> Self {
        let hash = *blake3::hash(&codec::encode(&era)).as_bytes().first_chunk().expect("a hash has 32 bytes");
        Self { first, era: if era == Era::default() { [0; 2] } else { hash } }
    }
}

/// Whom a leaf is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Holder {
    pub address: Address,
    pub joined: u32,
    pub moved: Option<Moved>,
}

impl Holder {
    /// One who has never moved takes no more room for it, and earlier releases can read them.
    fn seal(&self, secret: &Secret, place: &impl Serialize) -> Vec<u8> {
        match self.moved {
            None => secret.seal(place, &(self.address, self.joined)),
            Some(moved) => secret.seal(place, &(self.address, self.joined, moved)),
        }
    }

    fn open(secret: &Secret, place: &impl Serialize, sealed: &[u8]) -> Option<Self> {
        let unmoved = secret.open(place, sealed).map(|(address, joined)| (address, joined, None));
        let moved =
            || secret.open(place, sealed).map(|(address, joined, moved)| (address, joined, Some(moved)));
        unmoved.or_else(moved).map(|(address, joined, moved)| Self { address, joined, moved })
    }
}

#[derive(Serialize, Deserialize)]
struct Leaf {
    salt: [u8; 16],
    /// The [`Holder`], sealed for the admins; and their secret with the same number, sealed for them. An admin's
    /// secret there is the admin secret.
    taken: Option<(Vec<u8>, Vec<u8>)>,
}

#[derive(Serialize, Deserialize)]
struct Node {
    from_right: bool,
    for_other_child: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Place {
    level: u32,
    position: u32,
}

impl Place {
    fn leaf(position: u32) -> Self {
        Self { level: 0, position }
    }

    fn parent(self) -> Self {
        Self { level: self.level + 1, position: self.position / 2 }
    }

    fn is_right(self) -> bool {
        self.position % 2 == 1
    }

    fn child(self, right: bool) -> Self {
        Self { level: self.level - 1, position: self.position * 2 + u32::from(right) }
    }

    /// Its shelf and index. Within a shelf, nodes are numbered as in a heap.
    fn slot(self) -> (u8, u32) {
        match BLOCK_LEVELS.checked_sub(self.level) {
            Some(above) => {
                (FIRST_BLOCK + (self.position >> above) as u8, (1 << above) + self.position % (1 << above))
            }
            None => (TOP, (BLOCKS >> (self.level - BLOCK_LEVELS)) + self.position),
        }
    }

    fn read<T: serde::de::DeserializeOwned>(self, slots: &Slots) -> Option<T> {
        let (shelf, index) = self.slot();
        codec::decode(slots.get(shelf, index)?).ok()
    }

    fn write(self, draft: &mut Draft, value: &impl Serialize) {
        let (shelf, index) = self.slot();
        draft.put(shelf, index, codec::encode(value));
    }
}

/// How many leaves there are, and who asks for which. It is in the clear.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    leaves: u32,
    /// A bit for each block that starts a run of blocks, whose members all ask for the whole run.
    runs: u64,
}

impl Shape {
    pub fn of(holders: &[Option<Holder>]) -> Self {
        let (mut runs, mut in_run, mut left) = (1, 0, holders.iter().flatten().count());
        for (block, leaves) in holders.chunks(BLOCK_LEAVES as usize).enumerate() {
            if in_run >= CROWD_MIN && left >= CROWD_MIN {
                (runs, in_run) = (runs | 1 << block, 0);
            }
            let members = leaves.iter().flatten().count();
            (in_run, left) = (in_run + members, left - members);
        }
        Self { leaves: holders.len() as u32, runs }
    }

    pub fn is_valid(self) -> bool {
        (1..=BLOCKS * BLOCK_LEAVES).contains(&self.leaves)
    }

    /// The shelves that the holder of `leaf` asks for, as do all others in their run.
    pub fn shelves_for(self, leaf: u16) -> Shelves {
        let run_of = |block: u32| (self.runs << (BLOCKS - 1 - block)).count_ones();
        let own = run_of(u32::from(leaf) / BLOCK_LEAVES);
        let blocks =
            (0..self.leaves.div_ceil(BLOCK_LEAVES).min(BLOCKS)).filter(|&block| run_of(block) == own);
        blocks.fold(Shelves::OWN.with(TOP), |shelves, block| shelves.with(FIRST_BLOCK + block as u8))
    }

    /// The shelves that its leaves and nodes stand on.
    pub fn shelves(self) -> Shelves {
        Self { runs: 1, ..self }.shelves_for(0)
    }

    fn root(self) -> Place {
        Place { level: self.leaves.next_power_of_two().ilog2(), position: 0 }
    }
}

/// The shelves that hold the way from `leaf` to the root.
pub(crate) fn shelves_above(leaf: u16) -> Shelves {
    Shelves::OWN.with(TOP).with(Place::leaf(leaf.into()).slot().0)
}

/// What a leaf holds for `me`: their membership, and either the leaf's key or the admin secret.
pub(crate) fn open_leaf(
    slots: &Slots,
    mailbox: &MailboxId,
    me: &DeviceKeys,
    leaf: u16,
) -> Option<(MembershipId, Secret)> {
    let (_, sealed) = Place::leaf(leaf.into()).read::<Leaf>(slots)?.taken?;
    let (joined, secret) = codec::decode(&me.open_with_any(&leaf_info(mailbox, leaf), &sealed)?).ok()?;
    Some((MembershipId { joined, leaf }, secret))
}

/// Where the holder of `leaf` began, or an earlier holder if release 0.4.0 added them.
pub(crate) fn start_of(slots: &Slots, leaf: u16) -> Option<Start> {
    let (shelf, index) = start_slot(leaf);
    codec::decode(slots.get(shelf, index)?).ok()
}

pub(crate) fn write_start(draft: &mut Draft, leaf: u16, start: Start) {
    let (shelf, index) = start_slot(leaf);
    draft.put(shelf, index, codec::encode(&start));
}

fn start_slot(leaf: u16) -> (u8, u32) {
    (Place::leaf(leaf.into()).slot().0, STARTS + u32::from(leaf) % BLOCK_LEAVES)
}

/// The root's key, from a leaf's.
pub(crate) fn climb(slots: &Slots, shape: Shape, leaf: u16, mut key: Secret) -> Option<Secret> {
    let mut place = Place::leaf(leaf.into());
    while place.level < shape.root().level {
        let node: Node = place.parent().read(slots)?;
        key = match node.from_right == place.is_right() {
            true => step(&key),
            false => key.open(&place, &node.for_other_child)?,
        };
        place = place.parent();
    }
    Some(key)
}

/// The whole tree, as an admin sees it.
pub(crate) struct Tree<'a> {
    pub mailbox: &'a MailboxId,
    pub admin_secret: &'a Secret,
    pub shape: Shape,
}

impl Tree<'_> {
    /// Each leaf's holder.
    pub fn holders(&self, slots: &Slots) -> Option<Vec<Option<Holder>>> {
        let holder = |position| match Place::leaf(position).read(slots)? {
            Leaf { salt, taken: Some((sealed, _)) } => {
                Holder::open(self.admin_secret, &(position, salt), &sealed).map(Some)
            }
            Leaf { taken: None, .. } => Some(None),
        };
        (0..self.shape.leaves).map(holder).collect()
    }

    pub fn key_of_leaf(&self, slots: &Slots, leaf: u16) -> Option<Secret> {
        self.key(slots, Place::leaf(leaf.into()))
    }

    pub fn root_key(&self, slots: &Slots) -> Option<Secret> {
        self.key(slots, self.shape.root())
    }

    /// Gives leaves new keys and holders, each with whether they are an admin, and renews every key above them.
    pub fn write(
        &self,
        draft: &mut Draft,
        leaves: impl Iterator<Item = (u16, Option<(Holder, bool)>)>,
        random: &mut impl CryptoRng,
    ) -> Option<()> {
        let mut renewed = BTreeSet::new();
        for (leaf, holder) in leaves {
            let (position, salt) = (u32::from(leaf), random.random());
            let taken = match holder {
                Some((holder, is_admin)) => {
                    let secret =
                        if is_admin { self.admin_secret.clone() } else { self.leaf_key(position, salt) };
                    let plain = codec::encode(&(holder.joined, secret));
                    let key = holder.moved.map_or(holder.address, |moved| Address(moved.key));
                    let sealed = key.sealing_key()?.seal(&leaf_info(self.mailbox, leaf), &plain).ok()?;
                    Some((holder.seal(self.admin_secret, &(position, salt)), sealed))
                }
                None => None,
            };
            Place::leaf(position).write(draft, &Leaf { salt, taken });
            renewed.insert(Place::leaf(position));
        }
        for _ in 0..self.shape.root().level {
            let parents: BTreeSet<_> = renewed.iter().map(|place| place.parent()).collect();
            for parent in &parents {
                let from_right = renewed.contains(&parent.child(true));
                let other = parent.child(!from_right);
                let for_other_child = match other.position << other.level < self.shape.leaves {
                    true => {
                        let key = step(&self.key(&draft.slots, parent.child(from_right))?);
                        self.key(&draft.slots, other)?.seal(&other, &key)
                    }
                    false => Vec::new(),
                };
                parent.write(draft, &Node { from_right, for_other_child });
            }
            renewed = parents;
        }
        Some(())
    }

    fn key(&self, slots: &Slots, place: Place) -> Option<Secret> {
        match place.level {
            0 => Some(self.leaf_key(place.position, place.read::<Leaf>(slots)?.salt)),
            _ => Some(step(&self.key(slots, place.child(place.read::<Node>(slots)?.from_right))?)),
        }
    }

    fn leaf_key(&self, position: u32, salt: [u8; 16]) -> Secret {
        self.admin_secret.derive("swarmpost 2 group leaf", &(position, salt))
    }
}

fn step(child: &Secret) -> Secret {
    child.derive("swarmpost 2 group node", &())
}

fn leaf_info(mailbox: &MailboxId, leaf: u16) -> Vec<u8> {
    codec::encode(&("swarmpost 2 group leaf", mailbox, leaf))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swarmpost_base::Random;
    use swarmpost_envelope::Identity;
    use swarmpost_wire::record::RECORD_BYTES_MAX;

    use super::*;
    use crate::change::Plan;
    use crate::{Group, Intent, MEMBERS_MAX, Wish};

    #[test]
    fn a_full_group_has_room_for_where_each_member_began() {
        let person = |number: usize| Identity::from_seed(blake3::hash(&number.to_le_bytes()).into());
        let (me, wish) =
            (person(0), Wish::Add((1..MEMBERS_MAX).map(|number| person(number).address()).collect()));
        let group = Group::founding(&me, [0; 16], "all", false);
        let plan = Plan { start: Some(Start::new(1_000_000, Era::default())), ..Plan::after(&group, &me, 0) };
        let changed =
            group.change_by(&plan, &[Intent { id: [0; 8], made_at: 0, wish }], &mut Random::seed_from_u64(1));
        let bytes = changed.unwrap().next.unwrap().0.bytes();
        assert!(bytes + 256 * 1024 < RECORD_BYTES_MAX, "{bytes}");
    }
}
