//! A member serves a backlog of two slices, of which one holds an urgent message, and guesses which.
//!
//! It has it easy: it knows that there is one, and nothing else is asked of it meanwhile.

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
/// Of the older and shorter slice, and of the other.
const PLACES: [usize; 2] = [5, 70];

/// A slice's circuit, with times as places among all that members saw.
#[derive(Default)]
struct Circuit {
    opened: usize,
    /// When the guard first gave credit or closed it.
    heard_of: Option<usize>,
    bytes: usize,
    has_ended: bool,
}

type Circuits = Vec<((NodeId, NodeId, CircuitId), Circuit)>;

pub struct Urgency {
    /// By which slice is asked for first, and which is heard of again first.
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
        let [mut asked, mut heard, mut shown] = [const { Vec::new() }; 3];
        for place in 0..readers {
            let urgent = world.random().random_range(0..2);
            let (reader, ids) = away_with_mail(&mut world, writer, PLACES[urgent]);
            let circuits = watch_members(&mut world);
            world.set_online(reader, true);
            world.run(Duration::from_secs(12));
            world.set_online(reader, false);
            let mut slices = circuits.take();
            slices.retain(|(_, circuit)| circuit.has_ended && circuit.bytes > 4096);
            slices.sort_by_key(|(_, circuit)| circuit.bytes);
            if let [(_, older), (_, later)] = &slices[..] {
                asked.push((place, usize::from(later.opened < older.opened)));
                let [older, later] = [older, later].map(|circuit| circuit.heard_of.unwrap_or(usize::MAX));
                heard.push((place, usize::from(later < older)));
            }
            let first = world.events(reader).iter().find_map(|event| match event {
                Event::Shown { id, .. } | Event::Delivered { id, .. } => {
                    PLACES.iter().position(|place| ids[*place] == *id)
                }
                _ => None,
            });
            shown.extend(first.map(|first| (place, first)));
            truth.push(urgent);
        }
        assert!(2 * asked.len() > readers, "most backlogs were to have two slices");
        let opposite = Vec::from_iter(asked.iter().map(|&(place, guess)| (place, 1 - guess)));
        let member = Score::best([asked, opposite, heard].iter().map(|guesses| Score::of(guesses, &truth)));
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
            (PeerFrame::Forward(_, Forward::Open { .. }), _) => {
                circuits.push((name, Circuit { opened: time, ..Circuit::default() }));
            }
            (PeerFrame::Forward(..), Some((_, circuit))) => _ = circuit.heard_of.get_or_insert(time),
            (PeerFrame::Back(_, Back::Reply { sealed, last }), Some((_, circuit))) => {
                (circuit.bytes, circuit.has_ended) = (circuit.bytes + sealed.len(), *last);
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
    fn a_member_cannot_tell_which_slice_went_first() {
        let Urgency { member, device } = Urgency::run(80, 1);
        println!("{member}; {device}");
        assert!(device.beats_chance() && !member.beats_chance());
    }
}
