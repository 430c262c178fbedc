//! One seed's story: a few people change a group at once, from devices that are copied, restored, crashed and away.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{MessageId, PublicKey};
use swarmpost_client::social::GroupEventKind;
use swarmpost_client::{Address, Error, Message, Receive, Row, State, Tx};

use super::HomeBackup;
use crate::{Layout, Outcome, Totals, Worker, World};

const PEOPLE: usize = 5;
const DEVICES_MAX: usize = 8;
/// Those seeds take longer.
const TWO_SWARMS_EVERY: u64 = 8;
const DAY: Duration = Duration::from_hours(24);
/// Long enough for a swarm to expire what is due.
const EXPIRY_TIME: Duration = Duration::from_secs(5);

/// Who is in the group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Roll {
    pub members: BTreeSet<Address>,
    pub admins: BTreeSet<Address>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Add,
    Remove,
    Promote,
    Demote,
    Leave,
}

/// A change that a device has taken on since the last calm. Nobody is the subject of two.
pub(super) struct Change {
    pub kind: Kind,
    device: Worker,
    rejections_before: usize,
    /// Whether the device has said that it is in force.
    pub is_done: bool,
}

pub(super) struct Post {
    pub id: MessageId,
    pub author: Address,
    pub device: Worker,
    pub row: Row,
    /// People whose removal was in force before it can have been stored.
    pub barred: BTreeSet<Address>,
    /// People whose removal its device had queued, since the last calm, and has not given up.
    pub behind: BTreeSet<Address>,
    /// Whether another device may send it too.
    pub is_copied: bool,
    /// Whether it was unsent at a calm when its device could not post.
    pub is_refused: bool,
    /// Whether its author gave it up after an attempt with no answer. It may be stored all the same.
    pub is_abandoned: bool,
}

pub(super) struct Story {
    pub world: World,
    pub group: PublicKey,
    /// Whether only admins may post. A device from an early backup does not know.
    pub announce: bool,
    pub people: Vec<Address>,
    pub devices: Vec<Worker>,
    /// Devices that stay offline.
    pub away: BTreeSet<Worker>,
    /// As it was at the last calm.
    pub roll: Roll,
    pub changes: BTreeMap<Address, Change>,
    /// Those who are known to be out, and whom nobody has tried to add since.
    pub shut_out: BTreeSet<Address>,
    /// Those who have tried to leave, or whom anybody has tried to remove. Only their posts may be held as refused.
    pub ever_out: BTreeSet<Address>,
    /// Those whom rival changes concern, until the next calm.
    pub unsettled: BTreeSet<Address>,
    /// Those that cannot have expired.
    pub posts: Vec<Post>,
    /// Whether any leaver has agreed that the group may close.
    pub may_be_closed: bool,
    /// Whether every swarm has been restored unannounced. A sender may prove that at any time, and admins must then vouch.
    pub has_gone_back: bool,
    /// The first members, whose lists have their contacts' names.
    pub listed: BTreeSet<Address>,
    /// Those who have given the group a contact's name.
    pub namers: BTreeSet<Address>,
    backups: Vec<HomeBackup>,
    acts: u64,
}

pub(crate) fn simulate(seed: u64) -> Outcome {
    let (layout, has_mirrors) = (World::layout_for_groups(), seed.is_multiple_of(TWO_SWARMS_EVERY));
    let layout = if has_mirrors { Layout { storage: 10, shards: 4, ..layout } } else { layout };
    let mut world = World::found(seed, layout, true);
    world.ledger.judges_pages = false;
    let mut story = Story::begin(world);
    for _ in 0..3 {
        if story.world.failure.is_some() || story.roll.admins.is_empty() {
            break;
        }
        match story.world.random.random_range(0..13) {
            0..2 => story.absence(),
            2 => story.loss(),
            3..6 => story.stale_change(),
            _ => story.rush(),
        }
    }
    if story.world.failure.is_none() && !story.roll.admins.is_empty() {
        match story.world.random.random_range(0..7) {
            _ if has_mirrors && !story.has_gone_back => story.burnt_swarm(),
            0..2 => story.comings_and_goings(),
            2 => story.declared_loss(),
            3..6 => story.forked_loss(),
            _ => story.return_as_only_admin(),
        }
    }
    let Story { world, acts, posts, .. } = story;
    let totals = Totals {
        simulated: world.elapsed,
        faults: acts,
        acknowledgments: posts.len() as u64,
        pages: world.ledger.pages,
    };
    Outcome { seed, totals, trace_digest: world.trace_digest(), failure: world.failure }
}

impl Story {
    fn begin(mut world: World) -> Self {
        let devices: Vec<_> = (0..PEOPLE).map(|_| world.add_worker()).collect();
        let people: Vec<_> = devices.iter().map(|&device| world.address(device)).collect();
        // A device does an admin's chores, and answers invitations, only among contacts.
        for &device in &devices {
            let name = |tx: &Tx| {
                let mut others = (0..).zip(&people).filter(|(_, one)| **one != tx.identity().address());
                others.try_for_each(|(number, one)| tx.add_contact(&format!("{number}"), one))
            };
            world.command(device, name).expect("a new worker can name people");
        }
        let (announce, admins) = (world.random.random_bool(0.15), world.random.random_range(1..=3));
        let found = |tx: &Tx| {
            let group =
                if announce { tx.create_announcement_group("wells") } else { tx.create_group("wells") }?;
            tx.add_members(&group, &people[1..4])?;
            tx.add_admins(&group, &people[..admins]).map(|()| group)
        };
        let group = world.command(devices[0], found).expect("a new worker can make a group");
        let roll = Roll {
            members: people[..4].iter().copied().collect(),
            admins: people[..admins].iter().copied().collect(),
        };
        let mut story = Self {
            announce,
            world,
            group,
            people,
            devices,
            away: BTreeSet::new(),
            listed: roll.members.clone(),
            namers: BTreeSet::new(),
            roll,
            changes: BTreeMap::new(),
            shut_out: BTreeSet::new(),
            ever_out: BTreeSet::new(),
            unsettled: BTreeSet::new(),
            posts: Vec::new(),
            may_be_closed: false,
            has_gone_back: false,
            backups: Vec::new(),
            acts: 0,
        };
        story.back_up(story.devices[0]);
        story.calm();
        story
    }

    pub(super) fn present(&self) -> Vec<Worker> {
        self.devices.iter().copied().filter(|device| !self.away.contains(device)).collect()
    }

    /// Many things at once, and then calm.
    pub(super) fn rush(&mut self) {
        for device in self.present() {
            let receive = [Receive::Push, Receive::Manual, Receive::Poll(Duration::from_secs(600))];
            let (receive, online) =
                (receive[self.world.random.random_range(0..3)], self.world.random.random_bool(0.7));
            self.world.set_receive(device, receive);
            self.world.set_online(device, online);
        }
        for _ in 0..self.world.random.random_range(4..14) {
            self.act();
            let pause = [0, 0, 30, 300, 1500][self.world.random.random_range(0..5)];
            self.world.run(Duration::from_millis(pause));
            self.note_reports();
        }
        self.calm();
    }

    fn act(&mut self) {
        self.acts += 1;
        let device = self.world.pick(&self.present()).expect("somebody is always there");
        match self.world.random.random_range(0..20) {
            0..6 => self.post(device),
            6..13 => self.change_something(),
            13 => self.change(device, Kind::Leave, self.world.address(device)),
            14 => self.back_up(device),
            15 if self.devices.len() < DEVICES_MAX => {
                let backup = self.world.random.random_range(0..self.backups.len());
                let restored = self.world.restore_home(&self.backups[backup]);
                self.world.note(format_args!("{restored:?} is a copy of backup {backup}"));
                self.world.set_online(restored, true);
                self.devices.push(restored);
            }
            16 if self.devices.len() < DEVICES_MAX => drop(self.restore_from_phrase(device)),
            17 => self.world.crash_worker(device),
            18 => self.world.cut_random_link(),
            _ => self.world.set_online(device, true),
        }
    }

    /// Some devices stay away while the group changes and everything expires. They come back to no admin.
    fn absence(&mut self) {
        let admin = self
            .devices
            .iter()
            .copied()
            .find(|&device| self.roll.admins.contains(&self.world.address(device)));
        for device in self.devices.clone() {
            if Some(device) != admin && self.world.random.random_bool(0.4) {
                self.world.set_online(device, false);
                self.away.insert(device);
            }
        }
        let before = self.roll.members.clone();
        let is_present = |story: &Self, person: &Address| {
            story.present().iter().any(|&one| story.world.address(one) == *person)
        };
        self.rush();
        let mut stayed: BTreeSet<_> = before.intersection(&self.roll.members).copied().collect();
        stayed.extend(self.roll.members.iter().filter(|person| is_present(self, person)));

        stayed.retain(|person| !self.changes.contains_key(person));

        let days = self.world.random.random_range(16..=365);
        self.present().into_iter().for_each(|device| self.world.set_online(device, false));
        self.world.run(EXPIRY_TIME);
        self.world.leap(DAY * days);
        self.world.run(EXPIRY_TIME);
        self.posts.clear();
        let is_ordinary = |story: &Self, device: Worker| {
            let person = story.world.address(device);
            stayed.contains(&person) && !story.roll.admins.contains(&person)
        };
        let mut returning: Vec<_> =
            self.devices.iter().copied().filter(|&device| is_ordinary(self, device)).collect();
        if let Some(device) = self.world.pick(&returning) {
            returning.push(self.restore_from_phrase(device));
        }
        if !returning.is_empty() {
            self.away = self.devices.iter().copied().filter(|device| !returning.contains(device)).collect();
            returning.into_iter().for_each(|device| self.post(device));
            self.calm();
        }
        self.away.clear();
        self.calm();
    }

    /// The swarm is restored to before a removal. With no admin there, a member puts it back.
    fn loss(&mut self) {
        let ordinary: Vec<_> = self.roll.members.difference(&self.roll.admins).copied().collect();
        let ([ousted, ..], Some(admin)) = (&ordinary[..], self.admin_device()) else { return self.rush() };
        let backups = self.world.back_up_swarms();
        self.change(admin, Kind::Remove, *ousted);
        self.calm();
        self.devices.clone().into_iter().for_each(|device| self.world.set_online(device, false));
        self.world.note(format_args!("restore the swarm"));
        self.world.restore_swarms(&backups);
        self.has_gone_back = true;
        self.acts += 1;
        self.posts.clear();
        let mut members = self.devices.clone();
        members.retain(|&device| self.roll.members.contains(&self.world.address(device)));
        let first = self.world.pick(&members).expect("the admin is one");
        self.post(first);
        self.world.sync(&[first]);
        self.rush();
    }

    pub(super) fn admin_device(&mut self) -> Option<Worker> {
        let mut devices = self.present();
        devices.retain(|&device| self.roll.admins.contains(&self.world.address(device)));
        self.world.pick(&devices)
    }

    pub(super) fn restore_from_phrase(&mut self, device: Worker) -> Worker {
        let restored = self.world.restore_from_phrase(device);
        self.world.note(format_args!("{restored:?} is restored from the phrase of {device:?}"));
        self.devices.push(restored);
        restored
    }

    fn back_up(&mut self, device: Worker) {
        self.posts.iter_mut().filter(|post| post.device == device).for_each(|post| post.is_copied = true);
        self.backups.push(self.world.back_up_home(device));
    }

    pub(super) fn post(&mut self, device: Worker) {
        let message = match self.world.random.random_bool(0.1) {
            true => Message::file("photo", swarmpost_base::testing::noise(7, 40_000)),
            false => Message::text("hello"),
        };
        let group = self.group;
        let Some(entry) = self.attempt(device, |tx| tx.entry(tx.post(&group, message, None)?)) else {
            return;
        };
        self.world.note(format_args!("{device:?} posts {:?}", entry.id));
        let (id, author, row, barred) = (entry.id, entry.from, entry.row, self.shut_out.clone());
        let is_ahead =
            |change: &Change| change.kind == Kind::Remove && change.device == device && !change.is_done;
        let behind =
            self.changes.iter().filter(|(_, change)| is_ahead(change)).map(|(person, _)| *person).collect();
        self.posts.push(Post {
            id,
            author,
            device,
            row,
            barred,
            behind,
            is_copied: false,
            is_refused: false,
            is_abandoned: false,
        });
    }

    fn change_something(&mut self) {
        let (Some(device), Some(person)) = (self.admin_device(), self.world.pick(&self.people)) else {
            return;
        };
        let kind = self.kind_for(&person);
        self.change(device, kind, person);
    }

    pub(super) fn kind_for(&mut self, person: &Address) -> Kind {
        let kinds: &[Kind] = match (self.roll.members.contains(person), self.roll.admins.contains(person)) {
            (false, _) => &[Kind::Add],
            (true, false) => &[Kind::Remove, Kind::Remove, Kind::Promote, Kind::Add],
            (true, true) => &[Kind::Remove, Kind::Demote],
        };
        self.world.pick(kinds).expect("there is one")
    }

    pub(super) fn change(&mut self, device: Worker, kind: Kind, person: Address) {
        if !self.changes.contains_key(&person)
            && let Some(change) = self.queue(device, kind, person)
        {
            self.expect(person, change);
        }
    }

    pub(super) fn queue(&mut self, device: Worker, kind: Kind, person: Address) -> Option<Change> {
        let closes = kind == Kind::Leave && self.world.random.random_bool(0.5);
        self.may_be_closed |= closes;
        let (group, people, rejections_before) = (self.group, &[person], self.rejections(device));
        let work = |tx: &Tx| match kind {
            Kind::Add => tx.add_members(&group, people),
            Kind::Remove => tx.remove_members(&group, people),
            Kind::Promote => tx.add_admins(&group, people),
            Kind::Demote => tx.remove_admins(&group, people),
            Kind::Leave if closes => tx.close_group(&group),
            Kind::Leave => tx.leave_group(&group),
        };
        self.attempt(device, work)?;
        // Only admins may post announcements.
        if matches!(kind, Kind::Remove | Kind::Leave) || kind == Kind::Demote && self.announce {
            self.ever_out.insert(person);
        }
        let number = self.people.iter().position(|one| *one == person);
        self.world.note(format_args!("{device:?}: {kind:?} person {number:?}"));
        Some(Change { kind, device, rejections_before, is_done: false })
    }

    pub(super) fn expect(&mut self, person: Address, change: Change) {
        if change.kind == Kind::Add {
            self.shut_out.remove(&person);
            self.posts.iter_mut().for_each(|post| _ = post.barred.remove(&person));
        }
        self.changes.insert(person, change);
    }

    /// Notes which changes their devices now call done, as `group remove --wait` would.
    pub(super) fn note_reports(&mut self) {
        let is_done = |change: &Change| {
            let [waiting, ..] = self.world.look(change.device, |tx| tx.unfinished_changes(&self.group));
            !change.is_done && waiting == 0 && self.rejections(change.device) == change.rejections_before
        };
        let done: Vec<_> =
            self.changes.iter().filter(|(_, change)| is_done(change)).map(|(person, _)| *person).collect();
        for person in done {
            let change = self.changes.get_mut(&person).expect("it has just been seen");
            change.is_done = true;
            if change.kind != Kind::Remove {
                continue;
            }
            self.shut_out.insert(person);
            for post in self.posts.iter_mut().filter(|post| !post.is_copied) {
                if matches!(
                    self.world.look(post.device, |tx| tx.entry(post.row)).state,
                    State::Queued | State::Refused(_)
                ) {
                    post.barred.insert(person);
                }
            }
        }
    }

    fn rejections(&self, device: Worker) -> usize {
        let events = self.world.look(device, |tx| tx.group_events(&self.group, u32::MAX));
        events
            .iter()
            .filter(|event| matches!(event.event, GroupEventKind::Rejected | GroupEventKind::Held))
            .count()
    }

    /// A device may turn a command down, by what it knows. Nothing else may fail.
    pub(super) fn attempt<T>(
        &mut self,
        device: Worker,
        work: impl FnOnce(&Tx) -> Result<T, Error>,
    ) -> Option<T> {
        let group = self.group;
        let known_only = |tx: &Tx| tx.admin_of(&group)?.map(|_| work(tx)).transpose();
        match self.world.command(device, known_only) {
            Ok(value) => value,
            Err(Error::Input(_)) => None,
            Err(error) => {
                self.world.fail(format!("a command failed on {device:?}: {error}"));
                None
            }
        }
    }
}
