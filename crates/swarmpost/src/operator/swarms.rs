//! The operator's commands for swarms.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};
use swarmpost_base::{NodeId, SwarmId};
use swarmpost_directory::admin::{Outlook, ShardStatus, Status};
use swarmpost_wire::report::CopyHealth;

use super::{nodes, overview, session::Session, words};
use crate::{exit::Exit, output::Output};

/// A swarm's planned members, and the shards that it serves now.
#[derive(Default)]
pub struct Swarm<'a> {
    pub members: &'a [NodeId],
    pub shards: Vec<&'a ShardStatus>,
}

pub fn all(status: &Status) -> BTreeMap<SwarmId, Swarm<'_>> {
    let mut swarms = BTreeMap::<_, Swarm<'_>>::new();
    status.swarms.iter().for_each(|swarm| swarms.entry(swarm.swarm).or_default().members = &swarm.members);
    status.shards.iter().for_each(|shard| swarms.entry(shard.swarm).or_default().shards.push(shard));
    swarms
}

pub fn find(status: &Status, swarm: SwarmId) -> anyhow::Result<Swarm<'_>> {
    let missing = || Exit::BadInput.because(format!("there is no {swarm}; see `swarmpost swarm list`"));
    all(status).remove(&swarm).ok_or_else(missing)
}

impl Swarm<'_> {
    /// The shards that take no mail now.
    pub fn waiting(&self) -> impl Iterator<Item = &ShardStatus> {
        self.with(&[Outlook::Refusing, Outlook::Stranded, Outlook::Silent])
    }

    /// The shards with any of these outlooks.
    pub fn with(&self, outlooks: &'static [Outlook]) -> impl Iterator<Item = &ShardStatus> {
        self.shards.iter().copied().filter(|shard| outlooks.contains(&shard.outlook))
    }

    /// Whether the directory hears none of its members. They may be gone, or only cut off from the directory.
    pub fn is_silent(&self) -> bool {
        !self.shards.is_empty() && self.with(&[Outlook::Silent]).count() == self.shards.len()
    }

    /// Whether every member that runs is away from its address, so that no relay can reach the swarm.
    pub fn is_undiallable(&self, status: &Status) -> bool {
        let voters = self.shards.iter().flat_map(|shard| &shard.voters);
        let mut running = voters.filter_map(|&voter| status.node(voter)).filter(|node| node.up).peekable();
        running.peek().is_some() && running.all(|node| node.undiallable)
    }

    /// The voters that are most likely at fault.
    pub fn ailing(&self, status: &Status) -> Vec<NodeId> {
        let voters = BTreeSet::from_iter(self.shards.iter().flat_map(|shard| shard.voters.iter().copied()));
        let copies = self.shards.iter().flat_map(|shard| &shard.copies);
        let behind = copies.filter(|copy| copy.health != Some(CopyHealth::Current));
        let behind = BTreeSet::from_iter(behind.map(|copy| copy.node));
        nodes::worst(voters.iter().filter_map(|&voter| status.node(voter)), |voter| {
            behind.contains(&voter.node)
        })
    }

    /// How many more members can stop before some shard does.
    pub fn spare_members(&self) -> Option<i32> {
        self.shards.iter().map(|shard| shard.spare_voters).min()
    }

    /// What keeps the waiting shards waiting.
    pub fn why_waiting(&self) -> String {
        let copies: Vec<_> = self.waiting().flat_map(|shard| &shard.copies).collect();
        let absent: BTreeSet<_> =
            copies.iter().filter(|copy| copy.health.is_none()).map(|copy| copy.node).collect();
        let said = copies.iter().find_map(|copy| match &copy.health {
            Some(CopyHealth::Waiting(reason)) => Some(format!("{} says: {reason}", copy.node)),
            _ => None,
        });
        let is_stranded = self.with(&[Outlook::Stranded]).next().is_some();
        let no_copy = "no copy is left; if no disk can be restored, the operator must accept the loss";
        let said = said.or(is_stranded.then(|| no_copy.to_owned()));
        let failing = copies.iter().filter(|copy| matches!(copy.health, Some(CopyHealth::Failing(_))));
        let failing: BTreeSet<_> = failing.map(|copy| copy.node).collect();
        let failing = (!failing.is_empty()).then(|| format!("failing disks on {}", words::some(failing)));
        let absent = (!absent.is_empty()).then(|| format!("no copy reported by {}", words::some(absent)));
        absent.into_iter().chain(failing).chain(said).collect::<Vec<_>>().join("; ")
    }

    fn condition(&self) -> String {
        match self.spare_members() {
            _ if self.waiting().next().is_some() => format!("waiting: {}", self.why_waiting()),
            None => "forming".to_owned(),
            Some(_) if self.members.is_empty() => "dissolving".to_owned(),
            Some(..=0) => "at risk: no member to spare".to_owned(),
            Some(spare) => format!("{spare} to spare"),
        }
    }

    fn bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.bytes).sum()
    }

    fn line(&self, swarm: SwarmId) -> String {
        let (members, shards) =
            (words::count(self.members.len(), "member"), words::count(self.shards.len(), "shard"));
        format!(
            "{swarm:<9} {members}  {shards:>11}  {:>10}  {}",
            words::bytes(self.bytes()),
            self.condition()
        )
    }

    fn fields(&self, swarm: SwarmId) -> Value {
        json!({
            "swarm": swarm,
            "members": self.members,
            "shards": self.shards.len(),
            "shards_waiting": self.waiting().count(),
            "spare_members": self.spare_members(),
            "bytes": self.bytes(),
        })
    }
}

pub async fn list(mut session: Session, output: Output) -> anyhow::Result<()> {
    let status = overview::status(&mut session).await?;
    all(&status).iter().try_for_each(|(&id, swarm)| output.result("swarm", &swarm.fields(id), swarm.line(id)))
}

pub async fn show(mut session: Session, id: SwarmId, output: Output) -> anyhow::Result<()> {
    let status = overview::status(&mut session).await?;
    let swarm = find(&status, id)?;
    output.result("swarm", &swarm.fields(id), swarm.line(id))?;
    let holders = swarm.shards.iter().flat_map(|shard| &shard.copies).map(|copy| copy.node);
    let members: BTreeSet<_> = holders.chain(swarm.members.iter().copied()).collect();
    for node in members.into_iter().filter_map(|node| status.node(node)) {
        output.result("node", &nodes::fields(&status, node), format!("  {}", nodes::line(&status, node)))?;
    }
    swarm
        .shards
        .iter()
        .try_for_each(|shard| output.result("shard", shard, format!("  {}", shard_line(shard))))
}

fn shard_line(shard: &ShardStatus) -> String {
    let leader = shard.leader.map_or("no leader".to_owned(), |leader| format!("led by {leader}"));
    let behind = shard.copies.iter().filter(|copy| copy.health != Some(CopyHealth::Current));
    let behind: Vec<_> = behind.map(|copy| copy.node).collect();
    let remarks = [
        shard.hot.then(|| "hot".to_owned()),
        (!behind.is_empty()).then(|| format!("not current: {}", words::some(behind))),
        shard.moving.as_ref().map(|change| {
            let what = if change.to == shard.swarm {
                "changing members".to_owned()
            } else {
                format!("moving to {}", change.to)
            };
            format!(
                "{what}, {} left{}",
                words::bytes(change.bytes_left),
                if change.started { "" } else { ", queued" }
            )
        }),
    ];
    let remarks: Vec<_> = remarks.into_iter().flatten().collect();
    let (bytes, load) = (words::bytes(shard.bytes), shard.requests_per_second);
    format!("{:<10} {leader:<12} {bytes:>10} {load:>7.1}/s  {}", shard.shard, remarks.join("; "))
        .trim_end()
        .to_owned()
}
