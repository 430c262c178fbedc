//! Noticing a restore of everything. Nothing inside the network can, but this folder may have seen a map that is now lost.

use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use swarmpost_base::WallTime;
use swarmpost_directory::admin::Status;
use swarmpost_map::{History, Network};

use super::session::Session;

/// The highest version of the map that a status has shown, or one that only a new history can reach.
const VERSION_FILE: &str = "version-seen";
/// The map that a status last found.
const MAP_FILE: &str = "map-seen";
/// A new history is numbered by the time, and one may have been begun while this status was being made.
const HISTORY_UNDER_WAY: Duration = Duration::from_mins(10);

/// Whether the folder has seen a map from which the network's does not follow. No restart or power cut can do that.
///
/// A folder that cannot be read or written only has less to go by.
pub async fn is_seen(session: &mut Session, status: &Status) -> bool {
    if status.leaderless || status.listening || !status.awaited.is_empty() || !status.settled {
        return false;
    }
    let (version_file, map_file) = (session.folder.join(VERSION_FILE), session.folder.join(MAP_FILE));
    let genesis = session.operator.genesis.clone();
    let prefix = format!("{} ", data_encoding::HEXLOWER.encode(&genesis.salt));
    let text = fs::read_to_string(&version_file).unwrap_or_default();
    let seen = text.strip_prefix(&prefix).and_then(|version| version.trim().parse().ok()).unwrap_or(0);
    let mut maps = session.remembered().unwrap_or_default();
    let last = fs::read(&map_file).unwrap_or_default();
    maps.extend(genesis.updated(&Network::blank(genesis.signers()), &last).ok().flatten());

    // A restored network goes on counting, and soon passes the number that was seen.
    let network = session.operator.network().await.ok();
    let has_forked = |network: &Network| maps.iter().any(|map| network.has_forked_from(map));
    let highest = maps.iter().map(|map| map.version).fold(seen, u64::max);
    let has_gone_back = status.version < highest || network.as_ref().is_some_and(has_forked);
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let mark = match has_gone_back {
        true => History::start_at(WallTime(0) + now.saturating_sub(HISTORY_UNDER_WAY)).max(highest),
        false => status.version,
    };
    fs::write(version_file, format!("{prefix}{mark}\n")).ok();
    if let Some(network) = network.filter(|network| !has_gone_back && network.version >= highest) {
        fs::write(map_file, network.update_for_node(0)).ok();
    }
    has_gone_back
}
