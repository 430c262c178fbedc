//! Noticing a restore of everything. Nothing inside the network can, but this folder may have seen a map or mail that is now lost.

use std::{collections::BTreeMap, fs, io, path::Path};

use anyhow::Context;
use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::ShardId;
use swarmpost_directory::admin::{Request, Response, Status};
use swarmpost_map::Network;
use swarmpost_net::{OTHERS_REQUEST_BYTES_MAX, REQUEST_BYTES_MAX};
use swarmpost_node::files;
use swarmpost_wire::report::Reached;

use super::findings::{Findings, Verdict};
use super::{released, remedies::Kind, session::Session, words};

/// The highest version of the map that a status has shown.
const VERSION_FILE: &str = "version-seen";
/// The latest map that a command has found.
const MAP_FILE: &str = "map-seen";
/// The start of a history of maps, and how far each shard has been seen to get in it.
const COMMITS_FILE: &str = "commits-seen";
/// The start of a history of maps, and the last entry that each shard has been seen to commit in it.
const ENTRIES_FILE: &str = "entries-seen";
/// The start of the history in which a restore was seen. Neither repeating the lost changes nor going back to the later
/// disks makes up for that, since workers may have been served meanwhile.
const RESTORE_FILE: &str = "restore-seen";

/// Each shard's history and last committed index.
type Commits = BTreeMap<ShardId, (u64, u64)>;
type Entries = BTreeMap<ShardId, Reached>;

/// The latest map that the folder has seen, and any that an earlier release kept, by rising version.
pub fn known_maps(session: &Session) -> anyhow::Result<Vec<Network>> {
    let kept = released::map_files(session)
        .and_then(|paths| paths.iter().map(|path| map_at(session, path)).collect::<io::Result<Vec<_>>>());
    let kept = kept.with_context(|| format!("cannot read the maps in {}", session.folder.display()))?;
    let mut maps: Vec<_> = kept.into_iter().flatten().chain(read_map(session)).collect();
    maps.sort_by_key(|map| map.version);
    Ok(maps)
}

/// Counts `network` as seen, unless that would put away the evidence of a restore.
pub fn note_map(session: &Session, network: &Network) {
    let _lock = lock(session);
    if read_map(session).is_none_or(|last| last.version < network.version && !network.has_forked_from(&last))
    {
        store(session, MAP_FILE, &network.update_for_node(0));
    }
}

/// Has a monitor's `folder` count `network` as seen, so that it knows more nodes than the directory's.
pub fn give_map(folder: &Path, network: &Network) -> anyhow::Result<()> {
    let (_lock, path) = (files::lock_folder(folder)?, folder.join(MAP_FILE));
    if path.exists() { Ok(()) } else { files::rewrite(&path, &network.update_for_node(0)) }
}

fn read_map(session: &Session) -> Option<Network> {
    let path = session.folder.join(MAP_FILE);
    map_at(session, &path).inspect_err(|error| note_unread(session, &path, error)).ok()?
}

fn map_at(session: &Session, path: &Path) -> io::Result<Option<Network>> {
    let genesis = &session.operator.genesis;
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => Ok(genesis.updated(&genesis.blank(), &read?).ok().flatten()),
    }
}

/// Whether the folder has seen a map from which the network's does not follow, or an entry that a shard's log lacks.
/// No restart or power cut can do that.
///
/// A folder that cannot be read or written says so, and has less to go by.
pub async fn is_seen(session: &mut Session, status: &Status) -> anyhow::Result<bool> {
    let Some(network) = informed_network(session, status).await? else { return Ok(false) };
    is_seen_in(session, status, &network).await
}

/// Adds that, and any loss that a sender has proved or claims.
pub async fn add_findings(
    session: &mut Session,
    status: &Status,
    network: &Network,
    findings: &mut Findings,
) -> anyhow::Result<()> {
    if network.awaits_hand_over() {
        findings.doubt_retirement(status);
    }
    let shards = network.map.proven_losses(network.roster.time());
    // A worker could invent this, so it does not change the verdict.
    if let claimed @ [_, ..] = &network.claimed_losses()[..] {
        let message = format!(
            "a sender says that saved mail was lost in {}, and cannot prove it. \
             If every node was restored from a backup by an earlier release, run `swarmpost network new-history`",
            words::some(claimed)
        );
        findings.add(Verdict::Healthy, Kind::ClaimedLoss, message);
    }
    if is_seen_in(session, status, network).await? {
        findings.add_restore();
    }
    if !shards.is_empty() {
        let message = format!(
            "senders have proved that saved mail was lost in {}. They send it again, and its readers are told. \
             If every node was restored, run `swarmpost network new-history`",
            words::some(shards)
        );
        findings.add(Verdict::Degraded, Kind::ProvenLoss, message);
        findings.0.sort_by_key(|finding| finding.verdict);
    }
    Ok(())
}

/// The newest map, unless the directory cannot yet be sure of it.
pub async fn informed_network(session: &mut Session, status: &Status) -> anyhow::Result<Option<Network>> {
    if is_informed(status) { session.network().await.map(Some) } else { Ok(None) }
}

async fn is_seen_in(session: &mut Session, status: &Status, network: &Network) -> anyhow::Result<bool> {
    let seen = read(session, VERSION_FILE).unwrap_or(0);
    let (maps, last_map) = (known_maps(session)?, read_map(session));
    let highest = maps.iter().map(|map| map.version).fold(seen, u64::max);
    let start = network.map.about.last_restore();
    if read(session, RESTORE_FILE).is_some_and(|then: u64| start <= then) {
        return Ok(true);
    }
    let noted: Commits = read_marks(session, COMMITS_FILE, start);
    let is_behind = |version, commits: &Commits| {
        version < highest || commits.iter().any(|(shard, commit)| Some(commit) < noted.get(shard))
    };

    let Some(mut commits) = ask_commits(session).await else { return Ok(false) };
    let mut version = status.version;
    if is_behind(version, &commits) {
        // Another command may have noted more since this status was made.
        let Some(fresh) = Some(session.status().await?).filter(is_informed) else { return Ok(false) };
        let Some(fresh_commits) = ask_commits(session).await else { return Ok(false) };
        (version, commits) = (fresh.version, fresh_commits);
    }
    // A restored network goes on counting, and soon passes the numbers that were seen.
    let (lacking, entries) = compare(session, start).await;
    let _lock = lock(session);
    if is_behind(version, &commits)
        || !lacking.is_empty()
        || maps.iter().any(|map| network.has_forked_from(map))
    {
        write(session, RESTORE_FILE, &last_map.map_or(start, |map| start.max(map.map.about.last_restore())));
        return Ok(true);
    }
    write(session, VERSION_FILE, &version);
    raise_marks(session, COMMITS_FILE, start, commits);
    raise_marks(session, ENTRIES_FILE, start, entries);
    if network.version >= highest {
        store(session, MAP_FILE, &network.update_for_node(0));
    }
    Ok(false)
}

fn is_informed(status: &Status) -> bool {
    !status.leaderless && !status.listening && status.awaited.is_empty() && status.founded
}

/// `None` until the directory is sure that it has the newest map.
async fn ask_commits(session: &mut Session) -> Option<Commits> {
    match session.operator.ask(&Request::Committed).await {
        Ok(Response::Committed(commits)) => Some(commits),
        _ => None,
    }
}

/// The shards that lack their noted entries, and how far others have got.
async fn compare(session: &mut Session, start: u64) -> (Vec<ShardId>, Entries) {
    let noted: Entries = read_marks(session, ENTRIES_FILE, start);
    let bytes_max = if session.is_monitor() { OTHERS_REQUEST_BYTES_MAX } else { REQUEST_BYTES_MAX };
    let (mut all_lacking, mut all_reached) = (Vec::new(), Entries::new());
    for batch in batches(noted.clone(), bytes_max) {
        let answer = session.operator.ask(&Request::Compare(batch.clone())).await;
        let Ok(Response::Compared { lacking, mut reached }) = answer else {
            let why = answer.err().map_or("its answer makes no sense".to_owned(), |error| error.to_string());
            session.note_once(format!("The shards were not compared with what this folder has seen: {why}"));
            break;
        };
        // A note is raised only once the shard has been asked for it.
        reached.retain(|shard, _| batch.contains_key(shard) || !noted.contains_key(shard));
        all_lacking.extend(lacking);
        all_reached.extend(reached);
    }
    (all_lacking, all_reached)
}

/// Splits `entries` until each request for them fits.
fn batches(mut entries: Entries, bytes_max: usize) -> Vec<Entries> {
    let fits = Request::Compare(entries.clone()).to_call().len() <= bytes_max;
    let Some(&middle) = entries.keys().nth(entries.len() / 2).filter(|_| !fits) else { return vec![entries] };
    let rest = entries.split_off(&middle);
    [batches(entries, bytes_max), batches(rest, bytes_max)].concat()
}

/// What was noted of each shard, in the history of maps with this `start`.
fn read_marks<T: DeserializeOwned>(session: &Session, name: &str, start: u64) -> BTreeMap<ShardId, T> {
    read(session, name)
        .filter(|(then, _): &(u64, _)| *then == start)
        .map(|(_, marks)| marks)
        .unwrap_or_default()
}

/// Another command may have noted more meanwhile.
fn raise_marks<T>(session: &Session, name: &str, start: u64, mut marks: BTreeMap<ShardId, T>)
where
    T: Copy + Ord + Serialize + DeserializeOwned,
{
    for (shard, noted) in read_marks::<T>(session, name, start) {
        marks.entry(shard).and_modify(|mark| *mark = noted.max(*mark)).or_insert(noted);
    }
    write(session, name, &(start, marks));
}

/// A note begins with its network's salt.
fn prefix(session: &Session) -> String {
    format!("{} ", data_encoding::HEXLOWER.encode(&session.operator.genesis.salt))
}

/// One of the folder's notes about its network.
pub fn read<T: DeserializeOwned>(session: &Session, name: &str) -> Option<T> {
    let path = session.folder.join(name);
    let text = fs::read_to_string(&path).inspect_err(|error| note_unread(session, &path, error)).ok()?;
    serde_json::from_str(text.strip_prefix(&prefix(session))?).ok()
}

fn note_unread(session: &Session, path: &Path, error: &io::Error) {
    if error.kind() != io::ErrorKind::NotFound {
        session
            .note_once(format!("{} cannot be read, so a restore may go unnoticed: {error}", path.display()));
    }
}

/// Keeps other commands from the notes.
pub fn lock(session: &Session) -> Option<fs::File> {
    files::lock_folder(&session.folder).inspect_err(|error| session.note_once(format!("{error:#}"))).ok()
}

/// The folder must be locked.
pub fn write(session: &Session, name: &str, value: &impl Serialize) {
    let text = serde_json::to_string(value).expect("a note's maps have numbers for keys");
    store(session, name, format!("{}{text}\n", prefix(session)).as_bytes());
}

/// A reader, a crash or a full disk finds the old note or the new one. The folder must be locked.
fn store(session: &Session, name: &str, bytes: &[u8]) {
    let path = session.folder.join(name);
    if !fs::read(&path).is_ok_and(|old| old == bytes)
        && let Err(error) = files::rewrite(&path, bytes)
    {
        session.note_once(format!(
            "What this command has seen cannot be noted in {}, so a restore may go unnoticed: {}",
            session.folder.display(),
            words::cause(&error)
        ));
    }
}
