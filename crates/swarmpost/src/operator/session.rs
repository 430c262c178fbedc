//! One command's talk with the directory, which it retries through an election.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Args;
use swarmpost_base::SigningKey;
use swarmpost_directory::admin::{AdminError, NOT_THE_OPERATOR, Outlook, Request, Response, Status};
use swarmpost_local::Operator;
use swarmpost_map::{Genesis, Network};
use swarmpost_node::files::{self, NETWORK_FILE};

use crate::{exit::Exit, output::Output};

pub const MONITOR_KEY_FILE: &str = "monitor.key";
const RETRY_GAP: Duration = Duration::from_millis(200);
/// Members give up on an election after five seconds, and say so.
const ELECTION_WAIT: Duration = Duration::from_secs(6);

#[derive(Args)]
pub struct Folder {
    /// The operator's folder, with operator.key and network.toml
    #[arg(long, global = true, env = "SWARMPOST_OPERATOR", default_value = ".", value_name = "FOLDER")]
    pub dir: PathBuf,
    /// How long to wait for each answer
    #[arg(long, global = true, default_value = "20s", value_name = "TIME", value_parser = humantime::parse_duration)]
    pub timeout: Duration,
}

pub struct Session {
    pub operator: Operator,
    pub timeout: Duration,
    pub folder: PathBuf,
    /// Whether the earlier keys were tried while no node gave a verdict on them.
    is_key_in_doubt: bool,
}

impl Folder {
    pub fn session(&self, operator: Operator) -> Session {
        Session { operator, timeout: self.timeout, folder: self.dir.clone(), is_key_in_doubt: false }
    }

    pub fn open(&self) -> anyhow::Result<Session> {
        let operator = Operator::open(&self.dir).map_err(|error| {
            Exit::BadInput.because(format!("{error:#}; --dir names the operator's folder"))
        })?;
        Ok(self.session(operator))
    }

    /// For a command that changes nothing, which a folder from `network monitor-key` may run too.
    pub fn open_to_look(&self) -> anyhow::Result<Session> {
        let key = self.dir.join(MONITOR_KEY_FILE);
        if !key.exists() {
            return self.open();
        }
        let open =
            || anyhow::Ok((files::read_key(&key)?, files::read_network(&self.dir.join(NETWORK_FILE))?));
        let (key, genesis) = open().map_err(|error| Exit::BadInput.because(error))?;
        Ok(self.session(Operator::new(key, genesis)))
    }
}

impl Session {
    /// Asks for a change.
    pub async fn ask(&mut self, request: Request) -> anyhow::Result<Response> {
        // A directory that is set up from its keys takes itself for a new one, until a node brings it the map and its own
        // changes are dropped. Only this folder can tell. What it takes to found the network again must get through.
        let is_for_founding = matches!(
            request,
            Request::Admit(_) | Request::AdmitAs(..) | Request::Exclude(_) | Request::DeclareLost(_)
        );
        let was_founded = !is_for_founding && self.remembered()?.iter().any(|map| map.roster.founded);
        let ask = async |operator: &mut Operator| {
            if was_founded && !operator.status().await?.founded {
                return Err(AdminError::Unavailable(
                    "it has lost its map, and changes nothing until the other nodes have started".to_owned(),
                ));
            }
            operator.ask(&request).await
        };
        self.persist(Exit::Unknown, ask).await
    }

    /// The status by the fleet's latest reports, which is cheap enough to watch.
    pub async fn glance(&mut self) -> anyhow::Result<Status> {
        self.persist(Exit::Unreachable, async |operator| informed(operator.status().await?)).await
    }

    /// The status by fresh reports, once the elections that are under way have ended or failed.
    pub async fn status(&mut self) -> anyhow::Result<Status> {
        self.glance().await?;
        let mut status = self.roll_call().await?;
        let (start, patience) = (Instant::now(), ELECTION_WAIT.min(self.timeout));
        while is_electing(&status) && start.elapsed() < patience {
            while is_electing(&self.glance().await?) && start.elapsed() < patience {
                tokio::time::sleep(RETRY_GAP).await;
            }
            status = self.roll_call().await?;
        }
        Ok(status)
    }

    async fn roll_call(&mut self) -> anyhow::Result<Status> {
        self.persist(Exit::Unreachable, async |operator| informed(operator.roll_call().await?)).await
    }

    /// Takes up the newest of the folder's keys that any directory node answers. A restored network knows only an earlier one,
    /// and may need nodes declared lost before it can be given a new history.
    pub async fn fall_back_to_earlier_key(&mut self) -> anyhow::Result<()> {
        let earlier = Operator::replaced_keys(&self.folder)?;
        if earlier.is_empty() {
            return Ok(());
        }
        let mut asks = Vec::new();
        for key in [self.operator.key.clone()].into_iter().chain(earlier.into_iter().rev()) {
            let mut operator = self.operator.clone();
            operator.key = key;
            asks.push(tokio::spawn(async move {
                operator.ask(&Request::Network { from_version: u64::MAX }).await.map(|_| operator)
            }));
        }
        self.is_key_in_doubt = false;
        for ask in asks {
            match ask.await? {
                Ok(operator) => {
                    (self.operator, self.is_key_in_doubt) = (operator, false);
                    break;
                }
                Err(error) => self.is_key_in_doubt |= !matches!(error, AdminError::Refused(_)),
            }
        }
        Ok(())
    }

    /// Takes up the key that nodes with this map answer. Returns whether the folder has it.
    pub fn take_key_of(&mut self, network: &Network) -> anyhow::Result<bool> {
        let answered = network.operator().unwrap_or(self.operator.genesis.operator);
        let key = keys_in(&self.folder)?.into_iter().find(|key| key.public() == answered);
        Ok(key.map(|key| self.operator.key = key).is_some())
    }

    /// Whether the directory has a leader, or soon elects one.
    pub async fn finds_leader(&mut self) -> anyhow::Result<bool> {
        let start = Instant::now();
        loop {
            match self.operator.status().await {
                Ok(_) => return Ok(true),
                Err(AdminError::Refused(reason)) => return Err(Exit::Refused.because(reason)),
                Err(_) if start.elapsed() >= ELECTION_WAIT => return Ok(false),
                Err(_) => tokio::time::sleep(RETRY_GAP).await,
            }
        }
    }

    /// The newest signed network.
    pub async fn network(&mut self) -> anyhow::Result<Network> {
        self.persist(Exit::Unreachable, async |operator| operator.network().await).await
    }

    pub fn write_network_file(&self) -> anyhow::Result<()> {
        let _lock = files::lock_folder(&self.folder)?;
        files::rewrite_text(&self.folder.join(NETWORK_FILE), &self.operator.genesis.to_toml())
    }

    /// The text of one of the folder's lists, which may not have been begun.
    pub fn noted(&self, name: &str) -> anyhow::Result<String> {
        let path = self.folder.join(name);
        if path.exists() { files::read_text(&path) } else { Ok(String::new()) }
    }

    /// Adds to the end of one of the folder's lists, after a change has been made.
    pub fn note(&self, name: &str, lines: impl IntoIterator<Item = String>) -> anyhow::Result<()> {
        let note = || {
            let _lock = files::lock_folder(&self.folder)?;
            let (old, new) = (self.noted(name)?, Vec::from_iter(lines));
            let kept = old.lines().filter(|line| new.iter().all(|again| again != line));
            let text: String =
                kept.chain(new.iter().map(String::as_str)).flat_map(|line| [line, "\n"]).collect();
            files::rewrite_text(&self.folder.join(name), &text)
        };
        note().context("the change is made, but cannot be noted")
    }

    /// Keeps the map in the folder, so that what it revokes can be revoked again after a restore of the whole network.
    pub async fn remember(&mut self) -> anyhow::Result<()> {
        let network = self.network().await?;
        let kept = self.operator.remember(&self.folder, &network);
        kept.with_context(|| format!("the change is made, but cannot be noted in {}", self.folder.display()))
    }

    /// As [`Session::remember`], for a command that must also work from a folder that cannot be written.
    pub fn try_to_remember(&self, network: &Network, output: Output) {
        if let Err(error) = self.operator.remember(&self.folder, network) {
            output.note(format!("The map cannot be noted in {}: {error:#}", self.folder.display()));
        }
    }

    /// The maps that the folder has kept, by rising version.
    pub fn remembered(&self) -> anyhow::Result<Vec<Network>> {
        let maps = self.operator.remembered(&self.folder);
        maps.with_context(|| format!("cannot read the maps in {}", self.folder.display()))
    }

    /// Repeats `attempt` until it is answered or refused, or the time is up.
    pub async fn persist<T>(
        &mut self,
        on_silence: Exit,
        mut attempt: impl AsyncFnMut(&mut Operator) -> Result<T, AdminError>,
    ) -> anyhow::Result<T> {
        let mut trouble = AdminError::Unavailable("no answer came in time".to_owned());
        let timeout = self.timeout;
        let attempts = async {
            loop {
                match attempt(&mut self.operator).await {
                    Ok(answer) => return Ok(answer),
                    Err(AdminError::Refused(reason))
                        if reason == NOT_THE_OPERATOR && self.is_key_in_doubt =>
                    {
                        self.fall_back_to_earlier_key().await?
                    }
                    Err(AdminError::Refused(reason)) => return Err(Exit::Refused.because(reason)),
                    Err(error) => trouble = error,
                }
                tokio::time::sleep(RETRY_GAP).await;
            }
        };
        let outcome = tokio::time::timeout(timeout, attempts).await;
        outcome.unwrap_or_else(|_| {
            Err(on_silence.because(format!(
                "{trouble}. Mail does not depend on it, until most of a swarm reboots. If it has moved, run `swarmpost network find`."
            )))
        })
    }
}

/// To a leader that has not yet heard from everyone, running nodes look silent.
fn informed(status: Status) -> Result<Status, AdminError> {
    match status.listening {
        true => Err(AdminError::Unavailable("its new leader is still collecting reports".to_owned())),
        false => Ok(status),
    }
}

fn is_electing(status: &Status) -> bool {
    status.founded && status.shards.iter().any(|shard| shard.outlook == Outlook::Unconfirmed)
}

/// Every key that the network of `folder` may answer, the present one first. A restored network knows only an earlier one.
pub fn keys_in(folder: &Path) -> anyhow::Result<Vec<SigningKey>> {
    let earlier = Operator::replaced_keys(folder)?.into_iter().rev();
    Ok([Operator::read_key(folder)?].into_iter().chain(earlier).collect())
}

/// [`Operator::describe`], with the first of `keys` that the node answers.
pub async fn describe(
    keys: Vec<SigningKey>,
    address: SocketAddr,
) -> anyhow::Result<(Genesis, Option<Network>)> {
    let mut failure = None;
    for key in keys {
        match Operator::describe(&key, address).await {
            Ok(described) => return Ok(described),
            Err(error) => _ = failure.get_or_insert(error),
        }
    }
    Err(failure.context("there is no key")?)
}
