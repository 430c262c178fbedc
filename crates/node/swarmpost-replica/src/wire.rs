//! What replicas say to each other. The format is in `docs/protocol/replication.md`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::codec::{self, DecodeError};

use crate::gaps::{Gaps, Marks};
use crate::incarnations::{Incarnation, Incarnations, Process};
use crate::membership::Membership;
use crate::rule::Standing;
use crate::{
    ENTRY_BYTES_MAX, GROUPS_MAX, GroupId, History, KIND_DATA, KIND_EMPTY, KIND_INCARNATION, KIND_MEMBERSHIP,
    SNAPSHOT_BYTES_MAX, Topics,
};

const VERSION: u8 = 2;
/// Terms and indexes stay below this, so that adding to one never overflows.
const NUMBER_LIMIT: u64 = 1 << 62;

/// Opens every frame. A frame with no notes is a pulse.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Drawn when the sender's process starts.
    pub boot: u64,
    /// The sender's timer clock, in microseconds.
    pub sent: u64,
    /// The receiver's last `sent`, plus the time since it arrived; or zero.
    pub echo: u64,
    /// Whether it came on the connection for copies, where it may be late.
    pub is_copy: bool,
    pub wants_pulses: bool,
    pub ease: Ease,
    pub stopping: bool,
    pub disk_full: bool,
    /// Whether that full disk has used up what its reserve can spare for anything but elections.
    pub is_reserve_low: bool,
    /// Whether some of the sender's groups are waiting for their turn to be opened, or to campaign.
    pub is_backed_up: bool,
    /// How much of its copies the receiver may have in flight to the sender, in KiB. One frame is always allowed.
    pub copy_credit: u16,
    /// How much of this frame's copies is outside every pace, in KiB.
    pub unpaced: u16,
}

/// How closely a frame's sender watches its swarm, and the receiver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ease {
    /// Something is or has lately been amiss, so every member must watch every other.
    #[default]
    Alert,
    /// It sees nothing amiss, and watches the receiver.
    Calm,
    /// It sees nothing amiss, and rare pulses from the receiver will do.
    Resting,
}

/// One message about one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub group: GroupId,
    pub history: History,
    pub standing: Standing,
    /// Whether the sender would rather not lead this group.
    pub declines_lead: bool,
    /// Whether the sender's configuration is too small to take proposals, as at the start of a new history.
    pub lacks_voters: bool,
    pub body: Body,
}

/// Names an entry, and with it the whole log up to there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub index: u64,
    pub term: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    Append(Append),
    /// The log is fsynced, and matches the leader's, up to `index`.
    Appended {
        term: u64,
        index: u64,
        commit: u64,
    },
    /// The log does not hold the entry at `index`. It may match at `hint`.
    Rejected {
        term: u64,
        index: u64,
        hint: Position,
    },
    Heartbeat(Heartbeat),
    /// Answers a heartbeat.
    Following {
        term: u64,
        commit: u64,
        read_round: Option<u64>,
    },
    /// Needs no answer.
    Commit(Position),
    Canvass(Canvass),
    Ballot(Ballot),
    /// Invites the receiver to campaign as soon as its log reaches `last`.
    TakeOver {
        term: u64,
        last: u64,
        commit: Position,
    },
    /// The sender does not lead, in this term or an earlier one.
    Resigned {
        term: u64,
    },
    AskRead {
        id: u64,
    },
    ReadAt {
        id: u64,
        commit: Position,
    },
    /// The sender has no copy, and would take one.
    Missing {
        term: u64,
    },
    SnapshotPart(SnapshotPart),
    /// The sender has this many bytes of the snapshot at `index`.
    SnapshotReceived {
        term: u64,
        index: u64,
        bytes: u64,
    },
    /// The sender has no leader, or may have been removed, or may have diverged.
    AskWhere(Committed),
    Where(Whereabouts),
    /// The sender has committed something else.
    Diverged,
    /// Asks for an entry that is damaged at the sender.
    Fetch(Position),
    Fetched {
        index: u64,
        entry: WireEntry,
    },
    /// The sender has compacted the entry that it was asked for.
    Compacted,
    /// Asks for a snapshot to stand in for a damaged entry, from this offset.
    FetchSnapshot {
        offset: u64,
    },
    FetchedSnapshot(SnapshotPart),
    AskLast {
        id: u64,
    },
    /// The sender's log ends at `index`, committed or not.
    Last {
        id: u64,
        index: u64,
    },
    /// The sender's readers wait for the commit of entries with these topics.
    Follow(Topics),
    /// The sender's log names no network, and ends at `through`.
    AskSample {
        through: u64,
    },
    /// `None` if the sender has no copy.
    Sample(Option<Sample>),
    /// Names the last entry. It answers a headcount, and follows [`Body::Last`] while nothing of the sender's term is committed.
    LastAt {
        id: u64,
        last: Position,
    },
    /// From the leader, to a member that has taken its snapshot or is passing its incarnation.
    Gaps {
        term: u64,
        gaps: Gaps,
    },
    /// The jumps that the sender has committed. It goes ahead of the answer to a process's first note.
    Line {
        gaps: Gaps,
        marks: Marks,
    },
    Hole(Hole),
}

/// Stands in a copy for a committed entry that no member can read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hole {
    pub term: u64,
    pub previous: Position,
    pub entry_term: u64,
    /// Today's, since the entry may have changed either.
    pub membership: Membership,
    pub incarnations: Incarnations,
}

/// Enough of a log to tell it from another network's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub last: u64,
    pub commit: Position,
    /// The last few entries that the asker may have too, each with a hash of its data.
    pub entries: Vec<(Position, [u8; 32])>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    pub term: u64,
    pub previous: Position,
    pub commit: u64,
    pub entries: Vec<WireEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WireEntry {
    pub term: u64,
    pub kind: u8,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub term: u64,
    /// With its term, so that a copy that has gone back in time cannot commit the wrong entry.
    pub commit: Position,
    /// The sender's own commit position, which shows a copy with other entries that it has diverged.
    pub leader_commit: Position,
    pub config_index: u64,
    pub read_round: Option<u64>,
    /// The receiver's incarnation, once it holds its barrier and that is committed.
    pub cleared: Option<Incarnation>,
    /// The incarnation that the receiver claims, if it is not its last.
    pub replaced: Option<Incarnation>,
}

/// Asks for a vote, or with `trial` whether one would be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Canvass {
    pub trial: bool,
    pub term: u64,
    /// Drawn for each campaign and echoed, so that no vote outlives the campaign that asked for it.
    pub round: u64,
    pub last: Position,
    pub commit: Position,
    pub config_index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    pub trial: bool,
    pub term: u64,
    pub round: u64,
    pub granted: bool,
    /// Whether the voter counts as a bad disk: it left a damaged tail out of account, or has committed other entries.
    pub damaged: bool,
    pub commit: Position,
    /// The voter's last entry, so that the winner need not search for where to go on.
    pub last: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPart {
    pub term: u64,
    pub position: Position,
    /// Today's, which may be far newer than the snapshot.
    pub membership: Membership,
    pub incarnations: Incarnations,
    pub total_bytes: u64,
    pub offset: u64,
    pub bytes: Bytes,
}

/// What a copy takes to be committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    pub last: Position,
    /// Its log may not reach this yet.
    pub config_index: u64,
}

/// What a copy or a tombstone has fsynced about where the group is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub membership: Membership,
    pub commit: Position,
    /// Whether the sender's log reaches that configuration.
    pub holds: bool,
    /// The last entry that a new history could keep of it.
    pub last: Option<Position>,
}

impl Header {
    /// The start of a frame.
    pub fn encode_onto(&self, bytes: &mut Vec<u8>) {
        codec::encode_onto(&(VERSION, self), bytes);
    }
}

/// Reads a frame. Every note in the result is safe to show to the Raft library.
/// Appended entries share `bytes`.
pub fn decode(bytes: &Bytes) -> Result<(Header, Vec<Note>), DecodeError> {
    let (found, rest) = codec::decode_prefix::<u8>(bytes)?;
    if found != VERSION {
        return Err(DecodeError::Version { found, supported: VERSION });
    }
    let (header, mut rest) = codec::decode_prefix(rest)?;
    let mut notes = Vec::new();
    while !rest.is_empty() {
        let note: Note;
        (note, rest) = decode_append(bytes, rest).or_else(|_| codec::decode_prefix(rest))?;
        if note.group.0 >= GROUPS_MAX || note.history.number >= History::NUMBER_LIMIT || !note.body.is_valid()
        {
            return Err(DecodeError::Malformed);
        }
        notes.push(note);
    }
    Ok((header, notes))
}

/// Fails for any other kind of note.
fn decode_append<'a>(frame: &Bytes, bytes: &'a [u8]) -> Result<(Note, &'a [u8]), DecodeError> {
    /// The first kind of [`Body`], with its data left where it is.
    #[derive(Deserialize)]
    enum Outline<'a> {
        Append(u64, Position, u64, #[serde(borrow)] Vec<(u64, u8, &'a [u8])>),
    }
    let ((group, history, standing, declines_lead, lacks_voters, outline), rest) =
        codec::decode_prefix(bytes)?;
    let Outline::Append(term, previous, commit, entries) = outline;
    let entries =
        entries.into_iter().map(|(term, kind, data)| WireEntry { term, kind, data: frame.slice_ref(data) });
    let body = Body::Append(Append { term, previous, commit, entries: entries.collect() });
    Ok((Note { group, history, standing, declines_lead, lacks_voters, body }, rest))
}

impl Body {
    /// Whether its sender leads, or wants to.
    pub fn is_bid(&self) -> bool {
        matches!(self, Self::Heartbeat(_) | Self::Append(_) | Self::SnapshotPart(_) | Self::Canvass(_))
    }

    /// Whether it only concerns those who read the log. Such notes change none.
    pub fn is_for_readers(&self) -> bool {
        matches!(
            self,
            Self::AskLast { .. }
                | Self::Last { .. }
                | Self::LastAt { .. }
                | Self::Follow(_)
                | Self::AskSample { .. }
                | Self::Sample(_)
        )
    }

    fn is_valid(&self) -> bool {
        let in_range = |numbers: &[u64]| numbers.iter().all(|number| (1..NUMBER_LIMIT).contains(number));
        match self {
            Self::Append(append) => {
                in_range(&[append.term, append.previous.index, append.previous.term]) && append.is_in_order()
            }
            Self::Rejected { term, hint, .. } => in_range(&[*term]) && hint.index < NUMBER_LIMIT,
            Self::Appended { term, .. }
            | Self::Following { term, .. }
            | Self::Heartbeat(Heartbeat { term, .. })
            | Self::Canvass(Canvass { term, .. })
            | Self::Ballot(Ballot { term, .. }) => in_range(&[*term]),
            Self::SnapshotPart(part) | Self::FetchedSnapshot(part) => {
                in_range(&[part.term, part.position.index, part.position.term])
                    && part.position.term <= part.term
                    && part.membership.is_valid()
                    && part.incarnations.is_valid()
                    && part.total_bytes <= SNAPSHOT_BYTES_MAX as u64
                    && part.offset.saturating_add(part.bytes.len() as u64) <= part.total_bytes
            }
            Self::Hole(hole) => {
                in_range(&[hole.term, hole.previous.index, hole.previous.term])
                    && [hole.previous.term, hole.entry_term, hole.term].is_sorted()
                    && hole.membership.is_valid()
                    && hole.incarnations.is_valid()
            }
            Self::Where(whereabouts) => whereabouts.membership.is_valid(),
            Self::Fetched { index, entry } => entry.is_valid(*index),
            _ => true,
        }
    }

    /// About how much room it takes in a frame.
    pub fn size_hint(&self) -> usize {
        64 + match self {
            Self::Append(append) => append.entries.iter().map(|entry| 16 + entry.data.len()).sum(),
            Self::SnapshotPart(part) | Self::FetchedSnapshot(part) => 512 + part.bytes.len(),
            Self::Fetched { entry, .. } => entry.data.len(),
            _ => 0,
        }
    }
}

impl Append {
    /// The position of the entry before the first, and then of each entry.
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        let terms = [self.previous.term].into_iter().chain(self.entries.iter().map(|entry| entry.term));
        terms.zip(self.previous.index..).map(|(term, index)| Position { index, term })
    }

    fn is_in_order(&self) -> bool {
        self.positions().map(|position| position.term).chain([self.term]).is_sorted()
            && self.entries.iter().zip(self.previous.index + 1..).all(|(entry, index)| entry.is_valid(index))
    }
}

impl WireEntry {
    pub fn at(self, index: u64) -> swarmpost_log::Entry {
        swarmpost_log::Entry { index, term: self.term, kind: self.kind, data: self.data }
    }

    fn is_valid(&self, index: u64) -> bool {
        match self.kind {
            KIND_DATA => (1..=ENTRY_BYTES_MAX).contains(&self.data.len()),
            KIND_EMPTY => self.data.is_empty(),
            KIND_INCARNATION => Process::decode(&self.data).is_some(),
            KIND_MEMBERSHIP => Membership::decode(index, &self.data).is_some(),
            _ => false,
        }
    }
}

impl From<swarmpost_log::Entry> for WireEntry {
    fn from(entry: swarmpost_log::Entry) -> Self {
        Self { term: entry.term, kind: entry.kind, data: entry.data }
    }
}
