//! The values that pass between [`crate::Replicas`] and its owner.

use std::ops::{BitAnd, BitOr};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{Moment, NetworkId, NodeId, Now, ShardId, limits};
use swarmpost_service::{Action, JobId};

/// Names a group. A node that hosts only one calls it `ShardId(0)`.
pub type GroupId = ShardId;

/// Group numbers are below this.
pub const GROUPS_MAX: u32 = 1 << 16;
/// The largest entry.
pub const ENTRY_BYTES_MAX: usize = 4 * 1024 * 1024;
/// The largest snapshot.
pub const SNAPSHOT_BYTES_MAX: usize = 256 * 1024 * 1024;
/// How long a read index vouches for "that is the end", counted from when it was asked for.
pub const READ_FRESHNESS: Duration = Duration::from_secs(2);

/// The term rises by at least this much wherever committed entries may have been lost: in a new history, and at an election
/// among members whose disks may have gone back.
pub const TERM_JUMP_MIN: u64 = 256;

/// What is fixed while a node runs.
#[derive(Clone, Debug)]
pub struct Settings {
    /// This node.
    pub me: NodeId,
    /// Its network.
    pub network: NetworkId,
    /// No change leaves fewer voters, and a group with fewer takes no proposal.
    pub voters_min: usize,
    /// With less free space than this, the node says that its disk is full.
    pub reserve_bytes: u64,
    /// The most that is kept in a file, to be given up for votes and snapshots when the disk is full.
    pub ballast_bytes_max: u64,
    /// The size at which a log starts a new file.
    pub segment_bytes: u32,
    /// How far the term jumps among members who may have been restored. The least is more than a lost future will have
    /// used up without a jump of its own.
    pub term_jumps: std::ops::Range<u64>,
    /// How many of those a log remembers. A full disk must have room to write them all with each incarnation.
    pub jumps_kept: usize,
    /// Whether an entry may change what every reader is told, so that none is answered past it while a leader can decide it.
    pub is_for_all: fn(&[u8]) -> bool,
    /// Whether the owner can get past an entry that no log has, and declines the lead until it has. Only then do moves go on.
    pub passes_holes: bool,
    /// Whether the owner reads [unchecked](crate::SetAside::is_unchecked) logs, and deletes those that hold nothing lost.
    pub checks_old_logs: bool,
    /// A node with more groups than this paces their elections, incarnations and chores.
    pub unpaced_groups_max: usize,
    /// So many of each may be under way, however slow the disks are.
    pub slots_min: usize,
}

impl Settings {
    /// The settings of a swarm member.
    pub fn new(me: NodeId, network: NetworkId) -> Self {
        let swarmpost_log::Config { segment_bytes } = swarmpost_log::Config::default();
        Self {
            me,
            network,
            voters_min: limits::SWARM_MEMBERS_MIN,
            reserve_bytes: 64 << 20,
            ballast_bytes_max: 0,
            segment_bytes,
            term_jumps: 1 << 13..1 << 16,
            jumps_kept: 256,
            is_for_all: |_| false,
            passes_holes: false,
            checks_old_logs: false,
            unpaced_groups_max: 32,
            slots_min: 2,
        }
    }
}

/// A set of things that readers follow. Many share each of its 64 bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topics(u64);

impl Topics {
    /// The empty set.
    pub const NONE: Self = Self(0);

    /// The one topic with this hash.
    pub fn of(hash: u8) -> Self {
        Self(1 << (hash % 64))
    }
}

impl BitOr for Topics {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Topics {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

/// What [`crate::Replicas::flush`] borrows from the node.
pub struct Io<'a> {
    /// The time.
    pub now: Now,
    /// The number of the last job started.
    pub last_job: &'a mut JobId,
    /// Where frames and jobs go.
    pub out: &'a mut Vec<Action>,
}

/// Where a group should be.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// The members that the leader works towards. If it is empty, they stay as they are.
    pub target: Vec<NodeId>,
    /// Those of them that keep a copy, and have no vote.
    pub reserves: Vec<NodeId>,
    /// The member that leads whenever it can.
    pub preferred: Option<NodeId>,
    /// The members of the last reported configuration.
    pub holders: Vec<NodeId>,
    /// That configuration's index. A copy with an older one never campaigns.
    pub config_index: u64,
    /// The number of the history that the configuration is in. A copy of an earlier one neither leads nor votes.
    pub history: u64,
}

impl Plan {
    pub(crate) fn has_member(&self, node: NodeId) -> bool {
        self.holders.contains(&node) || self.target.contains(&node)
    }
}

/// Who can take a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lead {
    /// This node leads, has a live quorum, and has committed everything that earlier leaders left.
    Here {
        /// Its term. A proposal is saved once its index is committed with this term.
        term: u64,
        /// Its first entry, which is empty and may not be committed yet. Every later one is an incarnation, a change of members, or the owner's own proposal in this term.
        start: u64,
    },
    /// That node leads, as far as this one knows.
    At(NodeId),
    /// An election or a handover is under way, among enough live voters to end it.
    Soon,
    /// Too few voters are live and current.
    NoQuorum,
    /// This node holds no working copy.
    Absent,
}

/// Why an entry was certainly not appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// [`crate::Replicas::lead`] does not say [`Lead::Here`].
    #[error("this node does not lead a live quorum")]
    NotLeading,
    /// Too many bytes are waiting to be committed.
    #[error("too much is waiting to be committed")]
    Busy,
    /// The leader's own disk is refusing writes.
    #[error("the disk is full")]
    DiskFull,
    /// The entry is empty, or larger than [`ENTRY_BYTES_MAX`].
    #[error("the entry is empty or too large")]
    BadSize,
}

/// Why entries could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// This node holds no working copy, or the log does not reach that far.
    #[error("the entry is not here")]
    Absent,
    /// The snapshot has replaced it.
    #[error("the entry has been compacted")]
    Compacted,
    /// It is being fetched again from a peer. The group counts as changed once it is back.
    #[error("the entry is damaged")]
    Damaged,
}

/// Whether a member may tell a reader "that is the end".
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// It may.
    Fresh,
    /// A check is under way, or entries have yet to be applied. The group counts as changed when the check ends.
    Checking,
    /// It is not current, or cannot get a read index.
    Unavailable,
}

/// Proof that nothing past `index` was committed at `asked_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadIndex {
    /// When this node asked.
    pub asked_at: Moment,
    /// What the owner must have applied.
    pub index: u64,
}
