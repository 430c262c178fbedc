//! Whether a check of a name shows a member who sent the mail that waited for it.

use std::time::Duration;

use rand::{RngExt, seq::IndexedRandom};
use swarmpost_base::{MailboxId, Moment};
use swarmpost_client::social::Addressed;
use swarmpost_client::{Event, Message, Receive, Tx};
use swarmpost_group::account::AccountRecord;
use swarmpost_map::Duty;
use swarmpost_sim::{Profile, Worker, World};

use super::guesses;
use super::score::Score;
use super::trial::{self, Request};

const WORKERS: usize = 16;

/// How mail is addressed.
#[derive(Clone, Copy, PartialEq)]
pub enum By {
    Address,
    Name,
    /// One that was removed, and then given to the same person again.
    ReturnedName,
}

/// Members' guesses at authors, on a quiet network where everybody has had a second device, and connects only to send.
pub fn authors(by: By, messages: usize, seed: u64) -> Score {
    let mut world = World::new(seed, trial::layout());
    let workers = Vec::from_iter((0..WORKERS).map(|_| world.add_worker()));
    workers.iter().for_each(|&worker| prepare(&mut world, worker, &workers, by));
    let start = world.time();
    for _ in 0..messages {
        let [from, to] = workers.sample_array(world.random()).expect("there are workers");
        let address = world.address(to);
        world.queue(from, address, Message::file("a", vec![0; 100]));
        let names = Vec::from_iter((by != By::Address).then(|| (format!("{to:?}"), address.0)));
        let checked = world.command(from, |tx| {
            let row = tx.outbox_rows()?.into_iter().max().expect("it has just been queued");
            tx.check_names(Addressed::Message(row), names)
        });
        checked.expect("a sound store can be written");
        world.set_online(from, true);
        let gap = Duration::from_secs(2).mul_f64(-(1.0 - world.random().random::<f64>()).ln());
        world.run(gap);
    }
    world.run(Duration::from_secs(10));
    assert!(workers.iter().all(|&worker| world.look(worker, |tx| tx.outbox_rows()).is_empty()));
    let requests = workers.iter().flat_map(|&worker| requests_of(&world, worker));
    guesses::authors(&Vec::from_iter(requests.filter(|request| request.at >= start)))
}

fn prepare(world: &mut World, worker: Worker, all: &[Worker], by: By) {
    let others = Vec::from_iter(all.iter().filter(|&&it| it != worker).map(|&it| (it, world.address(it))));
    let name = |world: &mut World| {
        let add =
            |tx: &Tx| others.iter().try_for_each(|(it, address)| tx.add_contact(&format!("{it:?}"), address));
        world.command(worker, add).expect("the names are free");
    };
    name(world);
    let second = world.restore_from_phrase(worker);
    for device in [worker, second, worker] {
        world.set_receive(device, Receive::Manual);
        world.sync(&[device]);
        world.set_online(device, false);
    }
    if by == By::ReturnedName {
        let remove = |tx: &Tx| others.iter().try_for_each(|(_, address)| tx.remove_contact(address));
        world.command(worker, remove).expect("they are contacts");
        world.sync(&[worker]);
        name(world);
        world.sync(&[worker]);
    }
    world.set_profile(worker, Profile::MOBILE);
    assert!(world.look(worker, |tx| tx.has_other_devices()));
}

/// Sends, and the reads that name their reader. A member is taken to know whose each list is.
fn requests_of(world: &World, from: Worker) -> Vec<Request> {
    let list = AccountRecord::of(world.engine(from).store().identity()).mailbox();
    let own: [MailboxId; 2] = [world.address(from).mailbox(), list];
    let request = |event: &Event| {
        let Event::Path { mailbox, duty, hops: [.., member], started } = *event else { return None };
        let is_signed = own.contains(&mailbox);
        (is_signed || duty == Duty::Send).then(|| Request {
            at: started - Moment(0),
            member,
            from,
            is_signed,
        })
    };
    world.events(from).iter().filter_map(request).collect()
}
