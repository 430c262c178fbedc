//! Full disks can keep members from logging the locks that come back. Each member then borrows the directory's deposits,
//! and judges its readers by those. It keeps them in its runtime folder, which outlives the process.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmpost_base::{Moment, NodeId, ShardId, codec};
use swarmpost_disk::Disk;
use swarmpost_map::Network;
use swarmpost_wire::deposits::{Change, Deposits, NEWS, Slip, Stock};
use swarmpost_wire::keeping::Age;

const VERSION: u8 = 1;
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
}

impl Loan {
    pub fn new(age: Age, ticket: u64, runtime: &(dyn Disk + 'static), shard: ShardId) -> Self {
        let kept = runtime.read(&path(shard)).ok().flatten();
        let deposits =
            kept.and_then(|bytes| codec::decode_versioned(VERSION, &bytes).ok()).unwrap_or_default();
        let (heard, next_question) = Default::default();
        Self { age, deposits, is_complete: false, ticket, heard, next_question }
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
            if !answer.body.deposits.0.is_subset(&self.deposits.0) {
                self.deposits.0.extend(answer.body.deposits.0.iter().cloned());
                // The next process asks again in any case.
                runtime.replace(&path(answer.shard), &codec::encode_versioned(VERSION, &self.deposits)).ok();
            }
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
    format!("deposits/{}", shard.0)
}
