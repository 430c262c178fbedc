//! The folder's copy of the sealed locks that the directory keeps. It outlives a restore of every node.

use std::{collections::BTreeMap, fs, path::PathBuf};

use swarmpost_base::{ShardId, codec};
use swarmpost_directory::admin::{AdminError, Request, Response};
use swarmpost_local::Operator;
use swarmpost_node::files;
use swarmpost_wire::deposits::Deposits;
use tokio::task::JoinSet;

use super::{going_back, session::Session};
use crate::exit::Exit;

const VERSION: u8 = 1;
const FOLDER: &str = "deposits";
/// The digest of each shard's deposits, as the directory last showed them.
const SEEN_FILE: &str = "deposits/seen";
/// So many fit one request.
const DEPOSITS_AT_ONCE: usize = 128;
/// Only a shard can tell which of a mailbox's deposits is the later, so old ones are kept, up to this.
const SHARD_BYTES_MAX: usize = 4 << 20;

/// Adds what is new. A folder that cannot be written only has less to put back.
pub async fn collect(session: &mut Session) -> anyhow::Result<()> {
    let mut seen: BTreeMap<ShardId, u64> = going_back::read(session, SEEN_FILE).unwrap_or_default();
    while !session.is_monitor()
        && let Response::Deposits(news) = session.operator.ask(&Request::Deposits(seen.clone())).await?
        && !news.is_empty()
    {
        let _lock = files::lock_folder(&session.folder)?;
        fs::create_dir_all(session.folder.join(FOLDER))?;
        for (shard, mut all) in news {
            seen.insert(shard, all.digest());
            let old = Some(read(session, shard)).filter(|old| codec::encoded_len(old) < SHARD_BYTES_MAX);
            all.0.extend(old.unwrap_or_default().0);
            let bytes = codec::encode_versioned(VERSION, &(session.operator.genesis.salt, all));
            files::rewrite(&path(session, shard), &bytes)?;
        }
        going_back::write(session, SEEN_FILE, &seen);
    }
    Ok(())
}

/// Gives them all to a majority of the directory. Shards ask it when the next history begins.
pub async fn put_back(session: &mut Session) -> anyhow::Result<()> {
    let network = session.network().await?;
    let signers = Vec::from_iter(network.signing_nodes().map(|node| network.roster.nodes[&node].contact));
    for shard in (0..network.map.shards.len() as u32).map(ShardId) {
        for some in Vec::from_iter(read(session, shard).0).chunks(DEPOSITS_AT_ONCE) {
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
                    needed -=
                        usize::from(matches!(answers.join_next().await.ok_or_else(too_few)?, Ok(Ok(_))));
                }
                Ok(())
            };
            session.persist(Exit::Unreachable, give).await?;
        }
    }
    Ok(())
}

fn read(session: &Session, shard: ShardId) -> Deposits {
    let stored =
        fs::read(path(session, shard)).ok().and_then(|bytes| codec::decode_versioned(VERSION, &bytes).ok());
    let own = stored.filter(|(salt, _): &([u8; 32], Deposits)| *salt == session.operator.genesis.salt);
    own.map(|(_, deposits)| deposits).unwrap_or_default()
}

fn path(session: &Session, shard: ShardId) -> PathBuf {
    session.folder.join(FOLDER).join(shard.0.to_string())
}
