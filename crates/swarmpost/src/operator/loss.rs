//! `network accept-loss`: the override for a group that waits because too many of its disks are bad.

use serde_json::json;
use swarmpost_base::SwarmId;
use swarmpost_directory::admin::Request;

use super::{session::Session, swarms, words};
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
    if session.operator.status().await.is_ok() {
        return Err(Exit::Refused.because("the directory has a leader, so there is no loss to accept"));
    }
    if !confirmed {
        return Err(Exit::Refused.because(
            "the directory would go on from the best log that it still has, and from the fleet's newest map.\n\
             No mail is at stake, but it may forget recent hosts' names and roles, and which keys were retired.\n\
             Start every directory node first. To accept that, add --yes.",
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
    let shards: Vec<_> =
        swarm.waiting().filter(|shard| shard.leader.is_none()).map(|shard| shard.shard).collect();
    if shards.is_empty() {
        return Err(
            Exit::Refused.because(format!("every shard of {id} has a leader, so there is no loss to accept"))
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
            "{id} is waiting: {}.\nBring those nodes back if you can, or try `swarmpost node declare-lost`.\n\
             {risk}. To accept that, add --yes.",
            swarm.why_waiting()
        )));
    }
    session.ask(Request::AcceptLoss(shards.clone())).await?;
    let text = format!("Accepted. {risk}. Follow it with `swarmpost swarm show {id}`.");
    output.result("loss_accepted", &json!({ "swarm": id, "shards": shards }), text)
}
