//! `network find`, `network new-history`, `network resume` and `network start-over`.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Instant;

use serde_json::json;
use swarmpost_base::SigningKey;
use swarmpost_directory::admin::{CHANGED_MEANWHILE, Outlook, Request, Response};
use swarmpost_local::Operator;
use swarmpost_map::{History, NodeRole};
use swarmpost_node::files::{self, NETWORK_FILE};

use super::session::{self, Folder, Session};
use super::{facts, going_back, loss, reseating, words};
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
    let mut session = folder.session(Operator::new(keys[0].clone(), genesis), output);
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

pub async fn resume(mut session: Session, confirmed: bool, output: Output) -> anyhow::Result<()> {
    if !confirmed {
        return Err(Exit::Refused.because(
            "this is for nodes whose files were copied after they had stopped, and that have not run since on other files. \
             After a restore from a backup it would let signed-out devices back in: run `swarmpost network new-history` instead. \
             To go ahead, start the nodes and add --yes.",
        ));
    }
    session.merge(Exit::Unreachable).await?;
    let status = session.status().await?;
    if going_back::is_seen(&mut session, &status).await? {
        return Err(Exit::Refused.because(
            "this folder has seen a later state of the network, so these files are from a backup. Run `swarmpost network new-history`",
        ));
    }
    super::deposits::put_back(&mut session).await?;
    session.ask(Request::Resume).await?;
    output.result("resumed", &json!({}), "The swarms may go on from the files that they have.")
}

pub async fn start_over(mut session: Session, confirmed: bool, output: Output) -> anyhow::Result<()> {
    if !confirmed {
        return Err(Exit::Refused.because(
            "this is for a network whose nodes have all lost their data. The directory and each shard that cannot go on would \
             begin again, from whatever is left, and all other saved mail would be given up. If a disk is only not mounted, \
             mount it. To go ahead, start the nodes and add --yes.",
        ));
    }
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
    if let Some(start) = unbroken_history(session).await? {
        let text = "A new history of maps has begun already, and the directory has run ever since. \
                    It now has this folder's decisions and sign-outs too.";
        session.merge(Exit::Unreachable).await?;
        super::deposits::put_back(session).await?;
        session.ask(Request::Resume).await?;
        return output.result("new_history", &json!({ "start": start }), text);
    }
    let (keys, last_version) = history_keys_and_floor(session)?;
    let books = super::books::seen(session)?;
    // Before the history, so that no worker is given a map from which a decision is missing.
    session.merge(Exit::Unreachable).await?;
    super::deposits::put_back(session).await?;

    let began = Instant::now();
    let start = loop {
        let network = session.network().await?;
        let now = History::time_above(last_version.max(network.version), facts::now());
        let history = History::new(&network, now, &keys);
        if network.reseated_in().is_some()
            && !history.is_by(session.operator.genesis.operator, &network.map.salt)
        {
            return Err(Exit::Refused.because(reseating::FIRST_KEY_NEEDED));
        }
        let start = history.start;
        match session.ask(Request::NewHistory(last_version, history)).await {
            // What was merged may be changing the signers.
            Err(error) if error.to_string() == CHANGED_MEANWHILE && began.elapsed() < session.timeout => {}
            answer => break answer.map(|_| start)?,
        }
    };
    // A directory that has only now heard from every node took no settings before.
    session.merge(Exit::Unknown).await?;
    let network = session.remember().await?;
    super::books::keep_places(session, &books - &network.map.books(), output).await;
    let roster = network.roster;
    if let Some(shorter) = session.facts.rulings().shorter_retention(&roster) {
        output.note(format!(
            "The retention is {} again. You had shortened it to {}, which deletes mail, so repeat that with `swarmpost network set` if you still mean it.",
            words::time(roster.policy.retention),
            words::time(shorter)
        ));
    }
    output.result(
        "new_history",
        &json!({ "start": start }),
        "A new history of maps has begun. Workers follow it when they next connect.\n\
         If you made changes from another folder after the backup, run `swarmpost network status` there too.",
    )
}

/// The keys that are to sign a history, and the last version that this folder has seen.
///
/// Only a few count. Nodes may know that of the backup, or of the network file, and workers the newest.
pub fn history_keys_and_floor(session: &Session) -> anyhow::Result<(Vec<SigningKey>, u64)> {
    let mut keys = session::keys_in(&session.folder)?;
    let known = [session.operator.key.public(), session.operator.genesis.operator];
    keys.sort_by_key(|key| !known.contains(&key.public()));
    keys.truncate(History::KEYS_MAX);
    Ok((keys, going_back::known_maps(session)?.last().map_or(0, |lost| lost.version)))
}

/// The start of the present history, if nothing can have been restored since. Another would tell workers of a loss that did not happen.
async fn unbroken_history(session: &mut Session) -> anyhow::Result<Option<u64>> {
    let ask = async |operator: &mut Operator| operator.ask(&Request::HasRunSinceNewHistory).await;
    // A new leader has heard the other directory nodes by then.
    let status = session.glance().await?;
    if !matches!(session.persist(Exit::Unreachable, ask).await?, Response::HasRunSinceNewHistory(true))
        || going_back::is_seen(session, &status).await?
    {
        return Ok(None);
    }
    Ok(Some(session.network().await?.map.about.history_start()))
}
