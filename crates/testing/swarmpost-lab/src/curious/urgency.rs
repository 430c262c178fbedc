//! A member serves a backlog that has an urgent message in one of two places, and guesses which.
//!
//! It has it easy: it knows that there is one, nothing else is asked of it meanwhile, and the reader's program ends
//! once it has shown either, and must ask again.

use std::{cell::RefCell, rc::Rc, time::Duration};

use rand::RngExt;
use swarmpost_base::{MessageId, NodeId};
use swarmpost_client::{Event, Message};
use swarmpost_map::NodeRole;
use swarmpost_radio::Profile;
use swarmpost_sim::{Layout, Worker, World};
use swarmpost_wire::peer::{Back, CircuitId, Forward, PeerFrame};

use super::score::Score;

const BACKLOG: usize = 180;
const PLACES: [usize; 2] = [30, 100];
const LOOK_GAP: Duration = Duration::from_millis(100);
const LOOKS_MAX: usize = 200;

/// A circuit, with times as places among all that members saw.
#[derive(Default)]
struct Circuit {
    opened: usize,
    /// When the guard first gave credit or closed it.
    heard_of: Option<usize>,
    bytes: usize,
}

type Circuits = Vec<((NodeId, NodeId, CircuitId), Circuit)>;

pub struct Urgency {
    /// By the best of: when it hears of the backlog again, how many reads follow, and how much the first of those asks for.
    pub member: Score,
    /// By which is shown first, which only the worker's device knows.
    pub device: Score,
}

impl Urgency {
    pub fn run(readers: usize, seed: u64) -> Self {
        let mut world = World::new(seed, Layout { segment_bytes: 1 << 20, ..Layout::default() });
        // The ledger follows only mail whose ID it has drawn itself.
        world.allow_groups();
        let (writer, mut truth) = (world.add_worker(), Vec::new());
        let (mut signs, mut shown) = ([const { Vec::new() }; 3], Vec::new());
        for place in 0..readers {
            let urgent = world.random().random_range(0..2);
            let (reader, ids) = away_with_mail(&mut world, writer, PLACES[urgent]);
            let circuits = watch_members(&mut world);
            world.set_online(reader, true);
            let first_shown = |world: &World| {
                world.events(reader).iter().find_map(|event| match event {
                    Event::Shown { id, .. } | Event::Delivered { id, .. } => {
                        PLACES.iter().position(|place| ids[*place] == *id)
                    }
                    _ => None,
                })
            };
            let first = (0..LOOKS_MAX).find_map(|_| {
                world.run(LOOK_GAP);
                first_shown(&world)
            });
            let before = circuits.take();
            world.crash_worker(reader);
            world.run(Duration::from_secs(12));
            world.set_online(reader, false);
            let after =
                Vec::from_iter(circuits.take().into_iter().map(|(_, it)| it.bytes).filter(|it| *it > 4096));
            if let Some((_, branch)) = before.iter().find(|((.., id), _)| *id != id.trunk())
                && let Some(&asked_again) = after.first()
            {
                let seen = [branch.heard_of.map_or(0, |at| at - branch.opened), after.len(), asked_again];
                signs.iter_mut().zip(seen).for_each(|(all, sign)| all.push((place, sign)));
            }
            shown.extend(first.map(|first| (place, first)));
            truth.push(urgent);
        }
        assert!(2 * signs[0].len() > readers, "most backlogs were to be cut short");
        let guesses = signs.iter().flat_map(|signs| {
            let mut sorted = Vec::from_iter(signs.iter().map(|(_, sign)| *sign));
            let median = *sorted.select_nth_unstable(signs.len() / 2).1;
            [false, true].map(|flip| {
                Vec::from_iter(
                    signs.iter().map(|&(place, sign)| (place, usize::from((sign > median) != flip))),
                )
            })
        });
        let member = Score::best(guesses.map(|guesses| Score::of(&guesses, &truth)));
        Self { member, device: Score::of(&shown, &truth) }
    }
}

fn away_with_mail(world: &mut World, writer: Worker, urgent: usize) -> (Worker, Vec<MessageId>) {
    let (reader, from) = (world.add_worker(), world.address(writer));
    world.set_online(reader, false);
    world.set_profile(reader, Profile::EDGE);
    world.command(reader, |tx| tx.add_contact("writer", &from)).expect("the name is free");
    let to = world.address(reader).0;
    let ids = Vec::from_iter((0..BACKLOG).map(|place| {
        let text: String = (0..200).map(|_| world.random().random_range('a'..='z')).collect();
        let message = Message { urgent: place == urgent, ..Message::text(text) };
        world.command(writer, |tx| tx.entry(tx.post(&to, message, None)?)).expect("it has room").id
    }));
    world.sync(&[writer]);
    (reader, ids)
}

fn watch_members(world: &mut World) -> Rc<RefCell<Circuits>> {
    let (members, circuits, mut time) =
        (world.nodes(NodeRole::Storage), Rc::<RefCell<Circuits>>::default(), 0);
    let noted = circuits.clone();
    world.filter_frames(move |from, to, frame| {
        let (mut circuits, name) = match frame {
            PeerFrame::Forward(id, _) if members.contains(&to) => (noted.borrow_mut(), (from, to, *id)),
            PeerFrame::Back(id, _) if members.contains(&from) => (noted.borrow_mut(), (to, from, *id)),
            _ => return true,
        };
        time += 1;
        match (frame, circuits.iter_mut().find(|(other, _)| *other == name)) {
            (PeerFrame::Forward(_, Forward::Open { .. }) | PeerFrame::Back(_, Back::Branch), _) => {
                circuits.push((name, Circuit { opened: time, ..Circuit::default() }));
            }
            (PeerFrame::Forward(..), Some((_, circuit))) => _ = circuit.heard_of.get_or_insert(time),
            (PeerFrame::Back(_, Back::Reply { sealed, .. }), Some((_, circuit))) => {
                circuit.bytes += sealed.len()
            }
            _ => {}
        }
        true
    });
    circuits
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_cannot_tell_which_frames_went_first() {
        let Urgency { member, device } = Urgency::run(80, 1);
        println!("{member}; {device}");
        assert!(device.beats_chance() && !member.beats_chance());
    }
}
