//! The schedule that loses mail if any safeguard is missing, which random faults meet too rarely.

use rand::{RngExt, seq::SliceRandom};
use swarmpost_base::NodeId;
use swarmpost_map::NodeRole;

use super::{Storm, Traffic, some_of};
use crate::{Backup, World};

/// How a member of the majority comes to join the minority, without the mail that it saved.
enum Treachery {
    /// Its disk stays good.
    None,
    Wipe,
    /// To an old folder, which may be from a clean stop, or to another's.
    RollBack(Backup),
    /// To an old folder, whose watermark is still in its other runtime folder.
    LeftoverWatermark(Backup),
    /// Its clone was there all along.
    Clone(NodeId),
}

impl Storm {
    /// Mail is saved on a bare majority. Then some of those lose it, or only their power, and join the others.
    pub(super) fn ambush(&mut self, world: &mut World, traffic: &mut Traffic) -> Option<()> {
        // Each takes seconds, and uses up the bad disks.
        (!std::mem::replace(&mut self.has_ambushed, true)).then_some(())?;
        let mailbox = world.pick(&traffic.mailboxes)?;
        let mut majority = world.members(&mailbox);
        majority.shuffle(&mut world.random);
        let minority = majority.split_off(majority.len() / 2 + 1);
        let turncoats = majority.split_off(majority.len().checked_sub(world.random.random_range(1..=2))?);
        let plots: Vec<_> = turncoats.iter().map(|node| (*node, self.plot(world, *node))).collect();
        traffic.work_for(world, 3);
        for (node, treachery) in &plots {
            if let Treachery::Clone(clone) = *treachery {
                let relays = some_of(world, world.nodes(NodeRole::Relay));
                world.introduce(*node, &world.machines());
                world.introduce(clone, &[&minority[..], &world.clones(), &relays].concat());
            }
        }
        world.partition(&minority, &[&majority[..], &turncoats].concat());
        traffic.work_for(world, 10);
        for (node, treachery) in plots {
            betray(world, node, treachery);
        }
        if world.random.random_bool(0.3) {
            some_of(world, minority.clone()).into_iter().for_each(|node| world.reboot_cleanly(node));
        }
        world.partition(&turncoats, &majority);
        world.rejoin(&turncoats, &minority);
        traffic.work_for(world, 10);
        self.later(world, move |world| world.rejoin(&majority, &[minority, turncoats].concat()));
        Some(())
    }

    fn plot(&mut self, world: &mut World, node: NodeId) -> Treachery {
        if self.count_bad_disk(world, node, false).is_none() {
            return Treachery::None;
        }
        if world.random.random_bool(0.5) {
            world.stop_and_wait(node);
        }
        let folder = world.backup(node);
        let treachery = match world.random.random_range(0..10) {
            0 => Treachery::Wipe,
            1 => Treachery::RollBack(self.foreign_folder(world, node).unwrap_or(folder)),
            2..5 => {
                if !world.is_running(node) && world.random.random_bool(0.5) {
                    world.power_cut(node);
                }
                Treachery::RollBack(folder)
            }
            5..7 => {
                world.switch_runtime_folder(node);
                Treachery::LeftoverWatermark(world.backup(node))
            }
            _ => {
                let clone = world.start_clone(node, &folder);
                world.introduce(clone, &world.machines());
                Treachery::Clone(clone)
            }
        };
        world.start(node);
        treachery
    }
}

fn betray(world: &mut World, node: NodeId, treachery: Treachery) {
    let needs_memory = matches!(treachery, Treachery::LeftoverWatermark(_) | Treachery::Clone(_));
    if !needs_memory && world.random.random_bool(0.6) {
        world.power_cut(node);
    }
    match treachery {
        Treachery::None | Treachery::Clone(_) => {}
        Treachery::Wipe => world.wipe(node),
        Treachery::RollBack(folder) => world.roll_back(node, &folder),
        Treachery::LeftoverWatermark(folder) => {
            world.switch_runtime_folder(node);
            world.roll_back(node, &folder);
        }
    }
    world.start(node);
}
