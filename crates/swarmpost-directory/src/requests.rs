//! The operator's changes, and the rules that refuse one.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::limits::{RELAY_HOSTS_MIN, SWARM_MEMBERS_MIN};
use swarmpost_base::{HostId, NodeId};
use swarmpost_map::{
    DIRECTORY_NODES_MAX, DIRECTORY_NODES_MIN, NODES_MAX, NodeCard, NodeRecord, NodeRole, NodeState,
    PassRecord,
};

use crate::admin::{CARDS_MAX, Request, Response};
use crate::fleet::Fleet;
use crate::state::{Draft, Host};

const PASSES_MAX: usize = 16;

impl Draft {
    /// Makes the whole change, or none of it.
    pub fn grant(&mut self, request: &Request, fleet: &Fleet) -> Result<Response, String> {
        let mut draft = self.clone();
        let mut response = Response::Done;
        match request {
            Request::Admit(cards) if cards.len() > CARDS_MAX => {
                return Err(format!("at most {CARDS_MAX} nodes can be admitted at once"));
            }
            Request::Admit(cards) => response = Response::Admitted(draft.admit(cards)?),
            Request::Retire(nodes) => draft.retire(nodes)?,
            Request::CancelRetire(nodes) => nodes.iter().try_for_each(|&node| draft.cancel_retire(node))?,
            Request::DeclareLost(nodes) => {
                nodes.iter().try_for_each(|&node| draft.declare_lost(node, fleet))?
            }
            // What is left may end before the recorded configuration, and would then never campaign or be believed.
            Request::AcceptLoss(shards) => {
                for shard in shards {
                    let plan = draft.roster.shards.get_mut(shard.0 as usize);
                    plan.ok_or_else(|| format!("there is no {shard}"))?.config_index = 0;
                }
            }
            Request::AddPass(pass) => draft.add_pass(*pass)?,
            Request::ReplaceOperator { key, pass } => {
                key.point().ok_or("the new key is not a usable Ed25519 key")?;
                draft.add_pass(*pass)?;
                draft.operator = Some(*key);
            }
            Request::RevokePass(epoch) => draft.revoke_pass(*epoch)?,
            Request::SetPolicy { retention, replace_after, mailbox_bytes_max, copy_bytes_per_second } => {
                draft.roster.policy = draft.roster.policy.with(
                    *retention,
                    *replace_after,
                    *mailbox_bytes_max,
                    *copy_bytes_per_second,
                )?;
            }
            Request::Status | Request::RollCall | Request::Network { .. } | Request::AcceptDirectoryLoss => {}
        }
        *self = draft;
        Ok(response)
    }

    pub fn admit(&mut self, cards: &[NodeCard]) -> Result<Vec<NodeId>, String> {
        let mut known: BTreeMap<_, _> =
            self.roster.nodes.iter().map(|(&node, record)| (record.contact.key, node)).collect();
        let mut admitted = Vec::new();
        for card in cards {
            let refusal = |reason: &str| format!("the node at {}: {reason}", card.contact.address);
            card.check().map_err(refusal)?;
            if self.ledger.departed.contains(&card.contact.key) {
                return Err(refusal("it has been retired; give it a new key and an empty data folder"));
            }
            let host = self.host_for(card).map_err(|reason| refusal(&reason))?;
            let node = *known.entry(card.contact.key).or_insert_with(|| {
                self.ledger.nodes_admitted += 1;
                NodeId(self.ledger.nodes_admitted)
            });
            let new = NodeRecord { contact: card.contact, host, role: card.role, state: NodeState::Active };
            let record = self.roster.nodes.entry(node).or_insert(new);
            if (record.host, record.role) != (host, card.role) {
                return Err(refusal(&format!("it is {node}, whose host and role cannot change")));
            }
            record.contact = card.contact;
            match card.public_address {
                Some(address) => self.ledger.public_addresses.insert(node, address),
                None => self.ledger.public_addresses.remove(&node),
            };
            admitted.push(node);
        }
        if self.roster.nodes.len() > NODES_MAX {
            return Err(format!("a network has at most {NODES_MAX} nodes"));
        }
        if self.roster.with_role(NodeRole::Directory).count() > DIRECTORY_NODES_MAX {
            return Err(format!("a directory has at most {DIRECTORY_NODES_MAX} nodes; retire one first"));
        }
        Ok(admitted)
    }

    /// A host that ever saw a worker's address must never hold mail, nor the other way round.
    fn host_for(&mut self, card: &NodeCard) -> Result<HostId, String> {
        let id = HostId(self.ledger.hosts.values().map(|host| host.id.0).max().unwrap_or(0) + 1);
        let host = self.ledger.hosts.entry(card.host.clone()).or_insert(Host { id, role: None });
        match card.role {
            NodeRole::Directory => Ok(host.id),
            role => match *host.role.get_or_insert(role) {
                fixed if fixed == role => Ok(host.id),
                fixed => Err(format!(
                    "host {} is a {fixed} host for good, so it cannot have a {role} node",
                    card.host
                )),
            },
        }
    }

    fn record(&mut self, node: NodeId) -> Result<&mut NodeRecord, String> {
        self.roster.nodes.get_mut(&node).ok_or_else(|| format!("there is no node {node}"))
    }

    fn retire(&mut self, nodes: &[NodeId]) -> Result<(), String> {
        let mut roles = Vec::new();
        for &node in nodes {
            let has_left =
                (1..=self.ledger.nodes_admitted).contains(&node.0) && !self.roster.nodes.contains_key(&node);
            if has_left {
                continue;
            }
            let record = self.record(node)?;
            roles.push(record.role);
            if record.state == NodeState::Active {
                record.state = NodeState::Retiring;
            }
            self.ledger.leaving.insert(node);
        }
        let least = [
            (NodeRole::Relay, RELAY_HOSTS_MIN, "hosts with relays"),
            (NodeRole::Storage, SWARM_MEMBERS_MIN, "hosts with storage nodes"),
            (NodeRole::Directory, DIRECTORY_NODES_MIN, "directory nodes"),
        ];
        for (role, least, what) in least.into_iter().filter(|(role, ..)| roles.contains(role)) {
            let staying = self.roster.with_role(role).filter(|(_, record)| record.state == NodeState::Active);
            let places: BTreeSet<_> = staying
                .map(|(node, record)| if role == NodeRole::Directory { node.0 } else { record.host.0 })
                .collect();
            if places.len() < least && (self.roster.founded || role == NodeRole::Directory) {
                return Err(format!(
                    "that would leave {} {what}, and a network needs {least}; admit a replacement first",
                    places.len()
                ));
            }
        }
        Ok(())
    }

    fn cancel_retire(&mut self, node: NodeId) -> Result<(), String> {
        let record = self.record(node)?;
        if record.state == NodeState::Retiring {
            record.state = NodeState::Active;
        }
        self.ledger.leaving.remove(&node);
        Ok(())
    }

    fn declare_lost(&mut self, node: NodeId, fleet: &Fleet) -> Result<(), String> {
        self.record(node)?.state = NodeState::Lost;
        if fleet.is_up(node) {
            return Err(format!("{node} is running and reporting; retire it instead"));
        }
        Ok(())
    }

    fn add_pass(&mut self, pass: PassRecord) -> Result<(), String> {
        if self.roster.passes.contains(&pass) {
            Ok(())
        } else if pass.epoch <= self.ledger.last_pass_epoch {
            Err(format!("pass {} has been used before, and a revoked pass never returns", pass.epoch))
        } else if self.roster.passes.len() >= PASSES_MAX {
            Err(format!("at most {PASSES_MAX} passes can be in use; revoke one first"))
        } else {
            self.ledger.last_pass_epoch = pass.epoch;
            self.roster.passes.push(pass);
            Ok(())
        }
    }

    fn revoke_pass(&mut self, epoch: u32) -> Result<(), String> {
        if !(1..=self.ledger.last_pass_epoch).contains(&epoch) {
            return Err(format!("there is no pass {epoch}"));
        }
        if epoch == self.ledger.last_pass_epoch {
            return Err("the newest pass cannot be revoked; rotate it first".to_owned());
        }
        self.roster.passes.retain(|pass| pass.epoch != epoch);
        Ok(())
    }
}
