//! The operator's changes, and the rules that refuse one.

use std::collections::BTreeSet;

use swarmpost_base::NodeId;
use swarmpost_base::limits::{RELAY_HOSTS_MIN, SWARM_MEMBERS_MIN};
use swarmpost_map::{DIRECTORY_NODES_MIN, NodeRecord, NodeRole, NodeState, PassRecord};

use crate::admin::{CARDS_MAX, Request, Response};
use crate::fleet::Fleet;
use crate::state::Draft;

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
                draft.map.about.operator = Some(*key);
            }
            Request::SetMonitor(key) => draft.roster.monitor = *key,
            Request::SetDnsName(name) => draft.map.about.dns_name.clone_from(name),
            Request::RevokePass(epoch) => draft.revoke_pass(*epoch)?,
            Request::SetPolicy { retention, replace_after, mailbox_bytes_max, copy_bytes_per_second } => {
                draft.roster.policy = draft.roster.policy.with(
                    *retention,
                    *replace_after,
                    *mailbox_bytes_max,
                    *copy_bytes_per_second,
                )?;
            }
            Request::Status
            | Request::RollCall
            | Request::Survey
            | Request::Network { .. }
            | Request::AcceptDirectoryLoss => {}
        }
        *self = draft;
        Ok(response)
    }

    fn record(&mut self, node: NodeId) -> Result<&mut NodeRecord, String> {
        self.roster.nodes.get_mut(&node).ok_or_else(|| format!("there is no node {node}"))
    }

    fn retire(&mut self, nodes: &[NodeId]) -> Result<(), String> {
        let mut roles = Vec::new();
        for &node in nodes {
            let has_left =
                (1..=self.roster.nodes_admitted).contains(&node.0) && !self.roster.nodes.contains_key(&node);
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
        } else if pass.epoch <= self.roster.newest_pass_epoch() {
            Err(format!("pass {} has been used before, and a revoked pass never returns", pass.epoch))
        } else if self.roster.passes.len() >= PASSES_MAX {
            Err(format!("at most {PASSES_MAX} passes can be in use; revoke one first"))
        } else {
            self.roster.passes.push(pass);
            Ok(())
        }
    }

    fn revoke_pass(&mut self, epoch: u32) -> Result<(), String> {
        if !(1..=self.roster.newest_pass_epoch()).contains(&epoch) {
            return Err(format!("there is no pass {epoch}"));
        }
        if epoch == self.roster.newest_pass_epoch() {
            return Err("the newest pass cannot be revoked; rotate it first".to_owned());
        }
        self.roster.passes.retain(|pass| pass.epoch != epoch);
        Ok(())
    }
}
