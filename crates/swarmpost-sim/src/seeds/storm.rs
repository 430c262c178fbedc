//! Random faults, kept within what the promises allow: at most two bad disks and two wrong clocks at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{RngExt, seq::SliceRandom};
use swarmpost_base::{NodeId, ShardId, limits::CRASHES_TOLERATED, limits::SWARM_MEMBERS_MIN};
use swarmpost_directory::admin::Request;
use swarmpost_map::{NodeRole, NodeState, Policy};

use super::traffic::Traffic;
use crate::{Backup, World};

const WRONG_CLOCKS_MAX: usize = 2;
const STORAGE_NODES_MAX: usize = 14;
const DAY_MS: i64 = 86_400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Kill,
    Stop,
    PowerCut,
    Blackout,
    Pause,
    Isolate,
    Split,
    OneWay,
    Delay,
    ResetConnection,
    Scramble,
    CutLink,
    RollBack,
    Wipe,
    FlipBits,
    BreakSectors,
    DamageIndex,
    FillDisk,
    FailSync,
    SlowDisk,
    WrongClock,
    Leap,
    Join,
    Retire,
    Destroy,
    ReplaceOther,
    Ambush,
}

use Fault::*;

/// Each seed suffers a few of these, so that rare pairs meet often. Those listed twice are twice as likely.
const FAULTS: [Fault; 34] = [
    Ambush,
    Ambush,
    Ambush,
    Kill,
    Stop,
    PowerCut,
    PowerCut,
    Blackout,
    Pause,
    Isolate,
    Isolate,
    Split,
    Split,
    OneWay,
    Delay,
    ResetConnection,
    Scramble,
    CutLink,
    RollBack,
    RollBack,
    Wipe,
    FlipBits,
    BreakSectors,
    DamageIndex,
    FillDisk,
    FailSync,
    SlowDisk,
    WrongClock,
    Leap,
    Join,
    Retire,
    Retire,
    Destroy,
    ReplaceOther,
];

pub struct Storm {
    kinds: Vec<Fault>,
    /// Whether the directory may declare a sound node lost, which then counts as a bad disk. If so, no disk goes bad.
    loses_patience: bool,
    backups: BTreeMap<NodeId, Vec<Backup>>,
    /// Each bad disk, and whether it stays bad after healing, as damage does that nobody has read yet.
    bad_disks: BTreeMap<NodeId, bool>,
    wrong_clocks: BTreeSet<NodeId>,
    leaving: BTreeSet<NodeId>,
    destroyed: Vec<NodeId>,
    has_ambushed: bool,
    /// What ends each fault, and when.
    endings: Vec<(Duration, Ending)>,
    pub faults: u64,
}

type Ending = Box<dyn FnOnce(&mut World)>;

impl Storm {
    pub fn new(world: &mut World) -> Self {
        let count = world.random.random_range(2..9);
        let kinds: Vec<_> = (0..count).filter_map(|_| world.pick(&FAULTS)).collect();
        world.note(format_args!("faults: {kinds:?}"));
        Self {
            loses_patience: kinds.contains(&Leap)
                || world.layout.policy.replace_after < Policy::default().replace_after,
            kinds,
            backups: BTreeMap::new(),
            bad_disks: BTreeMap::new(),
            wrong_clocks: BTreeSet::new(),
            leaving: BTreeSet::new(),
            destroyed: Vec::new(),
            has_ambushed: false,
            endings: Vec::new(),
            faults: 0,
        }
    }

    /// Mixes faults with traffic for some seconds.
    pub fn rage(&mut self, world: &mut World, traffic: &mut Traffic) {
        let gap = world.draw(Duration::from_millis(20)..Duration::from_millis(250));
        let fault_share = world.random.random_range(0.1..0.5);
        self.bad_disks.retain(|_, stays| *stays);
        self.wrong_clocks.clear();
        self.has_ambushed = false;
        for step in 0..world.random.random_range(40..90) {
            if self.kinds.contains(&RollBack) && step % 12 == 0 {
                for node in world
                    .all_nodes()
                    .into_iter()
                    .filter(|node| world.node(*node).card.role != NodeRole::Relay)
                {
                    self.backups.entry(node).or_default().push(world.backup(node));
                }
            }
            if world.random.random_bool(fault_share) {
                let kind = world.pick(&self.kinds).expect("there are some");
                self.faults += u64::from(self.strike(world, traffic, kind).is_some());
            } else {
                traffic.act(world);
            }
            // Some steps come in bursts, so that a fault meets a request or another fault halfway.
            let longest = if world.random.random_bool(0.4) { gap / 20 } else { 2 * gap };
            let pause = world.draw(Duration::ZERO..longest);
            world.run(pause);
            let now = world.elapsed;
            self.endings.extract_if(.., |(at, _)| *at <= now).for_each(|(_, end)| end(world));
        }
    }

    /// Ends the faults, and does the one thing that falls to the operator: declaring destroyed nodes lost.
    pub fn clear_up(&mut self, world: &mut World) {
        self.endings.clear();
        world.end_faults();
        for node in self.destroyed.drain(..) {
            world.wait_for("a destroyed node to be declared lost", Duration::from_secs(60), |world| {
                world.run(Duration::from_millis(200));
                let is_kept = world
                    .network
                    .roster
                    .nodes
                    .get(&node)
                    .is_some_and(|record| record.state != NodeState::Lost);
                !is_kept || world.admin(Request::DeclareLost(vec![node])).is_ok()
            });
        }
    }

    /// Injects one fault, unless the promises would not cover it.
    fn strike(&mut self, world: &mut World, traffic: &mut Traffic, kind: Fault) -> Option<()> {
        let node = victim(world)?;
        let role = world.node(node).card.role;
        let other = victim(world)?;
        match kind {
            Kill => world.kill(node),
            Stop => world.stop(node),
            PowerCut => world.power_cut(node),
            Blackout => {
                let role = world.pick(&[
                    None,
                    Some(NodeRole::Storage),
                    Some(NodeRole::Storage),
                    Some(NodeRole::Directory),
                ])?;
                for node in role.map_or(world.all_nodes(), |role| world.nodes(role)) {
                    world.power_cut(node);
                    self.later(world, move |world| world.start(node));
                }
            }
            Pause => {
                world.set_paused(node, true);
                self.later(world, move |world| world.set_paused(node, false));
            }
            Isolate | Split => {
                let mut rest =
                    if world.random.random_bool(0.7) { world.nodes(role) } else { world.all_nodes() };
                rest.retain(|each| *each != node);
                rest.shuffle(&mut world.random);
                let joined =
                    if kind == Split { world.random.random_range(1..=rest.len().div_ceil(2)) } else { 0 };
                let side: Vec<_> = rest.drain(..joined).chain([node]).collect();
                world.partition(&side, &rest);
                self.later(world, move |world| world.rejoin(&side, &rest));
            }
            OneWay => {
                let (others, outward) = (world.nodes(role), world.random.random_bool(0.5));
                let pairs: Vec<_> = others
                    .into_iter()
                    .map(|other| if outward { (node, other) } else { (other, node) })
                    .collect();
                world.note(format_args!("block {pairs:?}"));
                pairs.iter().for_each(|(from, to)| world.block(*from, *to));
                self.later(world, move |world| pairs.iter().for_each(|(from, to)| world.unblock(*from, *to)));
            }
            Delay => {
                let delay = span(world) / 2;
                world.delay(node, other, delay);
                self.later(world, move |world| world.delay(node, other, Duration::ZERO));
            }
            ResetConnection => world.reset_connection(node, other),
            Scramble => {
                let share = world.random.random_range(0.02..0.3);
                world.scramble(share);
                self.later(world, |world| world.scramble(0.0));
            }
            CutLink => world.cut_random_link(),
            RollBack | Wipe => {
                let backup =
                    if kind == RollBack { Some(world.pick(self.backups.get(&node)?)?) } else { None };
                self.count_bad_disk(world, node, false)?;
                if world.random.random_bool(0.6) {
                    world.power_cut(node);
                }
                match backup {
                    Some(backup) => world.roll_back(node, &backup),
                    None => world.wipe(node),
                }
            }
            FlipBits => {
                self.count_bad_disk(world, node, true)?;
                (0..world.random.random_range(1..4)).for_each(|_| world.flip_random_bit(node));
            }
            BreakSectors => {
                self.count_bad_disk(world, node, true)?;
                (0..world.random.random_range(1..4)).for_each(|_| world.break_random_sector(node));
            }
            DamageIndex => world.damage_index(node),
            FillDisk => {
                let free_bytes = world.pick(&[0, 300, 5_000, world.layout.reserve_bytes + 500]);
                world.set_free_space(node, free_bytes);
                self.later(world, move |world| world.set_free_space(node, None));
            }
            FailSync => {
                let count = world.random.random_range(1..4);
                world.fail_syncs(node, count);
            }
            SlowDisk => {
                let delay = span(world) / 2;
                world.slow_disk(node, delay);
                self.later(world, move |world| world.slow_disk(node, Duration::ZERO));
            }
            WrongClock => {
                (self.wrong_clocks.len() < WRONG_CLOCKS_MAX || self.wrong_clocks.contains(&node))
                    .then_some(())?;
                self.wrong_clocks.insert(node);
                let error_ms = world.pick(&[
                    -20_000 * DAY_MS,
                    -15 * DAY_MS,
                    -600_000,
                    -4_000,
                    4_000,
                    600_000,
                    15 * DAY_MS,
                ])?;
                world.set_clock_error(node, error_ms);
            }
            Leap => {
                let leap = world.pick(&[3, 70, 3_600, 86_400, 7 * 86_400])?;
                world.leap(Duration::from_secs(leap));
            }
            Join => {
                (world.nodes(NodeRole::Storage).len() < STORAGE_NODES_MAX).then_some(())?;
                world.join(NodeRole::Storage);
            }
            Retire | Destroy => self.remove_storage(world, node, kind == Destroy)?,
            Ambush => self.ambush(world, traffic)?,
            ReplaceOther => {
                let role = world.pick(&[NodeRole::Relay, NodeRole::Directory])?;
                let nodes = world.nodes(role);
                let old =
                    world.pick(&nodes).filter(|_| !nodes.iter().any(|node| self.leaving.contains(node)))?;
                self.leaving.insert(old);
                world.join(role);
                world.retire(old);
            }
        }
        if matches!(kind, Kill | Stop | PowerCut | RollBack | Wipe) {
            self.later(world, move |world| world.start(node));
        }
        Some(())
    }

    /// Mail is saved on a bare majority. Then some of those lose it, or only their power, and join the others.
    fn ambush(&mut self, world: &mut World, traffic: &mut Traffic) -> Option<()> {
        // Each takes seconds, and uses up the bad disks.
        (!std::mem::replace(&mut self.has_ambushed, true)).then_some(())?;
        let mailbox = world.pick(&traffic.mailboxes)?;
        let mut majority = world.members(&mailbox);
        majority.shuffle(&mut world.random);
        let minority = majority.split_off(majority.len() / 2 + 1);
        let mut work = |world: &mut World| {
            let gap = world.draw(Duration::from_millis(20)..Duration::from_millis(400));
            for _ in 0..10 {
                traffic.act(world);
                world.run(gap);
            }
        };
        let turncoats = majority.split_off(majority.len().checked_sub(world.random.random_range(1..=2))?);
        let backups: Vec<_> = turncoats.iter().map(|node| world.backup(*node)).collect();
        world.partition(&minority, &[&majority[..], &turncoats].concat());
        work(world);
        for (&node, backup) in turncoats.iter().zip(&backups) {
            if world.random.random_bool(0.6) {
                world.power_cut(node);
            }
            if self.count_bad_disk(world, node, false).is_some() {
                if world.random.random_bool(0.7) { world.roll_back(node, backup) } else { world.wipe(node) }
            }
            world.start(node);
        }
        world.partition(&turncoats, &majority);
        world.rejoin(&turncoats, &minority);
        work(world);
        self.later(world, move |world| world.rejoin(&majority, &[minority, turncoats].concat()));
        Some(())
    }

    fn remove_storage(&mut self, world: &mut World, node: NodeId, destroys: bool) -> Option<()> {
        let storage = world.nodes(NodeRole::Storage);
        let is_known = world.network.roster.nodes.contains_key(&node);
        (is_known
            && storage.contains(&node)
            && !self.leaving.contains(&node)
            && storage.len() < STORAGE_NODES_MAX)
            .then_some(())?;
        if destroys {
            self.count_bad_disk(world, node, false)?;
        }
        self.leaving.insert(node);
        if storage.iter().filter(|node| !self.leaving.contains(node)).count() < SWARM_MEMBERS_MIN {
            world.join(NodeRole::Storage);
        }
        if destroys {
            world.destroy(node);
            self.destroyed.push(node);
            self.later(world, move |world| world.order(Request::DeclareLost(vec![node])));
        } else {
            world.retire(node);
        }
        Some(())
    }

    fn count_bad_disk(&mut self, world: &World, node: NodeId, stays: bool) -> Option<()> {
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

    fn later(&mut self, world: &mut World, end: impl FnOnce(&mut World) + 'static) {
        self.endings.push((world.elapsed + span(world), Box::new(end)));
    }
}

/// Often a leader, and otherwise most often a storage node.
fn victim(world: &mut World) -> Option<NodeId> {
    let role = match world.random.random_range(0..20) {
        0..5 => {
            let shard = ShardId(world.random.random_range(0..world.layout.shards));
            return world.leader(shard).or_else(|| victim(world));
        }
        5..16 => NodeRole::Storage,
        16..19 => NodeRole::Directory,
        _ => NodeRole::Relay,
    };
    world.pick(&world.nodes(role))
}

/// From 10 ms to 10 s, evenly on a logarithmic scale.
fn span(world: &mut World) -> Duration {
    let shortest = Duration::from_millis(10) * (1 << world.random.random_range(0..10));
    world.draw(shortest..2 * shortest)
}
