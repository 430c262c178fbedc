//! Eight weekly trips, on which anything may happen to a file.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use swarmpost_map::Policy;

use super::*;

const WEEKS: usize = 8;
/// Thirteen revocations or reinstatements a week make over a hundred changes to the all-staff list.
const CHANGES_A_WEEK: usize = 13;
/// One to bring a map that works, one to carry all the mail, and one for files that it has announced.
const LAST_TRIPS: usize = 3;
/// The worker in town, and the conversations in which they and the registrar write to the camp.
const TOWN: &str = NAMES[2];
const SOURCES: [&str; 3] = [TOWN, TEAM, ALL_STAFF];

struct Shutdown {
    org: Org,
    camp: [Worker; 2],
    town: Worker,
    drivers: [Worker; 2],
    /// For each in camp and each conversation: every text that was saved for them, and a time before which it was.
    waiting: BTreeMap<(usize, &'static str), Vec<(String, WallTime)>>,
    /// What each in camp has written to town.
    written: [Vec<(Row, String)>; 2],
    /// Files that are on their way, and whose they are.
    packed: Vec<(usize, Bytes)>,
    carried: Vec<(usize, Vec<u8>)>,
    changes: usize,
}

impl Shutdown {
    fn new(seed: u64) -> Self {
        let policy = Policy { retention: 13 * WEEK, ..World::layout_for_groups().policy };
        let (org, [amina, bosco, town, dede, esther, _]) = Org::with_policy(seed, 2, policy);
        Self {
            org,
            camp: [amina, bosco],
            town,
            drivers: [dede, esther],
            waiting: BTreeMap::new(),
            written: Default::default(),
            packed: Vec::new(),
            carried: Vec::new(),
            changes: 0,
        }
    }

    fn chance(&mut self, share: f64) -> bool {
        self.org.world.random().random_bool(share)
    }

    fn write_in_town(&mut self, label: &str) {
        for (from, to, readers, source) in [
            (self.town, NAMES[0], 0..1, TOWN),
            (self.town, NAMES[1], 1..2, TOWN),
            (self.town, TEAM, 0..2, TEAM),
            (self.org.registrar, ALL_STAFF, 0..2, ALL_STAFF),
        ] {
            let text = format!("{label} to {to}");
            let row = self.org.jot(from, to, Message::text(&text));
            self.org.try_sync(from);
            assert_eq!(self.org.state(from, row), State::Saved);
            for reader in readers {
                self.waiting.entry((reader, source)).or_default().push((text.clone(), self.org.world.wall()));
            }
        }
    }

    fn change_all_staff(&mut self) {
        self.changes += 1;
        let is_out = self.changes % 2 == 1;
        self.org.order(|tx| if is_out { tx.revoke_staff("5") } else { tx.reinstate_staff("5") });
    }

    fn write_in_camp(&mut self, week: usize) {
        for (place, worker) in self.camp.into_iter().enumerate() {
            for number in 0..self.org.world.random().random_range(0..4) {
                let text = format!("week {week}, number {number}");
                self.written[place].push((self.org.jot(worker, TOWN, Message::text(&text)), text));
            }
            let packed = self.org.pack(worker, 2);
            self.packed.push((place, packed));
        }
    }

    /// Cuts a file short or changes a byte, now and then.
    fn mishandle(&mut self, mut file: Vec<u8>) -> Vec<u8> {
        let random = self.org.world.random();
        let at = random.random_range(0..file.len().max(1));
        match random.random_range(0..8) {
            0 => file.truncate(at),
            1 if !file.is_empty() => file[at] ^= 1 << random.random_range(0..8),
            _ => {}
        }
        file
    }

    /// Each file is lost, left behind for a later trip, taken, or taken and left behind too.
    fn take<T: Clone>(world: &mut World, files: &mut Vec<T>) -> Vec<T> {
        let mut taken = Vec::new();
        files.shuffle(world.random());
        files.retain(|file| {
            let fate = world.random().random_range(0..8);
            taken.extend((fate >= 2).then(|| file.clone()));
            matches!(fate, 1..=3)
        });
        taken
    }

    fn drive(&mut self, driver: Worker) {
        let (mut owners, mut files) = (Vec::new(), Vec::new());
        for (owner, file) in Self::take(&mut self.org.world, &mut self.packed) {
            let copy = self.mishandle(file.to_vec());
            if copy == file {
                owners.push(owner);
                files.push(file);
            } else {
                let load = ask::CourierLoad { trip: 0, file: copy.into(), carried: Bytes::new() };
                assert!(matches!(self.org.world.request(driver, load), Err(Error::Input(_))));
            }
        }
        if files.is_empty() {
            return;
        }
        let is_cut = self.chance(0.5);
        let gives_up = self.chance(0.2);
        let world = &mut self.org.world;
        let mut trip = Trip::begin(world, driver, &files, Vec::new());
        if is_cut {
            let time = world.random().random_range(Duration::ZERO..Duration::from_secs(1));
            trip.run(world, time);
            world.crash_worker(driver);
            trip = Trip::begin(world, driver, &files, trip.carried);
        }
        let is_done = trip.run(world, if gives_up { Duration::from_millis(400) } else { CARRY_TIME_MAX });
        assert!(is_done || gives_up);
        self.carried.extend(owners.into_iter().zip(trip.end(world)));
    }

    fn hand_back(&mut self) {
        for (owner, file) in Self::take(&mut self.org.world, &mut self.carried) {
            let copy = self.mishandle(file.clone());
            // The link may return just then, so that the file and the streams bring the same mail.
            if self.chance(0.1) {
                let world = &mut self.org.world;
                world.set_online(self.camp[owner], true);
                world.with_engine(self.camp[owner], |engine, now| engine.fetch(now.moment));
                let time = world.random().random_range(Duration::ZERO..Duration::from_millis(150));
                world.run(time);
            }
            match self.org.try_open(self.camp[owner], &copy) {
                // One that is cut between two answers is one whose driver stopped there.
                Ok(opened) if copy.len() == file.len() => assert_eq!(opened.is_damaged, copy != file),
                Ok(_) => {}
                Err(error) => assert!(copy != file && matches!(error, Error::Input(_)), "{error}"),
            }
            self.org.world.run(Duration::from_secs(10));
            self.org.world.set_online(self.camp[owner], false);
            self.check(owner);
        }
    }

    /// Whatever has come is in order and has no gap, and neither "complete" nor "saved" is ever false.
    fn check(&mut self, place: usize) {
        let worker = self.camp[place];
        let delay = self.org.world.request(worker, ask::GetCourier {}).unwrap();
        let complete_to = delay.and_then(|delay| delay.complete_to).unwrap_or_default();
        for source in SOURCES {
            let (all, heard) = (&self.waiting[&(place, source)], self.org.heard(worker, source));
            assert!(all.iter().map(|(text, _)| text).take(heard.len()).eq(&heard), "{source}: {heard:?}");
            let missed = all.get(heard.len()).filter(|(_, saved_by)| *saved_by < complete_to);
            assert_eq!(missed, None, "it says that it is complete to {complete_to:?}");
        }
        self.org.try_sync(self.town);
        let (all, heard) = (&self.written[place], self.org.heard(self.town, NAMES[place]));
        assert!(all.iter().map(|(_, text)| text).take(heard.len()).eq(&heard), "{heard:?}");
        for (row, text) in &all[heard.len()..] {
            assert_eq!(self.org.state(worker, *row), State::Unknown, "{text}");
        }
    }

    fn week(&mut self, week: usize) {
        self.write_in_camp(week);
        for change in 0..CHANGES_A_WEEK {
            self.change_all_staff();
            if change % 4 == 0 {
                self.write_in_town(&format!("week {week}, change {change}"));
            }
        }
        self.org.pass(WEEK / 2);
        let members = Vec::from_iter(self.org.world.network().map.swarms.values().flatten().copied());
        let down = members[self.org.world.random().random_range(0..members.len())];
        self.org.world.kill(down);
        self.drive(self.drivers[0]);
        self.org.world.start(down);
        self.write_in_town(&format!("week {week}, between the drivers"));
        if self.chance(0.5) {
            self.drive(self.drivers[1]);
        }
        self.org.pass(WEEK / 2);
        for place in 0..self.camp.len() {
            if self.chance(0.15) {
                self.org.try_sync(self.camp[place]);
            } else if self.chance(0.2) {
                self.org.world.crash_worker(self.camp[place]);
            }
        }
        self.hand_back();
    }

    fn run(seed: u64) {
        let mut all = Self::new(seed);
        (0..WEEKS).for_each(|week| all.week(week));
        for (place, worker) in all.camp.into_iter().enumerate() {
            (0..LAST_TRIPS).for_each(|_| _ = all.org.round_trip(worker, all.drivers[0]));
            all.check(place);
            for source in SOURCES {
                assert_eq!(
                    all.org.heard(worker, source).len(),
                    all.waiting[&(place, source)].len(),
                    "{source}"
                );
            }
            assert!(all.written[place].iter().all(|(row, _)| all.org.state(worker, *row) == State::Saved));
            // The link returns, and finds nothing left to do.
            all.org.try_sync(worker);
            all.check(place);
            assert_eq!(all.org.world.look(worker, |tx| tx.progress()).losses, 0);
        }
    }
}

#[test]
fn eight_weekly_trips_lose_and_double_nothing_whatever_happens_to_the_files() {
    Shutdown::run(4670);
}

#[test]
fn eight_weekly_trips_on_another_seed() {
    Shutdown::run(4671);
}
