//! `network accept-loss`: the override for a group that waits because too many of its disks are bad.

use std::collections::BTreeSet;

use serde_json::json;
use swarmpost_base::{NodeId, SwarmId};
use swarmpost_directory::admin::{Outlook, Request, Status};
use swarmpost_map::NodeState;

use super::swarms::{self, Swarm};
use super::{session::Session, words};
use crate::{exit::Exit, output::Output};

#[derive(Clone, Copy)]
pub enum Group {
    Directory,
    Swarm(SwarmId),
}

pub fn group(text: &str) -> Result<Group, String> {
    if text.eq_ignore_ascii_case("directory") {
        Ok(Group::Directory)
    } else {
        words::swarm(text).map(Group::Swarm)
    }
}

pub async fn accept(session: Session, group: Group, confirmed: bool, output: Output) -> anyhow::Result<()> {
    match group {
        Group::Directory => in_directory(session, confirmed, output).await,
        Group::Swarm(swarm) => in_swarm(session, swarm, confirmed, output).await,
    }
}

async fn in_directory(mut session: Session, confirmed: bool, output: Output) -> anyhow::Result<()> {
    if session.finds_leader().await? {
        return Err(Exit::Refused.because("the directory has a leader, so there is no loss to accept"));
    }
    if !confirmed {
        // Only a leader refuses a wrong key, but any node gives the right one its map.
        if session.operator.ask(&Request::Network { from_version: 0 }).await.is_err() {
            return Err(Exit::Unreachable.because(
                "no directory node answers this key. Start them; if they are running, check whether \
                 operator.key has been replaced.",
            ));
        }
        return Err(Exit::Refused.because(
            "the directory would go on from the best log that it still has, and from the fleet's newest map.\n\
             No mail is at stake, but it may forget recent hosts' names and roles, and which keys were retired.\n\
             First start every directory node, or declare it lost. To accept that, add --yes.",
        ));
    }
    session.ask(Request::AcceptDirectoryLoss).await?;
    output.result(
        "loss_accepted",
        &json!({ "directory": true }),
        "Accepted. The directory has a leader again.",
    )
}

async fn in_swarm(mut session: Session, id: SwarmId, confirmed: bool, output: Output) -> anyhow::Result<()> {
    let status = session.status().await?;
    let swarm = swarms::find(&status, id)?;
    let shards: Vec<_> = swarm.with(&[Outlook::Stranded]).map(|shard| shard.shard).collect();
    if shards.is_empty() {
        return Err(
            Exit::Refused.because(format!("{id} has no loss to accept: {}", why_not(&swarm, &status)))
        );
    }
    let risk = format!(
        "Saved mail in {} of {id} ({}; about {:.1}% of all mailboxes) is lost for good unless a running member holds it",
        words::count(shards.len(), "shard"),
        words::some(&shards),
        100.0 * shards.len() as f64 / status.shards.len() as f64,
    );
    if !confirmed {
        return Err(Exit::Refused.because(format!(
            "{id} is waiting: {}.\nBring the lost nodes or their disks back if you can.\n\
             {risk}. To accept that, add --yes.",
            swarm.why_waiting()
        )));
    }
    session.ask(Request::AcceptLoss(shards.clone())).await?;
    let text = format!("Accepted. {risk}. Follow it with `swarmpost swarm show {id}`.");
    output.result("loss_accepted", &json!({ "swarm": id, "shards": shards }), text)
}

/// Why no shard of `swarm` is stranded.
fn why_not(swarm: &Swarm<'_>, status: &Status) -> String {
    let voters: BTreeSet<_> = swarm.waiting().flat_map(|shard| &shard.voters).collect();
    let is_away =
        |voter: &&NodeId| status.node(**voter).is_some_and(|node| !node.up && node.state != NodeState::Lost);
    let away: Vec<_> = voters.iter().copied().filter(is_away).collect();
    if voters.is_empty() {
        "its members have not given up on any shard".to_owned()
    } else if !away.is_empty() {
        format!("it waits for {}. Bring them back, or run `swarmpost node declare-lost`", words::some(away))
    } else if swarm.waiting().flat_map(|shard| &shard.copies).all(|copy| copy.health.is_none()) {
        "no running member has a copy to go on from. Restore one member's data folder, of any age".to_owned()
    } else {
        format!("{}. If that has only just begun, ask again in a few seconds", swarm.why_waiting())
    }
}
