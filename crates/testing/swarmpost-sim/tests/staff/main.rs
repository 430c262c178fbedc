//! An organisation on real engines: enrolling, seizures and revocations, beside swarms' losses and old backups.

mod accounting;
mod behind;
mod boards;
mod called;
mod calls_for_help;
mod cases;
mod claims;
mod costs;
mod courier;
mod devices;
mod earlier;
mod in_force;
mod left_open;
mod letters;
mod losses;
mod lost_roll_calls;
mod outsiders;
mod posters;
mod rebuilt;
mod revising;
mod revising_stories;
mod roll_calls;
mod shut_out;
mod silence;
mod sizes;
mod standing_orders;
mod stories;
mod unaware;
mod undoing;
mod versions;
mod waking;
mod who_is_out;
mod wrong_clocks;

use std::time::Duration;

use swarmpost_base::{PublicKey, WallTime};
use swarmpost_client::social::{Access, Line, Membership, Word, parse_key};
use swarmpost_client::{Address, Error, Identity, Invite, Message, Receive, Refusal, Row, State, Tx};
use swarmpost_sim::{Layout, Worker, World, shifted};
use swarmpost_wire::mail::{Fetch, Op, Reply, Request};

const PATIENCE: Duration = Duration::from_secs(120);
const NAMES: [&str; 6] = ["Amina", "Bosco", "Chantal", "Dede", "Esther", "Faraji"];
const TEAM: &str = "water";

struct Org {
    world: World,
    registrar: Worker,
    sheet: String,
}

impl Org {
    /// The first `N` of [`NAMES`] have enrolled, under IDs that are their places. All are in one team.
    fn of<const N: usize>(seed: u64, swarms: usize) -> (Self, [Worker; N]) {
        Self::with_policy(seed, swarms, World::layout_for_groups().policy)
    }

    fn with_policy<const N: usize>(
        seed: u64,
        swarms: usize,
        policy: swarmpost_map::Policy,
    ) -> (Self, [Worker; N]) {
        Self::with_layout(seed, swarms, Layout { policy, ..World::layout_for_groups() })
    }

    fn with_layout<const N: usize>(seed: u64, swarms: usize, layout: Layout) -> (Self, [Worker; N]) {
        let layout = Layout { storage: 5 * swarms, shards: 2 * swarms as u32, ..layout };
        let mut world = World::new(shifted(seed), layout);
        world.allow_groups();
        let rows = (0..N).map(|place| format!("{place},{},Goma,{TEAM}\n", NAMES[place]));
        let (registrar, sheet) =
            (device(&mut world), format!("id,name,office,teams\n{}", String::from_iter(rows)));
        let mut org = Self { world, registrar, sheet };
        org.import();
        let workers = std::array::from_fn(|place| org.join(place));
        org.world.sync(&workers);
        org.settle(&workers);
        (org, workers)
    }

    fn import(&mut self) {
        self.world.command(self.registrar, |tx| tx.import_staff(&self.sheet, Some(1))).unwrap();
    }

    fn invite(&self, place: usize) -> Invite {
        self.world.look(self.registrar, |tx| tx.staff_invites(&[place.to_string()]))[0]
            .invite
            .parse()
            .unwrap()
    }

    /// A new device that asks to enrol.
    fn join(&mut self, place: usize) -> Worker {
        let (invite, worker) = (self.invite(place), device(&mut self.world));
        self.world.command(worker, |tx| tx.enrol(&invite)).unwrap();
        worker
    }

    /// A sync on each side. Nobody stays connected.
    fn settle(&mut self, workers: &[Worker]) {
        self.world.sync(&[self.registrar]);
        self.world.sync(workers);
        self.world.disconnect_workers();
    }

    fn order<T>(&mut self, order: impl FnOnce(&Tx) -> Result<T, Error>) {
        self.world.command(self.registrar, order).unwrap();
        self.settle(&[]);
    }

    /// Syncs a device that may be shut out, as far as it gets.
    fn try_sync(&mut self, worker: Worker) {
        self.world.set_online(worker, true);
        self.world.command(worker, |tx| tx.retry_refused()).unwrap();
        self.world.with_engine(worker, |engine, now| engine.fetch(now.moment));
        self.world.wait_for("a sync to end", PATIENCE, |world| {
            let engine = world.engine(worker);
            !matches!(engine.is_fetched(), Ok(false)) && engine.is_flushed().unwrap()
        });
        self.world.set_online(worker, false);
    }

    /// A copy of a device, as a thief has it. Nothing here uses the phrase on it.
    fn seize(&mut self, worker: Worker) -> Worker {
        let home = self.world.back_up_home(worker);
        self.world.restore_home(&home)
    }

    fn restore(&mut self, worker: Worker) -> Worker {
        let restored = self.world.restore_from_phrase(worker);
        self.world.set_receive(restored, Receive::Manual);
        self.world.set_device_clock(restored, clock(&self.world));
        self.try_sync(restored);
        restored
    }

    /// What `swarmpost sign-out` does. Returns whether the device is then the one that is signed in.
    fn sign_out(&mut self, worker: Worker, by_phrase: bool) -> bool {
        self.world.set_device_clock(worker, clock(&self.world));
        self.try_sync(worker);
        let sign_out = |tx: &Tx| tx.sign_out_others(tx.identity().account().filter(|_| by_phrase));
        let is_tried = self.world.command(worker, sign_out).is_ok();
        self.try_sync(worker);
        is_tried && self.access(worker) == Access::SignedIn
    }

    fn access(&self, worker: Worker) -> Access {
        self.world.look(worker, |tx| tx.access())
    }

    fn write(&mut self, from: Worker, to: PublicKey, text: &str) -> Row {
        let message = Message { urgent: true, ..Message::text(text) };
        let row = self.world.command(from, |tx| tx.post(&to, message, None)).unwrap();
        self.try_sync(from);
        row
    }

    fn state(&self, worker: Worker, row: Row) -> State {
        self.world.look(worker, |tx| tx.entry(row)).state
    }

    fn key(&self, worker: Worker, name: &str) -> PublicKey {
        self.world.look(worker, |tx| tx.look_up(name))
    }

    fn line(&self, worker: Worker, conversation: PublicKey, text: &str) -> Option<Line> {
        self.world.look(worker, |tx| {
            let all = tx.history(&conversation, None, 1000)?;
            all.into_iter().find(|entry| entry.message.text == text).map(|entry| tx.line(entry)).transpose()
        })
    }

    fn members(&self, group: &str) -> Vec<Address> {
        let mut members = self.world.look(self.registrar, |tx| tx.members(&tx.look_up(group)?, 1000));
        members.retain(|member| *member != self.world.address(self.registrar));
        members.sort();
        members
    }

    /// Whether the swarm does `op` on a person's mailbox for any key that a device has, whatever its program thinks.
    fn swarm_lets(&mut self, worker: Worker, op: Op) -> bool {
        let (keys, mailbox) = (self.world.look(worker, |tx| tx.keys()), self.world.address(worker).mailbox());
        [&keys, keys.latest()].into_iter().any(|keys| {
            let mut answer = None;
            self.world.wait_for("an answer", PATIENCE, |world| {
                let Some(leader) = world.leader(world.network().map.shard_of(&mailbox)) else { return false };
                let exchange =
                    world.ask(leader, Request { mailbox, op: op.clone() }, Some(keys.signing_key()));
                answer = match world.finish(exchange).pop() {
                    Some(Reply::Declined(Refusal::NotOwner)) => Some(false),
                    Some(Reply::Page(_) | Reply::Dropped) => Some(true),
                    _ => None,
                };
                answer.is_some()
            });
            answer.unwrap()
        })
    }

    fn can_fetch(&mut self, worker: Worker) -> bool {
        self.swarm_lets(worker, Op::Fetch(Fetch { limit: Some(0), ..Fetch::default() }))
    }

    /// What the registrar is asked for after a restore of every node.
    fn vouch(&mut self) {
        self.settle(&[]);
        for group in self.world.look(self.registrar, |tx| tx.conversations()) {
            let key = parse_key(&group.key).unwrap();
            if group.group.is_some()
                && self.world.look(self.registrar, |tx| tx.own_word(&key)) != Word::NotNeeded
            {
                self.order(|tx| tx.vouch_for_group(&key));
            }
        }
    }
}

fn clock(world: &World) -> WallTime {
    WallTime(1_800_000_000_000) + world.time()
}

/// A device of a new account, which connects only to sync.
fn device(world: &mut World) -> Worker {
    let identity = Identity::of_new_account(world.random());
    let worker = world.add_worker_as(identity);
    world.set_receive(worker, Receive::Manual);
    world.set_online(worker, false);
    world.set_device_clock(worker, clock(world));
    worker
}
