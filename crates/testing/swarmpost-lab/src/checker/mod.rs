//! The one machine that gathers a run's history and judges it, and the feeds that other processes send it by.

mod collect;
mod feed;
mod protocol;
pub mod timeline;

use std::{cell::RefCell, collections::BTreeMap, fs, rc::Rc, time::Duration};

use anyhow::{Context as _, Result};
use data_encoding::HEXLOWER;
use swarmpost_base::{NodeId, ShardId};
use swarmpost_history::{Record, Report, record};
use swarmpost_map::{Duty, NodeRole};
use tokio::{
    net::TcpListener,
    task::{spawn_blocking, spawn_local},
    time::sleep,
};

use crate::{
    plan::Machines,
    run::{Context, Operator},
};
use collect::Collector;
pub use feed::Feed;
pub use protocol::{Fact, Outage, Stage};
use timeline::{Timeline, Windows};

pub struct Checker {
    context: Rc<Context>,
    collector: Rc<RefCell<Collector>>,
}

impl Checker {
    pub async fn start(context: Rc<Context>) -> Result<Self> {
        let address = Machines::listen_address(context.brief.machines.checker_address());
        let listener =
            TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
        let history = fs::File::create(context.brief.out.join("history.jsonl"))?;
        let collector = Rc::new(RefCell::new(Collector::new(context.clone(), history)));
        let (served, advanced) = (collector.clone(), collector.clone());
        spawn_local(async move {
            loop {
                let Ok((connection, from)) = listener.accept().await else {
                    sleep(Duration::from_millis(100)).await;
                    continue;
                };
                let serving = collect::serve(connection, served.clone());
                spawn_local(async move {
                    serving.await.unwrap_or_else(|error| eprintln!("turned {from} away: {error}"))
                });
            }
        });
        spawn_local(async move {
            loop {
                sleep(Duration::from_millis(50)).await;
                advanced.borrow_mut().advance();
            }
        });
        Ok(Self { context, collector })
    }

    /// Completes the history once every process has finished, checks it, and lets the other machines know the verdict.
    pub async fn judge(&self, operator: &Operator, measure_from: f64) -> Result<Report> {
        let keys = self.context.plan.fleet.nodes.iter().map(|node| node.key.public());
        let timeline = Timeline::new(operator.versions(), keys).context("the directory never gave a map")?;
        let records = self.derived_records(&timeline, measure_from);
        records.iter().for_each(|record| self.collector.borrow_mut().record(record));
        self.collector.borrow_mut().close().context("cannot write the history")?;

        let out = self.context.brief.out.clone();
        let report = spawn_blocking(move || -> Result<Report> {
            let report = swarmpost_history::check(&out.join("history.jsonl"))?;
            fs::write(out.join("report.json"), serde_json::to_vec_pretty(&report)?)?;
            Ok(report)
        });
        let report = report.await??;
        self.collector.borrow().tally.send_modify(|tally| tally.verdict = Some(report.passed));
        Ok(report)
    }

    /// The lines that need the whole run's view of the network.
    fn derived_records(&self, timeline: &Timeline, measure_from: f64) -> Vec<Record> {
        let (context, collector, now) = (&self.context, self.collector.borrow(), self.context.clock.now());
        let mut records = vec![Record::Run(record::Run {
            scenario: context.plan.scenario.name.clone(),
            retention: context.genesis.policy.retention.as_secs_f64(),
            measure_from,
            measure_to: measure_from + context.plan.duration,
            clock_error: context.clock_error(),
        })];
        let nodes = 0..context.plan.fleet.nodes.len();
        let roster = &timeline.at(measure_from).roster;
        let duty_of = |node: usize| {
            let key = context.plan.fleet.nodes[node].key.public();
            let (&id, _) = roster.nodes.iter().find(|(_, record)| record.contact.key == key)?;
            roster.duty(id).map(written)
        };
        records.extend(nodes.map(|node| Record::Node {
            duty: duty_of(node),
            node: context.node_name(node).into(),
            host: context.card(node).host,
            site: context.card(node).site,
            relay: context.plan.fleet.nodes[node].role == NodeRole::Relay,
        }));

        let (map, population) = (&timeline.at(measure_from).map, &context.plan.population);
        let mut mailboxes = BTreeMap::<ShardId, Vec<String>>::new();
        for (_, id) in population.mailbox_ids() {
            let (shard, mailbox) = (map.shard_of(id), HEXLOWER.encode(id.as_bytes()));
            mailboxes.entry(shard).or_default().push(mailbox.clone());
            records.push(Record::Placement { mailbox, swarm: map.placement(shard).swarm.to_string() });
        }
        let windows = |windows: Windows| {
            let window = |(shards, start, end): (Vec<ShardId>, f64, f64)| {
                let mailboxes =
                    shards.iter().filter_map(|shard| mailboxes.get(shard)).flatten().cloned().collect();
                record::Window { mailboxes, start, end }
            };
            windows.into_iter().map(window).filter(|window| !window.mailboxes.is_empty())
        };
        records.extend(windows(timeline.unreachable(&collector.outages, now)).map(Record::Unreachable));
        records.extend(windows(timeline.moving(now)).map(Record::Moving));

        records.extend(timeline.remarks().into_iter().map(|text| Record::Note { text }));

        let name = |id: NodeId| {
            timeline.planned(id).map_or(format!("unplanned-{id}"), |node| context.node_name(node).into())
        };
        records.extend(collector.paths.iter().map(|(client, mailbox, duty, hops, start)| {
            Record::Path(record::Path {
                kind: Some(written(*duty)),
                client: client.clone(),
                mailbox: HEXLOWER.encode(mailbox.as_bytes()),
                hops: hops.map(name).into(),
                holders: timeline.holders(map.shard_of(mailbox), *start).into_iter().map(name).collect(),
                start: *start,
            })
        }));
        records
    }
}

fn written(duty: Duty) -> record::Duty {
    match duty {
        Duty::Read => record::Duty::Read,
        Duty::Send => record::Duty::Send,
        Duty::Middle => record::Duty::Middle,
    }
}
