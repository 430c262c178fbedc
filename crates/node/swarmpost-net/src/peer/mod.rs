//! Links between admitted nodes.
//!
//! A pair of nodes shares one live connection, whichever side dialled. Copies go one way, on a connection that the sender
//! opens when it has some.

mod aside;
mod batch;
mod connection;
mod copy;
mod live;
mod process;
mod queue;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use swarmpost_base::{NodeId, PublicKey, SigningKey};
use swarmpost_link::ByteStream;
use swarmpost_map::Contact;
use swarmpost_service::{Event, Peers};
use swarmpost_wire::machine::Machine;
use swarmpost_wire::peer::{Channel, Forward, PeerFrame};
use tokio::io::AsyncWriteExt;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::task::AbortHandle;

pub use aside::Aside;
pub(crate) use connection::keep_alive;
use connection::{Open, Reception, Stream};
use process::{Doubts, Process};
use queue::Queue;

use crate::stalls::Stalls;
use crate::tls::Identity;
use crate::{frame, lock};

/// Dials that nobody is waiting for, at one time. It spreads a relay's 2,000 handshakes out after a start.
const WARM_DIALS_MAX: usize = 128;

/// A node's links to other nodes. It must be used inside a tokio runtime.
#[derive(Clone)]
pub struct PeerLinks {
    local: Arc<Local>,
    table: Arc<Mutex<Table>>,
}

/// What all of a node's links share.
struct Local {
    key: PublicKey,
    identity: Identity,
    events: mpsc::Sender<Event>,
    process: Process,
    checks_every_address: AtomicBool,
    /// See [`Peers::watched`].
    watched: Mutex<Vec<NodeId>>,
    doubts: Mutex<Doubts>,
    dials: AtomicU64,
    warm_dials: Semaphore,
    sent_bytes: AtomicU64,
    connected: AtomicU64,
    stalls: Stalls,
}

#[derive(Default)]
struct Table {
    peers: Option<Arc<Peers>>,
    by_key: HashMap<PublicKey, NodeId>,
    links: HashMap<NodeId, Entry>,
}

/// A link and its tasks. Made on first use, since a storage node never speaks to most of the fleet.
struct Entry {
    link: Arc<Link>,
    copy_out: Option<Task>,
    copy_in: Option<Task>,
}

/// What the table and one peer's tasks share.
struct Link {
    local: Arc<Local>,
    peer: NodeId,
    live: Queue,
    copy: Queue,
    wishes: Mutex<Wishes>,
    /// Signalled when `wishes` changes.
    changed: Notify,
}

#[derive(Default)]
struct Wishes {
    /// `None` while the peer is not admitted.
    contact: Option<Contact>,
    warm: bool,
    /// A live connection that the peer dialled.
    offered: Option<Open>,
    /// The process at the other end of the live connection.
    kept: Option<Process>,
    /// The last one that was turned away.
    refused: Option<Process>,
}

pub(crate) struct Task(AbortHandle);

impl Task {
    pub(crate) fn spawn(work: impl Future<Output: Send + 'static> + Send + 'static) -> Self {
        Self(tokio::spawn(work).abort_handle())
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl PeerLinks {
    /// Links for the holder of `key`, which is set up for `address`. Nobody may connect until [`PeerLinks::set_peers`].
    pub fn new(key: &SigningKey, address: SocketAddr, events: mpsc::Sender<Event>) -> Self {
        let local = Local {
            key: key.public(),
            identity: Identity::new(key),
            events,
            process: Process { nonce: rand::random(), address },
            checks_every_address: AtomicBool::new(false),
            watched: Mutex::default(),
            doubts: Mutex::default(),
            dials: AtomicU64::new(0),
            warm_dials: Semaphore::new(WARM_DIALS_MAX),
            stalls: Stalls::watch(),
            sent_bytes: AtomicU64::new(0),
            connected: AtomicU64::new(0),
        };
        Self { local: Arc::new(local), table: Arc::default() }
    }

    /// Dials back every peer that connects, and not only those that this node keeps a link to.
    pub fn check_every_address(&self) {
        self.local.checks_every_address.store(true, Ordering::Relaxed);
    }

    /// What these links have lately found out about twins and addresses. The other fields are left empty.
    pub fn doubts(&self) -> Machine {
        lock(&self.local.doubts).report()
    }

    /// Replaces the table. Connections to nodes that have left it are closed.
    pub fn set_peers(&self, peers: Arc<Peers>) {
        self.local.stalls.set_limit(peers.stall_limit);
        lock(&self.local.watched).clone_from(&peers.watched);
        let mut table = lock(&self.table);
        table.by_key = peers.admitted.iter().map(|(&node, contact)| (contact.key, node)).collect();
        table.peers = Some(peers.clone());
        let mut warm = peers.warm.clone();
        warm.sort_unstable();
        for &peer in &warm {
            table.entry(&self.local, peer);
        }
        for (peer, entry) in &mut table.links {
            let wanted = (contact_of(&peers, *peer), warm.binary_search(peer).is_ok());
            let mut wishes = lock(&entry.link.wishes);
            if wishes.contact != wanted.0 {
                (entry.copy_out, entry.copy_in) = (None, None);
                entry.link.copy.clear();
            }
            if (wishes.contact, wishes.warm) != wanted {
                (wishes.contact, wishes.warm) = wanted;
                entry.link.changed.notify_one();
            }
        }
    }

    /// Queues a frame, dialling if need be. If a live frame is lost, an [`Event::PeerDown`] follows, or else its
    /// circuit is closed at both ends.
    pub fn send(&self, to: NodeId, channel: Channel, frame: &PeerFrame) {
        let mut table = lock(&self.table);
        let entry = table.entry(&self.local, to);
        match channel {
            Channel::Live => {
                if let Some(circuit) = entry.link.live.push(frame) {
                    let (link, close) = (entry.link.clone(), PeerFrame::Forward(circuit, Forward::Close));
                    tokio::spawn(async move { link.report(Event::Peer(to, close)).await });
                }
            }
            Channel::Copy => {
                entry.link.copy.push(frame);
                entry.copy_out.get_or_insert_with(|| Task::spawn(copy::send(entry.link.clone())));
            }
        }
    }

    /// Whether every frame for a connected peer has been handed to the kernel.
    pub fn is_flushed(&self) -> bool {
        lock(&self.table).links.values().all(|entry| entry.link.live.is_flushed())
    }

    /// Live connections that are open.
    pub fn connected(&self) -> u64 {
        self.local.connected.load(Ordering::Relaxed)
    }

    /// Bytes of frames written to other nodes.
    pub fn sent_bytes(&self) -> u64 {
        self.local.sent_bytes.load(Ordering::Relaxed)
    }

    /// Says which process this is.
    pub(crate) async fn introduce(&self, mut stream: impl ByteStream) -> io::Result<()> {
        frame::write(&mut stream, &self.local.process).await?;
        stream.shutdown().await
    }

    pub(crate) async fn greet(
        &self,
        key: PublicKey,
        channel: Channel,
        mut stream: Box<Stream>,
    ) -> io::Result<()> {
        let stamp = frame::read(&mut stream, connection::GREETING_BYTES_MAX).await?;
        let mut offer = Open::new(stamp, stream, None)?;
        let link = {
            let mut table = lock(&self.table);
            let peer = *table.by_key.get(&key).ok_or(io::ErrorKind::PermissionDenied)?;
            table.entry(&self.local, peer).link.clone()
        };
        if !link.admits(&offer.remote).await {
            let kept = lock(&link.wishes).contact.ok_or_else(connection::not_admitted)?.address;
            return frame::write(&mut offer.stream, &Reception::Displaced(kept)).await;
        }
        let mut table = lock(&self.table);
        let mut wishes = lock(&link.wishes);
        wishes.contact.ok_or_else(connection::not_admitted)?;
        match channel {
            Channel::Live if wishes.offered.as_ref().is_some_and(|waiting| waiting.stamp.covers(stamp)) => {}
            Channel::Live => {
                wishes.offered = Some(offer);
                link.changed.notify_one();
            }
            Channel::Copy => {
                let receiving = Task::spawn(copy::receive(link.clone(), offer.stream));
                table.entry(&self.local, link.peer).copy_in = Some(receiving);
            }
        }
        Ok(())
    }
}

impl Table {
    fn entry(&mut self, local: &Arc<Local>, peer: NodeId) -> &mut Entry {
        self.links.entry(peer).or_insert_with(|| {
            let contact = self.peers.as_ref().and_then(|peers| contact_of(peers, peer));
            let link = Arc::new(Link {
                local: local.clone(),
                peer,
                live: Queue::default(),
                copy: Queue::default(),
                wishes: Mutex::new(Wishes { contact, ..Wishes::default() }),
                changed: Notify::new(),
            });
            tokio::spawn(live::run(link.clone()));
            Entry { link, copy_out: None, copy_in: None }
        })
    }
}

/// A node is never its own peer: a frame to itself fails like one to a stranger.
fn contact_of(peers: &Peers, node: NodeId) -> Option<Contact> {
    peers.admitted.get(&node).copied().filter(|_| node != peers.me)
}
