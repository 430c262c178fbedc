//! The seam between a node's logic and its sockets, disks and clocks.
//!
//! A [`Service`] takes [`Event`]s and emits [`Action`]s. The node process and the simulator drive the same ones, and the
//! lab's faults are wrappers around one. A service is an agent, which every node has, around one [`Role`].

mod job;
mod role;
mod stalls;

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId, Now, PublicKey};
use swarmpost_disk::Disk;
use swarmpost_map::Contact;
use swarmpost_wire::link::{Down, Hello, LinkId, Notice, Onion, StreamId};
use swarmpost_wire::machine::Machine;
use swarmpost_wire::peer::{Channel, PeerFrame};
use swarmpost_wire::report::RoleReport;

pub use job::Running;
pub use role::{Confirmed, Context, Role};
pub use stalls::{STALL_MAX, Stopwatch, stall_limit};

/// A whole node's logic.
pub trait Service {
    /// Shows events that are about to be taken, so that their onions can be opened together. It changes no answer.
    fn foresee(&self, _events: &[Event]) {}
    /// Takes one event. Work that gains from batching waits for [`Service::flush`].
    fn handle(&mut self, now: Now, event: Event, out: &mut Vec<Action>);
    /// Runs timers that are due and ends a batch. Called at the start, after each run of events, and at the moment returned.
    fn flush(&mut self, now: Now, out: &mut Vec<Action>) -> Moment;
    /// The node's state, for health checks and metrics.
    fn report(&self, now: Now) -> RoleReport;
}

/// Something that happened.
#[derive(Debug)]
pub enum Event {
    /// A frame from an admitted node. Between one `PeerUp` and `PeerDown`, live frames arrive in order and without gaps,
    /// except that under load a circuit's replies may fall behind other frames, or end in a reset.
    Peer(NodeId, PeerFrame),
    /// The live connection to a node is open, whichever side dialled.
    PeerUp(NodeId),
    /// It closed, or could not be opened. Frames sent before may have been lost.
    PeerDown(NodeId),
    /// Whether the live connection to a node takes replies more slowly than they are written. A `PeerDown` ends that too.
    PeerClogged(NodeId, bool),
    /// Something on a worker's link. Relays only.
    Link(LinkId, LinkEvent),
    /// A job has run.
    JobDone(JobId, io::Result<Bytes>),
    /// A one-off request from whoever holds `caller`, admitted or not. Directory nodes only.
    Called {
        /// What to answer with.
        call: CallId,
        /// The key that the caller proved.
        caller: PublicKey,
        /// The request.
        request: Bytes,
    },
    /// The end of an [`Action::Call`].
    Answered(CallId, io::Result<Bytes>),
    /// What the process sees of its surroundings has changed.
    Machine(Box<Machine>),
    /// The node was asked to stop. It hands its work over, then emits [`Action::Exit`].
    Stop,
}

/// Something that happened on a worker's link. The worker's address never gets this far.
#[derive(Debug)]
pub enum LinkEvent {
    /// Always the first.
    Opened(Hello),
    /// The thread that serves the link is so far behind. An onion follows.
    Lagging(Duration),
    /// A whole onion has arrived.
    Onion(StreamId, Onion),
    /// The transport has taken this many more sealed reply bytes, within its own bounded buffer.
    Drained(StreamId, u32),
    /// The worker gave the stream up.
    Cancelled(StreamId),
    /// Always the last.
    Closed,
}

/// Something for the driver to do.
pub enum Action {
    /// Sends a frame, dialling first if need be. If that fails, the frame is dropped and a `PeerDown` follows.
    Send(NodeId, Channel, PeerFrame),
    /// Replaces the table of nodes that may connect and be dialled.
    Peers(Arc<Peers>),
    /// Acts on a worker's link.
    Link(LinkId, LinkAction),
    /// Sets whether handshakes with workers give the all-clear. At first they do not.
    AllClear(bool),
    /// Has new links wait in line from now on, whenever this read guard is crowded.
    KeepLine,
    /// Runs blocking disk work off the node's thread. Jobs may run in parallel and end in any order.
    Job(JobId, Job),
    /// Makes a one-off request of a directory node.
    Call(CallId, Contact, Bytes),
    /// Answers an [`Event::Called`].
    Answer(CallId, Bytes),
    /// Ends the process once queued frames have left.
    Exit(Exit),
}

/// Something to do on a worker's link.
#[derive(Debug)]
pub enum LinkAction {
    /// Sends a notice. Notices go after ordinary streams and before bulk ones.
    Notice(Notice),
    /// Sends a frame. A last reply or a breakage finishes the stream.
    Down(StreamId, Down),
    /// Closes the link once its notices have left.
    Close,
}

/// Why a node ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It was asked to.
    Stopped,
    /// It has been retired and holds nothing that the network needs.
    Retired,
    /// Going on could break a promise.
    Failed(String),
}

/// The nodes that this one may talk to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peers {
    /// This node.
    pub me: NodeId,
    /// Everyone admitted.
    pub admitted: BTreeMap<NodeId, Contact>,
    /// Those to whom the driver keeps a live connection open, redialling with back-off.
    pub warm: Vec<NodeId>,
    /// Those whose address the driver goes on checking while they are connected, in order. Workers dial them afresh each time.
    pub watched: Vec<NodeId>,
    /// See [`stall_limit`]. It holds for workers' links too.
    pub stall_limit: Duration,
}

/// Blocking work, and what it read.
pub type Job = Box<dyn FnOnce() -> io::Result<Bytes> + Send>;

/// Names a job until it is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub u64);

/// Names a call until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// A node's three folders, which outlive different faults.
#[derive(Clone)]
pub struct Disks {
    /// Onion keys and their replay records, kept beside the node's identity.
    pub keys: Arc<dyn Disk>,
    /// Logs and the cached map. It may come back old, empty or damaged.
    pub data: Arc<dyn Disk>,
    /// Memory-backed: it outlives the process but not a reboot, which is what a watermark relies on.
    pub runtime: Arc<dyn Disk>,
}
