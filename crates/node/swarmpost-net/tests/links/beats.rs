//! A guard that has a line serves each link on a beat. Run with `--nocapture` for the figures.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use swarmpost_base::Random;
use swarmpost_link::transport::quic::Port;
use swarmpost_link::{Dialer, lock};
use swarmpost_map::Contact;
use swarmpost_net::WorkerLinks;
use swarmpost_radio::{Link, LinkSpec, MemoryNetwork, Span};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::appointments::crowd;
use crate::bad_link::{EDGE, GEO, MOBILE};
use crate::guard::{self, PASS, Worker};
use crate::key;
use crate::watched::Watched;

const SEEDS: u64 = 20;

/// The seconds, the bursts and the calls to send that a download takes, summed over the seeds.
async fn download(spec: LinkSpec, bytes: u32, has_line: bool, has_parity: bool) -> [f64; 3] {
    let mut sums = [0.0; 3];
    for seed in 0..SEEDS {
        let (network, mut random) = (MemoryNetwork::default(), Random::seed_from_u64(seed));
        let guard = Contact { key: key(1).public(), address: ([127, 0, 0, 1], 1).into() };
        let segments = if has_parity { 32 } else { 1 };
        let socket = Arc::new(Watched::new(network.host().listen(guard.address).0, segments));
        let (port, (sender, events)) =
            (Port::new(&key(1), socket.clone(), random.fork()).unwrap(), mpsc::channel(64));
        let links = WorkerLinks::on_port(port, 0, sender);
        guard::serve(links.clone(), events);
        let link = Link::new(spec, true, random.fork());
        link.set_plugged(true);
        let mut worker = Worker::dial(&Dialer::with_random(link.before(network.host()), random), guard, PASS);
        // Parity needs a window that has grown.
        let greeting = worker.ask(256, if has_parity { 100_000 } else { 1 }, false);
        worker.answer(greeting).await;
        if has_line {
            crowd(links.door().clone(), 5000);
        }
        sleep(Duration::from_secs(1)).await;
        worker.twice = has_parity;
        let (began, stream) = (Instant::now(), worker.ask(256, bytes, true));
        assert_eq!(worker.answer(stream).await, bytes as usize);
        let mut bursts = lock(&socket.seen).calls.clone();
        bursts.retain(|at| *at >= began);
        let calls = bursts.len() as f64;
        bursts.dedup();
        sums = [sums[0] + began.elapsed().as_secs_f64(), sums[1] + bursts.len() as f64, sums[2] + calls];
        links.close_all();
    }
    sums
}

#[tokio::test(start_paused = true)]
async fn beats_gather_a_fast_links_packets_and_slow_no_link_much() {
    let short_queue = |spec| LinkSpec { queue: Some(Span::fixed(0.1)), ..spec };
    for (name, spec, bytes, bursts_max) in [
        ("mobile", MOBILE, 75_000, 0.5),
        ("mobile, long", MOBILE, 2_000_000, 0.5),
        ("mobile, short queue", short_queue(MOBILE), 300_000, 0.5),
        ("geo", GEO, 75_000, 0.7),
        ("geo, long", GEO, 500_000, 0.7),
        ("edge", EDGE, 75_000, 1.0),
        ("edge, short queue", short_queue(EDGE), 75_000, 1.0),
    ] {
        let (calm, crowded) =
            (download(spec, bytes, false, false).await, download(spec, bytes, true, false).await);
        let [time, bursts] = [0, 1].map(|figure| crowded[figure] / calm[figure]);
        println!(
            "{name}: {time:.2} of {:.2} s, and {bursts:.2} of {} bursts",
            calm[0] / 20.0,
            calm[1] / 20.0
        );
        assert!(time < 1.1 && bursts <= bursts_max, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_beat_sends_the_packets_under_parity_in_few_calls() {
    let [seconds, _, calls] = download(MOBILE, 75_000, true, true).await.map(|sum| sum / SEEDS as f64);
    println!("{calls} calls in {seconds:.3} s");
    // Thirty packets are under parity.
    assert!(calls < 25.0, "{calls}");
}
