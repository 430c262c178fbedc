//! Random faults, kept within what the promises allow: at most two bad disks at a time.

mod ambush;
mod disks;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{RngExt, seq::IndexedRandom, seq::SliceRandom};
use swarmpost_base::{NodeId, ShardId, limits::SWARM_MEMBERS_MIN};
use swarmpost_directory::admin::Request;
use swarmpost_map::{NodeRole, NodeState, Policy};

use super::traffic::Traffic;
use crate::{Backup, World};

const STORAGE_NODES_MAX: usize = 14;
const DAY_MS: i64 = 86_400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Kill,
    Stop,
    CleanReboot,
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
    ForeignDisk,
    SwapDisks,
    DeleteFiles,
    StartClone,
    LeftoverWatermark,
    FlipBits,
    BreakSectors,
    DamageIndex,
    FillDisk,
    FailSync,
    FailDisk,
    SlowDisk,
    HangDisk,
    WrongClock,
    Oversleep,
    Leap,
    Join,
    Retire,
    Destroy,
    Evict,
    ReplaceOther,
    Ambush,
}

use Fault::*;

/// Each seed suffers a few of these, so that rare pairs meet often. The number says how likely each is.
const FAULTS: &[(Fault, u32)] = &[
    (Ambush, 5),
    (Kill, 1),
    (Stop, 1),
    (CleanReboot, 2),
    (PowerCut, 2),
    (Blackout, 1),
    (Pause, 1),
    (Isolate, 2),
    (Split, 2),
    (OneWay, 1),
    (Delay, 1),
    (ResetConnection, 1),
    (Scramble, 1),
    (CutLink, 1),
    (RollBack, 2),
    (Wipe, 1),
    (ForeignDisk, 1),
    (SwapDisks, 1),
    (DeleteFiles, 1),
    (StartClone, 2),
    (LeftoverWatermark, 1),
    (FlipBits, 1),
    (BreakSectors, 1),
    (DamageIndex, 1),
    (FillDisk, 1),
    (FailSync, 1),
    (FailDisk, 1),
    (SlowDisk, 1),
    (HangDisk, 1),
    (WrongClock, 1),
    (Oversleep, 1),
    (Leap, 1),
    (Join, 1),
    (Retire, 2),
    (Destroy, 1),
    (Evict, 1),
    (ReplaceOther, 1),
];

pub struct Storm {
    kinds: Vec<Fault>,
    /// Whether the directory may declare a sound node lost, which then counts as a bad disk. If so, no disk goes bad.
    loses_patience: bool,
    backups: BTreeMap<NodeId, Vec<Backup>>,
    /// Each bad disk, and whether it stays bad after healing, as damage does that nobody has read yet.
    bad_disks: BTreeMap<NodeId, bool>,
    /// Another network, whose disks may turn up in this one.
    trial: Option<World>,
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
        let kinds: Vec<_> = (0..count)
            .flat_map(|_| FAULTS.choose_weighted(&mut world.random, |(_, weight)| *weight))
            .map(|(kind, _)| *kind)
            .collect();
        world.note(format_args!("faults: {kinds:?}"));
        Self {
            loses_patience: kinds.contains(&Leap)
                || world.layout.policy.replace_after < Policy::default().replace_after,
            kinds,
            backups: BTreeMap::new(),
            bad_disks: BTreeMap::new(),
            trial: None,
            leaving: BTreeSet::new(),
            destroyed: Vec::new(),
            has_ambushed: false,
            endings: Vec::new(),
            faults: 0,
        }
    }

    /// Backs up every node, and sees to it that backups come back. In a disaster they may hold a history that is given up.
    pub fn keep_backups(&mut self, world: &World) {
        world.all_nodes().into_iter().for_each(|node| self.back_up(world, node));
        self.kinds.push(RollBack);
    }

    pub fn damages_indexes(&self) -> bool {
        self.kinds.contains(&DamageIndex)
    }

    /// Mixes faults with traffic for some seconds.
    pub fn rage(&mut self, world: &mut World, traffic: &mut Traffic) {
        let gap = world.draw(Duration::from_millis(20)..Duration::from_millis(250));
        let fault_share = world.random.random_range(0.1..0.5);
        self.bad_disks.retain(|_, stays| *stays);
        self.has_ambushed = false;
        for step in 0..world.random.random_range(40..90) {
            if step % 12 == 0 && [RollBack, StartClone].iter().any(|kind| self.kinds.contains(kind)) {
                world.all_nodes().into_iter().for_each(|node| self.back_up(world, node));
            }
            world.check_good_members();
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
        let suits_clones = matches!(kind, Kill | Stop | CleanReboot | PowerCut | Pause | Isolate);
        let clone = world.pick(&world.clones()).filter(|_| suits_clones && world.random.random_bool(0.3));
        let node = clone.or_else(|| victim(world))?;
        let role = world.node(node).card.role;
        let other = victim(world)?;
        match kind {
            Kill => world.kill(node),
            Stop => world.stop(node),
            CleanReboot => {
                let mut nodes = if world.random.random_bool(0.5) {
                    some_of(world, world.nodes(role))
                } else {
                    Vec::new()
                };
                nodes.push(node);
                nodes.iter().for_each(|node| world.stop(*node));
                for node in nodes {
                    world.stop_and_wait(node);
                    // A backup from now has the note of a clean stop in it.
                    self.back_up(world, world.node(node).id);
                    world.power_cut(node);
                    self.later(world, move |world| world.start(node));
                }
            }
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
            RollBack => self.old_folder(world, node).and_then(|folder| self.put_in(world, node, &folder))?,
            ForeignDisk => {
                self.foreign_folder(world, node).and_then(|folder| self.put_in(world, node, &folder))?
            }
            SwapDisks => self.swap_disks(world, [node, other])?,
            DeleteFiles => self.delete_files(world, node)?,
            StartClone => self.start_clone(world, node)?,
            LeftoverWatermark => self.leave_watermark(world, node)?,
            Wipe => {
                self.count_bad_disk(world, node, false)?;
                if world.random.random_bool(0.6) {
                    world.power_cut(node);
                }
                world.wipe(node);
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
            FailDisk => {
                world.fail_disk(node, true);
                self.later(world, move |world| world.fail_disk(node, false));
            }
            SlowDisk => {
                let delay = span(world) / 2;
                world.slow_disk(node, delay);
                self.later(world, move |world| world.slow_disk(node, Duration::ZERO));
            }
            HangDisk => {
                world.hold_jobs(node, true);
                self.later(world, move |world| world.hold_jobs(node, false));
            }
            WrongClock => {
                let error_ms = world.pick(&[
                    -20_000 * DAY_MS,
                    -15 * DAY_MS,
                    -600_000,
                    -4_000,
                    4_000,
                    600_000,
                    15 * DAY_MS,
                ])?;
                let mut nodes = if world.random.random_bool(0.5) {
                    some_of(world, world.all_nodes())
                } else {
                    Vec::new()
                };
                nodes.push(node);
                nodes.iter().for_each(|node| world.set_clock_error(*node, error_ms));
                self.later(world, move |world| nodes.iter().for_each(|node| world.set_clock_error(*node, 0)));
            }
            Oversleep => {
                let time = Duration::from_secs(world.pick(&[3, 600, 15 * 86_400])?);
                some_of(world, world.nodes(NodeRole::Storage))
                    .into_iter()
                    .for_each(|node| world.oversleep(node, time));
            }
            Leap => {
                let leap = world.pick(&[3, 70, 3_600, 86_400, 7 * 86_400])?;
                world.leap(Duration::from_secs(leap));
            }
            Join => {
                (world.nodes(NodeRole::Storage).len() < STORAGE_NODES_MAX).then_some(())?;
                world.join(NodeRole::Storage);
            }
            Retire | Destroy | Evict => self.remove_storage(world, node, kind)?,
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
        if matches!(kind, Kill | Stop | PowerCut | RollBack | Wipe | ForeignDisk | SwapDisks) {
            self.later(world, move |world| world.start(node));
        }
        Some(())
    }

    fn remove_storage(&mut self, world: &mut World, node: NodeId, how: Fault) -> Option<()> {
        let storage = world.nodes(NodeRole::Storage);
        let is_known = world.network.roster.nodes.contains_key(&node);
        (is_known
            && storage.contains(&node)
            && !self.leaving.contains(&node)
            && storage.len() < STORAGE_NODES_MAX)
            .then_some(())?;
        if how != Retire {
            self.count_bad_disk(world, node, false)?;
        }
        self.leaving.insert(node);
        if storage.iter().filter(|node| !self.leaving.contains(node)).count() < SWARM_MEMBERS_MIN {
            world.join(NodeRole::Storage);
        }
        if how == Evict {
            world.order(world.eviction(&[node]));
        } else if how == Destroy {
            world.destroy(node);
            self.destroyed.push(node);
            self.later(world, move |world| world.order(Request::DeclareLost(vec![node])));
        } else {
            world.retire(node);
        }
        Some(())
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

/// Any number of them, from none to all.
fn some_of(world: &mut World, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
    nodes.shuffle(&mut world.random);
    nodes.truncate(world.random.random_range(0..=nodes.len()));
    nodes
}

/// From 10 ms to 10 s, evenly on a logarithmic scale.
fn span(world: &mut World) -> Duration {
    let shortest = Duration::from_millis(10) * (1 << world.random.random_range(0..10));
    world.draw(shortest..2 * shortest)
}
