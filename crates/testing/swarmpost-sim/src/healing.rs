//! Once faults stop, everything must come right unaided.

use std::{fmt::Write, time::Duration};

use swarmpost_base::limits::{SWARM_MEMBERS_MAX, SWARM_MEMBERS_MIN};
use swarmpost_base::{NodeId, ShardId};
use swarmpost_directory::admin::{Request, Response};
use swarmpost_map::NodeRole;
use swarmpost_wire::report::{CopyHealth, ShardReport};

use crate::{Mailbox, World};

const HEALING_TIME_MAX: Duration = Duration::from_secs(120);
const VISIBLE_WITHIN: Duration = Duration::from_secs(5);
/// How long an idle copy may take to notice that its files have gone.
const FILE_CHECK_TIME_MAX: Duration = Duration::from_secs(2);
const LOOK_GAP: Duration = Duration::from_millis(100);

impl World {
    /// Ends every fault and starts every node. Then the network must settle, take mail, and serve all of it everywhere.
    pub fn heal(&mut self) {
        self.end_faults();
        self.settle();
        self.audit();
        self.await_letters();
    }

    /// Ends every fault that can be ended, and starts every node. No time passes.
    pub fn end_faults(&mut self) {
        self.clones().into_iter().for_each(|clone| self.remove_clone(clone));
        self.heal_network();
        for id in self.all_nodes() {
            if self.node(id).holds_jobs {
                self.hold_jobs(id, false);
            }
            let node = self.node_mut(id);
            node.data.set_capacity(None);
            node.data.fail_syncs(0);
            node.data.fail_everything(false);
            (node.extra_disk_delay, node.clock_error_ms) = (Duration::ZERO, 0);
            self.set_paused(id, false);
            self.start(id);
            // It may have been asked to stop, and not be done yet.
            self.process(id).into_iter().for_each(|process| process.restarts = true);
        }
    }

    /// Runs until every node is up, no shard is moving, and each node holds current copies of its shards and no others.
    pub fn settle(&mut self) {
        let deadline = self.elapsed + HEALING_TIME_MAX;
        if self.nodes.iter().any(|node| node.undermined.is_some()) {
            self.run(FILE_CHECK_TIME_MAX);
        }
        while self.failure.is_none() {
            let verdict =
                self.check_copies().and_then(|()| self.check_status()).and_then(|()| self.check_copies());
            match verdict {
                Ok(()) => break,
                Err(why) if self.elapsed > deadline => {
                    self.fail(format!("healing: after {HEALING_TIME_MAX:?}, {why}\n{}", self.describe()));
                }
                Err(_) => self.run(LOOK_GAP),
            }
        }
        for node in &mut self.nodes {
            node.undermined.take_if(|process| *process != node.starts);
        }
    }

    /// Saves one more message in each of the world's mailboxes, and reads each from the start through every member.
    pub fn audit(&mut self) {
        let accounts = self.ledger.mailboxes.iter();
        let mailboxes: Vec<_> = accounts
            .filter_map(|(id, account)| Some(Mailbox { id: *id, key: account.key.clone()? }))
            .collect();
        for mailbox in mailboxes {
            self.save_many(&mailbox, 1);
            self.read_everywhere(&mailbox);
            // The newest may take a moment to show.
            self.run_until(VISIBLE_WITHIN, |world| {
                let is_complete = world.ledger.check_complete(mailbox.id, world.time()).is_ok();
                if !is_complete {
                    world.read_everywhere(&mailbox);
                }
                is_complete
            });
            let verdict = self.ledger.check_complete(mailbox.id, self.time());
            self.check(verdict);
            self.check_stubs(&mailbox);
        }
    }

    /// Brings every worker online, and runs until all that they queued is saved and delivered, each in its time.
    pub fn await_letters(&mut self) {
        let (start, followers) = (self.time(), self.followers());
        // Waking a worker cuts its back-off short, so those who are online are left alone.
        self.offline_workers().into_iter().for_each(|worker| self.set_online(worker, true));
        let is_done = self.run_until(HEALING_TIME_MAX, |world| {
            world.run(LOOK_GAP);
            let verdict = world.check_resuming(start, &followers);
            world.check(verdict);
            world.overdue_letter().is_none() && world.devices.iter().all(|device| !device.awaits_word_of_loss)
        });
        if let Some(id) = self.overdue_letter().filter(|_| !is_done) {
            self.fail(format!("healing: {id:?} is still not saved, or not delivered\n{}", self.describe()));
        } else if !is_done {
            self.fail("honest: a reader was never told of an accepted loss".into());
        }
    }

    /// One bad member never stops a good one.
    pub(crate) fn check_good_members(&mut self) {
        for id in self.all_nodes() {
            let node = self.node(id);
            let is_good = node.spoiled_images.is_empty() && !node.disk_may_fail && !node.has_stalled;
            let failing = |copy: &ShardReport| matches!(copy.health, CopyHealth::Failing(_));
            if let Some(copy) = self.report(id).shards.into_iter().find(failing).filter(|_| is_good) {
                self.fail(format!("{id} has a sound disk, and reports {:?}", copy.health));
            }
        }
    }

    /// The node's copy of `shard`, if it is running and has one.
    pub fn copy(&self, node: NodeId, shard: ShardId) -> Option<ShardReport> {
        self.report(node).shards.into_iter().find(|copy| copy.shard == shard)
    }

    /// Where each shard should be and how each copy stands, for a failure's message.
    pub fn describe(&self) -> String {
        let mut text = format!("  network {}:", self.network.version);
        for (number, plan) in self.network.roster.shards.iter().enumerate() {
            let _ = write!(text, " shard{number} {plan:?};");
        }
        for id in self.all_nodes().into_iter().filter(|id| self.node(*id).card.role != NodeRole::Relay) {
            let (role, report) = (self.node(id).card.role, self.report(id));
            let state = self.network.roster.nodes.get(&id).map(|record| record.state);
            let version = self.network_at(id).map(|network| network.version);
            let _ =
                write!(text, "\n  {id} {role} {state:?}, awake {}, network {version:?}:", self.is_awake(id));
            for ShardReport { shard, leads_in_term, config_index, voters, learners, joint, health, .. } in
                report.shards
            {
                let joint = if joint { " joint" } else { "" };
                let _ = write!(text, " {shard} {health:?} {voters:?}+{learners:?}@{config_index}{joint}");
                let _ = write!(
                    text,
                    "{};",
                    leads_in_term.map(|term| format!(" leads term {term}")).unwrap_or_default()
                );
            }
        }
        text
    }

    fn check_status(&mut self) -> Result<(), String> {
        let Ok(Response::Status(status)) = self.admin(Request::Status) else {
            return Err("the directory gives no status".into());
        };
        if !(status.ready && status.settled) {
            let unready: Vec<_> =
                status.nodes.iter().filter(|node| !node.ready).map(|node| (node.node, node.state)).collect();
            return Err(format!(
                "the directory says ready {}, settled {}; unready {unready:?}",
                status.ready, status.settled
            ));
        }
        let sizes = SWARM_MEMBERS_MIN..=SWARM_MEMBERS_MAX;
        let odd = status.swarms.iter().find(|swarm| !sizes.contains(&swarm.members.len()));
        odd.map_or(Ok(()), |swarm| Err(format!("{} has {} members", swarm.swarm, swarm.members.len())))
    }

    fn check_copies(&self) -> Result<(), String> {
        for node in self.nodes(NodeRole::Storage) {
            let copies = self.report(node).shards;
            for (plan, shard) in self.network.roster.shards.iter().zip((0..).map(ShardId)) {
                let in_place = |copy: &ShardReport| {
                    let has_target = plan.target.iter().all(|member| copy.voters.contains(member));
                    has_target && !copy.joint && copy.health == CopyHealth::Current
                };
                match (plan.target.contains(&node), copies.iter().find(|copy| copy.shard == shard)) {
                    (true, copy) if !copy.is_some_and(in_place) => {
                        return Err(format!("{node} lacks a current {shard}"));
                    }
                    (false, Some(_)) => return Err(format!("{node} still holds {shard}")),
                    _ => {}
                }
            }
        }
        let unsound =
            |node: &NodeId| self.report(*node).shards.iter().any(|copy| copy.health != CopyHealth::Current);
        self.nodes(NodeRole::Directory)
            .into_iter()
            .find(unsound)
            .map_or(Ok(()), |node| Err(format!("{node} is not current")))
    }
}
