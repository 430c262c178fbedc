//! Full disks can keep members from logging the locks that come back. Each member then borrows the directory's deposits,
//! and judges its readers by those. It keeps them in its runtime folder, which outlives the process.
//!
//! Those that the log lacks must outlive a reboot too. They go on the disk if they fit, and to the other members.

use std::collections::BTreeSet;
use std::{io, time::Duration};

use swarmpost_base::{Moment, NodeId, ShardId, codec};
use swarmpost_disk::Disk;
use swarmpost_map::Network;
use swarmpost_service::{Context, Disks, Running};
use swarmpost_wire::deposits::{Change, Deposits, NEWS, Slip, Stock};
use swarmpost_wire::keeping::Age;

use crate::ledger::Ledger;
use crate::locks::unlogged;
use crate::peer::Message;

const VERSION: u8 = 1;
const FOLDER: &str = "deposits";
const PER_FRAME: usize = 64;
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(3);

pub struct Loan {
    /// Only answers from this age count.
    pub age: Age,
    pub deposits: Deposits,
    /// Whether most of the directory has answered.
    pub is_complete: bool,
    ticket: u64,
    heard: BTreeSet<NodeId>,
    next_question: Moment,
    /// Those that the log lacked at the last look.
    unlogged: Deposits,
    /// Whether to look again, and tell the other members.
    pub is_stale: bool,
    must_write: bool,
    writing: Option<Running<io::Result<()>>>,
}

impl Loan {
    pub fn new(age: Age, ticket: u64, disks: &Disks, shard: ShardId) -> Self {
        let [mut deposits, unlogged] = [&disks.runtime, &disks.data].map(|disk| -> Deposits {
            let kept = disk.read(&path(shard)).ok().flatten();
            kept.and_then(|bytes| codec::decode_versioned(VERSION, &bytes).ok()).unwrap_or_default()
        });
        deposits.0.extend(unlogged.0.iter().cloned());
        let (is_complete, heard, next_question, must_write, writing) = Default::default();
        Self {
            age,
            deposits,
            is_complete,
            ticket,
            heard,
            next_question,
            unlogged,
            is_stale: true,
            must_write,
            writing,
        }
    }

    /// The shards for which an earlier process has kept one.
    pub fn kept(disks: &Disks) -> BTreeSet<ShardId> {
        let names = [&disks.runtime, &disks.data].map(|disk| disk.list(FOLDER).unwrap_or_default());
        names.iter().flatten().filter_map(|name| name.parse().ok().map(ShardId)).collect()
    }

    /// Keeps what `ledger` lacks, and tells the other members.
    pub fn keep(&mut self, cx: &mut Context<'_>, shard: ShardId, ledger: &Ledger, disks: &Disks) {
        if let Some(result) = self.writing.as_mut().and_then(Running::take) {
            (self.writing, self.must_write) = (None, result.is_err());
        }
        if self.writing.is_some() || !std::mem::take(&mut self.is_stale) {
            return;
        }
        let before = std::mem::replace(&mut self.unlogged, unlogged(&self.deposits, ledger));
        if self.must_write || before != self.unlogged {
            let (disk, bytes) = (disks.data.clone(), codec::encode_versioned(VERSION, &self.unlogged));
            self.writing = Some(cx.start_job(move || disk.replace(&path(shard), &bytes)));
        }
        crate::placement::fellows(cx, shard).into_iter().for_each(|peer| self.tell(cx, shard, peer));
    }

    pub fn tell(&self, cx: &mut Context<'_>, shard: ShardId, peer: NodeId) {
        for some in Vec::from_iter(self.unlogged.0.iter().cloned()).chunks(PER_FRAME) {
            Message::Unlogged(shard, Deposits(some.iter().cloned().collect())).send(cx, peer);
        }
    }

    /// The log may have caught up, or the members changed.
    pub fn review(&mut self) {
        self.is_stale |= !self.unlogged.0.is_empty();
    }

    pub fn add(&mut self, shard: ShardId, deposits: &Deposits, runtime: &(dyn Disk + 'static)) {
        if !deposits.0.is_subset(&self.deposits.0) {
            self.deposits.0.extend(deposits.0.iter().cloned());
            self.is_stale = true;
            // The next process asks again in any case.
            runtime.replace(&path(shard), &codec::encode_versioned(VERSION, &self.deposits)).ok();
        }
    }

    /// A question that was sent while `node` was away has been lost.
    pub fn ask_at_once(&mut self, node: NodeId) {
        self.heard.remove(&node);
        self.next_question = Moment::default();
    }

    /// Adds the questions that are due. Returns whether some directory node has yet to answer.
    pub fn ask(
        &mut self,
        now: Moment,
        network: &Network,
        shard: ShardId,
        slips: &mut Vec<(NodeId, Slip<Change>)>,
    ) -> bool {
        let (heard, silent): (Vec<_>, Vec<_>) =
            network.signing_nodes().partition(|node| self.heard.contains(node));
        self.is_complete |= heard.len() >= network.signers().majority();
        if now >= self.next_question {
            self.next_question = now + ANSWER_WAIT_MAX;
            let slip = Slip { shard, ticket: self.ticket, body: Change::default() };
            slips.extend(silent.iter().map(|&node| (node, slip.clone())));
        }
        !silent.is_empty()
    }

    pub fn hear(&mut self, from: NodeId, answer: &Slip<Stock>, runtime: &(dyn Disk + 'static)) {
        if answer.ticket == self.ticket {
            self.heard.insert(from);
            self.add(answer.shard, &answer.body.deposits, runtime);
        } else if answer.ticket == NEWS {
            self.forget(from);
        }
    }

    /// That node may have more by now.
    pub fn forget(&mut self, node: NodeId) {
        if self.heard.remove(&node) {
            self.next_question = Moment::default();
        }
    }
}

fn path(shard: ShardId) -> String {
    format!("{FOLDER}/{}", shard.0)
}
