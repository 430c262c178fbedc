//! `network accept-loss`: the override for a group that waits because too many of its disks are bad.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Context;
use serde_json::json;
use swarmpost_base::limits::SWARM_MEMBERS_MIN;
use swarmpost_base::{NodeId, ShardId, SwarmId};
use swarmpost_directory::admin::{Outlook, Request, Response, ShardStatus, Status};
use swarmpost_local::Operator;
use swarmpost_map::{Contact, Network, NodeRole, NodeState};
use tokio::task::JoinSet;

use super::swarms::{self, Swarm};
use super::{deposits, recovery, reseating, session::Session, words};
use crate::{exit::Exit, output::Output};

/// Longer than a failed election, and the wait after it before a shard counts as stranded.
const GIVING_UP_WAIT: Duration = Duration::from_secs(15);
const LOOK_GAP: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub enum Group {
    Directory,
    Swarm(SwarmId),
    AllSwarms,
}

pub fn group(text: &str) -> Result<Group, String> {
    if text.eq_ignore_ascii_case("directory") {
        Ok(Group::Directory)
    } else if text.eq_ignore_ascii_case("all") {
        Ok(Group::AllSwarms)
    } else {
        words::swarm(text).map(Group::Swarm)
    }
}

pub async fn accept(session: Session, group: Group, confirmed: bool, output: Output) -> anyhow::Result<()> {
    match group {
        Group::Directory => in_directory(session, confirmed, output).await,
        Group::AllSwarms => in_all_swarms(session, confirmed, output).await,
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
             No mail is at stake, but `network log` may forget recent changes.\n\
             First start every directory node, or declare it lost. To accept that, add --yes.",
        ));
    }
    revive_directory(&mut session).await?;
    deposits::put_back(&mut session).await.context(
        "the directory has a leader again, but lacks this folder's sign-outs; run `swarmpost network status`",
    )?;
    output.result(
        "loss_accepted",
        &json!({ "directory": true }),
        "Accepted. The directory has a leader again.",
    )
}

/// Returns once the directory has a leader again.
pub async fn revive_directory(session: &mut Session) -> anyhow::Result<()> {
    let (keys, last_version) = recovery::history_keys_and_floor(session)?;
    session.load_facts()?;
    let rulings = session.facts.rulings();
    let revive = async |operator: &mut Operator| {
        let network = operator.network().await?;
        let logs = ask_who_has_a_log(operator, &network).await;
        let running = Vec::from_iter(logs.iter().map(|(contact, _)| *contact));
        reseating::reseat_if_needed(operator, &network, running, &rulings, &keys, last_version).await?;
        let signers = network.signers();
        let signing = Vec::from_iter(logs.iter().filter(|(contact, _)| signers.keys.contains(&contact.key)));
        if signing.len() >= signers.majority() && signing.iter().all(|(_, has_log)| !has_log) {
            operator.ask_at(signing[0].0, &Request::FoundDirectory).await?;
        }
        operator.ask(&Request::AcceptDirectoryLoss).await
    };
    session.persist(Exit::Unknown, revive).await.map(drop)
}

/// The directory's nodes that answer, in order of number, so that the same one is chosen each time.
async fn ask_who_has_a_log(operator: &Operator, network: &Network) -> Vec<(Contact, bool)> {
    let answers = JoinSet::from_iter(network.roster.with_role(NodeRole::Directory).map(|(_, record)| {
        let (operator, contact) = (operator.clone(), record.contact);
        async move {
            let answer = operator.ask_at(contact, &Request::HasLog).await.ok()?;
            Some((contact, answer != Response::HasLog(false)))
        }
    }));
    let mut logs = Vec::from_iter(answers.join_all().await.into_iter().flatten());
    logs.sort_by_key(|(contact, _)| network.node_with(contact.key));
    logs
}

/// A swarm's shards give up a few seconds apart. Once the first of those `wanted` has, this waits for the rest.
pub async fn status_once_decided(
    session: &mut Session,
    wanted: impl Fn(&ShardStatus) -> bool,
) -> anyhow::Result<Status> {
    let start = Instant::now();
    loop {
        let status = session.status().await?;
        let shards = || status.shards.iter().filter(|shard| wanted(shard));
        let has_begun = shards().any(|shard| shard.outlook == Outlook::Stranded);
        if !has_begun || !shards().any(is_undecided) || start.elapsed() > GIVING_UP_WAIT {
            return Ok(status);
        }
        tokio::time::sleep(LOOK_GAP * 5).await;
    }
}

/// Whether it neither works nor has given up.
fn is_undecided(shard: &ShardStatus) -> bool {
    shard.leader.is_none() && shard.outlook != Outlook::Stranded
}

/// A shard serves readers as soon as it has the directory's sign-outs, so the directory gets the folder's first.
async fn ask_to_accept(session: &mut Session, shards: &[ShardId]) -> anyhow::Result<()> {
    deposits::put_back_in(session, shards.iter().copied()).await?;
    session.ask(Request::AcceptLoss(shards.to_vec())).await.map(drop)
}

/// Succeeds only once each of `shards` has a leader in its new history. Returns what is still to come, in words.
pub async fn revive_shards(session: &mut Session, shards: &[ShardId]) -> anyhow::Result<&'static str> {
    ask_to_accept(session, shards).await?;
    let start = Instant::now();
    loop {
        let (status, is_late) = (session.glance().await?, start.elapsed() > session.timeout);
        let revived = status.shards.iter().filter(|shard| shards.contains(&shard.shard));
        let leaderless: Vec<_> =
            revived.clone().filter(|shard| shard.leader.is_none()).map(|shard| shard.shard).collect();
        let running = status.nodes.iter().filter(|node| node.role == NodeRole::Storage && node.up);
        let is_short = running.map(|node| &node.host).collect::<BTreeSet<_>>().len() < SWARM_MEMBERS_MIN;
        if revived.clone().all(|shard| shard.outlook == Outlook::Serving) {
            return Ok("They take mail again.");
        } else if leaderless.is_empty() && is_short {
            return Ok("They take no mail until five hosts store it: start or admit more.");
        } else if leaderless.is_empty() && is_late {
            return Ok(
                "They take mail once five members have been filled; `swarmpost network status` follows that.",
            );
        } else if is_late {
            return Err(Exit::Unknown.because(format!(
                "the loss is recorded, but no member has gone on with {} yet. It is safe to run this again",
                words::some(leaderless)
            )));
        }
        tokio::time::sleep(LOOK_GAP).await;
    }
}

async fn in_swarm(mut session: Session, id: SwarmId, confirmed: bool, output: Output) -> anyhow::Result<()> {
    let status = status_once_decided(&mut session, |shard| shard.swarm == id).await?;
    let status = stop_blocked_shards(&mut session, status, Some(id), confirmed).await?;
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
            swarm.why_waiting(),
        )));
    }
    let outlook = revive_shards(&mut session, &shards).await?;
    let text = format!("Accepted. {risk}. {outlook}");
    output.result("loss_accepted", &json!({ "swarm": id, "shards": shards }), text)?;
    check_none_is_left(swarm.shards.iter().copied())
}

async fn in_all_swarms(mut session: Session, confirmed: bool, output: Output) -> anyhow::Result<()> {
    let status = status_once_decided(&mut session, |_| true).await?;
    let status = stop_blocked_shards(&mut session, status, None, confirmed).await?;
    let stranded =
        |swarm: &Swarm<'_>| Vec::from_iter(swarm.with(&[Outlook::Stranded]).map(|shard| shard.shard));
    let mut swarms = swarms::all(&status);
    swarms.retain(|_, swarm| !stranded(swarm).is_empty());
    let shards: Vec<_> = swarms.values().flat_map(stranded).collect();
    if shards.is_empty() {
        return Err(Exit::Refused.because("no swarm is stranded; name one to learn why not"));
    } else if !confirmed {
        return Err(Exit::Refused.because(format!(
            "saved mail in {} (about {:.1}% of all mailboxes) is lost for good unless a running member holds it.\n\
             Bring the lost nodes or their disks back if you can. To accept the loss, add --yes.",
            words::some(swarms.keys()),
            100.0 * shards.len() as f64 / status.shards.len() as f64,
        )));
    }
    let outlook = revive_shards(&mut session, &shards).await?;
    for (id, swarm) in &swarms {
        let text = format!(
            "Accepted the loss in {} of {id}. {outlook}",
            words::count(stranded(swarm).len(), "shard")
        );
        output.result("loss_accepted", &json!({ "swarm": id, "shards": stranded(swarm) }), text)?;
    }
    check_none_is_left(status.shards.iter())
}

/// The members that `shard` has begun to move to.
fn newcomers<'a>(shard: &'a ShardStatus, status: &'a Status) -> impl Iterator<Item = &'a NodeId> {
    let to = shard.moving.as_ref().filter(|change| change.started).map(|change| change.to);
    status.swarms.iter().filter(move |swarm| Some(swarm.swarm) == to).flat_map(|swarm| &swarm.members)
}

/// Stops the shards that damage has blocked, in one swarm or in all, and returns the status once they are stranded.
async fn stop_blocked_shards(
    session: &mut Session,
    status: Status,
    only: Option<SwarmId>,
    confirmed: bool,
) -> anyhow::Result<Status> {
    let shards = status.shards.iter().filter(|shard| only.is_none_or(|id| shard.swarm == id));
    let stranded = Vec::from_iter(shards.clone().map(|it| it.shard).filter(|&it| status.is_stranded(it)));
    let shards = shards.filter(|shard| status.is_blocked_by_damage(shard.shard));
    let (blocked, swarms): (Vec<_>, BTreeSet<_>) = shards.map(|shard| (shard.shard, shard.swarm)).unzip();
    if blocked.is_empty() {
        return Ok(status);
    }
    if !confirmed {
        if !stranded.is_empty() {
            session.output.note(format!(
                "Saved mail in {} would be lost too, unless a running member holds it.",
                words::some(stranded)
            ));
        }
        return Err(Exit::Refused.because(format!(
            "entries of {} in {} are damaged in every running copy. Bring back any disk that may have them.\n\
             Otherwise the mail in those entries is lost for good, and no mail is taken until five members have been filled again. \
             To accept that, add --yes.",
            words::some(&blocked), words::some(swarms)
        )));
    }
    ask_to_accept(session, &blocked).await?;
    let start = Instant::now();
    loop {
        let status = session.status().await?;
        if blocked.iter().all(|&shard| status.is_stranded(shard)) {
            return Ok(status);
        }
        if start.elapsed() > GIVING_UP_WAIT + session.timeout {
            return Err(Exit::Unknown.because(format!(
                "{} have been stopped, and take no mail until this is run again; see `swarmpost network status`",
                words::some(&blocked)
            )));
        }
        tokio::time::sleep(LOOK_GAP * 5).await;
    }
}

/// Fails if any of `shards` was out, but had no loss to accept.
pub fn check_none_is_left<'a>(shards: impl Iterator<Item = &'a ShardStatus>) -> anyhow::Result<()> {
    let left: Vec<_> = shards.filter(|shard| is_undecided(shard)).map(|shard| shard.shard).collect();
    match left.is_empty() {
        true => Ok(()),
        false => Err(Exit::Unhealthy.because(format!(
            "{} still wait, and may have copies on a node that is away; see `swarmpost network status`, and then run this again",
            words::some(left)
        ))),
    }
}

/// Why no shard of `swarm` is stranded.
fn why_not(swarm: &Swarm<'_>, status: &Status) -> String {
    let voters: BTreeSet<_> = swarm.waiting().flat_map(|shard| &shard.voters).collect();
    let is_away =
        |voter: &&NodeId| status.node(**voter).is_some_and(|node| !node.up && node.state != NodeState::Lost);
    let members = voters.iter().copied().chain(swarm.waiting().flat_map(|shard| newcomers(shard, status)));
    let away: BTreeSet<_> = members.filter(is_away).collect();
    if voters.is_empty() {
        "its members have not given up on any shard".to_owned()
    } else if !away.is_empty() {
        format!("it waits for {}. Bring them back, or run `swarmpost node declare-lost`", words::some(away))
    } else if swarm.waiting().flat_map(|shard| &shard.copies).all(|copy| copy.health.is_none()) {
        "it has no running member to go on with. Admit storage nodes, and start them".to_owned()
    } else {
        format!("{}. If that has only just begun, ask again in a few seconds", swarm.why_waiting())
    }
}
