//! The nodes of one role, on their real folders. They have no sockets, since the ports in an old map may be taken.

use std::collections::BTreeMap;
use std::time::Duration;
use std::{path::Path, sync::Arc};

use rand::SeedableRng;
use swarmpost_agent::Agent;
use swarmpost_base::{Extras, MessageId, Moment, NodeId, Now, Random, WallTime};
use swarmpost_client::Identity;
use swarmpost_directory::{Directory, admin};
use swarmpost_disk::{Disk, MemoryDisk, RealDisk};
use swarmpost_local::Operator;
use swarmpost_map::{Network, NodeRole};
use swarmpost_member::{FjallIndex, Member};
use swarmpost_node::Config;
use swarmpost_onion::{Hop, Keyring};
use swarmpost_relay::Relay;
use swarmpost_service::{Action, CallId, Disks, Event, Service};
use swarmpost_wire::custody::{CHECKED, Checked, LOST, STUB};
use swarmpost_wire::mail::{Fetch, Item, ItemKind, Op, PartRange, Reply, Request};
use swarmpost_wire::peer::{Back, CircuitId, Forward, PeerFrame};

const STEP: Duration = Duration::from_millis(5);
/// From this level on, a directory notices that its unpacked files are a copy, and waits for the operator.
const NOTICES_COPIES: u32 = 8;

pub struct Nodes {
    services: BTreeMap<NodeId, Box<dyn Service>>,
    operator: Operator,
    /// As one of them had cached it.
    network: Network,
    now: Now,
    events: Vec<(NodeId, Event)>,
    /// Who made each call between nodes, and under what number. The operator's has number 0.
    calls: Vec<(NodeId, CallId)>,
    role: NodeRole,
}

impl Nodes {
    pub fn open(folder: &Path, role: NodeRole) -> Self {
        Self::open_with_seed(folder, role, 0)
    }

    fn open_with_seed(folder: &Path, role: NodeRole, seed: u64) -> Self {
        let operator = Operator::open(folder).unwrap();
        let now = Now::new(Moment(1), WallTime(u64::MAX / 2));
        let (mut services, mut network) = (BTreeMap::new(), operator.genesis.blank());
        let cached = std::fs::read(folder.join("nodes/n1/data/map")).unwrap();
        let must_resume =
            network.updated(&cached).unwrap().unwrap().roster.policy.feature_level >= NOTICES_COPIES;
        // A directory that has restarted signs nothing until it has heard from the rest, and a swarm asks it in turn.
        let runs = |of: NodeRole| of != NodeRole::Relay || role == NodeRole::Directory || must_resume;
        for (node, card) in operator.genesis.numbered_nodes().filter(|(_, card)| runs(card.role)) {
            let home = folder.join(format!("nodes/{node}"));
            // A node that has retired is not in the archive.
            if !home.exists() {
                continue;
            }
            let config = Config::load(&home).unwrap();
            let (key, genesis) = (config.key().unwrap(), config.genesis().unwrap());
            let [keys, data] = [config.keys_folder(), config.data_folder()]
                .map(|folder| Arc::new(RealDisk::new(folder).unwrap()) as Arc<dyn Disk>);
            network = network.updated(&data.read("map").unwrap().unwrap()).unwrap().unwrap_or(network);
            let disks = Disks { keys, data, runtime: MemoryDisk::new().shared() };
            let random = Random::seed_from_u64(seed << 32 | u64::from(node.0));
            let service: Box<dyn Service> = if card.role == NodeRole::Directory {
                Box::new(Directory::open(key, &genesis, disks, random, now).unwrap())
            } else if card.role == NodeRole::Relay {
                Box::new(
                    Agent::open(key.clone(), &genesis, disks, random, |cx| Ok(Relay::new(cx.random)))
                        .unwrap(),
                )
            } else {
                let index = Arc::new(FjallIndex::open(&config.data_folder().join("index")).unwrap());
                let agent = Agent::open(key.clone(), &genesis, disks.clone(), random, move |cx| {
                    Member::open(cx.me, cx.network.map.network_id(), cx.now, cx.random, &disks, index)
                });
                Box::new(agent.unwrap())
            };
            services.insert(node, service);
        }
        let pairs = services.keys().flat_map(|&node| services.keys().map(move |&peer| (node, peer)));
        let events = pairs
            .filter(|(node, peer)| node != peer)
            .map(|(node, peer)| (node, Event::PeerUp(peer)))
            .collect();
        let mut nodes = Self { services, operator, network, now, events, calls: Vec::new(), role };
        nodes.run(Duration::from_secs(10));
        if must_resume {
            assert_eq!(nodes.administer(&admin::Request::Resume), admin::Response::Done);
        }
        assert!(nodes.all().iter().all(|node| nodes.services[node].report(nodes.now).ready));
        nodes
    }

    pub fn all(&self) -> Vec<NodeId> {
        let is_wanted = |role| role == self.role || self.role == NodeRole::Directory;
        self.services.keys().copied().filter(|node| is_wanted(self.network.roster.nodes[node].role)).collect()
    }

    pub fn swarm_of(&self, owner: &Identity) -> Vec<NodeId> {
        let shard = self.network.map.shard_of(&owner.mailbox());
        self.network.roster.shards[shard.0 as usize].holders.clone()
    }

    pub fn metric(&self, node: NodeId, name: &str) -> u64 {
        self.services[&node]
            .report(self.now)
            .metrics
            .into_iter()
            .find(|(metric, _)| metric == name)
            .expect(name)
            .1
    }

    /// Everything in one lane. The test plays the middle.
    pub fn fetch(&mut self, member: NodeId, owner: &Identity) -> Vec<Item> {
        self.read(member, owner, Op::Fetch(Fetch::default()))
    }

    /// What a member holds of these messages' parts. No fixture's message has more than eight.
    pub fn parts(&mut self, member: NodeId, owner: &Identity, ids: &[MessageId]) -> Vec<Item> {
        let range = |&id| Op::Parts(vec![PartRange { id, first: 0, count: 8, skip_bytes: 0 }]);
        ids.iter().flat_map(|id| self.read(member, owner, range(id))).collect()
    }

    fn read(&mut self, member: NodeId, owner: &Identity, op: Op) -> Vec<Item> {
        let mut items = Vec::new();
        for reply in self.ask(member, owner, op, &Extras::default()).0 {
            match reply {
                Reply::Page(page) => items.extend(page.items),
                Reply::Part { id, index, body } => {
                    items.extend(body.map(|body| Item { id, kind: ItemKind::Part { index }, body }));
                }
                other => panic!("{other:?}"),
            }
        }
        items
    }

    fn ask(&mut self, member: NodeId, owner: &Identity, op: Op, extras: &Extras) -> (Vec<Reply>, Extras) {
        let (mailbox, random) = (owner.mailbox(), &mut Random::seed_from_u64(self.now.moment.0));
        let mut keyring = Keyring::open(MemoryDisk::new().shared(), random).unwrap();
        let middle = Hop { node: *self.network.map.relays.keys().next().unwrap(), key: keyring.newest() };
        let path =
            swarmpost_onion::Path { middle, member: Hop::from_map(&self.network.map, member).unwrap() };
        let signer = op.is_read().then(|| owner.signing_key());
        let sealed =
            swarmpost_onion::seal_with(&Request { mailbox, op }, extras, signer, &[path], false, random);
        let (onion, mut reader) = sealed.unwrap();
        let mut peeled = keyring.peel_middle(&onion.routes[0].header, onion.payload, random).unwrap();
        let open = Forward::Open { header: peeled.header, payload: peeled.payload, is_hedge: false };
        self.events.push((member, Event::Peer(middle.node, PeerFrame::Forward(CircuitId(1), open))));
        let mut replies = Vec::new();
        for action in self.run(Duration::from_secs(1)) {
            let Action::Send(_, _, PeerFrame::Back(_, Back::Reply { sealed, .. })) = action else { continue };
            replies.extend(reader.read(0, &peeled.circuit.wrap(&sealed)).unwrap());
        }
        assert!(reader.ended());
        (replies, reader.extras().clone())
    }

    /// The leader's answer.
    pub fn administer(&mut self, request: &admin::Request) -> admin::Response {
        let is_directory = |node: &&NodeId| self.network.roster.nodes[node].role == NodeRole::Directory;
        for &node in self.services.keys().filter(is_directory) {
            let (caller, request) = (self.operator.key.public(), request.to_call());
            self.events.push((node, Event::Called { call: CallId(0), caller, request }));
        }
        let answer = |action| match action {
            Action::Answer(_, answer) => admin::Response::from_answer(&answer).ok(),
            _ => None,
        };
        self.run(Duration::from_secs(5)).into_iter().find_map(answer).expect("an answer")
    }

    /// Returns the actions that are for nobody here.
    fn run(&mut self, duration: Duration) -> Vec<Action> {
        let (end, all, mut rest) =
            (self.now.moment + duration, Vec::from_iter(self.services.keys().copied()), Vec::new());
        while self.now.moment < end {
            self.now = Now::new(self.now.moment + STEP, self.now.wall + STEP);
            let mut events = std::mem::take(&mut self.events);
            for (&node, service) in &mut self.services {
                let mut out = Vec::new();
                for (_, event) in events.extract_if(.., |(to, _)| *to == node) {
                    service.handle(self.now, event, &mut out);
                }
                service.flush(self.now, &mut out);
                for action in out {
                    match action {
                        // The test plays the middle, though that node may run.
                        Action::Send(_, _, PeerFrame::Back(..)) => rest.push(action),
                        Action::Send(to, _, frame) if all.contains(&to) => {
                            self.events.push((to, Event::Peer(node, frame)))
                        }
                        Action::Job(job, work) => self.events.push((node, Event::JobDone(job, work()))),
                        Action::Call(call, to, request) => {
                            self.calls.push((node, call));
                            let (call, caller) = (
                                CallId(self.calls.len() as u64),
                                self.network.roster.nodes[&node].contact.key,
                            );
                            let called = Event::Called { call, caller, request };
                            self.events.extend(self.network.node_with(to.key).map(|to| (to, called)));
                        }
                        Action::Answer(CallId(number @ 1..), answer) => {
                            let (caller, call) = self.calls[number as usize - 1];
                            self.events.push((caller, Event::Answered(call, Ok(answer))));
                        }
                        Action::Exit(exit) => panic!("{node} exits: {exit:?}"),
                        other => rest.push(other),
                    }
                }
            }
        }
        rest
    }
}

/// The index of 0.1.0 has wall-clock times, so it is built again from the logs.
#[test]
fn every_storage_node_starts_from_its_old_index_if_that_is_of_todays_format() {
    for (release, is_used) in [
        ("0.1.0", false),
        ("0.2.0", true),
        ("0.3.0", true),
        ("0.4.0", true),
        ("0.5.0", true),
        ("0.6.0", true),
        ("0.7.0", true),
    ] {
        let folder = crate::unpack(release);
        let nodes = Nodes::open(&folder.path().join("network"), NodeRole::Storage);
        for member in nodes.all() {
            let expected = if is_used { nodes.metric(member, "replica_groups") } else { 0 };
            assert_eq!(nodes.metric(member, "member_shards_from_index"), expected, "{release}");
            assert_eq!(nodes.metric(member, "member_index_rebuilds_total"), 0, "{release}");
            assert!(nodes.metric(member, "member_mailboxes") > 0);
        }
    }
}

/// A backup by 0.4.0 has no key for stubs, so each start from it draws another. One by 0.6.0 has the key.
#[test]
fn a_loss_is_noted_as_claimed_only_after_a_restore_from_a_backup_that_has_no_key() {
    for (release, has_key) in [("0.4.0", false), ("0.6.0", true)] {
        // Starts from the backup, and sends a message that shows the stub `lost`.
        let restore = |seed: u8, lost| {
            let (folder, id) = (crate::unpack(release), MessageId([seed; 16]));
            let (bob, folder) = (crate::bob(&folder).identity().clone(), folder.path().join("network"));
            let mut nodes = Nodes::open_with_seed(&folder, NodeRole::Directory, seed.into());
            let member = nodes.swarm_of(&bob)[0];
            let item = Item { id, kind: ItemKind::Head { parts: 0 }, ..nodes.fetch(member, &bob).remove(0) };
            let checked = Checked { epoch: Default::default(), is_required: false };
            let mut extras = Extras::default().with(CHECKED, &checked);
            if let Some(stub) = &lost {
                extras.set(LOST, stub);
            }
            let stub = nodes.ask(member, &bob, Op::Send(vec![item]), &extras).1.get(STUB).expect("a stub");
            nodes.run(Duration::from_secs(20));
            let data = Config::load(&folder.join(format!("nodes/{member}"))).unwrap().data_folder();
            let cached = std::fs::read(data.join("map")).unwrap();
            let network = nodes.network.updated(&cached).unwrap().expect("a later map");
            let shard = network.map.shard_of(&bob.mailbox());
            (stub, shard, network.claimed_losses(), network.map.proven_losses(network.roster.time()))
        };
        let (stub, _, claimed, proven) = restore(1, None);
        assert_eq!((claimed, proven), (vec![], vec![]), "{release}, with no loss");
        let (_, shard, claimed, proven) = restore(2, Some(stub));
        assert_eq!(claimed, Vec::from_iter((!has_key).then_some(shard)), "{release}");
        assert_eq!(proven.contains(&shard), has_key, "{release}");
    }
}
