//! What every process of a run knows.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context as _, Result, ensure};
use serde::{Deserialize, Serialize};
use swarmpost_base::SigningKey;
use swarmpost_map::{Contact, Genesis, NodeCard, NodeRole};
use tokio::time::{Instant, sleep_until};

use crate::{
    plan::{Machines, Plan},
    process,
    scenario::Scenario,
};

/// How far apart two machines' clocks are taken to be.
const CLOCK_ERROR_SECONDS: f64 = 0.25;

/// All that a run is worked out from. Worker processes get it on their standard input.
#[derive(Clone, Serialize, Deserialize)]
pub struct Brief {
    pub scenario: String,
    pub seed: u64,
    pub corpus: Option<PathBuf>,
    pub machines: Machines,
    /// This machine's place in `machines`.
    pub index: usize,
    /// The zero of the history's clock, in seconds since 1970.
    pub start: f64,
    /// The warm-up begins no sooner than this.
    pub lead_in: f64,
    /// How long a silent process is waited for.
    pub patience: Duration,
    /// Nodes serve their metrics on the ports above this.
    pub metrics_port: Option<u16>,
    pub out: PathBuf,
}

pub struct Context {
    pub brief: Brief,
    pub plan: Plan,
    pub clock: Clock,
    /// Each node's machine and address.
    pub places: Vec<(usize, SocketAddr)>,
    pub operator: SigningKey,
    pub genesis: Genesis,
    /// The cores set aside for this machine's storage nodes. Only the process that starts them knows.
    pub storage_cores: Option<Vec<usize>>,
    /// The same, for its other nodes.
    pub relay_cores: Option<Vec<usize>>,
    /// The same, for the workers who are not in a waking crowd.
    pub sheltered_cores: Vec<usize>,
}

impl Context {
    pub fn new(brief: Brief) -> Result<Self> {
        let plan = Plan::new(Scenario { seed: brief.seed, ..Scenario::parse(&brief.scenario)? });
        let places = brief.machines.place(&plan.fleet)?;
        let operator = plan.seed.key("operator", 0);
        let cards = (0..plan.fleet.founders).map(|node| card(&plan, &places, node)).collect();
        let mut genesis = Genesis::new(&operator, plan.seed.bytes("salt", 0), plan.fleet.shards, cards)?;
        let policy = &mut genesis.policy;
        policy.retention = plan.fleet.retention.unwrap_or(policy.retention);
        policy.replace_after = plan.fleet.replace_after.unwrap_or(policy.replace_after);
        Ok(Self {
            clock: Clock::new(brief.start),
            brief,
            plan,
            places,
            operator,
            genesis,
            storage_cores: None,
            relay_cores: None,
            sheltered_cores: Vec::new(),
        })
    }

    /// Sets cores aside for the nodes and for sheltered workers, and keeps this process and its other children
    /// off them.
    pub fn share_cores(&mut self) -> Result<()> {
        let local =
            Vec::from_iter((0..self.places.len()).filter(|&node| self.places[node].0 == self.brief.index));
        let mut cores = process::allowed_cores()?;
        let mut set_aside = |key, wanted: Option<usize>, stores| {
            let Some(wanted) = wanted.filter(|_| local.iter().any(|&node| self.stores(node) == stores))
            else {
                return Ok(None);
            };
            ensure!(
                wanted < cores.len(),
                "`{key}` is {wanted}, and leaves none of this machine's {}",
                cores.len()
            );
            Ok(Some(cores.split_off(cores.len() - wanted)))
        };
        let fleet = &self.plan.scenario.fleet;
        (self.storage_cores, self.relay_cores) = (
            set_aside("storage_cores", fleet.storage_cores, true)?,
            set_aside("relay_cores", fleet.relay_cores, false)?,
        );
        // Runs beside this one must not all choose the same.
        let first = usize::from(self.fingerprint()[0] & !1) % cores.len();
        cores.rotate_left(first);
        let sheltered =
            self.plan.population.sheltered_cores(&self.local_workers(), cores.len(), !local.is_empty());
        self.sheltered_cores = cores.drain(..sheltered).collect();
        Ok(process::pin_thread(&cores)?)
    }

    pub fn local_workers(&self) -> Vec<usize> {
        self.brief.machines.workers_of(self.brief.index, self.plan.population.workers.len())
    }

    pub fn stores(&self, node: usize) -> bool {
        self.plan.fleet.nodes[node].role == NodeRole::Storage
    }

    pub fn card(&self, node: usize) -> NodeCard {
        card(&self.plan, &self.places, node)
    }

    /// Where `node` serves its metrics. Loopback "machines" keep to their own addresses.
    pub fn metrics_address(&self, node: usize) -> Result<Option<SocketAddr>> {
        let Some(first) = self.brief.metrics_port else { return Ok(None) };
        let port = u16::try_from(usize::from(first) + node + 1).context("--metrics leaves too few ports")?;
        let own = self.places[node].1.ip();
        Ok(Some(SocketAddr::new(if own.is_loopback() { own } else { Ipv4Addr::LOCALHOST.into() }, port)))
    }

    pub fn node_name(&self, node: usize) -> &str {
        &self.plan.fleet.nodes[node].name
    }

    /// Holds this machine's nodes' memory-backed folders.
    pub fn runtime_folder(&self) -> PathBuf {
        let run = data_encoding::HEXLOWER.encode(&self.fingerprint()[..8]);
        format!("/dev/shm/swarmpost-lab-{run}-{}", self.brief.index).into()
    }

    pub fn is_checker(&self) -> bool {
        self.brief.index == self.brief.machines.checker
    }

    pub fn is_alone(&self) -> bool {
        self.brief.machines.count() == 1
    }

    pub fn clock_error(&self) -> f64 {
        if self.is_alone() { 0.0 } else { CLOCK_ERROR_SECONDS }
    }

    /// When the measured time begins, given when the last backlog was loaded. The second is for the news to spread.
    pub fn measure_from(&self, loaded: f64) -> f64 {
        (loaded + 1.0).max(self.brief.lead_in) + self.plan.warmup
    }

    /// Equal on machines that were given the same run.
    pub fn fingerprint(&self) -> [u8; 32] {
        let Brief { scenario, seed, machines, start, lead_in, .. } = &self.brief;
        blake3::hash(&swarmpost_base::codec::encode(&(scenario, seed, machines, start, lead_in))).into()
    }
}

fn card(plan: &Plan, places: &[(usize, SocketAddr)], node: usize) -> NodeCard {
    let planned = &plan.fleet.nodes[node];
    let contact = Contact { key: planned.key.public(), address: places[node].1 };
    let site = planned.site.map(|site| format!("site{}", site + 1));
    NodeCard { site, ..NodeCard::new(planned.role, format!("h{}", planned.host + 1), contact) }
}

/// The history's clock. It is set from the wall clock once, and is monotonic from then on.
#[derive(Clone, Copy)]
pub struct Clock {
    instant: Instant,
    seconds: f64,
}

impl Clock {
    pub fn new(start: f64) -> Self {
        Self { instant: Instant::now(), seconds: unix_seconds() - start }
    }

    pub fn now(&self) -> f64 {
        self.read(Instant::now())
    }

    /// To the microsecond, which keeps the history's lines short.
    pub fn read(&self, instant: Instant) -> f64 {
        ((self.seconds + (instant - self.instant).as_secs_f64()) * 1e6).round() / 1e6
    }

    pub async fn wait_until(&self, seconds: f64) {
        if seconds > self.now() {
            sleep_until(self.instant + Duration::from_secs_f64((seconds - self.seconds).max(0.0))).await;
        }
    }
}

pub fn unix_seconds() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}
