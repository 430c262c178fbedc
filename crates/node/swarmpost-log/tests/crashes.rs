//! Random histories, cut short at a random disk operation, against a model.

mod common;

use common::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use swarmpost_disk::MemoryDisk;
use swarmpost_log::{Entry, Error, HardState, Job, Log, Result, Snapshot, Ticket};

#[derive(Clone, Debug, PartialEq)]
struct Contents {
    snapshot: Snapshot,
    entries: Vec<Entry>,
    hard_state: HardState,
}

impl Contents {
    fn of(log: &Log) -> Self {
        Self {
            snapshot: log.snapshot().clone(),
            entries: all_entries(log),
            hard_state: log.hard_state().clone(),
        }
    }

    fn last_index(&self) -> u64 {
        self.snapshot.index + self.entries.len() as u64
    }

    /// A compaction that was lost leaves more entries, which does no harm.
    fn matches(&self, model: &Self) -> bool {
        self.entries.ends_with(&model.entries)
            && self.last_index() == model.last_index()
            && self.hard_state == model.hard_state
    }
}

struct Run {
    random: StdRng,
    disk: MemoryDisk,
    log: Log,
    model: Contents,
    /// What a crash may leave, each with the ticket that rules it out once synced.
    possible: Vec<(Contents, Ticket)>,
    durable_snapshots: Vec<(Ticket, u64)>,
    job: Option<Job>,
    term: u64,
}

impl Run {
    fn step(&mut self) -> Result<()> {
        let (last, commit) = (self.model.last_index(), self.model.hard_state.commit);
        let mut next = self.model.clone();
        let ticket = match self.random.random_range(0..20) {
            0..9 => {
                let cuts = self.random.random_bool(0.15);
                let first = if cuts { self.random.random_range(commit + 1..=last + 1) } else { last + 1 };
                self.term += u64::from(cuts || self.random.random_bool(0.1));
                next.entries.truncate((first - next.snapshot.index - 1) as usize);
                self.possible.push((next.clone(), Ticket(u64::MAX)));
                let indexes = first..first + self.random.random_range(u64::from(cuts)..4);
                // Few sizes, so that an abandoned write's records line up with their successors.
                let size = |random: &mut StdRng| [0, 100, 482, 994][random.random_range(0..4)];
                let entries: Vec<_> =
                    indexes.map(|index| entry(index, self.term, size(&mut self.random))).collect();
                let uncut = next.clone();
                next.entries.extend(entries.clone());
                next.hard_state = state(self.term, self.random.random_range(commit..=next.last_index()));
                let result = self.log.append(&entries, next.hard_state.clone());
                if result.is_err() {
                    self.possible.push((next.clone(), Ticket(u64::MAX)));
                    if self.log.last_index() != last {
                        self.model = uncut;
                    }
                }
                result?
            }
            9..11 => {
                let index = self.random.random_range(next.snapshot.index..=commit);
                next.entries.drain(..(index - next.snapshot.index) as usize);
                next.snapshot = snapshot(index, self.log.term(index)?);
                self.log.compact(next.snapshot.clone())?
            }
            11 if self.random.random_bool(0.3) => {
                let index = commit + self.random.random_range(0..9);
                self.term += 1;
                let (snapshot, hard_state) = (snapshot(index, self.term), state(self.term, index));
                next = Contents { snapshot, entries: Vec::new(), hard_state };
                self.log.reset(next.snapshot.clone(), next.hard_state.clone())?
            }
            11..13 => {
                self.log.settle();
                return Ok(());
            }
            _ => return self.advance_sync(),
        };
        self.possible.iter_mut().for_each(|(_, until)| *until = ticket.min(*until));
        self.possible.push((next.clone(), Ticket(u64::MAX)));
        self.durable_snapshots.push((ticket, next.snapshot.index));
        self.model = next;
        Ok(())
    }

    fn advance_sync(&mut self) -> Result<()> {
        match self.job.take() {
            Some(job) => drop(self.log.end_sync(job())?),
            None => self.job = self.log.begin_sync(),
        }
        Ok(())
    }

    fn crash_and_check(&mut self, seed: u64) {
        self.job = None;
        match self.random.random_range(0..4) {
            0 => self.disk.stop_after(None),
            1 => self.disk.power_cut(),
            _ => self.disk.torn_power_cut(&mut self.random),
        }
        self.disk.fail_syncs(0);
        if self.random.random_bool(0.3) {
            self.disk.stop_after(Some(self.random.random_range(0..6)));
            drop(Log::open(self.disk.shared(), "log", CONFIG));
            self.disk.torn_power_cut(&mut self.random);
        }
        let synced = self.log.synced();
        self.disk.set_capacity(Some(0));
        self.log = open(&self.disk);
        self.disk.set_capacity(None);
        let found = Contents::of(&self.log);
        assert_eq!(self.log.damaged(), [0; 0], "seed {seed}");
        let allowed = self.possible.iter().any(|(model, until)| *until > synced && found.matches(model));
        assert!(allowed, "seed {seed}: ends at {}, {:?}", found.last_index(), found.hard_state);
        for (_, index) in self.durable_snapshots.drain(..).filter(|(ticket, _)| *ticket <= synced) {
            assert!(found.snapshot.index >= index, "seed {seed}");
        }

        let copy = self.disk.copy();
        copy.power_cut();
        assert_eq!(Contents::of(&open(&copy)), found, "seed {seed}: what was opened is not durable");
        self.term += 1;
        self.possible = vec![(found.clone(), Ticket(u64::MAX))];
        self.model = found;
    }
}

#[test]
fn a_crash_anywhere_leaves_a_whole_state_no_older_than_the_last_sync() {
    for seed in 0..3000 {
        let disk = MemoryDisk::new();
        let log = create(&disk);
        let model = Contents::of(&log);
        let (random, possible) = (StdRng::seed_from_u64(seed), vec![(model.clone(), Ticket(u64::MAX))]);
        let mut run =
            Run { random, disk, log, model, possible, durable_snapshots: Vec::new(), job: None, term: 1 };
        for _ in 0..5 {
            run.disk.stop_after(Some(run.random.random_range(0..80)));
            for _ in 0..60 {
                match run.random.random_range(0..60) {
                    0 => run.disk.fail_syncs(1),
                    1..3 => {
                        run.disk.set_capacity(Some(run.disk.used_bytes() + run.random.random_range(0..1500)))
                    }
                    3..12 => run.disk.set_capacity(None),
                    _ => {}
                }
                match run.step() {
                    Ok(()) | Err(Error::Full) => assert_eq!(Contents::of(&run.log), run.model, "seed {seed}"),
                    Err(Error::Io(_) | Error::Failed) => break,
                    Err(error) => panic!("seed {seed}: {error}"),
                }
            }
            run.crash_and_check(seed);
        }
    }
}
