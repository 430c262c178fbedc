//! Faults that make a node one of the bad disks.

use rand::RngExt;
use swarmpost_base::{NodeId, ShardId, limits::CRASHES_TOLERATED};
use swarmpost_map::NodeRole;

use super::{Storm, some_of};
use crate::{Backup, Layout, World};

impl Storm {
    /// Counts the node's disk as bad, unless that would be more than the promises allow.
    pub(super) fn count_bad_disk(&mut self, world: &World, node: NodeId, stays: bool) -> Option<()> {
        let role = world.node(node).card.role;
        let tolerated = match role {
            NodeRole::Storage => CRASHES_TOLERATED,
            NodeRole::Directory => world.layout.directory / 2,
            NodeRole::Relay => usize::MAX,
        };
        let others =
            self.bad_disks.keys().filter(|bad| **bad != node && world.node(**bad).card.role == role).count();
        (!self.loses_patience && others < tolerated)
            .then(|| *self.bad_disks.entry(node).or_default() |= stays)
    }

    pub(super) fn back_up(&mut self, world: &World, node: NodeId) {
        self.backups.entry(node).or_default().push(world.backup(node));
    }

    pub(super) fn old_folder(&self, world: &mut World, node: NodeId) -> Option<Backup> {
        world.pick(self.backups.get(&node)?)
    }

    /// The folder of a node like this one in a trial network, whose logs are longer and have had more leaders.
    pub(super) fn foreign_folder(&mut self, world: &mut World, node: NodeId) -> Option<Backup> {
        let trial = self.trial.get_or_insert_with(|| {
            let _quiet = tracing::subscriber::set_default(tracing::subscriber::NoSubscriber::new());
            let layout = Layout { shards: world.layout.shards + 1, ..Layout::default() };
            let mut trial = World::new(world.random.random(), layout);
            for shard in (0..trial.layout.shards).map(ShardId) {
                let mailbox = trial.mailbox_in(shard);
                for _ in 0..world.random.random_range(1..4) {
                    trial.save_many(&mailbox, world.random.random_range(1..8));
                    trial.leader(shard).inspect(|leader| (trial.kill(*leader), trial.start(*leader)).1);
                }
            }
            trial
        });
        Some(trial.backup(world.pick(&trial.nodes(world.node(node).card.role))?))
    }

    /// Puts all of `folder` in place of the node's own, or only a part of it, perhaps while the node runs.
    pub(super) fn put_in(&mut self, world: &mut World, node: NodeId, folder: &Backup) -> Option<()> {
        let way = world.random.random_range(0..10);
        // A file that changes under a process, like damage, may not be read for a long time.
        self.count_bad_disk(world, node, way >= 8)?;
        match way {
            0..8 if world.random.random_bool(0.6) => world.power_cut(node),
            0..8 => world.kill(node),
            _ => {}
        }
        match way {
            0..5 => world.roll_back(node, folder),
            5 => world.replace_index(node, folder),
            _ => {
                let (path, _) = world.pick(&folder.data.files())?;
                let cuts: Vec<_> =
                    path.match_indices('/').map(|(at, _)| at + 1).chain([path.len()]).collect();
                let part = &path[..world.pick(&cuts)?];
                if world.random.random_bool(0.7) {
                    world.delete_files(node, part);
                }
                world.copy_files(node, folder, part);
            }
        }
        Some(())
    }

    pub(super) fn swap_disks(&mut self, world: &mut World, pair: [NodeId; 2]) -> Option<()> {
        let folders = pair.map(|node| world.backup(node));
        self.put_in(world, pair[0], &folders[1])?;
        self.put_in(world, pair[1], &folders[0]);
        self.later(world, move |world| world.start(pair[1]));
        Some(())
    }

    /// Deletes one file, one folder or everything, under the running process.
    pub(super) fn delete_files(&mut self, world: &mut World, node: NodeId) -> Option<()> {
        let (path, _) = world.pick(&world.disk(node).files())?;
        let part = world.pick(&["", &path, path.trim_end_matches(|letter| letter != '/')])?;
        self.count_bad_disk(world, node, part == path)?;
        world.delete_files(node, part);
        Some(())
    }

    /// Starts a copy of the node beside it. Peers keep changing their minds about which is which.
    pub(super) fn start_clone(&mut self, world: &mut World, node: NodeId) -> Option<()> {
        (world.node(node).card.role != NodeRole::Relay).then_some(())?;
        self.count_bad_disk(world, node, false)?;
        let old = self.old_folder(world, node).filter(|_| world.random.random_bool(0.5));
        let clone = world.start_clone(node, &old.unwrap_or_else(|| world.backup(node)));
        for machine in [clone, node, clone, node] {
            self.later(world, move |world| {
                let peers = some_of(world, world.machines());
                if !world.node(machine).gone {
                    world.introduce(machine, &peers);
                }
            });
        }
        Some(())
    }

    /// Runs the node with another runtime folder for a while, and then as before, on the disk that it had before.
    pub(super) fn leave_watermark(&mut self, world: &mut World, node: NodeId) -> Option<()> {
        self.count_bad_disk(world, node, false)?;
        world.switch_runtime_folder(node);
        let folder = world.backup(node);
        world.start(node);
        self.later(world, move |world| {
            world.switch_runtime_folder(node);
            world.roll_back(node, &folder);
            world.start(node);
        });
        Some(())
    }
}
