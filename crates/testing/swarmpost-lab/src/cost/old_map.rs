//! A real client's first request on a slow link, with an old map and with the newest.

use std::{
    net::Ipv4Addr,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use swarmpost_base::system_random;
use swarmpost_client::{Client, Draft, Identity, Message, Options, State};
use swarmpost_history::Spread;
use swarmpost_link::Dialer;
use swarmpost_local::Plan;
use swarmpost_map::{Invite, NodeRole, WorkerMap};
use tokio::time::{sleep, timeout};

use super::trial::{LOOK_GAP, Setup, join};
use swarmpost_radio::Link;

use crate::{capacity::gauges::load_average, first_map::first_map, link::RealSockets, scenario::LinkSpec};

const WORKERS: usize = 15;
const WORKER_LIMIT: Duration = Duration::from_secs(120);
/// Time for the last map to reach the relays.
const SETTLE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// How many relays join while the worker is away. The default changes as much of the map as three days on 2,000 nodes
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=500), default_value_t = 250)]
    relays: u16,
    #[command(flatten)]
    setup: Setup,
}

#[derive(Clone, Copy, Debug)]
enum First {
    Fetch,
    Send,
}

pub async fn main(Arguments { relays, setup }: Arguments) -> Result<()> {
    let mut rig = setup.rig(&Plan::new(*Plan::NODES.start())).await?;
    let invite = rig.network.invite();
    let map = first_map(&invite).await?;
    time_all("newest", &invite, &map, map.version()).await?;

    let new = join(&mut rig, NodeRole::Relay, relays.into()).await?;
    rig.network.wait_until(|status| status.ready).await?;
    // Only their entries are wanted. Their links to each other would load the machine, and the old map names none of them.
    new.iter().try_for_each(|&node| rig.network.node(node).pause())?;
    new.iter().try_for_each(|&node| rig.network.node(node).kill())?;
    sleep(SETTLE).await;
    let newest = first_map(&invite).await?;
    println!("the map has grown by {} bytes", newest.to_bytes().len() - map.to_bytes().len());
    time_all("old", &invite, &map, newest.version()).await
}

async fn time_all(label: &str, invite: &Invite, map: &WorkerMap, newest: u64) -> Result<()> {
    for profile in ["mobile", "geo", "edge"] {
        // Without loss, a few runs show a small difference.
        let spec = LinkSpec { loss: 0.0, ..LinkSpec::profile(profile).context("there is no such link")? };
        for first in [First::Fetch, First::Send] {
            let workers = (0..WORKERS).map(|_| come_online(invite, map, newest, spec, first));
            let times = timeout(WORKER_LIMIT, try_join_all(workers)).await.context("a worker is stuck")??;
            let Spread { p50, max, .. } = Spread::of(times).context("no worker ran")?;
            println!(
                "{label} map, {profile}, {first:?}: p50_seconds={p50:.3} max_seconds={max:.3} load_average={}",
                load_average()
            );
        }
    }
    Ok(())
}

/// The seconds from opening a client until its first request is done. It must get the newest map too, sooner or later.
async fn come_online(
    invite: &Invite,
    map: &WorkerMap,
    newest: u64,
    spec: LinkSpec,
    first: First,
) -> Result<f64> {
    let link = Link::new(spec, true, system_random());
    link.set_plugged(true);
    let options = Options {
        dialer: Dialer::new(link.before(RealSockets(Ipv4Addr::LOCALHOST.into()))),
        map: Some(map.clone()),
        ..Options::default()
    };
    let client = Client::in_memory(Identity::generate(&mut system_random()), invite, options)?;
    let began = Instant::now();
    match first {
        First::Fetch => client.fetch().await?,
        First::Send => {
            let row =
                client.send(&Draft::to(client.address(), Message::text("x".repeat(200))).uncompressed())?;
            ensure!(client.wait_saved(row, WORKER_LIMIT).await? == State::Saved, "a send was not saved");
        }
    }
    let seconds = began.elapsed().as_secs_f64();
    while client.map().version() < newest {
        sleep(LOOK_GAP).await;
    }
    Ok(seconds)
}
