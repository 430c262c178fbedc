//! Taking the operator's facts in, and keeping the network in line with them.

use std::{collections::BTreeSet, sync::Arc};

use swarmpost_base::{NodeId, PublicKey, limits::CRASHES_TOLERATED};
use swarmpost_facts::{Decision, Fact, Facts, Rulings};
use swarmpost_map::{NodeRole, NodeState, PassRecord, Policy, Roster, Signers};

use crate::{fleet::Fleet, state::Draft};

const PASSES_MAX: usize = 16;

/// The directory's facts, and what they come to.
#[derive(Default)]
pub(crate) struct Decided {
    pub facts: Facts,
    pub rulings: Rulings,
    /// See [`crate::warrant::issuer`]. A seized leader may have put anybody's facts in the log.
    issuer: Option<PublicKey>,
}

impl Decided {
    fn of(facts: Facts, issuer: Option<PublicKey>) -> Arc<Self> {
        let rulings = issuer.map_or_else(|| facts.rulings(), |key| facts.under(key).rulings());
        Arc::new(Self { facts, rulings, issuer })
    }

    /// From now on, only the facts count that `issuer` stands behind.
    pub fn trust(self: &mut Arc<Self>, issuer: Option<PublicKey>) {
        if issuer != self.issuer {
            *self = Self::of(self.facts.clone(), issuer);
        }
    }

    /// Returns those that were new.
    pub fn add(self: &mut Arc<Self>, facts: impl IntoIterator<Item = Fact>) -> Vec<Fact> {
        let news: Vec<_> = facts.into_iter().filter(|fact| !self.facts.contains(fact)).collect();
        if !news.is_empty() {
            let mut facts = self.facts.clone();
            facts.extend(news.iter().cloned());
            *self = Self::of(facts, self.issuer);
        }
        news
    }
}

/// The refusal of a change that has no warrant.
pub(crate) fn unsigned(what: &str) -> String {
    format!("a change to {what} needs the operator's signature")
}

/// The nodes of `roster` that `facts` evict.
pub(crate) fn evicted_by(facts: &[Fact], roster: &Roster) -> Vec<NodeId> {
    Facts::from_iter(facts.iter().cloned()).rulings().to_evict(roster)
}

impl Draft {
    /// Takes new decisions, unless one of them breaks a rule.
    pub fn decide(&mut self, facts: &[Fact], signers: &Signers, fleet: &Fleet) -> Result<(), String> {
        self.check_signatures(facts)?;
        let before = Outline::of(self);
        for fact in facts {
            match fact.decision().ok_or("the decision is of a later release; upgrade the directory first")? {
                Decision::StartPass(pass) => self.start_pass(pass)?,
                Decision::RevokePass(pass) => self.check_revocable(pass.epoch)?,
                Decision::SetSite { site, hosts } => {
                    swarmpost_map::check_site_name(&site)?;
                    swarmpost_facts::reopen_sites(&hosts, &mut self.roster);
                }
                Decision::Set { setting, .. } => setting.apply(&mut self.map.about, &mut self.roster)?,
                _ => {}
            }
        }
        self.evict(&evicted_by(facts, &self.roster), signers, fleet)?;
        self.take_in(facts.iter().cloned());
        if let Some(trusted) = self.decided.issuer.map(|key| self.decided.facts.under(key))
            && !facts.iter().all(|fact| trusted.contains(fact))
        {
            return Err(unsigned("the operator's key"));
        }
        self.bring_into_line(before, signers, fleet);
        Ok(())
    }

    /// Takes decisions that were made earlier. None is refused for what it says.
    pub fn merge(&mut self, facts: &[Fact], signers: &Signers, fleet: &Fleet) -> Result<(), String> {
        self.check_signatures(facts)?;
        self.take_in(facts.iter().cloned());
        self.enforce(signers, fleet);
        Ok(())
    }

    /// Comes before each version, since the fleet may have brought a map that lacks something, or an eviction may have had to wait.
    pub fn enforce(&mut self, signers: &Signers, fleet: &Fleet) {
        self.bring_into_line(Outline::of(self), signers, fleet);
    }

    pub fn take_warrant(&mut self, warrant: &Fact) -> Result<(), &'static str> {
        self.check_signatures(std::slice::from_ref(warrant))?;
        self.take_in(std::iter::once(warrant.clone()));
        Ok(())
    }

    fn check_signatures(&self, facts: &[Fact]) -> Result<(), &'static str> {
        let all_hold = Fact::genuine(facts.to_vec(), &self.map.salt).len() == facts.len();
        all_hold.then_some(()).ok_or("a decision is not signed for this network")
    }

    fn take_in(&mut self, facts: impl Iterator<Item = Fact>) {
        let news = self.decided.add(facts);
        self.new_facts.extend(news);
    }

    fn bring_into_line(&mut self, before: Outline, signers: &Signers, fleet: &Fleet) {
        let decided = self.decided.clone();
        for node in decided.rulings.to_evict(&self.roster) {
            if self.can_do_without(node, signers, fleet) {
                self.remove(node, swarmpost_map::Departure::Evicted);
            }
        }
        decided.rulings.apply(&mut self.map.about, &mut self.roster);
        decided.rulings.publish(&self.map.about, &mut self.roster);
        self.changes.extend(before.changes_to(&Outline::of(self)));
    }

    /// Nodes that were evicted one at a time may all be back after a restore, with most of the signing keys, or of a shard's
    /// copies. Each then stays until the one before it has been replaced.
    fn can_do_without(&self, node: NodeId, signers: &Signers, fleet: &Fleet) -> bool {
        let is_bad = |node: &NodeId| self.roster.nodes.get(node).is_none_or(|it| it.state == NodeState::Lost);
        let mut held = self.roster.shards.iter().filter(|plan| plan.holders.contains(&node));
        match self.roster.nodes[&node].role {
            NodeRole::Relay => true,
            NodeRole::Directory => self.clone().evict(&[node], signers, fleet).is_ok(),
            NodeRole::Storage => {
                is_bad(&node)
                    || held
                        .all(|plan| plan.holders.iter().filter(|it| is_bad(it)).count() < CRASHES_TOLERATED)
            }
        }
    }

    fn check_revocable(&self, epoch: u32) -> Result<(), &'static str> {
        let is_older = epoch < self.roster.newest_pass_epoch();
        is_older.then_some(()).ok_or("the newest pass cannot be revoked; rotate it first")
    }

    fn start_pass(&mut self, pass: PassRecord) -> Result<(), String> {
        if self.roster.passes.contains(&pass) {
            Ok(())
        } else if pass.epoch <= self.roster.newest_pass_epoch() || self.decided.rulings.revokes(&pass) {
            Err(format!("pass {} has been used before, and a revoked pass never returns", pass.epoch))
        } else if self.roster.passes.len() >= PASSES_MAX {
            Err(format!("at most {PASSES_MAX} passes can be in use; revoke one first"))
        } else {
            self.roster.passes.push(pass);
            Ok(())
        }
    }
}

/// As much of a draft as `network log` speaks of.
struct Outline {
    nodes: BTreeSet<NodeId>,
    /// How many keys, listed or barred, and how many hosts the roster knows.
    known: (usize, usize),
    passes: Vec<PassRecord>,
    operator: Option<PublicKey>,
    monitor: Option<PublicKey>,
    dns_name: Option<String>,
    policy: Policy,
    site_copy_bytes_per_second: u64,
    /// Each site, with each of its hosts.
    sites: BTreeSet<(String, String)>,
}

impl Outline {
    fn of(Draft { map, roster, .. }: &Draft) -> Self {
        Self {
            nodes: roster.nodes.keys().copied().collect(),
            known: (roster.nodes.len() + roster.departed.len(), roster.hosts.len()),
            passes: roster.passes.clone(),
            operator: map.about.operator,
            monitor: roster.monitor,
            dns_name: map.about.dns_name.clone(),
            policy: roster.policy.clone(),
            site_copy_bytes_per_second: roster.site_copy_bytes_per_second().get(),
            sites: roster
                .hosts
                .iter()
                .filter_map(|(&id, host)| {
                    Some((roster.site_name(roster.site_of_host(id)?), host.name.clone()))
                })
                .collect(),
        }
    }

    fn changes_to(&self, after: &Self) -> Vec<String> {
        let mut lines = Vec::new();
        let evicted: Vec<_> = self.nodes.difference(&after.nodes).map(NodeId::to_string).collect();
        if !evicted.is_empty() {
            lines.push(format!("evicted {}", evicted.join(", ")));
        }
        if self.known != after.known {
            lines.push("took back the departures and hosts that a restore had forgotten".to_owned());
        }
        let started = after.passes.iter().filter(|pass| !self.passes.contains(pass));
        let mut started = started.map(|pass| format!("started pass {}", pass.epoch));
        if self.operator != after.operator {
            let pass = started.next().map(|pass| format!(", and {pass}")).unwrap_or_default();
            lines.push(format!("replaced the operator's key{pass}"));
        }
        let revoked = self.passes.iter().filter(|pass| !after.passes.contains(pass));
        lines.extend(started.chain(revoked.map(|pass| format!("revoked pass {}", pass.epoch))));
        if self.monitor != after.monitor {
            let verb = if after.monitor.is_some() { "set" } else { "removed" };
            lines.push(format!("{verb} the key for monitoring"));
        }
        if self.policy != after.policy {
            let policy = &after.policy;
            lines.push(format!(
                "set retention to {} s, replace-after to {} s, mailbox-bytes to {} and copy-bytes-per-second to {}",
                policy.retention.as_secs(),
                policy.replace_after.as_secs(),
                policy.mailbox_bytes_max,
                policy.copy_bytes_per_second
            ));
        }
        if self.site_copy_bytes_per_second != after.site_copy_bytes_per_second {
            lines.push(format!("set site-copy-bytes-per-second to {}", after.site_copy_bytes_per_second));
        }
        lines.extend(
            after.sites.difference(&self.sites).map(|(site, host)| format!("put {host} in site {site}")),
        );
        if self.dns_name != after.dns_name {
            lines.push(format!("set the DNS name to {}", after.dns_name.as_deref().unwrap_or("none")));
        }
        lines
    }
}
