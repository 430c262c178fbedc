//! What reaches a node from outside, in a whole simulated network. Nodes 1 to 3 are the directory, and 4 to 9 relay.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use bytes::Bytes;
use swarmpost_base::{MessageId, NodeId, ShardId, SigningKey, WallTime, codec};
use swarmpost_directory::admin;
use swarmpost_facts::{Decision, Facts, Setting};
use swarmpost_map::{NodeRole, PassRecord};
use swarmpost_service::{CallId, Event};
use swarmpost_sim::{Layout, Mailbox, World};
use swarmpost_wire::mail::{Cursor, Fetch, Item, ItemId, ItemKind, Op, PartRange, Reply, Request};
use swarmpost_wire::peer::PeerFrame;
use swarmpost_wire::report::{Call, encode_call};

use super::{Target, script, steps};

const SEED: u64 = 1;
pub(super) const STEPS_MAX: usize = 32;
pub(super) const SETTLING: Duration = Duration::from_millis(600);
const SEIZED_RELAY: NodeId = NodeId(4);

fn world() -> (World, Mailbox) {
    world_of(SEED)
}

fn world_of(seed: u64) -> (World, Mailbox) {
    let mut world = World::new(seed, Layout::default());
    let mailbox = world.mailbox();
    world.save_many(&mailbox, 1);
    (world, mailbox)
}

pub(super) fn pick(nodes: &[NodeId], choice: u8) -> NodeId {
    nodes[usize::from(choice) % nodes.len()]
}

/// Real traffic from sends, reads and a refill: for each pair of roles, one frame of each kind and size.
fn recording(seed: u64) -> Vec<(NodeId, NodeId, PeerFrame)> {
    let (mut world, mailbox) = world_of(seed);
    let (frames, network) = (Rc::new(RefCell::new(BTreeMap::new())), world.network().clone());
    let record = frames.clone();
    world.filter_frames(move |from, to, frame| {
        let roles = [from, to].map(|node| network.roster.nodes[&node].role as u8);
        let bytes = codec::encode(frame);
        record.borrow_mut().entry((roles, bytes[0], bytes.len())).or_insert((from, to, frame.clone()));
        true
    });
    let members = world.members(&mailbox);
    for &member in &members {
        let item = world.item(100);
        world.send(member, &mailbox, &[item]);
        world.read(member, &mailbox);
    }
    let leader = world.leader(ShardId(0)).unwrap();
    world.power_cut(leader);
    world.wipe(leader);
    world.start(leader);
    world.run(Duration::from_secs(6));
    frames.take().into_values().collect()
}

/// Any frames, from a relay to any node. No replica may answer, and the network must work as before.
pub struct PeerFrames;

impl Target for PeerFrames {
    fn samples() -> Vec<Vec<u8>> {
        // From another network, since a good onion for this one is simply mail, whoever brings it.
        let steps: Vec<_> =
            recording(SEED + 1).into_iter().map(|(_, to, frame)| (to.0 as u8 - 1, frame)).collect();
        steps.chunks(8).map(script).collect()
    }

    fn run(input: &[u8]) -> bool {
        let ((steps, is_whole), (mut world, mailbox)) = (steps::<(u8, PeerFrame)>(input), world());
        world.filter_frames(|_, to, frame| {
            assert!(
                to != SEIZED_RELAY || !matches!(frame, PeerFrame::Replica(_)),
                "a relay was answered in Raft"
            );
            true
        });
        for (to, frame) in steps.into_iter().take(STEPS_MAX) {
            let to = pick(&world.all_nodes(), to);
            if to != SEIZED_RELAY {
                world.inject(to, Event::Peer(SEIZED_RELAY, frame));
            }
        }
        world.run(SETTLING);
        world.save_many(&mailbox, 1);
        assert_eq!(world.read(world.members(&mailbox)[0], &mailbox).ids.len(), 2);
        is_whole
    }
}

/// Any frames between members. One that lies can make copies differ, so only the absence of a panic is checked.
pub struct MemberMessages;

impl Target for MemberMessages {
    fn samples() -> Vec<Vec<u8>> {
        let members = world().0.nodes(NodeRole::Storage);
        let place = |node| Some(members.iter().position(|member| *member == node)? as u8);
        let step = |(from, to, frame)| Some((place(from)?, place(to)?, frame));
        let steps: Vec<(u8, u8, PeerFrame)> = recording(SEED).into_iter().filter_map(step).collect();
        steps.chunks(4).map(script).collect()
    }

    fn run(input: &[u8]) -> bool {
        let ((steps, is_whole), (mut world, _)) = (steps::<(u8, u8, PeerFrame)>(input), world());
        let members = world.nodes(NodeRole::Storage);
        for (from, to, frame) in steps.into_iter().take(STEPS_MAX) {
            world.inject(pick(&members, to), Event::Peer(pick(&members, from), frame));
            world.run(Duration::from_millis(2));
        }
        world.run(SETTLING);
        is_whole
    }
}

/// A call from a stranger, which must change nothing, and then the same from the operator.
pub struct DirectoryCalls;

impl Target for DirectoryCalls {
    fn samples() -> Vec<Vec<u8>> {
        let sign = |decision| {
            Facts::default().sign(&SigningKey::from_seed([1; 32]), &[0; 32], WallTime(1), [decision])
        };
        let setting = Setting::Retention(Duration::from_secs(600));
        let requests = [
            admin::Request::Status,
            admin::Request::Network { from_version: 1 },
            admin::Request::Retire(vec![NodeId(4)]),
            admin::Request::DeclareLost(vec![NodeId(10)]),
            admin::Request::AcceptLoss(vec![ShardId(0)]),
            admin::Request::Decide(sign(Decision::StartPass(PassRecord { epoch: 2, digest: [1; 32] }))),
            admin::Request::Merge(sign(Decision::Set { setting, replaces: Vec::new() })),
            admin::Request::Facts { unless: [0; 32], skip: 1 },
        ];
        requests.iter().map(codec::encode).collect()
    }

    fn run(input: &[u8]) -> bool {
        let ((mut world, _), input) = (world(), Bytes::copy_from_slice(input));
        let (before, caller) = (world.network().roster.clone(), SigningKey::from_seed([9; 32]).public());
        for node in world.nodes(NodeRole::Directory) {
            for request in [input.clone(), encode_call(&Call::Admin(input.clone()))] {
                world.inject(node, Event::Called { call: CallId(u64::MAX), caller, request });
            }
        }
        world.run(SETTLING);
        assert_eq!(world.network().roster, before);
        let Ok(request) = codec::decode(&input) else { return false };
        world.admin(request).ok();
        world.run(SETTLING);
        true
    }
}

/// Any requests for one mailbox. The simulator checks each reply against the promises.
pub struct Requests;

impl Target for Requests {
    fn samples() -> Vec<Vec<u8>> {
        let (id, cursor) = (MessageId([1; 16]), Cursor::untagged);
        let item = |kind| Item { id, kind, body: Bytes::new() };
        let fetch = || Op::Fetch(Fetch { cursor: cursor(0), limit: Some(5), ..Fetch::default() });
        let ops = [
            Op::Send(vec![item(ItemKind::Part { index: 0 }), item(ItemKind::Head { parts: 1 })]),
            Op::Probe(vec![ItemId { id, part: Some(0) }]),
            fetch(),
            Op::Parts(vec![PartRange { id, first: 0, count: 1, skip_bytes: 5 }]),
            Op::Drop { through: 2, cursor: cursor(2) },
            fetch(),
        ];
        vec![script(&(0u8..).zip(ops).map(|(member, op)| (member, true, op)).collect::<Vec<_>>())]
    }

    fn run(input: &[u8]) -> bool {
        let ((steps, is_whole), (mut world, mailbox)) = (steps::<(u8, bool, Op)>(input), world());
        let members = world.members(&mailbox);
        for (member, is_signed, mut op) in steps.into_iter().take(STEPS_MAX) {
            // The simulator's checks take one ID to stand for one body.
            if let Op::Send(items) = &mut op {
                items.iter_mut().for_each(|item| item.body = item.id.0.repeat(8).into());
            }
            let is_forbidden = op.is_owner_only() && !is_signed;
            let request = Request { mailbox: mailbox.id, op };
            let exchange = world.ask(pick(&members, member), request, is_signed.then_some(&mailbox.key));
            world.run_until(SETTLING, |world| world.has_ended(exchange));
            world.abandon(exchange);
            assert!(!is_forbidden || matches!(world.replies(exchange), [Reply::Declined(_)]));
        }
        is_whole
    }
}

#[test]
fn a_seized_relay_cannot_keep_a_map_from_being_signed_or_make_a_shard_look_hot() {
    use swarmpost_wire::report::{Control, NodeReport, ShardReport};

    let (mut world, mailbox) = world();
    let copy = world.copy(world.members(&mailbox)[0], ShardId(0)).unwrap();
    let (version, wall) = (world.network().version, world.wall());
    let report = |requests_total| {
        let shards = vec![ShardReport { requests_total, ..copy.clone() }];
        let (release, free_bytes, onion_key) = (String::new(), 0, None);
        let report = NodeReport {
            version,
            release,
            wall,
            free_bytes,
            onion_key,
            ready: true,
            shards,
            machine: Default::default(),
        };
        Control::Report(Box::new(report), Default::default())
    };
    let signature = swarmpost_base::Signature([[0; 32]; 2]);
    let map = Some(swarmpost_map::Endorsement { signer: 0, signature });
    for node in world.nodes(NodeRole::Directory) {
        for control in
            [report(0), report(1 << 40), Control::Endorse { version: version + 1, map, handover: None }]
        {
            world.inject(node, Event::Peer(SEIZED_RELAY, control.frame()));
        }
    }
    world.run(SETTLING);
    assert_eq!(world.admin(world.setting(Setting::MailboxBytes(1 << 30))), Ok(admin::Response::Done));
    assert!(world.status().shards[0].requests_per_second < 10.0);
}
