//! Noticing a restore of everything. Nothing inside the network can, but this folder may have seen a map or mail that is now lost.

use std::{collections::BTreeMap, fs};

use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::ShardId;
use swarmpost_directory::admin::{Request, Response, Status};
use swarmpost_map::Network;

use super::session::Session;

/// The highest version of the map that a status has shown.
const VERSION_FILE: &str = "version-seen";
/// The map that a status last found.
const MAP_FILE: &str = "map-seen";
/// The start of a history of maps, and how far each shard has been seen to get in it.
const COMMITS_FILE: &str = "commits-seen";
/// The start of the history in which a restore was seen. Neither repeating the lost changes nor going back to the later
/// disks makes up for that, since workers may have been served meanwhile.
const RESTORE_FILE: &str = "restore-seen";

/// Each shard's history and last committed index.
type Commits = BTreeMap<ShardId, (u64, u64)>;

/// The maps that the folder has kept, and the one that a status last found, by rising version.
pub fn known_maps(session: &Session) -> anyhow::Result<Vec<Network>> {
    let mut maps = session.remembered()?;
    maps.extend(read_map(session));
    maps.sort_by_key(|map| map.version);
    Ok(maps)
}

fn read_map(session: &Session) -> Option<Network> {
    let genesis = &session.operator.genesis;
    genesis
        .updated(&Network::blank(genesis.signers()), &fs::read(session.folder.join(MAP_FILE)).ok()?)
        .ok()?
}

/// Whether the folder has seen a map from which the network's does not follow, or more of a shard's log than there is.
/// No restart or power cut can do that.
///
/// A folder that cannot be read or written only has less to go by.
pub async fn is_seen(session: &mut Session, status: &Status) -> bool {
    if !is_informed(status) {
        return false;
    }
    let seen = read(session, VERSION_FILE).unwrap_or(0);
    let (maps, last_map) = (known_maps(session).unwrap_or_default(), read_map(session));
    let highest = maps.iter().map(|map| map.version).fold(seen, u64::max);
    let Ok(network) = session.network().await else { return false };
    let start = network.map.about.history_start();
    if read(session, RESTORE_FILE).is_some_and(|then: u64| start <= then) {
        return true;
    }
    let noted = read(session, COMMITS_FILE).filter(|(then, _): &(u64, Commits)| *then == start);
    let noted = noted.map(|(_, commits)| commits).unwrap_or_default();
    let is_behind = |version, commits: &Commits| {
        version < highest || commits.iter().any(|(shard, commit)| Some(commit) < noted.get(shard))
    };

    let Some(mut commits) = ask_commits(session, status).await else { return false };
    let mut version = status.version;
    if is_behind(version, &commits) {
        // Another command may have noted more since this status was made.
        let Some(fresh) = session.status().await.ok().filter(is_informed) else { return false };
        let Some(fresh_commits) = ask_commits(session, &fresh).await else { return false };
        (version, commits) = (fresh.version, fresh_commits);
    }
    // A restored network goes on counting, and soon passes the numbers that were seen.
    if is_behind(version, &commits) || maps.iter().any(|map| network.has_forked_from(map)) {
        write(session, RESTORE_FILE, &last_map.map_or(start, |map| start.max(map.map.about.history_start())));
        return true;
    }
    write(session, VERSION_FILE, &version);
    write(session, COMMITS_FILE, &(start, Commits::from_iter(noted.into_iter().chain(commits))));
    if network.version >= highest {
        fs::write(session.folder.join(MAP_FILE), network.update_for_node(0)).ok();
    }
    false
}

fn is_informed(status: &Status) -> bool {
    !status.leaderless && !status.listening && status.awaited.is_empty() && status.founded
}

/// `None` until the directory is sure that it has the newest map. An earlier release's tells of no commits, and shows that only by being settled.
async fn ask_commits(session: &mut Session, status: &Status) -> Option<Commits> {
    match session.operator.ask(&Request::Committed).await {
        Ok(Response::Committed(commits)) => Some(commits),
        _ => status.settled.then(Commits::new),
    }
}

/// A note begins with its network's salt.
fn prefix(session: &Session) -> String {
    format!("{} ", data_encoding::HEXLOWER.encode(&session.operator.genesis.salt))
}

fn read<T: DeserializeOwned>(session: &Session, name: &str) -> Option<T> {
    let text = fs::read_to_string(session.folder.join(name)).ok()?;
    serde_json::from_str(text.strip_prefix(&prefix(session))?).ok()
}

fn write(session: &Session, name: &str, value: &impl Serialize) {
    if let Ok(text) = serde_json::to_string(value) {
        fs::write(session.folder.join(name), format!("{}{text}\n", prefix(session))).ok();
    }
}
