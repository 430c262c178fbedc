//! What a thief can still do with a directory node, or with a key that the operator has replaced.

use swarmpost_base::{SigningKey, codec};
use swarmpost_directory::admin::{Request, Response};
use swarmpost_facts::{Decision, Setting};
use swarmpost_map::{Contact, NodeCard, NodeRole, NodeState};
use swarmpost_service::{CallId, Event};
use swarmpost_wire::{peer::PeerFrame, report::Control};

use crate::*;

fn hand_over(world: &World) -> Request {
    world.handover(world.operator_secret(), &SigningKey::from_seed([2; 32]), 2)
}

#[test]
fn a_directory_leader_that_is_shunned_loses_the_lead_and_is_evicted() {
    let mut world = World::new(1, Layout::default());
    let (seized, caller) = (world.status().leader, world.operator_key());
    for node in world.nodes(NodeRole::Directory).into_iter().filter(|node| *node != seized) {
        let request = Request::Shun(vec![seized]).to_call();
        world.inject(node, Event::Called { call: CallId(u64::MAX), caller, request });
    }
    world.run(seconds(10));
    assert_ne!(world.status().leader, seized);
    world.admin(world.eviction(&[seized])).unwrap();
    assert!(!world.network().roster.nodes.contains_key(&seized));
}

fn shun(world: &mut World, by: &[NodeId], shunned: NodeId) {
    for &node in by {
        let (caller, request) = (world.operator_key(), Request::Shun(vec![shunned]).to_call());
        world.inject(node, Event::Called { call: CallId(u64::MAX), caller, request });
    }
}

/// The directory's leader, and its other nodes.
fn directory(world: &mut World) -> (NodeId, Vec<NodeId>) {
    let leader = world.status().leader;
    (leader, world.nodes(NodeRole::Directory).into_iter().filter(|node| *node != leader).collect())
}

#[test]
fn a_new_leader_does_not_wait_to_hear_from_the_one_that_it_shuns() {
    let mut world = World::new(1, Layout::default());
    world.insist(world.setting(Setting::ReplaceAfter(seconds(1800))));
    let (leader, others) = directory(&mut world);
    shun(&mut world, &others, leader);
    world.run(seconds(5));
    let status = world.status();
    assert!(status.leader != leader && !status.listening);
}

#[test]
fn no_directory_node_may_stop_that_an_unfinished_eviction_has_left_needed() {
    for is_leader_shunned in [false, true] {
        let mut world = World::new(1, Layout::default());
        let (leader, others) = directory(&mut world);
        let (by, shunned) = if is_leader_shunned { (&others[..], leader) } else { (&others[..1], others[1]) };
        shun(&mut world, by, shunned);
        let Ok(Response::Status(status)) = world.admin(Request::RollCall) else { panic!("no status") };
        for node in world.nodes(NodeRole::Directory) {
            assert_eq!(status.why_not_stop(&[node]).is_none(), node == shunned, "{node}");
        }
    }
}

#[test]
fn the_status_names_signers_that_report_but_leave_a_version_unsigned() {
    let mut world = World::new(1, Layout::default());
    let (_, others) = directory(&mut world);
    world.filter_frames(|_, _, frame| {
        !matches!(frame, PeerFrame::Control(bytes) if matches!(codec::decode(bytes), Ok(Control::Endorse { .. })))
    });
    world.order(world.setting(Setting::ReplaceAfter(seconds(1800))));
    world.run(seconds(15));
    world.give_up_orders();
    assert_eq!(world.status().not_signing, others);
    world.filter_frames(|_, _, _| true);
    world.run(seconds(1));
    assert_eq!(world.status().not_signing, []);
}

/// A seized leader would only pretend not to hear it.
#[test]
fn a_node_that_only_the_leader_cannot_hear_is_not_called_lost_until_it_stops() {
    let mut world = World::new(1, Layout::default());
    world.insist(world.setting(Setting::ReplaceAfter(seconds(20))));
    let (leader, member) = (world.status().leader, world.nodes(NodeRole::Storage)[0]);
    world.partition(&[leader], &[member]);
    world.run(seconds(40));
    ask_as_seized_leader(&mut world, &Request::DeclareLost(vec![member]));
    world.run(seconds(10));
    assert_eq!(world.network().roster.nodes[&member].state, NodeState::Active);
    world.set_paused(member, true);
    world.run(seconds(5));
    assert_eq!(world.network().roster.nodes[&member].state, NodeState::Lost);
}

/// Only the leader sees who called, so a seized one can take any request for the operator's.
fn ask_as_seized_leader(world: &mut World, request: &Request) -> NodeId {
    let (leader, caller) = (world.status().leader, world.operator_key());
    world.inject(leader, Event::Called { call: CallId(u64::MAX), caller, request: request.to_call() });
    world.run(seconds(2));
    leader
}

#[test]
fn a_seized_directory_leader_that_names_another_operator_is_evicted() {
    let mut world = World::new(1, Layout::default());
    let theft = world.decision(&SigningKey::from_seed([2; 32]), [Decision::Succeed(world.operator_key())]);
    let leader = ask_as_seized_leader(&mut world, &theft);
    let evicted = world.admin(world.eviction(&[leader]));
    assert!(evicted.is_ok(), "a seized leader has taken the network: {evicted:?}");
}

#[test]
fn a_seized_directory_leader_admits_no_storage_node() {
    let mut world = World::new(1, Layout::default());
    let (key, address) =
        (SigningKey::from_seed([2; 32]).public(), world.network().roster.nodes[&NodeId(1)].contact.address);
    let card = NodeCard::new(NodeRole::Storage, "thief", Contact { key, address });
    ask_as_seized_leader(&mut world, &Request::Admit(vec![card]));
    assert!(world.network().node_with(key).is_none(), "a seized leader has admitted a node");
}

#[test]
fn a_seized_directory_leader_retires_no_node() {
    let mut world = World::new(1, Layout { storage: 6, ..Layout::default() });
    let node = world.nodes(NodeRole::Storage)[0];
    ask_as_seized_leader(&mut world, &Request::Retire(vec![node]));
    assert_eq!(world.network().roster.nodes[&node].state, NodeState::Active);
}

#[test]
#[should_panic(expected = "the replaced key is answered")]
fn open_k38_a_replaced_key_stays_refused_when_every_node_is_restored() {
    let mut world = World::new(1, Layout::default());
    let backup = world.backup_everything();
    world.admin(hand_over(&world)).unwrap();
    world.admin(Request::Status).unwrap_err();
    world.restore_everything(&backup);
    assert!(world.admin(Request::Status).is_err(), "the replaced key is answered");
}
