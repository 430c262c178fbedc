//! The folder's copy of the sealed locks that the directory keeps. It outlives a restore of every node.

use std::path::{Path, PathBuf};
use std::{collections::BTreeMap, fs};

use swarmpost_base::{ShardId, codec};
use swarmpost_directory::admin::{AdminError, Request, Response};
use swarmpost_local::Operator;
use swarmpost_map::Network;
use swarmpost_node::files;
use swarmpost_wire::deposits::{Deposit, Deposits};
use tokio::{task::JoinSet, time::timeout};

use super::findings::{Findings, Verdict};
use super::{going_back, remedies::Kind, session::Session};
use crate::exit::Exit;

const VERSION: u8 = 1;
const FOLDER: &str = "deposits";
/// The start of a history of maps, and the digest of each shard's deposits as the directory last showed them in it.
const SEEN_FILE: &str = "deposits/seen";
/// So many fit one request.
const DEPOSITS_AT_ONCE: usize = 128;
/// Only a shard can tell which of a mailbox's deposits is the later, so old ones are kept, up to this.
const SHARD_BYTES_MAX: usize = 4 << 20;

/// Merges the folder's deposits with the directory's, and says so if that is left undone.
pub async fn add_findings(session: &mut Session, findings: &mut Findings) {
    // A second restore to one backup shows the very deposits that were seen after the first.
    let (is_restored, mut is_owing) = (findings.kinds(Verdict::Degraded).contains("restored"), false);
    timeout(session.timeout / 4, merge(session, is_restored, &mut is_owing)).await.ok();
    if is_owing {
        let message = "the directory still lacks sign-outs or revocations that this folder has: run `swarmpost network status` again";
        findings.add(Verdict::Degraded, Kind::LocksOwed, message.to_owned());
    }
    findings.0.sort_by_key(|finding| finding.verdict);
}

/// A folder that cannot be written only has less to put back. `is_owing` is set while the directory lacks a whole lock.
async fn merge(session: &mut Session, is_restored: bool, is_owing: &mut bool) -> anyhow::Result<()> {
    if session.is_monitor() {
        return Ok(());
    }
    let network = session.network().await?;
    let start = network.map.about.last_restore();
    let mut seen: BTreeMap<ShardId, u64> = match going_back::read::<(u64, _)>(session, SEEN_FILE) {
        Some((then, seen)) if then == start && !is_restored => seen,
        _ => shards(&network).map(|shard| (shard, read(session, shard).digest())).collect(),
    };
    while let Response::Deposits(news) = session.operator.ask(&Request::Deposits(seen.clone())).await?
        && !news.is_empty()
    {
        let is_kept = keep(session, &news)
            .inspect_err(|error| {
                session.output.note(format!("Sign-outs cannot be noted in this folder: {error:#}"))
            })
            .is_ok();
        for (shard, theirs) in news {
            let lacking = Vec::from_iter(&read(session, shard).0 - &theirs.0);
            *is_owing |= lacking.iter().any(|one| is_restored || !theirs.has_mailbox_of(one));
            give(session, &network, shard, &lacking).await?;
            seen.insert(shard, theirs.digest());
            if is_kept && !lacking.is_empty() {
                note_seen(session, start, &seen);
            }
        }
        if is_kept {
            note_seen(session, start, &seen);
        }
    }
    *is_owing = false;
    Ok(())
}

fn keep(session: &Session, news: &BTreeMap<ShardId, Deposits>) -> anyhow::Result<()> {
    let _lock = files::lock_folder(&session.folder)?;
    fs::create_dir_all(session.folder.join(FOLDER))?;
    for (&shard, theirs) in news {
        let mut all = read(session, shard);
        if theirs.0.is_subset(&all.0) {
            continue;
        }
        if codec::encoded_len(&all) >= SHARD_BYTES_MAX {
            all.0.retain(|one| !theirs.has_mailbox_of(one));
        }
        all.0.extend(theirs.0.iter().cloned());
        let bytes = codec::encode_versioned(VERSION, &(session.operator.genesis.salt, all));
        files::rewrite(&path(&session.folder, shard), &bytes)?;
    }
    Ok(())
}

fn note_seen(session: &Session, start: u64, seen: &BTreeMap<ShardId, u64>) {
    let _lock = files::lock_folder(&session.folder);
    going_back::write(session, SEEN_FILE, &(start, seen));
}

/// Gives them all to a majority of the directory.
pub async fn put_back(session: &mut Session) -> anyhow::Result<()> {
    let network = session.network().await?;
    for shard in shards(&network) {
        give(session, &network, shard, &Vec::from_iter(read(session, shard).0)).await?;
    }
    Ok(())
}

/// The shard is told, takes in what it lacks, and has the directory drop the rest again.
async fn give(
    session: &mut Session,
    network: &Network,
    shard: ShardId,
    deposits: &[Deposit],
) -> anyhow::Result<()> {
    let signers = Vec::from_iter(network.signing_nodes().map(|node| network.roster.nodes[&node].contact));
    for some in deposits.chunks(DEPOSITS_AT_ONCE) {
        let give = async |operator: &mut Operator| {
            let mut answers = JoinSet::new();
            for &signer in &signers {
                let (operator, request) = (operator.clone(), Request::Deposit(shard, some.to_vec()));
                answers.spawn(async move { operator.ask_at(signer, &request).await });
            }
            let mut needed = network.signers().majority();
            while needed > 0 {
                let too_few =
                    || AdminError::Unavailable("too few of its nodes took the sign-outs back".to_owned());
                needed -= usize::from(matches!(answers.join_next().await.ok_or_else(too_few)?, Ok(Ok(_))));
            }
            Ok(())
        };
        session.persist(Exit::Unreachable, give).await?;
    }
    Ok(())
}

fn shards(network: &Network) -> impl Iterator<Item = ShardId> + use<> {
    (0..network.map.shards.len() as u32).map(ShardId)
}

/// Whether a copy of the folder has all of its deposits.
pub fn are_in(session: &Session, copy: &Path) -> bool {
    (0..session.operator.genesis.shard_count)
        .map(ShardId)
        .all(|shard| read(session, shard).0.is_subset(&read_in(session, copy, shard).0))
}

fn read(session: &Session, shard: ShardId) -> Deposits {
    read_in(session, &session.folder, shard)
}

fn read_in(session: &Session, folder: &Path, shard: ShardId) -> Deposits {
    let stored =
        fs::read(path(folder, shard)).ok().and_then(|bytes| codec::decode_versioned(VERSION, &bytes).ok());
    let own = stored.filter(|(salt, _): &([u8; 32], Deposits)| *salt == session.operator.genesis.salt);
    own.map(|(_, deposits)| deposits).unwrap_or_default()
}

fn path(folder: &Path, shard: ShardId) -> PathBuf {
    folder.join(FOLDER).join(shard.0.to_string())
}
