//! One signed fact.

use std::{collections::BTreeSet, net::IpAddr};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, PublicKey, ShardId, Signature, SigningKey, WallTime, codec};
use swarmpost_map::{Contact, Duty, NodeCard, NodeRole, PassRecord};

use crate::Setting;

const VERSION: u8 = 1;
const PURPOSE: &str = "swarmpost operator's fact 1";

/// A decision, signed by one of the operator's keys for one network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fact {
    /// The key that signed it.
    pub signer: PublicKey,
    /// The signer's clock, or else just after the latest fact that the signer had. It orders rivals, and decides nothing else.
    pub at: WallTime,
    /// Kept encoded, so that a release passes on the kinds that it does not know.
    decision: Bytes,
    signature: Signature,
}

/// A hash of a fact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FactId(pub(crate) [u8; 16]);

/// What a fact says. It is stored: add kinds at the end, and change none.
///
/// A restore gives numbers out again, so a decision names keys and digests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    /// The node with this key leaves the roster at once, and is never admitted again.
    Evict(KeyStart),
    /// Evicts whichever of these keys a restored roster lists under this name. They had retired, and a map keeps no names for those.
    EvictRetired(Name, Vec<KeyStart>),
    /// Guards accept this pass.
    StartPass(PassRecord),
    /// Guards never accept this pass again.
    RevokePass(PassRecord),
    /// A setting's new value.
    Set {
        /// The value.
        setting: Setting,
        /// The latest facts about that setting which the signer had.
        replaces: Vec<FactId>,
    },
    /// The signer is the operator in place of this key, and stands by what it signed.
    Succeed(PublicKey),
    /// A map listed this node.
    SawNode(Listing),
    /// A map showed that this key had retired.
    SawRetired(KeyStart),
    /// A map bound this host.
    SawHost(HostUse),
    /// A map had just these passes, and had revoked all earlier ones. No fact in hand said why.
    SawPasses(Vec<PassRecord>),
    /// The map of this version had this setting. No fact in hand said why.
    SawSetting(u64, Setting),
    /// These hosts stand in this site. The latest about a host counts.
    SetSite {
        /// Its name.
        site: String,
        /// Their names, in any letter case.
        hosts: BTreeSet<String>,
    },
    /// A map had this host in this site. No fact in hand said why.
    SawSite {
        /// The site's name.
        site: String,
        /// The host's name, in lower case.
        host: String,
    },
    /// The signer lets this key succeed it. Anybody can sign [`Decision::Succeed`], so a directory wants both.
    Appoint(PublicKey),
    /// The node with this key and address may be in the directory. [`Decision::Admit`] has taken its place.
    Seat(Contact),
    /// The roster may list the nodes with these cards.
    Admit(Vec<CardId>),
    /// The nodes with these keys may retire.
    Retire(Vec<KeyStart>),
    /// These shards may each give up the history with this number.
    GiveUp {
        /// See [`swarmpost_map::About::last_restore`]. A restore brings earlier numbers back.
        last_restore: u64,
        /// The shards and numbers.
        histories: Vec<(ShardId, u64)>,
    },
}

/// A hash of as much of a card as a roster keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CardId([u8; 32]);

impl From<&NodeCard> for CardId {
    fn from(card: &NodeCard) -> Self {
        let NodeCard { role, host, contact, public_address, more_addresses, serial, .. } = card;
        let kept = (role, host.to_ascii_lowercase(), contact, public_address, more_addresses, serial);
        Self(blake3::hash(&codec::encode(&kept)).into())
    }
}

/// The first bytes of a node's key, which are all that a roster keeps once it has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyStart(pub [u8; 8]);

/// What the operator called a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Name {
    /// Its number.
    Node(NodeId),
    /// Its host's name, in any letter case.
    Host(String),
}

/// A node, as a roster listed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Its key.
    pub key: KeyStart,
    /// Its number then.
    pub node: NodeId,
    /// Its host's name.
    pub host: String,
    /// No command may see the end of a retirement, so such a key is barred from any roster that lacks it.
    pub is_retiring: bool,
}

/// What a host has been used for, which binds it for good. The fields are those of [`swarmpost_map::Host`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostUse {
    pub(crate) name: String,
    pub(crate) role: Option<NodeRole>,
    pub(crate) duty: Option<Duty>,
    pub(crate) relayed_at: BTreeSet<IpAddr>,
}

impl Fact {
    /// Signs `decision` for the network with this salt.
    pub fn sign(key: &SigningKey, salt: &[u8; 32], at: WallTime, decision: &Decision) -> Self {
        let decision = Bytes::from(codec::encode(decision));
        let signature = key.sign(PURPOSE, &message(salt, at, &decision));
        Self { signer: key.public(), at, decision, signature }
    }

    /// Signs a decision that has no rival, and so needs no time. Repeating that makes the same fact.
    pub fn timeless(key: &SigningKey, salt: &[u8; 32], decision: &Decision) -> Self {
        Self::sign(key, salt, WallTime(0), decision)
    }

    /// Its name in a set.
    pub fn id(&self) -> FactId {
        let hash = blake3::derive_key(PURPOSE, &codec::encode(&(self.signer, self.at, &self.decision)));
        FactId(*hash.first_chunk().expect("a hash has 32 bytes"))
    }

    /// `None` for a kind from a later release.
    pub fn decision(&self) -> Option<Decision> {
        codec::decode(&self.decision).ok()
    }

    /// Those of `facts` that their signers really made, for the network with this salt.
    pub fn genuine(facts: Vec<Self>, salt: &[u8; 32]) -> Vec<Self> {
        let claim = |fact: &Self| (fact.signer, message(salt, fact.at, &fact.decision), fact.signature);
        let verdicts = PublicKey::verify_each(PURPOSE, &Vec::from_iter(facts.iter().map(claim)));
        facts.into_iter().zip(verdicts).filter_map(|(fact, holds)| holds.then_some(fact)).collect()
    }

    /// As it is stored.
    pub fn to_bytes(&self) -> Bytes {
        codec::encode_versioned(VERSION, self).into()
    }

    /// Reads [`Fact::to_bytes`], without checking the signature.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        codec::decode_versioned(VERSION, bytes).ok()
    }
}

fn message(salt: &[u8; 32], at: WallTime, decision: &Bytes) -> Vec<u8> {
    codec::encode(&(salt, at, decision))
}

impl Decision {
    /// Whether it is in force only once every node has heard of it.
    pub fn shuts_out(&self) -> bool {
        self.evicts() || matches!(self, Self::RevokePass(_) | Self::SawPasses(_))
    }

    /// Whether it may take a node off a roster.
    pub fn evicts(&self) -> bool {
        matches!(self, Self::Evict(_) | Self::EvictRetired(..))
    }
}

impl From<PublicKey> for KeyStart {
    fn from(key: PublicKey) -> Self {
        Self(*key.0.first_chunk().expect("a key has 32 bytes"))
    }
}

impl Name {
    pub(crate) fn fits(&self, node: NodeId, host: &str) -> bool {
        match self {
            Self::Node(named) => *named == node,
            Self::Host(named) => swarmpost_map::Host::same_name(named, host),
        }
    }
}

impl HostUse {
    pub(crate) fn of(host: &swarmpost_map::Host) -> Self {
        Self {
            name: host.name.clone(),
            role: host.role,
            duty: host.duty,
            relayed_at: host.relayed_at.clone(),
        }
    }

    /// A role or duty that is fixed already stays, since nodes may be running in it.
    pub(crate) fn bind(&self, host: &mut swarmpost_map::Host) {
        host.role = host.role.or(self.role);
        host.duty = host.duty.or(self.duty.filter(|_| host.role == self.role));
        host.relayed_at.extend(&self.relayed_at);
    }
}
