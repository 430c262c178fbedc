//! `surge`: one tier of the shipped binary is starved of CPU, and offered several times what it can take.
//!
//! The load obeys push-back as a worker does: a link that is told to wait asks nothing until then.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rand::RngExt;
use rustix::process::Pid;
use swarmpost_base::system_random;
use swarmpost_history::Spread;
use swarmpost_local::Plan;
use swarmpost_map::{Duty, NodeRole};
use tokio::time::sleep_until;

use super::{
    bench::{Bench, Counts, LAST_ANSWER_WAIT, WARMUP},
    load::{Answer, Link, Pace, STREAMS_MAX, Target, Work},
    rig,
};
use crate::{lock, starving::Ration};

const IN_FLIGHT: usize = 1024;
const RATE_PER_LINK: f64 = 25.0;
/// Of the peak rate, before and after the surge.
const CALM_SHARE: f64 = 0.3;
/// A request is prompt if it is answered, or told to wait, within this.
const PROMPT_SECONDS: f64 = 1.0;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Tier {
    Guards,
    Middles,
    Members,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The tier to starve
    tier: Tier,
    /// The percentage of a core that each of its nodes gets
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=99), default_value_t = 10)]
    percent: u32,
    /// Offer this many times the peak rate
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=10), default_value_t = 3)]
    times: u32,
    /// Poll empty mailboxes, instead of sending 2 KiB
    #[arg(long)]
    polls: bool,
    #[command(flatten)]
    rig: rig::Arguments,
    #[command(flatten)]
    bench: Bench,
}

/// The surge lasts from `from` to `to`, and calm until `end`.
#[derive(Clone, Copy)]
struct Timetable {
    from: Instant,
    to: Instant,
    end: Instant,
    /// Between one link's requests.
    calm_gap: Duration,
    surge_gap: Duration,
}

/// What became of one request.
struct Fate {
    due: Instant,
    /// Until its answer, or the first word that it must wait.
    heard_seconds: f64,
    served_at: Option<Instant>,
}

/// Returns whether every acknowledged message was there afterwards.
pub async fn main(Arguments { tier, percent, times, polls, rig, bench }: Arguments) -> Result<bool> {
    let mut rig = rig.start(&bench, &Plan::new(*Plan::NODES.start())).await?;
    let target = rig.target(if polls { Work::EmptyPolls } else { Work::sends_of(2048)? }).await?;
    let map = rig.map().await?;
    let mut relays = |duty| map.relays_with(duty).map(|(relay, _)| rig.process(relay)).collect::<Result<_>>();
    let starving = starve(
        match tier {
            Tier::Guards => relays(target.duty())?,
            Tier::Middles => relays(Duty::Middle)?,
            Tier::Members => rig.processes(NodeRole::Storage)?,
        },
        f64::from(percent) / 100.0,
    );
    let measure_peak = async |(links, pace)| {
        let loaded = target.clone();
        let load = move |link, window| loaded.clone().load(link, pace, window);
        anyhow::Ok(bench.measure(&[], links, load).await?.per_second.max(1.0))
    };
    let peak = measure_peak(Pace::InFlight(IN_FLIGHT).over_links()).await?;

    let links = (peak * f64::from(times) / RATE_PER_LINK).ceil();
    // A few busy links share their packets, so a guard serves more on those than it ever could on the surge's many.
    let spread_peak =
        measure_peak((links as usize, Pace::InFlight(IN_FLIGHT.div_ceil(links as usize)))).await?;
    let (from, length) = (Instant::now() + WARMUP, Duration::from_secs(bench.seconds.into()));
    let timetable = Timetable {
        from,
        to: from + length,
        end: from + 2 * length,
        calm_gap: Duration::from_secs_f64(links / (peak * CALM_SHARE)),
        surge_gap: Duration::from_secs_f64(links / (peak * f64::from(times))),
    };
    let fates = Arc::<Mutex<Vec<Fate>>>::default();
    let (loaded, noted) = (target.clone(), fates.clone());
    let load = move |number| load_link(loaded.clone(), number, timetable, noted.clone());
    let counts = bench.spawn(links as usize, load)?.counts().await?;
    drop(starving);
    counts.first_failure.iter().for_each(|why| eprintln!("the first failure: {why}"));
    target.read_back().await?;
    println!(
        "peak_per_second={peak:.0} peak_on_same_links_per_second={spread_peak:.0} failed={} {}",
        counts.failed,
        timetable.figures(&lock(&fates), peak, spread_peak)?
    );
    Ok(true)
}

/// Holds each of `processes` to its own `share` of a core, until the result is dropped.
fn starve(processes: Vec<Pid>, share: f64) -> Vec<Ration> {
    let hold = |process| {
        let ration = Ration::new(share, None);
        ration.hold(0, process);
        ration
    };
    processes.into_iter().map(hold).collect()
}

async fn load_link(
    target: Arc<Target>,
    number: usize,
    timetable: Timetable,
    fates: Arc<Mutex<Vec<Fate>>>,
) -> Result<Counts> {
    let Timetable { from, to, end, calm_gap, surge_gap } = timetable;
    let mut link = Link::dial(target.clone(), target.duty(), number)?;
    let (mut counts, mut random) = (Counts::default(), system_random());
    let (mut due, mut resting_until) = (Instant::now() + calm_gap.mul_f64(random.random()), Instant::now());
    let note = |due, heard_seconds, served_at| lock(&fates).push(Fate { due, heard_seconds, served_at });
    while due < end || link.open_count() > 0 {
        let (asked, answer) = tokio::select! {
            biased;
            answered = link.answer() => answered?,
            () = sleep_until(due.into()), if due < end => {
                match () {
                    () if due < resting_until => note(due, 0.0, None),
                    () if link.open_count() >= STREAMS_MAX => note(due, f64::INFINITY, None),
                    () => link.ask_next(due)?,
                }
                due += if (from..to).contains(&due) { surge_gap } else { calm_gap };
                continue;
            }
            () = sleep_until((end + LAST_ANSWER_WAIT).into()) => break,
        };
        let now = Instant::now();
        if let Answer::Busy(wait_ms) = answer {
            let wait = Duration::from_millis(wait_ms.into());
            resting_until = resting_until.max(now + wait + wait.mul_f64(random.random()));
        }
        let is_served = target.settle(&asked, answer, &mut counts);
        note(asked.due, (asked.told_at.unwrap_or(now) - asked.due).as_secs_f64(), is_served.then_some(now));
    }
    for due in link.open_since() {
        note(due, f64::INFINITY, None);
        counts.fail(|| "no answer came".into());
    }
    Ok(counts)
}

impl Timetable {
    fn figures(&self, fates: &[Fate], peak: f64, spread_peak: f64) -> Result<String> {
        let surge = self.from..self.to;
        let offered = Vec::from_iter(fates.iter().filter(|fate| surge.contains(&fate.due)));
        let prompt = offered.iter().filter(|fate| fate.heard_seconds <= PROMPT_SECONDS).count();
        let wait = |fate: &Fate| Some((fate.served_at? - fate.due).as_secs_f64());
        let waits = Spread::of(offered.iter().copied().filter_map(wait)).context("nothing was served")?;
        let served = fates.iter().filter(|fate| fate.served_at.is_some_and(|at| surge.contains(&at))).count();
        let rate = served as f64 / (self.to - self.from).as_secs_f64();
        // Things are normal again once 99% of the requests that are yet to come are served promptly.
        let is_bad = |fate: &&Fate| wait(fate).is_none_or(|wait| wait > PROMPT_SECONDS);
        let after = || fates.iter().filter(|fate| fate.due >= self.to);
        let mut bad = Vec::from_iter(after().filter(is_bad).map(|fate| fate.due - self.to));
        bad.sort();
        let is_normal_from = |(place, at): &(usize, &Duration)| {
            100 * (bad.len() - place) <= after().filter(|fate| fate.due - self.to >= **at).count()
        };
        let normal = bad.iter().enumerate().find(is_normal_from).map(|(_, at)| at).or(bad.last());
        Ok(format!(
            "served_p50_s={:.2} served_p99_s={:.2} prompt_percent={:.1} share_of_peak={:.2} share_on_same_links={:.2} normal_after_s={:.1}",
            waits.p50,
            waits.p99,
            100.0 * prompt as f64 / offered.len() as f64,
            rate / peak,
            rate / spread_peak,
            normal.copied().unwrap_or_default().as_secs_f64(),
        ))
    }
}
