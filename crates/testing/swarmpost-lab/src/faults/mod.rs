//! Applies a scenario's faults to the nodes on this machine, and undoes them.

mod pick;

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use anyhow::{Context as _, Result};
use futures_util::future::join_all;
use rustix::process::Signal;
use swarmpost_base::ShardId;
use swarmpost_directory::admin::Request;
use swarmpost_history::{Record, record};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    checker::{
        Fact, Feed, Outage,
        timeline::{is_moving, shards},
    },
    node::{Degradation, Partition},
    plan::Strike,
    run::{Context, Hold, Node, NodeFolder, Operator},
    scenario::{FaultAction, Target},
};
use pick::{Ledger, Pick, View};

const MOVE_WAIT_SECONDS: f64 = 30.0;
/// How long after the run's end the directory may take to accept a join or a retirement.
const ADMIN_GRACE_SECONDS: f64 = 60.0;
/// Time for a node to finish what it was doing when a fault took hold.
const TAKE_HOLD_SECONDS: f64 = 0.1;
/// How long a destroyed node's connections stay open: the longest user timeout on its peers' sockets.
const SILENCE_SECONDS: f64 = 15.0;

pub struct Injector {
    context: Rc<Context>,
    feed: Feed,
    operator: Rc<Operator>,
    nodes: Rc<BTreeMap<usize, Rc<Node>>>,
    /// The start of the measured time, on the history's clock.
    zero: f64,
    /// Strikes from before this are picked but not applied: the machine was down.
    since: f64,
    ledger: RefCell<Ledger>,
    /// The nodes that each strike hides from workers.
    hidden: RefCell<BTreeMap<usize, Vec<usize>>>,
    /// Each strike's pick, once it is made.
    picks: watch::Sender<Vec<Option<Pick>>>,
}

impl Injector {
    /// Returns once every fault has been applied, and undone if it has a `for`.
    pub async fn run(
        context: Rc<Context>,
        feed: Feed,
        operator: Rc<Operator>,
        nodes: Rc<BTreeMap<usize, Rc<Node>>>,
        zero: f64,
        since: f64,
    ) {
        let (ledger, count) = (Ledger::new(&context.plan).into(), context.plan.strikes.len());
        let injector = &Self {
            context,
            feed,
            operator,
            nodes,
            zero,
            since,
            ledger,
            hidden: RefCell::default(),
            picks: watch::Sender::new(vec![None; count]),
        };
        join_all((0..count).map(|number| async move {
            if let Err(error) = injector.strike(number).await {
                let Strike { action, at, .. } = injector.context.plan.strikes[number];
                injector.picks.send_modify(|picks| _ = picks[number].get_or_insert_default());
                injector.feed.problem(format!("the {action} at {at:.0} s could not be applied: {error:#}"));
            }
        }))
        .await;
    }

    async fn strike(&self, number: usize) -> Result<()> {
        let (clock, strike) = (self.context.clock, &self.context.plan.strikes[number]);
        clock.wait_until(self.zero + strike.pick_at).await;
        let missed = self.zero + strike.at < self.since;
        let (pick, at) = match self.pick(number).await {
            Ok(picked) => picked,
            Err(error) if self.context.is_checker() => return Err(error),
            // Only the checker's view of the network is never cut off or restarted, so only it reports this.
            Err(_) => (Pick::default(), strike.at),
        };
        self.picks.send_modify(|picks| picks[number] = Some(pick.clone()));

        let local = pick.nodes.iter().filter_map(|node| self.nodes.get(node));
        let applying = local.map(|node| self.apply(number, at, &pick, node, missed));
        let (applied, administered, hidden) = tokio::join!(
            join_all(applying),
            self.administer(strike, at, &pick),
            self.hide(number, at, &pick)
        );
        applied.into_iter().collect::<Result<()>>().and(administered).and(hidden)
    }

    /// Keeps the packets of this machine's workers from the strike's nodes, if it calls for that.
    async fn hide(&self, number: usize, at: f64, pick: &Pick) -> Result<()> {
        let Context { clock, plan, places, brief, .. } = &*self.context;
        let strike = &plan.strikes[number];
        let steps = [(Some(self.zero + at), pick.nodes.clone()), (self.undo_time(strike, at), Vec::new())];
        for (time, nodes) in steps {
            let Some(time) = time.filter(|_| strike.hides_from_workers()) else { break };
            clock.wait_until(time).await;
            self.hidden.borrow_mut().insert(number, nodes);
            let addresses = self.hidden.borrow().values().flatten().map(|&node| places[node].1).collect();
            crate::unreachable::publish(&brief.out, &addresses)?;
        }
        Ok(())
    }

    /// Also returns when the strike takes effect, which is later than planned if it had to wait for a move.
    async fn pick(&self, number: usize) -> Result<(Pick, f64)> {
        let (plan, clock) = (&self.context.plan, self.context.clock);
        let strike = &plan.strikes[number];
        let waits = |other: &Strike| matches!(other.target, Some(Target::MovingSwarm | Target::SameSwarm));
        // Picks are made in order, but one that waits for a move holds up only those that follow it to its swarm.
        let is_turn = |picks: &Vec<Option<Pick>>| {
            (0..number).all(|other| {
                picks[other].is_some()
                    || (waits(&plan.strikes[other]) && strike.target != Some(Target::SameSwarm))
            })
        };
        self.picks.subscribe().wait_for(is_turn).await?;
        let has_move = || {
            let network = self.operator.network();
            shards(&network).any(|shard| is_moving(&network, shard))
        };
        while strike.target == Some(Target::MovingSwarm)
            && !has_move()
            && clock.now() < self.zero + strike.pick_at + MOVE_WAIT_SECONDS
        {
            sleep(Duration::from_millis(50)).await;
        }
        let delay = if waits(strike) { (clock.now() - self.zero - strike.pick_at).max(0.0) } else { 0.0 };

        let picks = self.picks.borrow();
        let earlier = || (0..number).rev().filter(|&other| plan.strikes[other].at <= strike.at);
        let hit = || earlier().filter_map(|other| Some((other, picks[other].as_ref()?.swarm.as_deref()?)));
        // The table above it in the file is the one meant, even if a repeating fault has struck in between.
        let previous =
            hit().find(|&(other, _)| plan.strikes[other].table + 1 == strike.table).or_else(|| hit().next());
        // Machines see only their own nodes, and must all pick alike.
        let seen = || self.nodes.values().filter(|_| self.context.is_alone());
        let term =
            |node: &Node, shard| node.sighting().leads.iter().find(|lead| lead.0 == shard).map(|lead| lead.1);
        let view = View {
            network: &self.operator.network(),
            guards: &self.feed.tally().guards,
            leader_of: &|shard| {
                seen().filter_map(|node| Some((term(node, shard)?, node.index))).max().map(|(_, node)| node)
            },
            is_repaired: &|index, share: &[ShardId]| {
                seen().any(|node| {
                    let sighting = node.sighting();
                    let is_current =
                        sighting.ready && share.iter().all(|shard| sighting.current.contains(shard));
                    node.index == index && is_current && !node.folder.has_flipped_bytes()
                })
            },
            previous_swarm: previous.map(|(_, swarm)| swarm),
        };
        Ok((self.ledger.borrow_mut().pick(plan, number, strike.at + delay, &view)?, strike.at + delay))
    }

    /// The checking machine's part in a strike: its lines in the history, and the operator's requests.
    async fn administer(&self, strike: &Strike, at: f64, pick: &Pick) -> Result<()> {
        let context = &self.context;
        if !context.is_checker() {
            return Ok(());
        }
        context.clock.wait_until(self.zero + at).await;
        let (action, name) = (strike.action.to_string(), |node| context.node_name(node).to_owned());
        for &(node, reason) in &pick.skips {
            self.feed.record(&Record::Skip {
                action: action.clone(),
                node: name(node),
                reason: reason.into(),
            });
        }
        if pick.nodes.is_empty() {
            return Ok(());
        }
        let (nodes, start): (Vec<_>, _) =
            (pick.nodes.iter().copied().map(name).collect(), context.clock.now());
        eprintln!("{start:7.1} s  {action} {}", nodes.join(" "));
        let end = self.undo_time(strike, at).map(|end| end.max(start));
        self.feed.record(&Record::Fault(record::Fault { action, nodes, start, end }));

        let limit = Duration::from_secs_f64((context.plan.duration - at).max(0.0) + ADMIN_GRACE_SECONDS);
        let asking = async {
            let request = match strike.action {
                FaultAction::Join => {
                    Request::Admit(pick.nodes.iter().map(|&node| context.card(node)).collect())
                }
                FaultAction::Leave => loop {
                    let network = self.operator.network();
                    let ids = pick
                        .nodes
                        .iter()
                        .map(|&node| network.node_with(context.plan.fleet.nodes[node].key.public()));
                    // A node that has only just joined may not be in the roster yet.
                    match ids.collect() {
                        Some(ids) => break Request::Retire(ids),
                        None => sleep(Duration::from_millis(100)).await,
                    }
                },
                _ => return Ok(()),
            };
            self.operator.insist(&request).await.map(drop)
        };
        timeout(limit, asking).await.context("the directory never accepted it")?
    }

    /// On the history's clock.
    fn undo_time(&self, strike: &Strike, at: f64) -> Option<f64> {
        let length = strike.length.or(strike.damages_disk().then_some(0.0))?;
        Some(self.zero + (at + length).min(self.context.plan.duration))
    }

    async fn apply(&self, number: usize, at: f64, pick: &Pick, node: &Rc<Node>, missed: bool) -> Result<()> {
        let (clock, plan) = (self.context.clock, &self.context.plan);
        let (strike, undo) = (&plan.strikes[number], self.undo_time(&plan.strikes[number], at));
        if missed && undo.is_some() {
            return Ok(());
        }
        if strike.action == FaultAction::Rollback {
            clock.wait_until(self.zero + at - strike.age).await;
            node.hold(number, Hold::Paused)?;
            node.until_held().await;
            let copied = on_disk(node, move |folder| folder.copy_data(number)).await;
            node.release(number).and(copied)?;
        }
        clock.wait_until(self.zero + at).await;

        let hold = match strike.action {
            FaultAction::Join => return node.launch(),
            FaultAction::Leave | FaultAction::Unreachable => return Ok(()),
            FaultAction::Degrade => Hold::Degraded(Degradation {
                side: pick.nodes.clone(),
                delay: Duration::from_secs_f64(strike.delay),
                loss: strike.loss,
            }),
            // A kill would close its connections, and so tell its peers.
            FaultAction::Pause | FaultAction::Destroy => Hold::Paused,
            FaultAction::Partition => {
                Hold::Partitioned(Partition { side: pick.nodes.clone(), one_way: strike.one_way })
            }
            FaultAction::DiskFull => Hold::DiskFull,
            FaultAction::SlowDisk => Hold::SlowDisk(Duration::from_secs_f64(strike.delay)),
            FaultAction::Clock => Hold::ClockOffset(strike.clock_offset),
            _ => Hold::Stopped,
        };
        node.hold(number, hold.clone())?;
        let stopped = if hold == Hold::Stopped { self.stop(number, node).await } else { Ok(()) };
        if strike.stops_for_good() {
            node.folder.mark_gone()?;
        }

        node.until_held().await;
        // Frames that left the node before the fault may be on their way for half a round trip more.
        let start = clock.now() + TAKE_HOLD_SECONDS + plan.scenario.fleet.rtt.high / 2.0;
        if let Some(undo) = undo {
            clock.wait_until(undo).await;
        }
        let end = undo.map_or(f64::INFINITY, |_| clock.now());
        if start < end && !matches!(hold, Hold::SlowDisk(_) | Hold::Degraded(_) | Hold::ClockOffset(_)) {
            let partition = matches!(hold, Hold::Partitioned(_)).then_some(number);
            self.feed.tell(Fact::Outage(Outage { node: node.index, start, end, partition }));
        }
        if strike.action == FaultAction::Destroy {
            clock.wait_until(self.zero + (at + SILENCE_SECONDS).min(plan.duration)).await;
            self.stop(number, node).await?;
        }
        undo.map_or(Ok(()), |_| node.release(number)).and(stopped)
    }

    /// Ends the node's process, and does to its disk what the strike calls for.
    async fn stop(&self, number: usize, node: &Node) -> Result<()> {
        let (action, mut random) = (
            self.context.plan.strikes[number].action,
            self.context.plan.seed.random("damage", (number << 32) | node.index),
        );
        node.stop(if action == FaultAction::Restart { Signal::TERM } else { Signal::KILL }).await?;
        on_disk(node, move |folder| match action {
            FaultAction::PowerLoss => folder.cut_power(),
            FaultAction::Destroy => folder.destroy(),
            FaultAction::Wipe => folder.wipe(),
            FaultAction::Rollback => folder.restore_data(number),
            FaultAction::Corrupt => folder.flip_bytes(&mut random),
            _ => Ok(()),
        })
        .await
    }
}

async fn on_disk(
    node: &Node,
    work: impl FnOnce(&NodeFolder) -> std::io::Result<()> + Send + 'static,
) -> Result<()> {
    let folder = node.folder.clone();
    let done = spawn_blocking(move || folder.alone(work)).await?;
    done.with_context(|| format!("in {}", node.folder.path().display()))
}
