//! The operator, who puts requests to the directory one at a time and repeats each until it is answered.

use std::collections::VecDeque;
use std::time::Duration;

use swarmpost_base::{NodeId, PublicKey, SigningKey};
use swarmpost_directory::admin::{AdminError, Request, Response, Status};
use swarmpost_facts::{Decision, Fact, Facts, Setting};
use swarmpost_map::{History, NodeRole, NodeState, PassRecord};

use crate::{World, node::Node};

const RETRY_GAP: Duration = Duration::from_millis(50);
const STATUS_GAP: Duration = Duration::from_millis(250);
/// How long [`World::admin`] waits.
const PATIENCE: Duration = Duration::from_secs(60);

pub(crate) struct Operator {
    pub key: SigningKey,
    /// What the operator's folder holds.
    facts: Facts,
    /// The first is under way.
    waiting: VecDeque<Request>,
    last_answer: Option<Result<Response, String>>,
    turn: usize,
}

impl Operator {
    pub fn new(key: SigningKey) -> Self {
        Self { key, facts: Facts::default(), waiting: VecDeque::new(), last_answer: None, turn: 0 }
    }
}

impl World {
    /// The key that the network was founded with.
    pub fn operator_key(&self) -> PublicKey {
        self.operator.key.public()
    }

    /// Its secret half.
    pub fn operator_secret(&self) -> &SigningKey {
        &self.operator.key
    }

    /// The request that carries out `decisions`, as signed by `key`.
    pub fn decision(&self, key: &SigningKey, decisions: impl IntoIterator<Item = Decision>) -> Request {
        Request::Decide(self.operator.facts.sign(key, &self.genesis.salt, self.wall(), decisions))
    }

    /// The request that evicts `nodes`.
    pub fn eviction(&self, nodes: &[NodeId]) -> Request {
        let keys = nodes.iter().map(|&node| self.node(node).card.contact.key.into());
        self.decision(&self.operator.key, keys.map(Decision::Evict))
    }

    /// The request that revokes a pass.
    pub fn revocation(&self, epoch: u32) -> Request {
        let key = &self.operator.key;
        self.decision(key, [Decision::RevokePass(PassRecord::derive(key, epoch))])
    }

    /// The request that changes a setting.
    pub fn setting(&self, setting: Setting) -> Request {
        self.decision(&self.operator.key, [self.operator.facts.rulings().set(setting)])
    }

    /// The request that hands the network from `earlier` to `key`, with a pass of this epoch.
    pub fn handover(&self, earlier: &SigningKey, key: &SigningKey, epoch: u32) -> Request {
        let decisions =
            [Decision::Succeed(earlier.public()), Decision::StartPass(PassRecord::derive(key, epoch))];
        let mut facts = self.operator.facts.sign(key, &self.genesis.salt, self.wall(), decisions);
        facts.push(Fact::timeless(earlier, &self.genesis.salt, &Decision::Appoint(key.public())));
        Request::Decide(facts)
    }

    /// Gives the directory every decision that it has ever confirmed, as any command from the operator's folder does.
    pub fn merge_facts(&mut self) {
        if self.operator.facts != Facts::default() {
            self.insist(Request::Merge(self.operator.facts.iter().cloned().collect()));
        }
    }

    /// Queues a request for the directory. No time passes.
    pub fn order(&mut self, request: Request) {
        if let Request::Decide(facts) = &request {
            for fact in facts {
                if let Some(Decision::Set { setting: Setting::Retention(retention), .. }) = fact.decision() {
                    self.ledger.retention = self.ledger.retention.min(retention);
                }
            }
        }
        let was_idle = self.operator.waiting.is_empty();
        self.operator.waiting.push_back(request);
        if was_idle {
            self.call_directory();
        }
    }

    /// Stops repeating the requests that are waiting.
    pub fn give_up_orders(&mut self) {
        self.operator.waiting.clear();
    }

    /// Runs until the directory has answered `request`, or refused it with a reason.
    pub fn admin(&mut self, request: Request) -> Result<Response, String> {
        self.order(request);
        self.wait_for("the directory to answer", PATIENCE, |world| world.operator.waiting.is_empty());
        self.operator.last_answer.take().unwrap_or_else(|| Err("no answer".into()))
    }

    /// Repeats `request` until it is carried out. Being refused for a minute is a failure.
    pub fn insist(&mut self, request: Request) {
        self.keep_trying(&format!("{request:?}"), |world| world.admin(request.clone()).map(drop));
    }

    /// Adds a pass for new invites, waits until a node has it, and returns its epoch.
    pub fn add_pass(&mut self) -> u32 {
        let epoch = self.network.roster.newest_pass_epoch() + 1;
        let key = &self.operator.key;
        self.insist(self.decision(key, [Decision::StartPass(PassRecord::derive(key, epoch))]));
        self.wait_for("a new pass", PATIENCE, |world| world.network.roster.newest_pass_epoch() == epoch);
        epoch
    }

    /// Sets the pace of copies to new members.
    pub fn set_copy_pace(&mut self, bytes_per_second: u64) {
        self.insist(self.setting(Setting::CopyBytesPerSecond(bytes_per_second)));
    }

    /// Starts a new history of maps, as after restoring everything.
    pub fn start_new_history(&mut self) {
        self.merge_facts();
        let history = History::new(&self.network, self.wall(), [&self.operator.key]);
        self.maps.first_version = history.start;
        self.insist(Request::NewHistory(0, history));
    }

    /// The directory's view.
    pub fn status(&mut self) -> Status {
        match self.admin(Request::Status) {
            Ok(Response::Status(status)) => *status,
            other => panic!("the directory answered a request for its status with {other:?}"),
        }
    }

    /// Runs until the directory's view passes `test`. Taking longer than `limit` is a failure.
    pub fn wait_for_status(&mut self, what: &str, limit: Duration, test: impl Fn(&Status) -> bool) {
        let deadline = self.elapsed + limit;
        while let Ok(Response::Status(status)) = self.admin(Request::Status) {
            if test(&status) || self.failure.is_some() {
                return;
            }
            if self.elapsed > deadline {
                let Status { serving, ready, settled, suspects_itself, .. } = *status;
                let unready = status.nodes.iter().filter(|node| !node.ready);
                let unready: Vec<_> = unready.map(|node| (node.node, node.state, node.up)).collect();
                let flags = format!(
                    "serving {serving}, ready {ready}, settled {settled}, self-doubt {suspects_itself}"
                );
                return self.fail(format!(
                    "waited {limit:?} for {what}: {flags}, unready {unready:?}\n{}",
                    self.describe()
                ));
            }
            self.run(STATUS_GAP);
        }
    }

    /// Queues the admission of a new node on a new host, without starting it. No time passes.
    pub fn admit(&mut self, role: NodeRole) -> NodeId {
        self.admit_to(self.nodes.len().checked_rem(self.layout.sites), role)
    }

    /// As [`World::admit`], in this site.
    pub fn admit_to(&mut self, site: Option<usize>, role: NodeRole) -> NodeId {
        let id = NodeId(self.nodes.len() as u32 + 1);
        let mut node = Node::new(id, role, &mut self.random);
        node.card.site = site.map(crate::sites::name);
        self.note(format_args!("admit {id} as {role}"));
        if role == NodeRole::Directory {
            self.genesis.later_directory.push(node.card.contact);
        }
        let card = node.card.clone();
        self.nodes.push(node);
        self.order(Request::Admit(vec![card]));
        id
    }

    /// Starts a new node and queues its admission. No time passes.
    pub fn join(&mut self, role: NodeRole) -> NodeId {
        let id = self.admit(role);
        self.start(id);
        id
    }

    /// Queues a node's retirement. It exits by itself when that is done. No time passes.
    pub fn retire(&mut self, node: NodeId) {
        self.note(format_args!("retire {node}"));
        self.order(Request::Retire(vec![node]));
    }

    /// Does as a directory says that has restarted, and waits to hear from nodes that are gone.
    fn give_up_destroyed_nodes(&mut self) {
        let active = self.network.roster.nodes.iter().filter(|(_, record)| record.state != NodeState::Lost);
        let gone: Vec<_> = active.map(|(&node, _)| node).filter(|&node| self.node(node).gone).collect();
        if !gone.is_empty() && !matches!(self.operator.waiting.front(), Some(Request::DeclareLost(_))) {
            self.operator.waiting.push_front(Request::DeclareLost(gone));
        }
    }

    fn call_directory(&mut self) {
        let Some(request) = self.operator.waiting.front() else { return };
        let awake: Vec<_> =
            self.nodes(NodeRole::Directory).into_iter().filter(|node| self.is_awake(*node)).collect();
        let Some(&to) = awake.get(self.operator.turn % awake.len().max(1)) else {
            return self.after(STATUS_GAP, Self::call_directory);
        };
        let network = self.network_in_directory(to).unwrap_or(&self.network);
        let request = request.warranted(&self.operator.key, &self.genesis.salt, network).to_call();
        self.call(self.operator.key.public(), to, Some(request), |world, answer| {
            let answer = match answer.map(|answer| Response::from_answer(&answer)) {
                Ok(Ok(response)) => Ok(response),
                Ok(Err(AdminError::Refused(why))) => Err(why),
                Ok(Err(AdminError::Unavailable(why))) if why.contains("declare-lost") => {
                    world.give_up_destroyed_nodes();
                    return world.after(STATUS_GAP, Self::call_directory);
                }
                Ok(Err(AdminError::Unavailable(_))) | Err(_) => {
                    world.operator.turn += 1;
                    return world.after(RETRY_GAP, Self::call_directory);
                }
            };
            let request = world.operator.waiting.pop_front();
            if let Err(why) = &answer {
                world.note(format_args!("the directory refused {request:?}: {why}"));
            } else if let Some(Request::Decide(facts)) = request {
                world.operator.facts.extend(facts);
            }
            world.operator.last_answer = Some(answer);
            world.call_directory();
        });
    }
}
