//! What a crowd of wakers costs a guard that has CPU to spare. Run with `--nocapture` for the figures.

use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use swarmpost_base::Random;
use swarmpost_base::limits::REPLY_FRAME_BYTES_MAX;
use swarmpost_link::transport::quic::Port;
use swarmpost_link::{Dialer, lock};
use swarmpost_map::{Contact, Duty};
use swarmpost_net::WorkerLinks;
use swarmpost_radio::{Link, LinkSpec, MemoryNetwork};
use swarmpost_service::{Event, LinkAction, LinkEvent};
use swarmpost_wire::link::{Down, Notice};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::bad_link::{EDGE, GEO, MOBILE};
use crate::guard::{PASS, Worker};
use crate::key;
use crate::watched::Watched;

const WAKERS: u32 = 400;
const ONION_BYTES: usize = 450;
/// The answers to a waker's two flights of requests, in bytes, as among staff who find changed records.
const FLIGHTS: [&[u32]; 2] = [&[14_000, 500, 10_000, 24_000, 1000, 1000, 1000, 1000], &[10_000, 28_000]];

/// A stand-in for the relay, which gives each onion a receipt, and its answer once that has crossed the fleet.
async fn relay(links: WorkerLinks, mut events: mpsc::Receiver<Event>, mut random: Random) {
    while let Some(Event::Link(link, event)) = events.recv().await {
        match event {
            LinkEvent::Opened(_) => links.act(link, LinkAction::Notice(Notice::Welcome { map_version: 1 })),
            LinkEvent::Onion(stream, onion) => {
                links.act(link, LinkAction::Down(stream, Down::Taken { spare_after_ms: 500 }));
                let (links, trip) = (links.clone(), Duration::from_millis(random.random_range(80..320)));
                let mut left = u32::from_le_bytes(*onion.payload.first_chunk().unwrap()) as usize;
                tokio::spawn(async move {
                    sleep(trip).await;
                    while let len @ 1.. = left.min(REPLY_FRAME_BYTES_MAX) {
                        left -= len;
                        let reply = Down::Reply { route: 0, sealed: vec![9; len].into(), last: left == 0 };
                        links.act(link, LinkAction::Down(stream, reply));
                    }
                });
            }
            _ => {}
        }
    }
}

/// For the mean waker: its seconds, and the guard's calls to send, packets sent and packets received.
async fn waking(spec: LinkSpec, gap: Duration) -> [f64; 4] {
    let (network, mut random) = (MemoryNetwork::default(), Random::seed_from_u64(1));
    let guard = Contact { key: key(1).public(), address: ([127, 0, 0, 1], 1).into() };
    let socket = Arc::new(Watched::new(network.host().listen(guard.address).0, 32));
    let (port, (sender, events)) =
        (Port::new(&key(1), socket.clone(), random.fork()).unwrap(), mpsc::channel(1024));
    let links = WorkerLinks::on_port(port, 0, sender);
    tokio::spawn(relay(links.clone(), events, random.fork()));
    let mut wakers = JoinSet::new();
    for _ in 0..WAKERS {
        let link = Link::new(spec, true, random.fork());
        link.set_plugged(true);
        let dialer = Dialer::with_random(link.before(network.host()), random.fork());
        wakers.spawn(async move {
            let (began, mut worker) =
                (Instant::now(), Worker::dial_for(Duty::Read, true, &dialer, guard, PASS));
            worker.takes_receipts = true;
            for flight in FLIGHTS {
                let ask = |&bytes| {
                    let stream = worker.ask(ONION_BYTES, bytes, false);
                    worker.twice = false;
                    (stream, bytes as usize)
                };
                for (stream, bytes) in Vec::from_iter(flight.iter().map(ask)) {
                    assert_eq!(worker.answer(stream).await, bytes);
                }
            }
            let took = began.elapsed().as_secs_f64();
            // Its last acknowledgment counts too.
            sleep(Duration::from_secs(1)).await;
            took
        });
        sleep(gap).await;
    }
    let seconds = wakers.join_all().await.into_iter().sum();
    links.close_all();
    let seen = lock(&socket.seen);
    [seconds, seen.calls.len() as f64, seen.sent as f64, seen.received as f64]
        .map(|sum| sum / f64::from(WAKERS))
}

#[tokio::test(start_paused = true)]
async fn a_waker_in_a_crowd_costs_fewer_calls_and_packets_and_waits_little_longer() {
    for (name, spec, calls_max, packets_max) in
        [("mobile", MOBILE, 0.5, 0.93), ("geo", GEO, 0.8, 1.0), ("edge", EDGE, 1.0, 1.02)]
    {
        let alone = waking(spec, Duration::from_secs(1)).await;
        let crowded = waking(spec, Duration::from_millis(2)).await;
        println!(
            "{name}: seconds, calls, packets down and up: {alone:.2?} alone, and {crowded:.2?} in a crowd"
        );
        let [time, calls] = [0, 1].map(|figure| crowded[figure] / alone[figure]);
        let packets = (crowded[2] + crowded[3]) / (alone[2] + alone[3]);
        assert!(time < 1.1 && calls <= calls_max && packets <= packets_max, "{name}");
    }
}
