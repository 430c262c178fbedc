//! Noticing a restore of everything. Nothing inside the network can, but this folder may have seen a map that is now lost.

use std::fs;

use swarmpost_directory::admin::Status;
use swarmpost_map::Network;

use super::session::Session;

/// The highest version of the map that a status has shown.
const VERSION_FILE: &str = "version-seen";
/// The map that a status last found.
const MAP_FILE: &str = "map-seen";
/// One that did not follow from those. Repeating the lost changes may hide that, and brings no mail back.
const FORK_FILE: &str = "map-forked";

/// The maps that the folder has kept, and the one that a status last found, by rising version.
pub fn known_maps(session: &Session) -> anyhow::Result<Vec<Network>> {
    let mut maps = session.remembered()?;
    maps.extend(read_map(session, MAP_FILE));
    maps.sort_by_key(|map| map.version);
    Ok(maps)
}

fn read_map(session: &Session, name: &str) -> Option<Network> {
    let genesis = &session.operator.genesis;
    genesis.updated(&Network::blank(genesis.signers()), &fs::read(session.folder.join(name)).ok()?).ok()?
}

/// Whether the folder has seen a map from which the network's does not follow. No restart or power cut can do that.
///
/// A folder that cannot be read or written only has less to go by.
pub async fn is_seen(session: &mut Session, status: &Status) -> bool {
    if status.leaderless || status.listening || !status.awaited.is_empty() || !status.settled {
        return false;
    }
    let (version_file, map_file) = (session.folder.join(VERSION_FILE), session.folder.join(MAP_FILE));
    let prefix = format!("{} ", data_encoding::HEXLOWER.encode(&session.operator.genesis.salt));
    let text = fs::read_to_string(&version_file).unwrap_or_default();
    let seen = text.strip_prefix(&prefix).and_then(|version| version.trim().parse().ok()).unwrap_or(0);
    let mut maps = session.remembered().unwrap_or_default();
    let fork_file = session.folder.join(FORK_FILE);
    let fork = read_map(session, FORK_FILE);
    maps.extend(read_map(session, MAP_FILE));

    // A restored network goes on counting, and soon passes the number that was seen.
    let network = session.operator.network().await.ok();
    let forked = network.as_ref().filter(|network| maps.iter().any(|map| network.has_forked_from(map)));
    if let Some(network) = forked {
        fs::write(&fork_file, network.update_for_node(0)).ok();
    }
    let is_on_fork = network.as_ref().zip(fork).is_some_and(|(network, fork)| {
        network.map.about.history_start() == fork.map.about.history_start()
            && network.version >= fork.version
            && !network.has_forked_from(&fork)
    });
    let highest = maps.iter().map(|map| map.version).fold(seen, u64::max);
    let mut version = status.version;
    if version < highest {
        // Another command may have changed the map, and noted that, since this status was made.
        let Ok(fresh) = session.glance().await else { return false };
        version = fresh.version;
    }
    let has_gone_back = version < highest || forked.is_some() || is_on_fork;
    // What shows the restore is kept, until a new history has left it behind.
    if !has_gone_back {
        fs::write(version_file, format!("{prefix}{version}\n")).ok();
        if let Some(network) = network.filter(|network| network.version >= highest) {
            fs::write(map_file, network.update_for_node(0)).ok();
        }
    }
    has_gone_back
}
