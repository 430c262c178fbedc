//! Whom a name leads to. Every owner that it has had is remembered, so two devices' different choices both show.

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;

/// A name's hash, under a key that all of a worker's devices have.
pub type NameHash = [u8; 32];

/// The owner of a name that is only kept from groups. It is of small order, so it is nobody's address.
pub const NOBODY: PublicKey = PublicKey([0; 32]);

/// In a [`Claim::version`]: this decision takes the name from nobody. Releases up to 0.6.0 had only a time there.
pub(super) const WRITTEN_ONCE: u64 = 1 << 62;

/// How one person or group stands to one name. Of two for the same pair, the greater wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    /// The name.
    pub name: NameHash,
    /// The person or group.
    pub owner: PublicKey,
    /// 0 unless the worker decided it, so that nothing which a device does unasked outweighs them.
    pub version: u64,
    /// Who chose it, and how it is written.
    pub used: Use,
}

/// See [`Claim::used`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Use {
    /// It is not the owner's name now.
    Ended,
    /// It comes from what a group's admins call it.
    Given(String),
    /// The worker chose it for a group.
    Chosen(String),
    /// The worker chose it for a person.
    Contact(String),
}

impl Claim {
    /// The name as it is written, unless the claim has ended.
    pub fn text(&self) -> Option<&str> {
        match &self.used {
            Use::Ended => None,
            Use::Given(text) | Use::Chosen(text) | Use::Contact(text) => Some(text),
        }
    }

    /// Whether it is the worker's own choice.
    pub fn is_chosen(&self) -> bool {
        matches!(self.used, Use::Chosen(_) | Use::Contact(_))
    }
}

/// All claims to one name.
#[derive(Clone, Debug)]
pub struct Claims(pub Vec<Claim>);

impl Claims {
    /// Whom the name leads to. Workers go on typing an old name, so a second owner makes it nobody's for good.
    pub fn holder(&self) -> Option<PublicKey> {
        let claim = self.0.iter().find(|claim| claim.used != Use::Ended)?;
        self.may_choose(&claim.owner).then_some(claim.owner)
    }

    /// Whether the worker may give the name to `owner`.
    pub fn may_choose(&self, owner: &PublicKey) -> bool {
        self.is_only_of(owner) || self.heir() == Some(*owner)
    }

    /// Releases up to 0.6.0 let the worker move a name. It stays with whoever they chose last.
    fn heir(&self) -> Option<PublicKey> {
        if self.is_disputed() || self.0.iter().any(|claim| claim.version >= WRITTEN_ONCE) {
            return None;
        }
        if let Some(claim) = self.0.iter().find(|claim| claim.used != Use::Ended) {
            return claim.is_chosen().then_some(claim.owner);
        }
        let last = self.0.iter().max_by_key(|claim| claim.version)?;
        let is_alone = self.0.iter().all(|claim| claim.version < last.version || claim.owner == last.owner);
        is_alone.then_some(last.owner)
    }

    /// Whether `owner` may be called so without asking the worker.
    pub fn is_open_to(&self, owner: &PublicKey) -> bool {
        self.is_only_of(owner) || self.holder() == Some(*owner)
    }

    /// Whether two devices, which had not heard from each other, gave it to different owners.
    pub fn is_disputed(&self) -> bool {
        self.0.iter().filter(|claim| claim.used != Use::Ended).count() > 1
    }

    /// The worker's decision about one owner. `clock` only orders it among other devices' decisions about that owner.
    pub fn choice(&self, name: NameHash, owner: PublicKey, used: Use, clock: u64) -> Claim {
        let is_inherited = !self.is_only_of(&owner) && self.heir() == Some(owner);
        let clock = clock.clamp(1, WRITTEN_ONCE / 2) | if is_inherited { 0 } else { WRITTEN_ONCE };
        let version = self.0.iter().map(|claim| claim.version.saturating_add(1)).fold(clock, u64::max);
        Claim { name, owner, version, used }
    }

    fn is_only_of(&self, owner: &PublicKey) -> bool {
        self.0.iter().all(|claim| claim.owner == *owner)
    }
}
