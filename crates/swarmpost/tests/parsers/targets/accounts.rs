//! The list that a worker's devices share, and the letters by which swarms mirror it.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use swarmpost_base::{MailboxId, NodeId, PublicKey, WallTime};
use swarmpost_envelope::{Identity, Timer};
use swarmpost_group::account::{
    AccountRecord, AccountState, Claim, Claims, Decision, Decisions, Fact, Presence, Use,
};
use swarmpost_group::{Charter, Entry, MembershipId};
use swarmpost_map::NodeRole;
use swarmpost_service::Event;
use swarmpost_sim::{Layout, World};
use swarmpost_wire::held::Held;
use swarmpost_wire::mail::{Op, Request};
use swarmpost_wire::peer::PeerFrame;
use swarmpost_wire::record::Shelves;

use super::network::{SETTLING, STEPS_MAX, pick};
use super::{Target, script, steps};

fn worker() -> Identity {
    Identity::from_seed([1; 32])
}

/// One fact of each kind. Another `version` gives others about the same subjects.
fn facts(version: u64) -> Vec<Fact> {
    let (person, name) = (PublicKey([2; 32]), format!("name {version}"));
    let entry = Entry {
        charter: Charter::new(worker().keys(), [3; 16]),
        name: name.clone(),
        memberships: [MembershipId::FIRST].into(),
        left: [].into(),
    };
    let decision = Decision { version, is_blocked: true, after: version, ..Decision::default() };
    vec![
        Fact::Group { entry, named_in: 1 },
        Fact::Name(Claim { name: [4; 32], owner: person, version, used: Use::Contact(name) }),
        Fact::Block { person, version, is_blocked: true },
        Fact::Device([5; 16]),
        Fact::Blocks { person, mailbox: MailboxId(person), decisions: Decisions([decision].into()) },
        Fact::Presence(Presence {
            key: person,
            id: [6; 8],
            seen_at: WallTime(version),
            added_at: WallTime(0),
        }),
        Fact::Timer([7; 32], Timer { set_at: version, seconds: 60 }),
        Fact::Moved(person),
        Fact::Dated { of: [8; 32], version, at: WallTime(9 - version) },
        Fact::Withdrawn(swarmpost_group::account::Withdrawals::of([9; 16], version)),
    ]
}

/// Any facts in a worker's list. Devices that hear them in opposite orders must agree.
pub struct AccountFacts;

impl Target for AccountFacts {
    fn samples() -> Vec<Vec<u8>> {
        let [first, second, third] = [1, 2, 3].map(facts);
        (0..first.len()).map(|kind| script(&[&first[kind], &second[kind], &third[kind]])).collect()
    }

    fn run(input: &[u8]) -> bool {
        let (facts, is_whole) = steps::<Fact>(input);
        let state = AccountState::from_iter(facts.clone());
        assert_eq!(state, facts.into_iter().rev().collect());
        let claims = Claims(state.claims().cloned().collect());
        assert!(claims.holder().is_none_or(|holder| claims.is_open_to(&holder)));
        let record = AccountRecord::of(worker().keys());
        let mut held = Held::default();
        while let Some(next) = record.with(&held, &state) {
            held = next;
        }
        assert!(record.state(&held).facts().map(Fact::subject).eq(state.facts().map(Fact::subject)));
        is_whole
    }
}

/// Two swarms, of which one holds a worker's list and the other mirrors it. `watch` sees what members tell each other.
fn mirroring(mut watch: impl FnMut(NodeId, NodeId, &PeerFrame) + 'static) -> World {
    let mut world = World::new(1, Layout { storage: 10, shards: 2, ..World::layout_for_groups() });
    world.allow_groups();
    world.filter_frames(move |from, to, frame| {
        watch(from, to, frame);
        true
    });
    let record = AccountRecord::of(worker().keys());
    let held = record.with(&Held::default(), &facts(1).into_iter().collect()).unwrap();
    let leader = world.leader(world.network().map.shard_of(&record.mailbox())).unwrap();
    for put in held.upload(0, Shelves::default()) {
        let request = Request { mailbox: record.mailbox(), op: Op::PutRecord(Box::new(put)) };
        let exchange = world.ask(leader, request, Some(record.key()));
        world.finish(exchange);
    }
    world.run(Duration::from_secs(10));
    world
}

/// Any letters between swarms. A member that lies can spoil a copy, so only the absence of a panic is checked.
pub struct MirrorLetters;

impl Target for MirrorLetters {
    fn samples() -> Vec<Vec<u8>> {
        let frames = Rc::new(RefCell::new(BTreeMap::new()));
        let seen = frames.clone();
        let world = mirroring(move |from, to, frame| {
            if let PeerFrame::Member(bytes) = frame {
                seen.borrow_mut().insert((from, to, bytes.len()), frame.clone());
            }
        });
        let members = world.nodes(NodeRole::Storage);
        let place = |node| members.iter().position(|member| *member == node).unwrap() as u8;
        let swarm = |node| world.network().map.swarms.values().position(|nodes| nodes.contains(&node));
        let letters = frames.take().into_iter().filter(|((from, to, _), _)| swarm(*from) != swarm(*to));
        letters.map(|((from, to, _), frame)| script(&[(place(from), place(to), frame)])).collect()
    }

    fn run(input: &[u8]) -> bool {
        let ((steps, is_whole), mut world) = (steps::<(u8, u8, PeerFrame)>(input), mirroring(|_, _, _| ()));
        let members = world.nodes(NodeRole::Storage);
        for (from, to, frame) in steps.into_iter().take(STEPS_MAX) {
            world.inject(pick(&members, to), Event::Peer(pick(&members, from), frame));
        }
        world.run(SETTLING);
        is_whole
    }
}

#[test]
fn the_sample_letters_carry_a_record() {
    assert!(MirrorLetters::samples().iter().any(|letter| letter.len() > 1000));
}
