//! The folder's copy of the sealed locks that the directory keeps. It outlives a restore of every node.

use std::path::{Path, PathBuf};
use std::{collections::BTreeMap, fs, io};

use anyhow::Context;
use swarmpost_base::{ShardId, codec};
use swarmpost_directory::admin::{AdminError, Request, Response};
use swarmpost_local::Operator;
use swarmpost_map::Network;
use swarmpost_node::files;
use swarmpost_wire::deposits::{Deposit, Deposits};
use tokio::{task::JoinSet, time::timeout};

use super::findings::{Findings, Verdict};
use super::{going_back, remedies::Kind, session::Session, words};
use crate::exit::Exit;

const VERSION: u8 = 1;
const FOLDER: &str = "deposits";
/// The start of a history of maps, and what was [`Seen`] in it.
const SEEN_FILE: &str = "deposits/seen";
/// So many reach five signers at once within a call's wait, even at 64 kbit/s.
const DEPOSITS_AT_ONCE: usize = 48;
/// Only a shard can tell which of a mailbox's deposits is the later, so old ones are kept, up to this.
const SHARD_BYTES_MAX: usize = 4 << 20;

/// For each shard, the digests of the directory's deposits and of the folder's, when the folder was last found to have all.
type Seen = BTreeMap<ShardId, (u64, u64)>;

/// A merge of the folder's deposits with the directory's. What it has done is kept, so one that is cut short can go on.
pub struct Merge {
    /// A second restore to one backup shows the very deposits that were seen after the first.
    is_restored: bool,
    /// Whether the directory lacks a whole lock.
    is_owing: bool,
    /// Why the folder did not take some deposits. It can still give the directory those that it has.
    pub unkept: Option<anyhow::Error>,
}

/// Merges for as long as a verdict can wait. Returns the merge, if that has not finished it.
pub async fn add_findings(session: &mut Session, findings: &mut Findings) -> Option<Merge> {
    if session.is_monitor() {
        return None;
    }
    let mut merge = Merge::after(findings);
    let is_finished = matches!(timeout(session.timeout / 4, merge.run(session)).await, Ok(Ok(())));
    if merge.is_owing {
        let message = "the directory still lacks sign-outs or revocations that this folder has: run `swarmpost network status` again";
        findings.add(Verdict::Degraded, Kind::LocksOwed, message.to_owned());
        findings.0.sort_by_key(|finding| finding.verdict);
    }
    merge.note_unkept(session);
    (!is_finished).then_some(merge)
}

impl Merge {
    pub fn after(findings: &Findings) -> Self {
        let is_restored = findings.kinds(Verdict::Degraded).contains(Kind::Restored.name());
        Self { is_restored, is_owing: false, unkept: None }
    }

    /// Goes on for as long as the directory's answers keep arriving.
    pub async fn run(&mut self, session: &mut Session) -> anyhow::Result<()> {
        let network = session.network().await?;
        let start = network.map.about.last_restore();
        let noted = going_back::read::<(u64, Seen)>(session, SEEN_FILE);
        let noted = noted.filter(|(then, _)| *then == start && !self.is_restored).unwrap_or_default().1;
        let mut seen = Seen::new();
        for shard in shards(session) {
            // A note says nothing of a file that has been lost or damaged since.
            let own = read(session, shard)?.digest();
            let digests = noted.get(&shard).filter(|(_, then)| *then == own);
            seen.insert(shard, digests.copied().unwrap_or((own, own)));
        }
        let mut next = ShardId(0);
        loop {
            let news = fetch(session, &seen, next).await?;
            let Some(last) = news.keys().next_back() else {
                self.is_owing = false;
                return Ok(());
            };
            next = ShardId(last.0 + 1);
            if let Err(error) = keep(session, &news) {
                self.unkept = Some(error);
            }
            for (shard, theirs) in news {
                let own = read(session, shard)?;
                let lacking = Vec::from_iter(&own.0 - &theirs.0);
                self.is_owing |= lacking.iter().any(|one| self.is_restored || !theirs.has_mailbox_of(one));
                give(session, &network, shard, &lacking).await?;
                seen.insert(shard, (theirs.digest(), own.digest()));
                if !lacking.is_empty() {
                    self.note_seen(session, start, &seen);
                }
            }
            self.note_seen(session, start, &seen);
        }
    }

    pub fn note_unkept(&self, session: &Session) {
        if let Some(error) = &self.unkept {
            session.note_once(format!("Sign-outs cannot be noted in this folder: {}", words::cause(error)));
        }
    }

    fn note_seen(&self, session: &Session, start: u64, seen: &Seen) {
        if self.unkept.is_none() {
            let _lock = going_back::lock(session);
            going_back::write(session, SEEN_FILE, &(start, seen));
        }
    }
}

/// All the deposits of the next few shards that have news, from the shard `from` on.
async fn fetch(
    session: &mut Session,
    seen: &Seen,
    from: ShardId,
) -> anyhow::Result<BTreeMap<ShardId, Deposits>> {
    let mut asked = BTreeMap::from_iter(seen.range(from..).map(|(&shard, &(theirs, _))| (shard, theirs)));
    let (mut all, mut after) = (BTreeMap::<_, Deposits>::new(), None);
    while !asked.is_empty() {
        let request = Request::Deposits { seen: asked.clone(), after: after.take() };
        let ask = async |operator: &mut Operator| match operator.ask(&request).await? {
            Response::Deposits { news, is_cut } => Ok((news, is_cut)),
            _ => Err(AdminError::Unavailable("its answer makes no sense".to_owned())),
        };
        let (news, is_cut) = session.persist(Exit::Unreachable, ask).await?;
        let cut = news.last_key_value().filter(|_| is_cut);
        asked.retain(|shard, _| cut.is_some_and(|(last, _)| shard == last));
        after = cut.and_then(|(_, deposits)| deposits.0.last().cloned());
        for (shard, deposits) in news {
            all.entry(shard).or_default().0.extend(deposits.0);
        }
    }
    Ok(all)
}

fn keep(session: &Session, news: &BTreeMap<ShardId, Deposits>) -> anyhow::Result<()> {
    let _lock = files::lock_folder(&session.folder)?;
    fs::create_dir_all(session.folder.join(FOLDER))?;
    for (&shard, theirs) in news {
        let mut all = read(session, shard)?;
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

/// Gives them all to a majority of the directory.
pub async fn put_back(session: &mut Session) -> anyhow::Result<()> {
    put_back_in(session, shards(session)).await
}

/// As [`put_back`], for some shards.
pub async fn put_back_in(
    session: &mut Session,
    shards: impl IntoIterator<Item = ShardId>,
) -> anyhow::Result<()> {
    let network = session.network().await?;
    for shard in shards {
        give(session, &network, shard, &Vec::from_iter(read(session, shard)?.0)).await?;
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

fn shards(session: &Session) -> impl Iterator<Item = ShardId> + use<> {
    (0..session.operator.genesis.shard_count).map(ShardId)
}

/// Whether a copy of the folder has all of its deposits.
pub fn are_in(session: &Session, copy: &Path) -> anyhow::Result<bool> {
    for shard in shards(session) {
        if !read(session, shard)?.0.is_subset(&read_in(session, copy, shard)?.0) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn read(session: &Session, shard: ShardId) -> anyhow::Result<Deposits> {
    read_in(session, &session.folder, shard)
}

/// A damaged file counts as empty, so that the next merge replaces it.
fn read_in(session: &Session, folder: &Path, shard: ShardId) -> anyhow::Result<Deposits> {
    let path = path(folder, shard);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Deposits::default()),
        read => read.with_context(|| format!("cannot read the sign-outs in {}", path.display()))?,
    };
    match codec::decode_versioned::<([u8; 32], Deposits)>(VERSION, &bytes) {
        Ok((salt, deposits)) if salt == session.operator.genesis.salt => Ok(deposits),
        _ => {
            let folder = folder.join(FOLDER);
            session.note_once(format!(
                "Some sign-outs in {} are damaged, or are another network's, and cannot be used.",
                folder.display()
            ));
            Ok(Deposits::default())
        }
    }
}

fn path(folder: &Path, shard: ShardId) -> PathBuf {
    folder.join(FOLDER).join(shard.0.to_string())
}
