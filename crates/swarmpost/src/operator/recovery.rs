//! `network find`, `network new-history` and `network start-over`.

use std::net::SocketAddr;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Context;
use serde_json::json;
use swarmpost_base::{NodeId, SigningKey, WallTime};
use swarmpost_directory::admin::{AdminError, CARDS_MAX, Outlook, Request};
use swarmpost_local::Operator;
use swarmpost_map::{Departure, Exclusion, History, Network, NodeRecord, NodeRole, NodeState, PassRecord};
use swarmpost_node::files::{self, NETWORK_FILE};

use super::session::{self, Folder, Session};
use super::{eviction, going_back, loss, monitor, words};
use crate::{exit::Exit, output::Output};

/// Writes the network file again, from what one node knows.
pub async fn find(folder: &Folder, node: &str, output: Output) -> anyhow::Result<()> {
    let keys = session::keys_in(&folder.dir).map_err(|error| Exit::BadInput.because(error))?;
    let (genesis, network) = match node.parse::<SocketAddr>() {
        Ok(address) => session::describe(keys.clone(), address)
            .await
            .map_err(|error| Exit::Unreachable.because(error))?,
        Err(_) => Operator::describe_folder(Path::new(node)).map_err(|error| {
            Exit::BadInput.because(format!("{node} is neither an IP:PORT nor a node's folder: {error:#}"))
        })?,
    };
    let network = network.ok_or_else(|| Exit::Unreachable.because("that node has no map; try another"))?;
    let file = folder.dir.join(NETWORK_FILE);
    if files::read_network(&file).is_ok_and(|held| held.salt != genesis.salt) {
        return Err(Exit::BadInput.because(format!("{node} is in another network than {}", file.display())));
    }
    let mut session = folder.session(Operator::new(keys[0].clone(), genesis));
    if !session.take_key_of(&network)? {
        return Err(Exit::Refused.because(format!("{node} knows another key as its operator's")));
    }
    session.operator.learn_directory_of(&network);
    session.write_network_file()?;
    let directory: Vec<_> =
        network.roster.with_role(NodeRole::Directory).map(|(_, record)| record.contact.address).collect();
    let text = format!("{NETWORK_FILE} now lists the directory at {}.", words::some(&directory));
    output.result("found", &json!({ "directory": directory, "version": network.version }), text)
}

pub async fn new_history(mut session: Session, confirmed: bool, output: Output) -> anyhow::Result<()> {
    if !confirmed {
        return Err(Exit::Refused.because(
            "this is for a network of which every node was restored. Workers would give up whatever later map they hold, \
             and download this one whole. No mail is at stake. To go ahead, start the nodes and add --yes.",
        ));
    }
    begin_history(&mut session, output).await
}

pub async fn start_over(mut session: Session, confirmed: bool, output: Output) -> anyhow::Result<()> {
    if !confirmed {
        return Err(Exit::Refused.because(
            "this is for a network whose nodes have all lost their data. The directory and each shard that cannot go on would \
             begin again, from whatever is left, and all other saved mail would be given up. If a disk is only not mounted, \
             mount it. To go ahead, start the nodes and add --yes.",
        ));
    }
    session.fall_back_to_earlier_key().await?;
    if !session.finds_leader().await? {
        loss::revive_directory(&mut session).await?;
    }
    begin_history(&mut session, output).await?;
    let status = loss::status_once_decided(&mut session, |_| true).await?;
    let shards: Vec<_> = status
        .shards
        .iter()
        .filter(|shard| shard.outlook == Outlook::Stranded)
        .map(|shard| shard.shard)
        .collect();
    if !shards.is_empty() {
        output.note(loss::revive_shards(&mut session, &shards).await?);
    }
    let text = format!("{} began again.", words::count(shards.len(), "shard"));
    output.result("started_over", &json!({ "shards": shards }), text)?;
    loss::check_none_is_left(status.shards.iter())
}

async fn begin_history(session: &mut Session, output: Output) -> anyhow::Result<()> {
    let mut keys = session::keys_in(&session.folder)?;
    let present = keys[0].clone();
    let answered = find_answered_key(session, &keys).await?;
    // Only the first few sign, and workers may know the newest.
    keys[..=answered].rotate_right(1);
    session.operator.key = keys[0].clone();

    // Before the history, so that no worker is given a map from which these are missing.
    let lost = going_back::known_maps(session)?;
    // The newest may be the restored network's own, so the last of each line counts.
    for (place, map) in lost.iter().enumerate().rev() {
        if lost[place + 1..].iter().all(|later| later.has_forked_from(map)) {
            set_again(session, map, output).await?;
        }
    }
    for lost in &lost {
        shut_out_again(session, lost, output).await?;
    }
    monitor::set_key_again(session).await?;
    let now = SystemTime::now().duration_since(UNIX_EPOCH).context("this machine's clock is before 1970")?;
    let last_version = lost.last().map_or(0, |lost| lost.version);
    let now = History::time_above(last_version, WallTime(0) + now);
    let history = History::new(&session.network().await?, now, keys.iter().take(History::KEYS_MAX));
    let start = history.start;
    session.ask(Request::NewHistoryAbove(last_version, history)).await?;
    if answered > 0 {
        take_back(session, present, &lost).await?;
        output.note("The restored network answered an earlier key. It now answers only operator.key again.");
    }
    session.remember().await?;
    output.result(
        "new_history",
        &json!({ "start": start }),
        "A new history of maps has begun. Workers follow it when they next connect.\n\
         Check `network pass list`, `node list` and `network set` for changes that you made after the backup.",
    )
}

/// The place of the key that the directory answers. A backup may be older than the present one.
async fn find_answered_key(session: &mut Session, keys: &[SigningKey]) -> anyhow::Result<usize> {
    let find = async |operator: &mut Operator| {
        let mut refusal = AdminError::Unavailable("there is no key".to_owned());
        for (place, key) in keys.iter().enumerate() {
            operator.key = key.clone();
            match operator.status().await {
                Err(error @ AdminError::Refused(_)) => refusal = error,
                answer => return answer.map(|_| place),
            }
        }
        Err(refusal)
    };
    session.persist(Exit::Unreachable, find).await
}

/// Has the directory rule these out.
pub async fn exclude(session: &mut Session, exclusions: &[Exclusion]) -> anyhow::Result<()> {
    for batch in exclusions.chunks(CARDS_MAX) {
        session.ask(Request::Exclude(batch.to_vec())).await?;
    }
    Ok(())
}

/// Puts back what a lost map allowed mail and workers. Nothing is taken away, since it may have been set after the restore.
async fn set_again(session: &mut Session, lost: &Network, output: Output) -> anyhow::Result<()> {
    let restored = session.network().await?;
    if lost.version <= restored.version && !restored.has_forked_from(lost) {
        return Ok(());
    }
    let (then, now) = (&lost.roster.policy, &restored.roster.policy);
    let retention = Some(then.retention).filter(|time| *time > now.retention);
    let mailbox_bytes_max = Some(then.mailbox_bytes_max).filter(|bytes| *bytes > now.mailbox_bytes_max);
    if retention.is_some() || mailbox_bytes_max.is_some() {
        output.note("Raising the retention and the mailboxes' size to what this folder last saw.");
        let (replace_after, copy_bytes_per_second) = (None, None);
        session
            .ask(Request::SetPolicy { retention, replace_after, mailbox_bytes_max, copy_bytes_per_second })
            .await?;
    }
    if restored.map.about.dns_name.is_none() && lost.map.about.dns_name.is_some() {
        output.note("Putting the DNS name back.");
        session.ask(Request::SetDnsName(lost.map.about.dns_name.clone())).await?;
    }
    Ok(())
}

/// Makes again the evictions and the changes of passes that `lost` has, and the restored network lacks.
async fn shut_out_again(session: &mut Session, lost: &Network, output: Output) -> anyhow::Result<()> {
    let restored = session.network().await?.roster;
    let mut missing = restored.exclusions_missing_from(&lost.roster);
    // The folder sees the end of a retirement only if it was followed.
    let retiring = restored.forgotten_from(&lost.roster).filter(|record| record.state == NodeState::Retiring);
    missing.extend(retiring.map(|record| Exclusion::departed(record.contact.key, Departure::Retired)));
    exclude(session, &missing).await?;
    let noted = session.noted(eviction::EVICTED_FILE)?;
    let is_evicted = |node: NodeId, record: &NodeRecord| match lost.roster.departure(record.contact.key) {
        Some(Departure::Evicted) => true,
        Some(_) => eviction::is_noted(&noted, node, record.contact.key, &restored.hosts[&record.host].name),
        None => false,
    };
    let evicted: Vec<_> = restored
        .nodes
        .iter()
        .filter(|(node, record)| is_evicted(**node, record))
        .map(|(&node, _)| node)
        .collect();
    if !evicted.is_empty() {
        output.note(format!("Evicting {} again.", words::some(&evicted)));
        session.ask(Request::Evict(evicted)).await?;
    }
    put_passes_back(session, lost, output).await
}

/// Comes before a new pass. A network that has been restored would give it a number that is used, and perhaps revoked.
pub async fn catch_up_passes(session: &mut Session, output: Output) -> anyhow::Result<()> {
    // Repeating the lost changes can make the very same maps, so a restore is noted first.
    let status = session.glance().await?;
    going_back::is_seen(session, &status).await;
    for map in going_back::known_maps(session)? {
        put_passes_back(session, &map, output).await?;
    }
    Ok(())
}

async fn put_passes_back(session: &mut Session, lost: &Network, output: Output) -> anyhow::Result<()> {
    let restored = session.network().await?.roster;
    let newest = restored.newest_pass_epoch();
    let is_revoked = |pass: &&PassRecord| lost.roster.has_revoked(pass);
    // Room is made first, but the newest pass can go only once another follows it.
    let (early, late): (Vec<_>, Vec<_>) =
        restored.passes.iter().filter(is_revoked).map(|pass| pass.epoch).partition(|epoch| *epoch < newest);
    let mut started =
        lost.roster.passes.iter().filter(|pass| pass.epoch > newest).map(|&pass| Request::AddPass(pass));
    let mut requests: Vec<_> = early.into_iter().map(Request::RevokePass).chain(started.next()).collect();
    requests.extend(late.into_iter().map(Request::RevokePass).chain(started));
    if !requests.is_empty() {
        output.note("Putting the passes back as they were before the restore.");
    }
    for request in requests {
        session.ask(request).await?;
    }
    Ok(())
}

/// Hands the network to `key` again. Its pass is back already if the folder remembered it.
async fn take_back(session: &mut Session, key: SigningKey, lost: &[Network]) -> anyhow::Result<()> {
    let remembered = lost
        .iter()
        .rfind(|lost| lost.operator() == Some(key.public()))
        .and_then(|lost| lost.roster.passes.last().copied());
    session.persist(Exit::Unknown, async |operator| operator.hand_over_with(&key, remembered).await).await
}
