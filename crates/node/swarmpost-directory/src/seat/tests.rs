//! Three directory nodes, whose leader commits whatever a thief wants.

use std::sync::{Arc, Mutex};

use swarmpost_agent::Agent;
use swarmpost_base::WallTime;
use swarmpost_disk::MemoryDisk;
use swarmpost_facts::{Decision, Fact};
use swarmpost_map::testing::{node_key, node_record};
use swarmpost_map::{Departure, Genesis, Network, NodeCard, NodeState, PassRecord, Signers};
use swarmpost_service::Service;

use super::*;
use crate::state::Draft;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const SALT: [u8; 32] = [0; 32];
const STEP: Duration = Duration::from_millis(5);

/// Changes a draft, given the leader's number.
type Forgery = fn(&mut Draft, NodeId);

struct Seizable {
    seat: Seat,
    forgery: Arc<Mutex<Option<Forgery>>>,
    /// A thief does not undo its own entry.
    is_seized: bool,
}

impl Role for Seizable {
    fn handle(&mut self, cx: &mut Context<'_>, event: Event) {
        self.seat.handle(cx, event);
    }

    fn flush(&mut self, cx: &mut Context<'_>) -> Moment {
        let seat = &mut self.seat;
        if let Some(forge) = self.forgery.lock().unwrap().take_if(|_| seat.office.is_some()) {
            let mut draft = seat.state.draft(cx.now.wall);
            forge(&mut draft, cx.me);
            seat.replicas.propose(cx.now, GROUP, seat.state.entry_for(draft).unwrap()).unwrap();
            self.is_seized = true;
        }
        if self.is_seized {
            seat.apply_committed().unwrap();
            seat.judge(cx);
            seat.unwarranted = None;
        }
        seat.flush(cx)
    }

    fn network_changed(&mut self, cx: &mut Context<'_>) {
        self.seat.network_changed(cx);
    }

    fn obey(&mut self, cx: &mut Context<'_>, order: Order) {
        self.seat.obey(cx, order);
    }

    fn report(&self, now: Now) -> RoleReport {
        self.seat.report(now)
    }
}

struct Three {
    agents: [Agent<Seizable>; 3],
    forgery: Arc<Mutex<Option<Forgery>>>,
    events: Vec<(NodeId, Event)>,
    now: Now,
}

fn operator() -> SigningKey {
    SigningKey::from_seed([1; 32])
}

fn thief() -> SigningKey {
    SigningKey::from_seed([2; 32])
}

fn others(leader: NodeId) -> Vec<NodeId> {
    NODES.into_iter().filter(|node| *node != leader).collect()
}

fn eviction(by: &SigningKey, node: NodeId) -> Fact {
    Fact::timeless(by, &SALT, &Decision::Evict(node_key(node).public().into()))
}

impl Three {
    fn new() -> Self {
        let role = NodeRole::Directory;
        let cards = NODES.map(|node| NodeCard::new(role, node.to_string(), node_record(node, role).contact));
        let genesis = Genesis::new(&operator(), SALT, 1, cards.into()).unwrap();
        let forgery = Arc::<Mutex<_>>::default();
        let agents = NODES.map(|node| {
            let [keys, data, runtime] = [(); 3].map(|()| MemoryDisk::new().shared());
            let (disks, state, forgery) =
                (Disks { keys, data, runtime }, State::genesis(&genesis), forgery.clone());
            let (first, random) = (state.network.clone(), Random::seed_from_u64(node.0.into()));
            let mut agent = Agent::open(node_key(node), &genesis, disks.clone(), random, move |cx| {
                let seat = Seat::open(cx, node_key(node), operator().public(), state, disks)?;
                Ok(Seizable { seat, forgery, is_seized: false })
            })
            .unwrap();
            agent.start_from(first);
            agent
        });
        let links = NODES
            .into_iter()
            .flat_map(|node| others(node).into_iter().map(move |peer| (node, Event::PeerUp(peer))));
        let mut three =
            Self { agents, forgery, events: links.collect(), now: Now::new(Moment(1), WallTime(1)) };
        three.run(20);
        three
    }

    fn run(&mut self, seconds: u64) {
        let end = self.now.moment + Duration::from_secs(seconds);
        while self.now.moment < end {
            self.now = Now::new(self.now.moment + STEP, self.now.wall + STEP);
            let mut events = std::mem::take(&mut self.events);
            for (node, agent) in NODES.into_iter().zip(&mut self.agents) {
                let mut out = Vec::new();
                for (_, event) in events.extract_if(.., |(to, _)| *to == node) {
                    agent.handle(self.now, event, &mut out);
                }
                agent.flush(self.now, &mut out);
                self.events.extend(out.into_iter().filter_map(|action| match action {
                    Action::Send(to, _, frame) => Some((to, Event::Peer(node, frame))),
                    Action::Job(job, work) => Some((node, Event::JobDone(job, work()))),
                    _ => None,
                }));
            }
        }
    }

    fn ask(&mut self, nodes: &[NodeId], request: Request) {
        for &node in nodes {
            let (caller, request) = (operator().public(), request.to_call());
            self.events.push((node, Event::Called { call: CallId(0), caller, request }));
        }
        self.run(10);
    }

    fn signed(&self, node: NodeId) -> Arc<Network> {
        self.agents[node.0 as usize - 1].network().clone()
    }
}

#[test]
fn nobody_signs_that_a_running_node_is_lost() {
    let mut three = Three::new();
    let before = three.signed(NODES[0]).version;
    *three.forgery.lock().unwrap() =
        Some(|draft, leader| draft.record(others(leader)[0]).unwrap().state = NodeState::Lost);
    three.run(5);
    assert!(three.forgery.lock().unwrap().is_none());
    assert_eq!(NODES.map(|node| three.signed(node).version), [before; 3]);
}

#[test]
fn nobody_signs_a_seized_leaders_entry_and_the_next_leader_undoes_it() {
    let forgeries: [(&str, Forgery); 10] = [
        ("operator", |draft, _| {
            let decisions = [Decision::Succeed(operator().public()), Decision::Appoint(thief().public())];
            draft.new_facts.extend(decisions.map(|decision| Fact::timeless(&thief(), &SALT, &decision)));
            draft.map.about.operator = Some(thief().public());
        }),
        ("forged signature", |draft, leader| {
            let mut fact = eviction(&thief(), others(leader)[0]);
            fact.signer = operator().public();
            draft.new_facts.push(fact);
        }),
        ("eviction", |draft, leader| {
            draft.new_facts.push(eviction(&thief(), others(leader)[0]));
            draft.remove(others(leader)[0], Departure::Evicted);
        }),
        ("signers", |draft, leader| {
            draft.ledger.next_signers = Some(Signers { epoch: 1, keys: vec![node_key(leader).public(); 3] });
        }),
        ("new node", |draft, leader| {
            let mut record = draft.roster.nodes[&leader].clone();
            record.contact.key = thief().public();
            draft.roster.nodes.insert(NodeId(4), record);
        }),
        ("address", |draft, leader| draft.record(others(leader)[0]).unwrap().contact.address.set_port(1)),
        ("retention", |draft, _| draft.roster.policy.retention = Duration::from_secs(1)),
        ("pass", |draft, _| draft.roster.passes = vec![PassRecord::derive(&thief(), 2)]),
        ("level", |draft, _| draft.roster.policy.feature_level = 1),
        ("version", |draft, _| draft.version = u64::MAX / 2),
    ];
    for (name, forgery) in forgeries {
        let mut three = Three::new();
        let leader =
            NODES[three.agents.iter().position(|it| it.role().unwrap().seat.office.is_some()).unwrap()];
        let (before, honest) = (three.signed(leader), others(leader));
        *three.forgery.lock().unwrap() = Some(forgery);
        three.run(5);
        three.ask(&honest, Request::Shun(vec![leader]));
        three.ask(&honest, Request::Decide(vec![eviction(&operator(), leader)]));

        let mut expected = before.roster.clone();
        expected.nodes.remove(&leader);
        expected.bar(node_key(leader).public(), Departure::Evicted);
        for after in honest.iter().map(|&node| three.signed(node)) {
            assert_eq!((&after.roster, &after.map.about), (&expected, &before.map.about), "{name}");
            assert_eq!(
                after.signers().keys,
                Vec::from_iter(honest.iter().map(|&it| node_key(it).public())),
                "{name}"
            );
            assert!(after.version < before.version + 100, "{name}");
        }
    }
}
