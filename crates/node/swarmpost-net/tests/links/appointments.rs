//! Links that cannot be told to wait before their handshake, as a browser's cannot.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use swarmpost_base::Random;
use swarmpost_link::transport::quic::Port;
use swarmpost_link::{Dialer, Door, GuardEvent};
use swarmpost_map::{Contact, Duty};
use swarmpost_net::WorkerLinks;
use swarmpost_radio::MemoryNetwork;
use swarmpost_wire::link::{Down, Notice, StreamId};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::guard::{self, PASS, Worker};
use crate::workers::{Detour, start_guard_with};
use crate::{key, next};

/// Has the guard lag so badly that it gives about five turns a second, and puts so many in its line.
pub fn crowd(door: Door, waiting: u64) {
    door.keep_line();
    let mut turns = Vec::new();
    while door.line().unwrap().0 < waiting {
        turns.extend(door.turn_for_onions(false));
    }
    tokio::spawn(async move {
        let _kept = turns;
        loop {
            door.note_lag(Duration::from_secs(1));
            sleep(Duration::from_millis(10)).await;
        }
    });
}

/// A sender's first packets have no more meaning for the door than a browser's.
#[tokio::test(start_paused = true)]
async fn handshakes_that_the_door_cannot_put_off_are_paced_ahead_of_the_line() {
    let (network, (sender, events)) = (MemoryNetwork::default(), mpsc::channel(64));
    let guard = Contact { key: key(1).public(), address: ([127, 0, 0, 1], 1).into() };
    let port = Port::new(&key(1), network.host().listen(guard.address).0, Random::seed_from_u64(1)).unwrap();
    let links = WorkerLinks::on_port(port, 0, sender);
    crowd(links.door().clone(), 1000);
    let _endings = guard::serve(links.clone(), events);
    sleep(Duration::from_secs(3)).await;
    let dial = |seed| {
        let dialer = Dialer::with_random(Arc::new(network.host()), Random::seed_from_u64(seed));
        Worker::dial_for(Duty::Send, false, &dialer, guard, PASS)
    };
    let _workers = Vec::from_iter((0..30).map(dial));
    sleep(Duration::from_secs(1)).await;
    assert!((10..20).contains(&links.connected()), "{} have had their handshakes", links.connected());
    sleep(Duration::from_millis(1200)).await;
    assert_eq!(links.connected(), 30);
}

#[tokio::test]
async fn a_link_by_tcp_waits_with_its_onions_and_may_give_one_up_meanwhile() {
    let (guard, tcp, mut endings) = start_guard_with(|links| crowd(links.door().clone(), 30));
    let began = Instant::now();
    let mut worker = Worker::dial(&Dialer::new(Arc::new(Detour { udp_allowed: false, tcp })), guard, PASS);
    let [given_up, kept] = [(); 2].map(|()| worker.ask(128, 500, false));
    let (mut receipts, mut is_told) = (0, false);
    loop {
        match next(&mut worker.events).await.1 {
            GuardEvent::Notice(Notice::TURN) => break,
            GuardEvent::Notice(Notice::InLine { .. }) => is_told = true,
            GuardEvent::Down(_, Down::Taken { .. }) => {
                receipts += 1;
                worker.link.cancel(StreamId(given_up as u64));
            }
            event @ (GuardEvent::Down(..) | GuardEvent::Closed(_)) => panic!("{event:?}"),
            _ => {}
        }
    }
    assert!(is_told && receipts >= 2 && began.elapsed() > Duration::from_secs(1));
    assert_eq!(worker.answer(kept).await, 500);
    let ending = next(&mut endings).await;
    assert!(matches!(ending, swarmpost_service::LinkEvent::Drained(StreamId(2), 500)), "{ending:?}");
}
