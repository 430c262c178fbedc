//! How one copy of a shard stands, and what it waits for.

use std::fmt;

use serde::{Deserialize, Serialize, Serializer};
use swarmpost_base::{NodeId, ShardId};

/// How one copy of a shard stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CopyHealth {
    /// Counts in full.
    Current,
    /// Being filled, behind its leader, or back from a reboot and not yet known to be current.
    CatchingUp,
    /// Unable to go on.
    Waiting(#[serde(serialize_with = "in_words_if_readable")] Wait),
    /// Its writes fail, or have hung for [`crate::machine::DISK_STALL`]. The text is only ever shown.
    Failing(String),
}

impl CopyHealth {
    /// Whether the operator must say which of the copies are wrong.
    pub fn is_beyond_comparison(&self) -> bool {
        matches!(self, Self::Waiting(Wait::BeyondComparison))
    }

    /// Whether it is held up by an entry that no member has mended.
    pub fn is_blocked_by_damage(&self) -> bool {
        matches!(self, Self::Waiting(Wait::DamagedEverywhere { .. }))
    }

    /// Whether the log cannot be opened at all, and never will be.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Waiting(Wait::Unreadable(_)))
    }

    /// Whether only accepting a loss can help it, although every member is either in touch or declared lost.
    pub fn is_stranded(&self) -> bool {
        matches!(self, Self::Waiting(Wait::Stranded | Wait::BeyondRepair { .. }))
    }
}

/// Why a copy cannot go on. Decisions look at the variant; text inside one is only ever shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// Nothing but accepting the loss can help it.
    Stranded,
    /// The same, for a new history that cannot be copied to its members.
    BeyondRepair {
        /// Stopped nodes that once held the shard.
        off: Vec<NodeId>,
    },
    /// The shard has a leader, and an entry that its members can neither apply nor hand on.
    DamagedEverywhere {
        /// The entry's index, if it holds up the filling of this copy.
        entry: Option<(ShardId, u64)>,
    },
    /// It either alone has the shard's mail, or is from a future that a restore gave up.
    BeyondComparison,
    /// Its log must be compared with those of these absent members.
    Witnesses(Vec<NodeId>),
    /// The other members are being asked for its damaged entries.
    Mending,
    /// Only these absent members could mend its damaged entries.
    Menders(Vec<NodeId>),
    /// Entries are damaged in every copy, and it is looking for more.
    Scrubbing,
    /// Its map says that a loss was accepted, and the directory's does not.
    Secondhand,
    /// Its own disk is full.
    DiskFull,
    /// Too many voters' disks are full.
    VotersFull,
    /// Too few voters are current. These are absent, if any are.
    Voters(Vec<NodeId>),
    /// The signers have yet to say that the shard has not moved.
    Confirmation,
    /// Too few signers could tell if it had been restored, since their own files are copies or new.
    Operator,
    /// These voters' tombstones stand in the way of an election.
    Tombstones(Vec<NodeId>),
    /// A new history needs this many members.
    Members(usize),
    /// The map lacks the node's onion key.
    KeyUnpublished,
    /// The log can never be opened, for this reason.
    Unreadable(String),
    /// The log cannot be opened or applied just now, for this reason.
    Stopped(String),
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let names = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ");
        let awaiting = |nodes| format!("waiting for {} to return or be declared lost", names(nodes));
        match self {
            Self::Stranded => f.write_str(
                "too many disks are lost or behind; if they cannot be restored, the operator must accept the loss",
            ),
            Self::BeyondRepair { off } => {
                f.write_str(
                    "entries are damaged in every copy; if no disk can be restored, the operator must accept the \
                     loss of those too",
                )?;
                match off.is_empty() {
                    true => Ok(()),
                    false => write!(f, ". First start any of {} that you can, since they held this shard", names(off)),
                }
            }
            Self::DamagedEverywhere { entry } => {
                f.write_str(
                    "an entry is damaged in every running copy; start any member that is off, or else accept the \
                     loss of what is damaged",
                )?;
                entry.map_or(Ok(()), |(shard, index)| {
                    write!(f, ". It is entry {index} of {shard}, and holds up this new copy until that mail expires")
                })
            }
            Self::BeyondComparison => f.write_str(
                "this log is too far ahead of most members' to be compared with theirs; if it is a later backup \
                 than they were restored from, stop this node and declare it lost, and else do that to them",
            ),
            Self::Witnesses(away) => write!(f, "the log must be compared with the others'; {}", awaiting(away)),
            Self::Mending => f.write_str("entries are damaged; the other members are being asked for them"),
            Self::Menders(away) => write!(f, "entries are damaged; {}", awaiting(away)),
            Self::Scrubbing => f.write_str("entries are damaged in every copy; the rest of the log is being checked"),
            Self::Secondhand => f.write_str(
                "a map that the directory does not have says that a loss was accepted; if every node was restored, \
                 run `swarmpost network new-history`",
            ),
            Self::DiskFull => f.write_str("the disk is full"),
            Self::VotersFull => f.write_str("too many voters' disks are full to elect a leader"),
            Self::Voters(away) if away.is_empty() => f.write_str("too few voters are current"),
            Self::Voters(away) => write!(f, "too few voters are current; {}", awaiting(away)),
            Self::Confirmation => f.write_str(
                "too few voters are current; waiting for most of the directory's nodes to say that the shard has \
                 not moved: start them, or declare them lost",
            ),
            Self::Operator => f.write_str(
                "the directory's files are copies, or new, so this may be a backup. Start any directory node that is off. \
                 After a restore, run `swarmpost network new-history`; after only a move, `swarmpost network resume`",
            ),
            Self::Tombstones(buried) => write!(
                f,
                "a later backup says that {0} left; stop {0}, declare that lost, and start it once mail flows",
                names(buried)
            ),
            Self::Members(count) => write!(f, "a loss was accepted; waiting until {count} members have a copy"),
            Self::KeyUnpublished => {
                f.write_str("it has a new onion key, and no worker can reach it until the directory publishes that")
            }
            Self::Unreadable(reason) | Self::Stopped(reason) => f.write_str(reason),
        }
    }
}

/// `status --json` has the sentence.
fn in_words_if_readable<S: Serializer>(wait: &Wait, serializer: S) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() { serializer.collect_str(wait) } else { wait.serialize(serializer) }
}
