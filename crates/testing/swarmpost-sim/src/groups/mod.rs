//! Real groups on real engines: helpers for tests, and a random story for each seed.

mod checks;
mod forks;
mod returns;
mod stale;
mod story;

use std::time::Duration;

use rand::SeedableRng;
use rusqlite::{Connection, backup::Backup};
use swarmpost_base::{MailboxId, NodeId, Random, WallTime};
use swarmpost_client::engine::Engine;
use swarmpost_client::{Error, Receive, Store, Tx};
use swarmpost_directory::admin::Request as Order;
use swarmpost_mail::Followed;
use swarmpost_map::NodeRole;
use swarmpost_wire::mail::{Fetch, Item, Op, Reply, Request};

pub(crate) use story::simulate;

use crate::{Layout, Worker, World};

const SYNC_TIME_MAX: Duration = Duration::from_secs(120);
const SYNC_LOOK_GAP: Duration = Duration::from_millis(100);

/// A copy of a worker's home.
pub struct HomeBackup(Store);

impl World {
    /// The smallest network, for groups.
    pub fn for_groups(seed: u64) -> Self {
        let mut world = Self::new(seed, Self::layout_for_groups());
        world.allow_groups();
        world
    }

    /// Groups' devices choose their own IDs, so from now on pages are not held against the ledger.
    pub fn allow_groups(&mut self) {
        self.ledger.judges_pages = false;
    }

    /// Its layout.
    pub fn layout_for_groups() -> Layout {
        Layout { segment_bytes: 1 << 20, ..Layout::default() }
    }

    /// Runs `work` in a transaction on a worker's store, as a command would. No time passes.
    pub fn command<T>(
        &mut self,
        worker: Worker,
        work: impl FnOnce(&Tx) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.with_engine(worker, |engine, now| engine.write(now.wall, work))
    }

    /// Reads a worker's store.
    pub fn look<T>(&self, worker: Worker, work: impl FnOnce(&Tx) -> Result<T, Error>) -> T {
        self.engine(worker).store().read(WallTime(0), work).expect("a sound store can be read")
    }

    /// Brings workers online, and runs until each has done what `swarmpost sync` waits for.
    pub fn sync(&mut self, workers: &[Worker]) {
        for &worker in workers {
            self.set_online(worker, true);
            self.command(worker, |tx| tx.retry_refused()).expect("a sound store can be written");
            self.with_engine(worker, |engine, now| engine.fetch(now.moment));
        }
        let is_synced = |world: &Self, worker: Worker| {
            let engine = world.engine(worker);
            matches!((engine.is_fetched(), engine.is_flushed()), (Ok(true), Ok(true)))
                && world.look(worker, |tx| tx.downloading().is_done())
        };
        let deadline = self.elapsed + SYNC_TIME_MAX;
        while let Some(&worker) =
            workers.iter().find(|&&worker| !is_synced(self, worker) && self.failure.is_none())
        {
            if self.elapsed > deadline {
                let (engine, owed) = (self.engine(worker), self.look(worker, |tx| tx.owed(None)));
                return self.fail(format!(
                    "{worker:?} never synced: {:?}, {:?}, with {owed:?}",
                    engine.is_fetched(),
                    engine.is_flushed()
                ));
            }
            self.run(SYNC_LOOK_GAP);
        }
    }

    /// Has every worker hang up.
    pub fn disconnect_workers(&mut self) {
        self.workers().for_each(|worker| self.set_online(worker, false));
    }

    /// Copies a worker's home as it is now.
    pub fn back_up_home(&mut self, worker: Worker) -> HomeBackup {
        let mut random = Random::from_rng(&mut self.random);
        HomeBackup(copy(self.engine(worker).store(), &mut random))
    }

    /// The same, less all that the device has learnt of its guards and its link, so that each copy finds its own.
    pub fn back_up_new_device(&mut self, worker: Worker) -> HomeBackup {
        let backup = self.back_up_home(worker);
        let forget = "DELETE FROM settings WHERE name IN ('guards', 'round trip')";
        assert_eq!(backup.0.database().connection().execute(forget, []), Ok(2));
        backup
    }

    /// Adds a worker whose home is a copy of `backup`. It is offline, and fetches only when asked.
    pub fn restore_home(&mut self, backup: &HomeBackup) -> Worker {
        let store = copy(&backup.0, &mut self.random);
        let (worker, random) =
            (self.add_worker_as(store.identity().clone()), Random::from_rng(&mut self.random));
        self.with_engine(worker, |engine, _| {
            *engine = Engine::new(store, random).expect("a copied store loads")
        });
        self.set_receive(worker, Receive::Manual);
        self.set_online(worker, false);
        worker
    }

    /// Adds a worker who has only the recovery phrase of `worker`, as `swarmpost restore` leaves them.
    pub fn restore_from_phrase(&mut self, worker: Worker) -> Worker {
        let restored = self.add_worker_as(self.engine(worker).store().identity().clone());
        self.command(restored, |tx| tx.groups().note_restored()).expect("a new store can be written");
        restored
    }

    /// Copies the disks of all storage nodes, and of the directory, which knows how far they have got.
    pub fn back_up_swarms(&mut self) -> Vec<crate::Backup> {
        self.keepers().into_iter().map(|node| self.backup(node)).collect()
    }

    /// Puts all of them back, so that no node knows of what is lost.
    pub fn restore_swarms(&mut self, backups: &[crate::Backup]) {
        let nodes = self.keepers();
        for (&node, backup) in nodes.iter().zip(backups) {
            self.power_cut(node);
            self.roll_back(node, backup);
        }
        nodes.into_iter().for_each(|node| self.start(node));
    }

    /// Destroys `nodes`, which hold `mailbox`, replaces them, and accepts the loss.
    pub fn burn(&mut self, mailbox: MailboxId, nodes: Vec<NodeId>) {
        self.disconnect_workers();
        nodes.iter().for_each(|&node| self.destroy(node));
        nodes.iter().for_each(|_| _ = self.join(NodeRole::Storage));
        self.insist(Order::DeclareLost(nodes));
        let stranded = self.await_stranded(self.network.map.shard_of(&mailbox));
        self.give_up(&stranded, &[]);
        self.admin(Order::AcceptLoss(stranded)).expect("stranded shards can be given up");
        self.run(Duration::from_secs(120));
    }

    fn keepers(&self) -> Vec<NodeId> {
        [self.nodes(NodeRole::Storage), self.nodes(NodeRole::Directory)].concat()
    }

    /// The heads that the swarm holds for the one group that `reader` reads.
    pub fn stored_posts(&mut self, reader: Worker) -> Vec<Item> {
        self.keep_trying("a group's posts", |world| {
            world.sync(&[reader]);
            let Some(Followed { mailbox, key, .. }) = world.followed_group(reader) else {
                return Ok(Vec::new());
            };
            // The ledger remembers the tags of a history that the swarm may have lost.
            world.ledger.mailboxes.remove(&mailbox);
            let members = world.network.map.members(world.network.map.shard_of(&mailbox)).to_vec();
            let member = world.pick(&members).expect("a shard has members");
            let exchange =
                world.ask(member, Request { mailbox, op: Op::Fetch(Fetch::default()) }, Some(&key));
            let replies = world.finish(exchange);
            if !matches!(replies.last(), Some(Reply::Page(page)) if page.end) {
                return Err(format!("{:?}", replies.last()));
            }
            Ok(replies
                .into_iter()
                .flat_map(|reply| if let Reply::Page(page) = reply { page.items } else { Vec::new() })
                .collect())
        })
    }

    fn followed_group(&self, worker: Worker) -> Option<Followed> {
        self.look(worker, |tx| tx.incoming().mailboxes()).into_iter().find(|one| one.record.is_some())
    }
}

fn copy(store: &Store, random: &mut Random) -> Store {
    let mut connection = Connection::open_in_memory().expect("a database in memory opens");
    Backup::new(store.database().connection(), &mut connection)
        .and_then(|backup| backup.step(-1))
        .expect("memory copies");
    Store::around(connection, store.identity().clone(), random).expect("a copied store opens")
}
