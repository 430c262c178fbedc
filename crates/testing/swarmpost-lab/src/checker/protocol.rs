//! What each process of a run tells the checker, and the tally that it gets back. Both are observations, never orders.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use swarmpost_base::{MailboxId, NodeId, codec};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const VERSION: u8 = 1;
const FRAME_BYTES_MAX: usize = 16 << 20;

/// One process: a machine's own lab is 0, and its worker processes count from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Party {
    pub machine: usize,
    pub process: usize,
}

/// The first frame on each connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub fingerprint: [u8; 32],
    pub party: Party,
    /// Differs each time that the process starts, and so begins a new run of facts.
    pub boot: u64,
}

/// The points that all processes pass together, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// The new network has nothing left to write, so that its logs can be given their stock.
    Quiet,
    /// Every log has that.
    Stocked,
    /// The network serves.
    Serving,
    /// Every group has its record.
    Founded,
    /// Backlogs and lists of groups are stored.
    Stored,
    /// Storage nodes on cheap disks have been restarted.
    Restarted,
    /// The map has all that those restarts changed.
    Settled,
    /// Every client is open.
    Loaded,
    /// The measured time is over, faults are undone and catch-ups have ended.
    CaughtUp,
    /// Every outbox is empty.
    Flushed,
    /// Every mailbox has been read to its end.
    Drained,
    /// All facts are in.
    Finished,
}

/// A stretch in which a fault kept a node from counting towards a quorum.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub node: usize,
    pub start: f64,
    pub end: f64,
    /// If it is a partition, the strike that made it: nodes inside one still reach each other.
    pub partition: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fact {
    /// Whole lines of the history.
    Lines(Bytes),
    Reached(Stage),
    /// How many worker processes this machine has started.
    Processes(usize),
    /// One of them has died.
    Died(usize),
    Outage(Outage),
    Stocked(crate::stock::Start),
    Audited(crate::stock::Audited),
    /// Only the checker knows who has held each shard, so it writes these lines.
    Path {
        client: String,
        mailbox: MailboxId,
        duty: swarmpost_map::Duty,
        hops: [NodeId; 3],
        start: f64,
    },
    /// How many of this process's workers use each guard now.
    Guards(Vec<(NodeId, u32)>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// How many of this boot's facts the checker has.
    pub received: u64,
    /// When each stage was passed, so far.
    pub stages: Vec<f64>,
    /// The guards that most workers use, busiest first.
    pub guards: Vec<NodeId>,
    /// Whether the run passed.
    pub verdict: Option<bool>,
}

pub async fn write_frame(to: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> io::Result<()> {
    let bytes = codec::encode_versioned(VERSION, value);
    to.write_all(&[&(bytes.len() as u32).to_be_bytes()[..], &bytes].concat()).await
}

pub async fn read_frame<T: DeserializeOwned>(from: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let length = from.read_u32().await? as usize;
    if length > FRAME_BYTES_MAX {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut bytes = vec![0; length];
    from.read_exact(&mut bytes).await?;
    codec::decode_versioned(VERSION, &bytes).map_err(io::Error::other)
}
