//! What nodes tell the directory, and what it tells them.

use std::collections::{BTreeMap, BTreeSet};
use std::{net::SocketAddr, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::codec::{self, DecodeError};
use swarmpost_base::{Extra, Extras, MailboxId, NodeId, ShardId, WallTime};
use swarmpost_map::{Endorsement, EpochName, Epochs, Expiry, OnionKey, Policy, Renumbering, SiteId, WebKey};

pub use crate::health::{CopyHealth, Wait};
use crate::{machine::Machine, peer::PeerFrame, testimony::Silence};

/// The metric that counts what a node has turned away for want of room that all workers share.
pub const TURNED_AWAY: &str = "turned_away_total";
/// The metric that is 1 while a member's rationed disk keeps somebody's mail waiting.
pub const RATIONING: &str = "member_rationing";

/// How often a node with nothing new to say reports: often enough that `replace_after` spans many reports.
pub fn report_interval(policy: &Policy) -> Duration {
    (policy.replace_after / 10).clamp(Duration::from_millis(250), Duration::from_secs(5))
}

/// The content of a [`PeerFrame::Control`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Control {
    /// The sender holds this version of the network.
    Have(u64),
    /// Asks for an update from this version.
    Want(u64),
    /// A signed update.
    Update(Bytes),
    /// From a node to the directory.
    Report(Box<NodeReport>, Extras),
    /// The directory's leader has taken a report, and has these orders.
    Noted(Vec<Order>),
    /// The sender does not lead the directory. It names who does, if it knows.
    NotLeader(Option<NodeId>),
    /// The sender leads the directory, and wants a report at once.
    Leading,
    /// Between directory nodes: the sender's signatures for a committed version.
    Endorse {
        /// The version.
        version: u64,
        /// On that version.
        map: Option<Endorsement>,
        /// On the keys that should follow that version's, if they differ.
        handover: Option<Endorsement>,
    },
    /// Between directory nodes: the sender has run since the directory last made sure of the fleet, and knows of no map
    /// newer than this version.
    Vouch(u64),
    /// From a directory node: addresses that the roster does not have yet.
    Addresses(Renumbering),
    /// From a shard's leader to the directory.
    Progress(Progress),
    /// From a node to the directory, ahead of a report: it keeps turning requests away. See [`TURNED_AWAY`].
    Overloaded,
    /// From a relay, after a report: the next hops to which it has had no link for a while, if there are any.
    Unlinked(Vec<NodeId>),
    /// From the directory's leader, before a roll call: asks for a write to the data folder.
    ProveDisk,
    /// The answer, which is sent at once and again when the write has ended.
    DiskProof {
        /// Whether it has ended.
        is_done: bool,
    },
    /// Between the directory's nodes: what the sender has heard of shards, and when each last advanced.
    Record(Progress, BTreeMap<ShardId, WallTime>),
    /// From the directory's leader to a storage node: the number of a question, and entries that were once committed.
    Compare(u64, BTreeMap<ShardId, Reached>),
    /// The answer.
    Compared {
        /// The question's number.
        question: u64,
        /// The shards whose copy here is current, and lacks that entry.
        lacking: Vec<ShardId>,
        /// How far the shards that this node leads have got.
        led: BTreeMap<ShardId, Reached>,
    },
    /// From a directory node, in answer to `Leading`: the nodes that the operator has told it not to hear.
    Shuns(Vec<NodeId>),
    /// Between directory nodes: the directory has been running ever since the history of maps with this start began.
    Began(u64),
    /// From a relay to a node in another site: asks for an `Echo` of this number.
    Sound(u64),
    /// The answer.
    Echo(u64),
    /// From a relay, after a report.
    RoundTrips(RoundTrips),
    /// From a storage node to the directory: the epochs of shards that it leads, where its map has others.
    Epochs(BTreeMap<ShardId, Epochs>),
    /// Likewise: how far their mail has expired, where its roster says otherwise.
    Expired(BTreeMap<ShardId, Expiry>),
    /// Likewise: the organisations' books in them that its map has room for, and lacks.
    Books(BTreeSet<MailboxId>),
    /// After `Progress` or `Record`: the epoch in which each shard had got that far.
    ReachedIn(BTreeMap<ShardId, (Reached, EpochName)>),
    /// From a guard, ahead of a report, while its map lacks this.
    WebKey(WebKey),
    /// From a storage node, ahead of a report: the shards that it leads in which a sender claims a loss, with no proof.
    ClaimedLosses(Vec<ShardId>),
    /// Ahead of `Noted`, if the node's clock seems wrong.
    Time {
        /// The report's.
        reported: WallTime,
        /// By the fleet's median clock, when that came.
        fleet: WallTime,
    },
    /// From a storage node, ahead of a report: what keeps readers from the shards that it leads, if anything does.
    Hindrances(Hindrances),
    /// From the directory's leader to each signer: the nodes that it may soon call lost.
    Doubts(BTreeSet<NodeId>),
    /// The answer, which is sent at once and again when it changes.
    Silent(Silence),
    /// Between the directory's nodes, after `Record`.
    Witnessed(Witnessed),
}

/// See [`Control::Hindrances`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hindrances {
    /// The shards whose locks have yet to come back after a loss.
    pub awaiting_locks: Vec<ShardId>,
    /// Those with a damaged entry that no member has mended.
    pub unmended: Vec<ShardId>,
}

/// Among a middle's extras: the highest number that its map has given a node, and the storage nodes to which it has no link
/// just now, in order.
pub const UNREACHED: Extra<(u32, Vec<NodeId>)> = Extra::new(1);
/// Among a storage node's extras, while a log that it has set aside may hold mail that no shard has.
pub const HANDING_OVER: Extra<()> = Extra::new(2);

/// A relay's usual round trip to each other site. `None` for one that is silent.
pub type RoundTrips = BTreeMap<SiteId, Option<Duration>>;

impl Control {
    /// The frame that carries this.
    pub fn frame(&self) -> PeerFrame {
        PeerFrame::Control(codec::encode(self).into())
    }
}

/// A one-off request to a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// From a node that holds this version, or 0, and cannot reach the directory as a peer. Answered by an [`Enrolment`].
    Enrol(u64),
    /// From the operator, in the directory crate's encoding.
    Admin(Bytes),
    /// From a node that finds this one silent, or ignorant of it. If this one is behind, it enrols there. The answer is empty.
    Have {
        /// The caller's version.
        version: u64,
        /// Where the caller listens.
        address: SocketAddr,
    },
    /// From the operator or the monitor, to any node. Answered by an optional [`Description`], which no other key gets.
    Describe,
    /// From the operator, to any node. Answered by a `Result<(), String>`, once the list is stored.
    Renumber(Renumbering),
    /// From a storage node that holds this version, to a signer. Answered by a [`Confirmation`].
    Confirm(u64),
    /// From the operator, to a storage node: every signer of this version is lost, and no node has a newer one. It stands in
    /// for their [`Confirmation`]s. Answered by whether the node holds that version.
    SignersLost(u64),
    /// From the operator, to a storage node: too few signers of this version are left to sign that these nodes are lost.
    /// Answered by whether the node holds that version.
    MembersLost(u64, Vec<NodeId>),
}

/// The shards for which the sender's record of progress is evidence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnessed {
    /// That of the sender's network.
    pub version: u64,
    /// Seen to serve, or let go on by the operator, since the directory's processes were last all stopped.
    pub live: BTreeSet<ShardId>,
    /// Known only from files that are the originals.
    pub stored: BTreeSet<ShardId>,
}

/// What one signer knows that a swarm on old disks might not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// A signed update from the caller's version, if there is a newer one.
    pub update: Option<Bytes>,
    /// Of the caller's shards.
    pub progress: Progress,
    /// Those of them for which that is no evidence, since the signer's files are copies or new.
    pub unwitnessed: BTreeSet<ShardId>,
    /// Signers that the operator has declared lost, while there was no leader to put that in a map.
    pub lost: Vec<NodeId>,
}

/// How far shards have got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The start of the history of maps in which they did. The next one gives all later mail up.
    pub history_start: u64,
    /// The last entry that each is known to have committed.
    pub shards: BTreeMap<ShardId, Reached>,
}

/// A committed entry. Of two, the greater is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reached {
    /// The number of the log's history.
    pub history: u64,
    /// The entry's term.
    pub term: u64,
    /// Its index.
    pub index: u64,
}

/// All that an operator with only the key needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// The text of the network file.
    pub network_file: String,
    /// The node's whole signed network.
    pub update: Bytes,
}

/// The answer to [`Call::Enrol`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Enrolment {
    /// The caller is admitted. This is a signed update from its version.
    Update(Bytes),
    /// The answering node has nothing newer, or no map yet.
    NothingNew,
    /// The operator has not admitted the caller's key.
    NotAdmitted,
    /// The caller has been retired, and may be switched off.
    Retired,
}

/// Encodes a call or its answer behind the wire version.
pub fn encode_call(value: &impl Serialize) -> Bytes {
    codec::encode_versioned(crate::VERSION, value).into()
}

/// Decodes what [`encode_call`] wrote.
pub fn decode_call<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    codec::decode_versioned(crate::VERSION, bytes)
}

/// What a node tells the directory every few seconds, and at once when its standing changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    /// The version of the network that it holds.
    pub version: u64,
    /// The software's version.
    pub release: String,
    /// Its clock.
    pub wall: WallTime,
    /// Space left for its data.
    pub free_bytes: u64,
    /// The onion key to publish. A directory node's is not used.
    pub onion_key: Option<OnionKey>,
    /// See [`RoleReport::ready`].
    pub ready: bool,
    /// See [`RoleReport::shards`].
    pub shards: Vec<ShardReport>,
    /// What its process sees.
    pub machine: Machine,
}

impl NodeReport {
    /// See [`disk_failure`].
    pub fn disk_failure(&self) -> Option<&str> {
        disk_failure(&self.machine, &self.shards)
    }
}

/// Why a node's disk keeps nothing safe just now. Such a node is not ready, and counts as away however well it answers.
pub fn disk_failure<'a>(machine: &'a Machine, copies: &'a [ShardReport]) -> Option<&'a str> {
    let of_a_copy = copies.iter().find_map(|copy| match &copy.health {
        CopyHealth::Failing(reason) => Some(reason.as_str()),
        _ => None,
    });
    machine.disk_failure.as_deref().or(of_a_copy)
}

/// What a node's role knows of itself. It names no mailbox and no worker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleReport {
    /// Whether it can serve requests.
    pub ready: bool,
    /// Every shard of which it holds a copy, tombstones aside.
    pub shards: Vec<ShardReport>,
    /// Running totals and levels for the metrics page, by name. Totals end in `_total`.
    pub metrics: Vec<(String, u64)>,
}

/// One member's view of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    /// The shard.
    pub shard: ShardId,
    /// The Raft term in which this member leads, if it does.
    pub leads_in_term: Option<u64>,
    /// The number of the history that this copy is in. Indexes compare only within one.
    pub history: u64,
    /// The last index that is committed, and fsynced here.
    pub synced: u64,
    /// The term and index of the last entry that a new history could keep, once the copy has been checked.
    pub last_usable: Option<(u64, u64)>,
    /// The log index of the applied configuration.
    pub config_index: u64,
    /// The voters, of both halves while the configuration is joint.
    pub voters: Vec<NodeId>,
    /// Members that are catching up or away.
    pub learners: Vec<NodeId>,
    /// Whether a change of voters is under way.
    pub joint: bool,
    /// How this copy stands.
    pub health: CopyHealth,
    /// The size of this copy.
    pub bytes: u64,
    /// Requests served since the node started.
    pub requests_total: u64,
}

/// Something that the directory tells one node to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Creates empty shards. Given only while the network is being created.
    Found {
        /// The shards.
        shards: Vec<ShardId>,
        /// Their first voters.
        voters: Vec<NodeId>,
    },
    /// The operator accepts that mail may be lost, so that a shard past two bad disks serves again.
    ///
    /// Only the founder that the signed plan names obeys, and only once.
    AcceptLoss {
        /// The shard.
        shard: ShardId,
    },
    /// To a directory node: as [`Control::Vouch`].
    Vouch(u64),
}
