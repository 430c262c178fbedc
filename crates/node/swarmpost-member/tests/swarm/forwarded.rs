//! What another member says is checked as a worker's request is.

use swarmpost_base::{NodeId, codec};
use swarmpost_service::Event;
use swarmpost_wire::mail::{ItemKind, Op, Request};
use swarmpost_wire::peer::PeerFrame;

use crate::fleet::{Fleet, SECOND};
use crate::worker::{Mail, Owner, sized, text};

const LEADER: NodeId = NodeId(1);

/// Gives the leader an unsigned request, as if node 2 passed it on.
fn forward(fleet: &mut Fleet, owner: &Owner, op: Op) {
    let (version, forward, ticket, proof) = (2u8, 0u8, 1u64, None::<()>);
    let frame = codec::encode(&(version, forward, ticket, Request { mailbox: owner.mailbox(), op }, proof));
    fleet.post(LEADER, Event::Peer(NodeId(2), PeerFrame::Member(frame.into())));
    fleet.run_for(SECOND);
}

#[test]
fn a_forwarded_request_can_neither_store_an_oversized_item_nor_drop_without_a_signature() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    forward(&mut fleet, &ada, Op::Send(vec![text(1)]));
    forward(&mut fleet, &ada, Op::Send(vec![sized(2, ItemKind::Head { parts: 0 }, 512 * 1024)]));
    let cursor = fleet.cursor(&ada, 1);
    forward(&mut fleet, &ada, Op::Drop { through: 1, cursor });
    assert_eq!(fleet.read(NodeId(3), &ada, 0), Mail::of(vec![text(1)]));
}
