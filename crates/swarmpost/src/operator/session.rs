//! One command's talk with the directory, which it retries through an election.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Args;
use swarmpost_base::SigningKey;
use swarmpost_directory::admin::{AdminError, NOT_THE_OPERATOR, Outlook, Request, Response, Status};
use swarmpost_facts::Facts;
use swarmpost_local::Operator;
use swarmpost_map::{Contact, Genesis, Network, NodeRole};
use swarmpost_node::files::{self, NETWORK_FILE};

use super::going_back;
use crate::{exit::Exit, output::Output};

pub const MONITOR_KEY_FILE: &str = "monitor.key";
const RETRY_GAP: Duration = Duration::from_millis(200);
const SEARCH_GAP: Duration = Duration::from_secs(3);
/// Members give up on an election after five seconds, and say so.
const ELECTION_WAIT: Duration = Duration::from_secs(6);

#[derive(Args, Clone)]
pub struct Folder {
    /// The operator's folder, with operator.key and network.toml
    #[arg(long, global = true, env = "SWARMPOST_OPERATOR", default_value = ".", value_name = "FOLDER")]
    pub dir: PathBuf,
    /// How long to wait for each answer
    #[arg(long, global = true, default_value = "20s", value_name = "TIME", value_parser = swarmpost_base::durations::parse)]
    pub timeout: Duration,
}

pub struct Session {
    pub operator: Operator,
    pub timeout: Duration,
    pub folder: PathBuf,
    pub output: Output,
    /// As of the last merge, with what has been decided since.
    pub facts: Facts,
    /// Whether another of the folder's keys may be the one to use: no node has given a verdict, or it was for an earlier key.
    is_key_in_doubt: bool,
    /// See [`Session::note_once`].
    noted: Mutex<BTreeSet<String>>,
}

impl Folder {
    pub fn session(&self, operator: Operator, output: Output) -> Session {
        let (timeout, folder) = (self.timeout, self.dir.clone());
        Session {
            operator,
            timeout,
            folder,
            output,
            facts: Facts::default(),
            is_key_in_doubt: false,
            noted: Mutex::default(),
        }
    }

    /// Finds the key that the network answers, and merges the facts if it can.
    pub async fn open(&self, output: Output) -> anyhow::Result<Session> {
        let mut session = self.open_unmerged(output).await?;
        session.try_to_merge().await;
        Ok(session)
    }

    /// For a command that cannot go on without [`Session::merge`].
    pub async fn open_unmerged(&self, output: Output) -> anyhow::Result<Session> {
        let mut session = self.open_unasked(output)?;
        session.fall_back_to_earlier_key().await?;
        Ok(session)
    }

    /// For a command that may have to start the nodes first.
    pub fn open_unasked(&self, output: Output) -> anyhow::Result<Session> {
        let operator = Operator::open(&self.dir).map_err(|error| {
            Exit::BadInput.because(format!("{error:#}; --dir names the operator's folder"))
        })?;
        Ok(self.session(operator, output))
    }

    /// For a command that changes nothing, which a folder from `network monitor-key` may run too.
    pub async fn open_to_look(&self, output: Output) -> anyhow::Result<Session> {
        let key = self.dir.join(MONITOR_KEY_FILE);
        if !key.exists() {
            return self.open(output).await;
        }
        let open =
            || anyhow::Ok((files::read_key(&key)?, files::read_network(&self.dir.join(NETWORK_FILE))?));
        let (key, genesis) = open().map_err(|error| Exit::BadInput.because(error))?;
        Ok(self.session(Operator::new(key, genesis), output))
    }
}

impl Session {
    pub fn is_monitor(&self) -> bool {
        self.folder.join(MONITOR_KEY_FILE).exists()
    }

    /// Tells of a failure that the command goes on without, and may meet at every look.
    pub fn note_once(&self, text: String) {
        if self.noted.lock().expect("nothing panics with this lock").insert(text.clone()) {
            self.output.note(text);
        }
    }

    /// Asks for a change.
    pub async fn ask(&mut self, request: Request) -> anyhow::Result<Response> {
        // A directory that is set up from its keys takes itself for a new one, until a node brings it the map and its own
        // changes are dropped. Only this folder can tell. What it takes to found the network again must get through.
        let is_for_founding = matches!(
            request,
            Request::Admit(_) | Request::AdmitAs(..) | Request::Merge(_) | Request::DeclareLost(_)
        );
        let was_founded =
            !is_for_founding && going_back::known_maps(self)?.iter().any(|map| map.roster.founded);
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
        if self.is_monitor() || Operator::replaced_keys(&self.folder)?.is_empty() {
            return Ok(());
        }
        let mut asks = Vec::new();
        for key in keys_in(&self.folder)? {
            let mut operator = self.operator.clone();
            operator.key = key;
            asks.push(tokio::spawn(async move {
                operator.ask(&Request::Network { from_version: u64::MAX }).await.map(|_| operator)
            }));
        }
        self.is_key_in_doubt = false;
        for (place, ask) in asks.into_iter().enumerate() {
            match ask.await? {
                Ok(operator) => {
                    (self.operator, self.is_key_in_doubt) = (operator, place > 0);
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

    /// Lists the directory of `network` in the network file. Returns whether that has changed it.
    pub fn follow_directory(&mut self, network: &Network) -> anyhow::Result<bool> {
        let listed = self.operator.genesis.later_directory.clone();
        self.operator.learn_directory_of(network);
        let has_changed = self.operator.genesis.later_directory != listed;
        if has_changed {
            self.write_network_file()?;
        }
        Ok(has_changed)
    }

    /// A monitor's folder admits nobody, so it learns of new directory nodes only by looking.
    pub async fn keep_up_with_directory(&mut self, status: &Status) {
        let known = self.operator.genesis.directory();
        let mut directory = status.nodes.iter().filter(|node| node.role == NodeRole::Directory);
        if directory.any(|node| !known.contains(&Contact { key: node.key, address: node.address }))
            && let Ok(network) = self.network().await
        {
            self.try_to_follow_directory(&network);
        }
    }

    pub fn try_to_follow_directory(&mut self, network: &Network) {
        if let Err(error) = self.follow_directory(network) {
            self.output
                .note(format!("The directory's new nodes cannot be noted in {NETWORK_FILE}: {error:#}"));
        }
    }

    pub fn write_network_file(&self) -> anyhow::Result<()> {
        let _lock = files::lock_folder(&self.folder)?;
        files::rewrite_text(&self.folder.join(NETWORK_FILE), &self.operator.genesis.to_toml())
    }

    /// Repeats `attempt` until it is answered or refused, or the time is up.
    pub async fn persist<T>(
        &mut self,
        on_silence: Exit,
        mut attempt: impl AsyncFnMut(&mut Operator) -> Result<T, AdminError>,
    ) -> anyhow::Result<T> {
        let mut trouble = AdminError::Unavailable("no answer came in time".to_owned());
        let (timeout, mut next_search) = (self.timeout, Instant::now());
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
                if self.operator.is_adrift && Instant::now() >= next_search {
                    self.seek_directory().await;
                    next_search = Instant::now() + SEARCH_GAP;
                }
                tokio::time::sleep(RETRY_GAP).await;
            }
        };
        let outcome = tokio::time::timeout(timeout, attempts).await;
        outcome.unwrap_or_else(|_| {
            Err(on_silence.because(format!(
                "{trouble}. Mail does not depend on it, until most of a swarm reboots, but other nodes may be down too. If it has moved, run `swarmpost network find`."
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
