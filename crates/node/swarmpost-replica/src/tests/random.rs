//! Every kind of fault at once, from a seed. `REPLICA_SEEDS=A..B` runs other seeds than the usual ones.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::catch_unwind;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use swarmpost_base::ShardId;
use swarmpost_disk::MemoryDisk;
use swarmpost_service::Event;

use super::cluster::{Cluster, TWIN, ms, secs};
use crate::{GroupId, Topics};

const NODES: u32 = 10;
const GROUPS: [GroupId; 2] = [ShardId(0), ShardId(1)];

struct Run {
    cluster: Cluster,
    backups: BTreeMap<u32, MemoryDisk>,
    /// The nodes whose disks may go bad until everything has next healed.
    fragile: Vec<u32>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut run =
            Self { cluster: Cluster::empty(seed, NODES, 5), backups: BTreeMap::new(), fragile: Vec::new() };
        run.cluster.one_way = ms(*[1, 1, 10, 80].choose(&mut run.cluster.random).unwrap());
        for group in GROUPS {
            let voters = run.replan(group);
            run.cluster.found(group, voters);
        }
        run.heal();
        run
    }

    fn replan(&mut self, group: GroupId) -> Vec<u32> {
        let size = self.cluster.random.random_range(5..=7);
        let mut target = (1..=NODES).sample(&mut self.cluster.random, size);
        target.sort();
        let preferred = target.choose(&mut self.cluster.random).copied();
        self.cluster.plan(group, target.clone(), preferred);
        target
    }

    fn stopped(&self) -> Vec<u32> {
        (1..=NODES).filter(|id| self.cluster.machines[id].replicas.is_none()).collect()
    }

    fn fault(&mut self) {
        let stopped = self.stopped();
        let Self { cluster, backups, fragile } = self;
        let (id, group) =
            (cluster.random.random_range(1..=NODES), *GROUPS.choose(&mut cluster.random).unwrap());
        let id = cluster.leader(group).filter(|_| cluster.random.random_bool(0.3)).unwrap_or(id);
        let victim = *fragile.choose(&mut cluster.random).unwrap();
        let is_running = cluster.running().contains(&id);
        match cluster.random.random_range(0..26) {
            0 => cluster.kill([id]),
            1 => cluster.power_off([id]),
            2 => {
                let count = cluster.random.random_range(1..=NODES as usize);
                let nodes = (1..=NODES).sample(&mut cluster.random, count);
                cluster.power_off(nodes.clone());
                cluster.start(nodes);
            }
            3 => drop(backups.insert(victim, cluster.backup(victim))),
            4 | 5 => {
                cluster.roll_back(victim, &backups.get(&victim).cloned().unwrap_or_default());
                cluster.start([victim]);
            }
            6 => cluster.wipe([victim]),
            7 => {
                cluster.counts_copies = false;
                cluster.machines[&victim].data.flip_random_bit(&mut cluster.random);
            }
            8 if is_running => cluster.pause(id),
            9 => {
                let count = cluster.random.random_range(1..=NODES as usize / 2);
                let side = (1..=NODES).sample(&mut cluster.random, count);
                cluster.isolate(&side);
            }
            10 => cluster
                .cut
                .extend((1..=NODES).sample(&mut cluster.random, 4).into_iter().map(|from| (from, id))),
            11 => cluster.mishap_chance = cluster.random.random_range(0.0..0.1),
            12 => cluster.machine(id).data.fail_syncs(1),
            13 => {
                cluster.machines[&id].data.set_capacity(Some(cluster.machines[&id].data.used_bytes() + 300))
            }
            14 => cluster.machine(id).sync_time = ms(*[1, 30, 500].choose(&mut cluster.random).unwrap()),
            15 if is_running => drop(cluster.act(id, |replicas, now| replicas.handle(now, Event::Stop))),
            16 if is_running => {
                let index =
                    cluster.machines[&id].applied.get(&group).map_or(0, |applied| applied.saturating_sub(3));
                cluster.act(id, |replicas, _| replicas.compact(group, index, "state".into()));
            }
            17 => cluster.report_to_map(group),
            18 | 19 => drop(self.replan(group)),
            20 | 21 => cluster.heal(),
            22 => (1..=NODES).for_each(|id| {
                cluster.resume(id);
                cluster.machine(id).data.set_capacity(None);
            }),
            _ => cluster.start(stopped),
        }
    }

    /// What an operator does: clean stops, and copies of folders, in the right place or not.
    fn blunder(&mut self) {
        let Self { cluster, backups, fragile } = self;
        let (id, victim) =
            (cluster.random.random_range(1..=NODES), *fragile.choose(&mut cluster.random).unwrap());
        let twin = victim + TWIN;
        match cluster.random.random_range(0..12) {
            0 | 1 if cluster.running().contains(&id) => cluster.ask_to_stop(id),
            2 | 3 => {
                let mut nodes = cluster.running();
                nodes.retain(|id| fragile.contains(id) || cluster.random.random_bool(0.3));
                cluster.stop(nodes.clone());
                backups.extend(fragile.iter().map(|id| (*id, cluster.backup(*id))));
                if cluster.random.random_bool(0.5) {
                    cluster.power_off(nodes.clone());
                }
                cluster.start(nodes);
            }
            // The original goes on running, or is left with its watermark.
            4 | 5 => {
                let disk =
                    if cluster.random.random_bool(0.5) { &cluster.backup(victim) } else { &backups[&victim] };
                cluster.clone_node(victim, disk);
                if cluster.random.random_bool(0.3) {
                    cluster.kill([victim]);
                }
                cluster.start([twin]);
            }
            // Each of the others reaches one of the two.
            6 | 7 if cluster.machines.contains_key(&twin) => {
                let mut side = (1..=NODES).filter(|id| *id != victim).sample(&mut cluster.random, 4);
                cluster.keeps_twin.retain(|(node, _)| *node != victim);
                cluster.keeps_twin.extend(side.iter().map(|peer| (victim, *peer)));
                if cluster.random.random_bool(0.5) {
                    side.push(twin);
                    cluster.heal();
                    cluster.isolate(&side);
                }
            }
            8 => {
                cluster.roll_back(victim, &cluster.backup(id));
                cluster.start([victim]);
            }
            9 => {
                cluster.counts_copies = false;
                let data = &cluster.machines[&victim].data;
                let share = *[0.3, 1.0].choose(&mut cluster.random).unwrap();
                for (path, _) in data.files().iter().filter(|_| cluster.random.random_bool(share)) {
                    data.shared().remove(path).ok();
                }
            }
            10 if cluster.running().contains(&id) => {
                cluster.machines[&id].data.fail_everything(true);
                cluster.run(ms(1500));
                cluster.machines[&id].data.fail_everything(false);
            }
            _ => cluster.power_off([victim]),
        }
    }

    /// Nothing is proposed, so members that are cut off have only each other's word.
    fn subscribe(&mut self) {
        for _ in 0..12 {
            for (id, group) in
                self.cluster.running().into_iter().flat_map(|id| GROUPS.map(|group| (id, group)))
            {
                self.cluster.act(id, |replicas, now| replicas.follow(now, group, Topics::of(40)));
                self.cluster.read(id, group);
            }
            self.cluster.run(ms(250));
        }
    }

    fn work(&mut self) {
        let cluster = &mut self.cluster;
        for id in cluster.running() {
            for group in GROUPS {
                let bytes = *[0, 40, 40, 3000].choose(&mut cluster.random).unwrap();
                cluster.propose_at(id, group, bytes).ok();
                if cluster.random.random_bool(0.2) {
                    cluster.read(id, group);
                }
            }
            let node = cluster.node(id);
            if if cluster.machines[&id].stops_cleanly { node.is_closed() } else { node.is_stopped() } {
                cluster.kill([id]);
            }
        }
        let pause = *[1, 3, 20, 100, 400].choose(&mut cluster.random).unwrap();
        cluster.run(ms(pause));
    }

    /// Ends all faults, and checks that every group ends up whole, where it should be, and nowhere else.
    fn heal(&mut self) {
        self.cluster.heal();
        let twins: Vec<_> = self.cluster.machines.keys().copied().filter(|id| *id > TWIN).collect();
        twins.into_iter().for_each(|twin| self.cluster.destroy(twin));
        for id in 1..=NODES {
            self.cluster.resume(id);
            let machine = self.cluster.machine(id);
            machine.data.set_capacity(None);
            machine.data.fail_syncs(0);
            machine.sync_time = ms(1);
        }
        self.cluster.run(secs(4));
        let stopping: BTreeSet<_> =
            self.cluster.running().into_iter().filter(|id| self.cluster.node(*id).is_stopped()).collect();
        // Damage is met at the latest when the node next starts and reads its log.
        self.cluster.kill(stopping.into_iter().chain(self.fragile.clone()));
        self.cluster.start(self.stopped());
        for group in GROUPS {
            let target = self.cluster.plans[&group].target.clone();
            self.cluster.until("a settled group", secs(60), |cluster| {
                cluster.report_to_map(group);
                cluster.is_settled(group, &target)
            });
        }
        self.fragile = (1..=NODES).sample(&mut self.cluster.random, 2);
        for id in self.fragile.clone() {
            self.backups.entry(id).or_insert_with(|| self.cluster.backup(id));
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mix {
    Faults,
    Blunders,
    BlundersAndSubscribers,
}

fn play(seed: u64, mix: Mix) -> Cluster {
    let (mut run, has_subscribers) = (Run::new(seed), mix == Mix::BlundersAndSubscribers);
    run.cluster.has_topics = has_subscribers;
    for _ in 0..3 {
        for _ in 0..200 {
            if run.cluster.random.random_bool(0.3) {
                run.fault();
            }
            if mix != Mix::Faults && run.cluster.random.random_bool(0.12) {
                run.blunder();
            }
            run.work();
            if has_subscribers && run.cluster.random.random_bool(0.05) {
                run.subscribe();
            }
        }
        run.heal();
    }
    run.cluster
}

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("REPLICA_SEEDS") else { return 0..60 };
    let (first, end) = range.split_once("..").expect("REPLICA_SEEDS is like 0..100");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn nothing_committed_is_lost_or_changed_and_everything_heals() {
    play_seeds(Mix::Faults);
}

#[test]
fn the_same_holds_with_clones_clean_stops_swapped_disks_deleted_files_and_passing_errors() {
    play_seeds(Mix::Blunders);
}

#[test]
fn no_subscriber_is_told_of_a_stale_end_through_all_that() {
    play_seeds(Mix::BlundersAndSubscribers);
}

fn play_seeds(mix: Mix) {
    let runs: Vec<_> = seeds()
        .map(|seed| {
            (
                seed,
                catch_unwind(|| play(seed, mix).acknowledged.len())
                    .inspect_err(|_| println!("seed {seed} failed")),
            )
        })
        .collect();
    let failed: Vec<_> = runs.iter().filter(|(_, run)| run.is_err()).map(|(seed, _)| seed).collect();
    assert!(failed.is_empty(), "seeds {failed:?} failed");
    let acknowledged: usize = runs.into_iter().filter_map(|(_, run)| run.ok()).sum();
    println!("{acknowledged} acknowledgments");
    assert!(acknowledged > 20 * seeds().count(), "the faults left too little time for work");
}

#[test]
fn a_seed_replays_exactly() {
    let [first, second] = [(); 2].map(|()| play(1, Mix::Blunders));
    assert_eq!((first.acknowledged, first.sent_bytes), (second.acknowledged, second.sent_bytes));
}
