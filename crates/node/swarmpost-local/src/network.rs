//! A network in one folder: the operator's files, `invite`, and `nodes/n1`, `nodes/n2` and so on.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use swarmpost_base::limits::{RELAY_HOSTS_MIN, SWARM_MEMBERS_MIN};
use swarmpost_base::{NodeId, SigningKey, system_random};
use swarmpost_directory::admin::{AdminError, Request, Status};
use swarmpost_map::{DIRECTORY_NODES_MIN, Duty, Genesis, Invite, Network, NodeCard, NodeRole, Policy};
use swarmpost_node::Config;
use swarmpost_node::files::{self, NETWORK_FILE};

use crate::{LocalNode, Operator};

const INVITE_FILE: &str = "invite";
const NEXT_INVITE_FILE: &str = "invite.new";
const READY_WAIT: Duration = Duration::from_secs(90);
const COUNTED_RELAYS_MIN: usize = 4;
/// So that any two may fail.
const MIDDLES_ADDED: usize = 3;
const LOOK_GAP: Duration = Duration::from_millis(100);

/// What to create. Every node counts as a host of its own.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Within [`Plan::NODES`]. A tenth of them, and at least four, relay, and the rest store. Three directory nodes come on top.
    pub nodes: usize,
    /// More relays are added on top until there are this many.
    pub relays_min: usize,
    /// How many shards, if not the usual number for that size.
    pub shards: Option<u32>,
    /// The network's settings.
    pub policy: Policy,
    /// Each node's log level.
    pub log: String,
}

impl Plan {
    /// The sizes that may be asked for.
    pub const NODES: std::ops::RangeInclusive<usize> = COUNTED_RELAYS_MIN + SWARM_MEMBERS_MIN..=1000;

    /// A network of `nodes`, with the default settings.
    pub fn new(nodes: usize) -> Self {
        Self {
            nodes,
            relays_min: RELAY_HOSTS_MIN,
            shards: None,
            policy: Policy::default(),
            log: "info".to_owned(),
        }
    }

    /// How many of its nodes store mail.
    pub fn storage_nodes(&self) -> usize {
        self.nodes.saturating_sub((self.nodes / 10).max(COUNTED_RELAYS_MIN))
    }
}

/// A network on this machine. Dropping it kills its nodes, unless it is [left running](LocalNetwork::leave_running).
pub struct LocalNetwork {
    /// Its operator.
    pub operator: Operator,
    folder: PathBuf,
    program: PathBuf,
    /// By number, from 1.
    nodes: Vec<LocalNode>,
}

impl LocalNetwork {
    /// Sets a network up in `folder` without starting it. Nodes will run as `program node run --dir FOLDER`.
    pub fn create(folder: &Path, program: &Path, plan: &Plan) -> anyhow::Result<Self> {
        let (least, most) = Plan::NODES.into_inner();
        ensure!(Plan::NODES.contains(&plan.nodes), "a local network has {least} to {most} nodes");
        ensure!(
            !Operator::exists(folder) && !folder.join("nodes").exists() && !folder.join(INVITE_FILE).exists(),
            "{} already holds a network, or part of one",
            folder.display()
        );
        let storage = plan.storage_nodes();
        let relays = (plan.nodes - storage).max(plan.relays_min);
        let roles = [
            (NodeRole::Directory, DIRECTORY_NODES_MIN),
            (NodeRole::Relay, relays),
            (NodeRole::Storage, storage),
        ]
        .into_iter()
        .flat_map(|(role, count)| std::iter::repeat_n(role, count));
        let first_address = draw_address();
        let cards = (1..)
            .zip(roles)
            .map(|(number, role)| create_node(folder, NodeId(number), role, first_address, &plan.log))
            .collect::<anyhow::Result<_>>()?;

        let key = SigningKey::generate(&mut system_random());
        let shards = plan.shards.unwrap_or(Genesis::shards_for(storage));
        let mut genesis = Genesis::new(&key, rand::random(), shards, cards)?;
        genesis.policy = plan.policy.clone();
        files::write_text(&folder.join(INVITE_FILE), &format!("{}\n", genesis.invite(&key)))?;
        Operator::new(key, genesis).save(folder)?;
        Self::open(folder, program)
    }

    /// Takes up a network that was created before, running or not.
    pub fn open(folder: &Path, program: &Path) -> anyhow::Result<Self> {
        let folder = std::path::absolute(folder)?;
        let operator = Operator::open(&folder)?;
        let nodes: Vec<_> = (1..)
            .map(|number| node_folder(&folder, NodeId(number)))
            .take_while(|node| node.exists())
            .map(|node| LocalNode::open(&node, program))
            .collect::<anyhow::Result<_>>()?;
        ensure!(!nodes.is_empty(), "{} does not hold a local network's nodes", folder.display());
        Ok(Self { operator, folder, program: program.to_owned(), nodes })
    }

    /// The file that holds the invite.
    pub fn invite_file(&self) -> PathBuf {
        self.folder.join(INVITE_FILE)
    }

    /// Puts the running network's newest invite in [`LocalNetwork::invite_file`].
    pub async fn refresh_invite_file(&mut self) -> anyhow::Result<()> {
        let network = self.network().await?;
        let invite = network.invite(self.operator.newest_pass(&network));
        let next = self.folder.join(NEXT_INVITE_FILE);
        // A crash may have left one.
        std::fs::remove_file(&next).ok();
        files::write_text(&next, &format!("{invite}\n"))?;
        files::replace(&next, &self.invite_file())
    }

    /// The network's first invite.
    pub fn invite(&self) -> Invite {
        self.operator.genesis.invite(&self.operator.key)
    }

    /// The nodes with this role, running or not.
    pub fn nodes_with(&self, role: NodeRole) -> Vec<NodeId> {
        let numbered = (1..).map(NodeId).zip(&self.nodes);
        numbered.filter(|(_, node)| node.config().role == role).map(|(id, _)| id).collect()
    }

    /// One node. It panics if there is no such node.
    pub fn node(&mut self, node: NodeId) -> &mut LocalNode {
        &mut self.nodes[node.0 as usize - 1]
    }

    /// Sets up one more node, and returns the card to admit it with. Admit nodes in order, so that their numbers match.
    pub fn add_node(&mut self, role: NodeRole) -> anyhow::Result<(NodeId, NodeCard)> {
        let node = NodeId(self.nodes.len() as u32 + 1);
        let first = self.nodes[0].config();
        let card = create_node(&self.folder, node, role, first.address, &first.log)?;
        self.nodes.push(LocalNode::open(&node_folder(&self.folder, node), &self.program)?);
        Ok((node, card))
    }

    /// Starts every node that is not running, and waits until all are ready and the network serves, or awaits its operator.
    pub async fn up(&mut self) -> anyhow::Result<Status> {
        self.nodes.iter_mut().try_for_each(LocalNode::start)?;
        self.wait_until(|status| status.ready || status.awaits_operator())
            .await
            .context("the network did not come up")
    }

    /// Starts every node, and gives a network of 0.1.0, whose relays are all guards, its middles. Returns how many.
    pub async fn add_missing_middles(&mut self) -> anyhow::Result<usize> {
        self.nodes.iter_mut().try_for_each(LocalNode::start)?;
        let status =
            self.wait_until(|status| !status.leaderless).await.context("the network did not come up")?;
        if status.nodes.iter().any(|node| node.duty == Some(Duty::Middle)) {
            return Ok(0);
        }
        // A run that was cut short may have set some up already.
        let (roster, mut cards) = (self.network().await?.roster, Vec::new());
        for config in self.nodes.iter().map(LocalNode::config).filter(|config| config.role == NodeRole::Relay)
        {
            let key = config.key()?.public();
            if status.nodes.iter().all(|node| node.key != key) && roster.departure(key).is_none() {
                cards.push(config.card(key)?);
            }
        }
        while cards.len() < MIDDLES_ADDED {
            cards.push(self.add_node(NodeRole::Relay)?.1);
        }
        let (added, request) = (cards.len(), Request::AdmitAs(Duty::Middle, cards));
        patiently(async || self.operator.ask(&request).await).await.context("cannot admit middles")?;
        Ok(added)
    }

    async fn network(&mut self) -> Result<Network, AdminError> {
        patiently(async || self.operator.network().await).await
    }

    /// Waits until the directory's status meets `wanted`. It fails as soon as a node does, or after 90 s.
    pub async fn wait_until(&mut self, wanted: impl Fn(&Status) -> bool) -> anyhow::Result<Status> {
        let start = Instant::now();
        loop {
            self.nodes.iter_mut().try_for_each(LocalNode::check_has_not_failed)?;
            let trouble = match self.operator.status().await {
                Ok(status) if wanted(&status) => return Ok(status),
                Ok(status) => describe(status),
                Err(error) => error.to_string(),
            };
            if start.elapsed() > READY_WAIT {
                bail!("{trouble}; the logs are in {}", self.folder.join("nodes").display());
            }
            tokio::time::sleep(LOOK_GAP).await;
        }
    }

    /// Stops every node, and returns how many were running. To them, the next start is like one after a reboot.
    pub fn down(&mut self) -> anyhow::Result<usize> {
        let mut running = 0;
        for node in &mut self.nodes {
            running += usize::from(node.process()?.is_some());
            node.ask_to_stop()?;
        }
        for node in &mut self.nodes {
            node.stop()?;
            node.switch_off()?;
        }
        Ok(running)
    }

    /// Lets the nodes outlive this value, and this process.
    pub fn leave_running(mut self) {
        self.nodes.clear();
    }
}

impl Drop for LocalNetwork {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            node.switch_off().ok();
        }
    }
}

/// A directory that has just started may take a while to answer.
async fn patiently<T>(mut ask: impl AsyncFnMut() -> Result<T, AdminError>) -> Result<T, AdminError> {
    let start = Instant::now();
    loop {
        match ask().await {
            Err(AdminError::Unavailable(_)) if start.elapsed() < READY_WAIT => {
                tokio::time::sleep(LOOK_GAP).await
            }
            answer => return answer,
        }
    }
}

fn describe(status: Status) -> String {
    status.founding_waits_for.unwrap_or_else(|| {
        let unready: Vec<_> = status.nodes.iter().filter(|node| !node.ready).map(|node| node.node).collect();
        let leaderless = status.shards.iter().filter(|shard| shard.leader.is_none()).count();
        let mut copies = status.shards.iter().flat_map(|shard| &shard.copies);
        let why = copies.find_map(|copy| match &copy.health {
            Some(swarmpost_wire::report::CopyHealth::Waiting(why)) => {
                Some(format!("; {} says: {why}", copy.node))
            }
            _ => None,
        });
        format!(
            "nodes that are not ready: {unready:?}; shards without a leader: {leaderless}{}",
            why.unwrap_or_default()
        )
    })
}

fn node_folder(folder: &Path, node: NodeId) -> PathBuf {
    folder.join("nodes").join(node.to_string())
}

/// Each network gets a loopback address of its own, and ports below the ephemeral range, so networks never compete for a
/// port, even while one is down. Only Linux has more than one loopback address.
pub fn draw_address() -> SocketAddr {
    let ip = match cfg!(target_os = "linux") {
        true => Ipv4Addr::new(127, rand::random_range(128..255), rand::random(), rand::random_range(1..255)),
        false => Ipv4Addr::LOCALHOST,
    };
    (ip, rand::random_range(20_000..28_000)).into()
}

fn create_node(
    folder: &Path,
    node: NodeId,
    role: NodeRole,
    first: SocketAddr,
    log: &str,
) -> anyhow::Result<NodeCard> {
    let port = first.port() + 2 * (node.0 as u16 - 1);
    let address = SocketAddr::new(first.ip(), port);
    let mut config = Config::new(node_folder(folder, node), role, format!("host-{}", node.0), address);
    config.metrics = Some(SocketAddr::new(first.ip(), port + 1));
    config.network = Some(Path::new("../..").join(NETWORK_FILE));
    config.log = log.to_owned();
    config.create(&SigningKey::generate(&mut system_random()))
}
