//! A network, with mailboxes that one load after another is put on.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use swarmpost_base::NodeId;
use swarmpost_directory::admin::{Request, Status};
use swarmpost_history::Spread;
use swarmpost_local::Plan;
use swarmpost_map::{Map, NodeRole};
use swarmpost_wire::report::CopyHealth;
use tokio::time::{sleep, timeout};

use crate::capacity::{
    bench::{Bench, LAST_ANSWER_WAIT, Running, WARMUP, Window},
    gauges::load_average,
    load::{Pace, Target, Work},
    rig::{self, Rig},
};

pub const LOOK_GAP: Duration = Duration::from_millis(50);
/// No step may take longer.
pub const STEP_LIMIT: Duration = Duration::from_secs(3600);
const FILL_IN_FLIGHT: usize = 1024;
/// A small fill is over within the warm-up, and would have no figures.
const FILL_TIME_MIN: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Setup {
    #[command(flatten)]
    rig: rig::Arguments,
    #[command(flatten)]
    pub bench: Bench,
}

pub struct Trial {
    pub rig: Rig,
    pub sends: Work,
    bench: Bench,
    mailboxes: Arc<Target>,
}

/// A load that runs until it is told to finish.
pub struct Load {
    target: Arc<Target>,
    running: Running,
    began: Instant,
}

impl Setup {
    pub async fn rig(&self, plan: &Plan) -> Result<Rig> {
        self.rig.start(&self.bench, plan).await
    }

    /// A new network, whose sends are of `bytes`.
    pub async fn trial(self, plan: &Plan, bytes: u32) -> Result<Trial> {
        let (rig, sends) = (self.rig(plan).await?, Work::sends_of(bytes as usize)?);
        Ok(Trial { mailboxes: rig.target(sends.clone()).await?, rig, sends, bench: self.bench })
    }
}

impl Trial {
    pub fn members(&self) -> Vec<NodeId> {
        self.rig.network.nodes_with(NodeRole::Storage)
    }

    pub fn messages(&self) -> u64 {
        self.mailboxes.acknowledged()
    }

    /// What a member is given to keep for each message.
    pub fn sealed_bytes(&self) -> u64 {
        self.sends.items().iter().map(|item| item.body.len() as u64).sum()
    }

    pub fn reads(&self) -> Work {
        Work::Reads(self.sends.items().to_vec())
    }

    /// Starts a load, and returns when its waits begin to count.
    pub async fn begin(&self, work: Work, pace: Pace) -> Result<Load> {
        self.begin_on(self.rig.map().await?, work, pace).await
    }

    async fn begin_on(&self, map: Arc<Map>, work: Work, pace: Pace) -> Result<Load> {
        let (target, (links, pace)) = (self.mailboxes.again(map, work), pace.over_links());
        let (loaded, began) = (target.clone(), Instant::now() + WARMUP);
        let window = Window { from: began, to: began + STEP_LIMIT };
        let running = self.bench.spawn(links, move |link| loaded.clone().load(link, pace, window))?;
        sleep(WARMUP).await;
        Ok(Load { target, running, began })
    }

    /// The waits of `rate` requests a second, for the measured time.
    pub async fn probe(&mut self, label: &str, work: Work, rate: u32) -> Result<Spread> {
        let load = self.begin(work, Pace::PerSecond(rate.into())).await?;
        sleep(Duration::from_secs(self.bench.seconds.into())).await;
        self.finish(load, label).await
    }

    /// Sends for the measured time around a member that is down, because this load, unlike a client, never tries again.
    pub async fn probe_without(&mut self, down: NodeId, rate: u32) -> Result<Spread> {
        let mut map = Arc::unwrap_or_clone(self.rig.map().await?);
        for place in map.shards.iter_mut().filter(|place| place.leader == down) {
            place.leader = *map.swarms[&place.swarm].iter().find(|&&member| member != down).unwrap_or(&down);
        }
        let load = self.begin_on(map.into(), self.sends.clone(), Pace::PerSecond(rate.into())).await?;
        sleep(Duration::from_secs(self.bench.seconds.into())).await;
        self.finish(load, "send while one is away").await
    }

    /// Saturates the network until it holds `messages`, or a few more.
    pub async fn fill(&mut self, messages: u64) -> Result<()> {
        let load = self.begin(self.sends.clone(), Pace::InFlight(FILL_IN_FLIGHT)).await?;
        while self.messages() < messages || load.began.elapsed() < FILL_TIME_MIN {
            ensure!(load.began.elapsed() < STEP_LIMIT, "the fill stopped at {} messages", self.messages());
            sleep(LOOK_GAP).await;
        }
        self.finish(load, "fill").await.map(drop)
    }

    /// Checks every mailbox's count against the acknowledgments.
    pub async fn audit(&mut self) -> Result<()> {
        self.rig.audit(&self.mailboxes.again(self.rig.map().await?, self.sends.clone())).await
    }

    /// Waits until the directory's status meets `wanted`, and calls `look` meanwhile.
    pub async fn watch(
        &mut self,
        wanted: impl Fn(&Status) -> bool,
        mut look: impl FnMut(&mut Rig),
    ) -> Result<Status> {
        let began = Instant::now();
        loop {
            let status = self.rig.network.wait_until(|_| true).await?;
            look(&mut self.rig);
            if wanted(&status) {
                return Ok(status);
            }
            ensure!(began.elapsed() < STEP_LIMIT, "the network does not settle");
            sleep(LOOK_GAP).await;
        }
    }

    /// Stops a load and prints its waits. A wrong answer is an error.
    pub async fn finish(&mut self, load: Load, label: &str) -> Result<Spread> {
        load.target.stop();
        let seconds = load.began.elapsed().as_secs_f64();
        let counts =
            timeout(LAST_ANSWER_WAIT, load.running.counts()).await.context("a request got no answer")??;
        let waits = Spread::of(counts.waits.iter().map(|wait| wait * 1e3)).context("no request succeeded")?;
        println!(
            "{label}: seconds={seconds:.1} per_second={:.0} unsent={} pushed_back={} lost={} failed={} \
             p50_ms={:.2} p99_ms={:.2} max_ms={:.0} load_average={}",
            waits.count as f64 / seconds,
            counts.unsent,
            counts.pushed_back,
            counts.lost,
            counts.failed,
            waits.p50,
            waits.p99,
            waits.max,
            load_average()
        );
        ensure!(counts.is_clean(), "{label}: {}", counts.first_failure.unwrap_or_default());
        self.rig.explain_resets(&load.target).with_context(|| label.to_owned())?;
        load.target.overdue.judge().with_context(|| label.to_owned())?;
        Ok(waits)
    }
}

/// Admits and starts `count` new nodes.
pub async fn join(rig: &mut Rig, role: NodeRole, count: usize) -> Result<Vec<NodeId>> {
    let (nodes, cards): (Vec<_>, _) =
        (0..count).map(|_| rig.network.add_node(role)).collect::<Result<_>>()?;
    rig.network.operator.ask(&Request::Admit(cards)).await?;
    nodes.iter().try_for_each(|&node| rig.start(node))?;
    Ok(nodes)
}

/// Whether nothing is moving, and every copy is a current voter.
pub fn is_calm(status: &Status) -> bool {
    let is_whole = |shard: &swarmpost_directory::admin::ShardStatus| {
        shard
            .copies
            .iter()
            .all(|copy| copy.health == Some(CopyHealth::Current) && shard.voters.contains(&copy.node))
    };
    status.ready && status.settled && status.shards.iter().all(is_whole)
}

/// Whether `node` votes in some shard.
pub fn votes(status: &Status, node: NodeId) -> bool {
    status.shards.iter().any(|shard| shard.voters.contains(&node))
}
