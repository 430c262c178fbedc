//! Which process a peer is. A copied folder can run twice, and of two processes with one key a node keeps the one that
//! answers at the roster's address.
//!
//! This settles who gets the traffic, and tells the operator. Mail is safe whichever wins, because quorums count seats.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::NodeId;
use swarmpost_wire::machine::{Machine, Twin};
use tokio::time::{Instant, sleep};

use super::Link;
use crate::lock;

/// How long a process that was turned away leaves that peer alone.
pub const DISPLACED_WAIT: Duration = Duration::from_secs(2);
/// A node that has just started has enough handshakes to do.
const FIRST_CHECK_AFTER: Duration = Duration::from_secs(1);
const CHECK_GAP: Duration = Duration::from_secs(5);
/// With 200 guards, a directory node makes 70 handshakes a second.
const WATCH_GAP: Duration = Duration::from_secs(3);
/// How long a refusal is reported. A twin that still runs is back sooner.
const REFUSAL_MEMORY: Duration = Duration::from_secs(8);
/// The most nodes of each kind in one report.
const REPORTED_MAX: usize = 16;
/// Only the directory's list counts, so it must have room for a whole site.
const UNDIALLABLE_MAX: usize = 4096;

/// One run of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub nonce: u64,
    /// The address in its own settings. It is shown to the operator, and decides nothing.
    pub address: SocketAddr,
}

/// The process at the other end of a connection.
#[derive(Clone, Copy)]
pub struct Remote {
    pub process: Process,
    pub from: IpAddr,
    /// Where it was last seen to answer.
    pub answered_at: Option<SocketAddr>,
}

/// What a node has lately found out about processes, its own included.
#[derive(Default)]
pub struct Doubts {
    twins: BTreeMap<NodeId, (Twin, Instant)>,
    undiallable: BTreeSet<NodeId>,
    displaced_at: Option<Instant>,
}

impl Doubts {
    pub fn report(&mut self) -> Machine {
        self.twins.retain(|_, (_, refused_at)| refused_at.elapsed() < REFUSAL_MEMORY);
        self.displaced_at.take_if(|refused_at| refused_at.elapsed() >= REFUSAL_MEMORY);
        Machine {
            displaced: self.displaced_at.is_some(),
            twins: self.twins.values().map(|(twin, _)| *twin).take(REPORTED_MAX).collect(),
            undiallable: self.undiallable.iter().copied().take(UNDIALLABLE_MAX).collect(),
            ..Machine::default()
        }
    }
}

impl Link {
    /// Whether to take a connection from `newcomer`. Only one with a rival has to wait for the address to be dialled.
    pub(super) async fn admits(&self, newcomer: &Remote) -> bool {
        let is_contested = {
            let wishes = lock(&self.wishes);
            wishes.kept.is_some_and(|kept| kept != newcomer.process)
                || wishes.refused == Some(newcomer.process)
        };
        let admitted = !is_contested
            || match self.who_answers().await {
                Some(answering) => answering == newcomer.process,
                None => lock(&self.wishes).kept.is_none_or(|kept| kept == newcomer.process),
            };
        if !admitted {
            self.refuse(newcomer);
        }
        admitted
    }

    /// Runs beside a live connection, and returns once another process is found at the peer's `address`.
    pub(super) async fn check_address(&self, remote: &Remote, address: SocketAddr) -> io::Error {
        // A peer that keeps this link open dials too, so its twin is found without a check.
        let is_wanted = lock(&self.wishes).warm || self.local.checks_every_address.load(Ordering::Relaxed);
        let mut gap = FIRST_CHECK_AFTER;
        while is_wanted && remote.answered_at != Some(address) {
            sleep(std::mem::replace(&mut gap, CHECK_GAP)).await;
            match self.who_answers().await {
                Some(answering) if answering == remote.process => break,
                Some(_) => {
                    self.refuse(remote);
                    return io::Error::other("another process with its key answers at its address");
                }
                None => _ = lock(&self.local.doubts).undiallable.insert(self.peer),
            }
        }
        self.forget_undiallable();
        // A firewall's new rule leaves this connection as it is.
        while lock(&self.local.watched).binary_search(&self.peer).is_ok() {
            sleep(WATCH_GAP).await;
            match self.who_answers().await {
                Some(_) => self.forget_undiallable(),
                None => _ = lock(&self.local.doubts).undiallable.insert(self.peer),
            }
        }
        std::future::pending().await
    }

    pub(super) fn forget_undiallable(&self) {
        lock(&self.local.doubts).undiallable.remove(&self.peer);
    }

    /// The peer keeps the process at `kept`, and not this one.
    pub(super) fn note_displaced(&self, kept: SocketAddr) {
        if lock(&self.local.doubts).displaced_at.replace(Instant::now()).is_none() {
            tracing::error!(
                peer = %self.peer,
                roster_address = %kept,
                "another process has this node's key, and peers keep that one; stop one of the two, \
                 or admit this one's card if the node has moved here"
            );
        }
    }

    fn refuse(&self, remote: &Remote) {
        lock(&self.wishes).refused = Some(remote.process);
        let twin = Twin { node: self.peer, address: remote.process.address, from: remote.from };
        if lock(&self.local.doubts).twins.insert(self.peer, (twin, Instant::now())).is_none() {
            tracing::warn!(node = %twin.node, address = %twin.address, "turning away a second process with one key");
        }
    }
}
