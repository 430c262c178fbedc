//! Each case runs over QUIC, and over TCP.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use swarmpost_link::quinn::AsyncUdpSocket;
use swarmpost_link::{Connecting, Dialer, GuardEvent, STREAMS_MAX, Sockets, SystemSockets};
use swarmpost_map::{Contact, Duty, Pass};
use swarmpost_net::{Listener, PeerLinks, Services, WorkerLinks};
use swarmpost_service::{LinkEvent, STALL_MAX};
use swarmpost_wire::link::{Hello, LinkId, Notice, Obstacle, StreamId, Target};
use tokio::sync::mpsc;

use crate::guard::{self, PASS, Worker};
use crate::{key, next};

/// Sends packets to one port and connections to another, so that a test need not find a port that is free for both.
pub struct Detour {
    pub udp_allowed: bool,
    pub tcp: SocketAddr,
}

impl Sockets for Detour {
    fn packet_socket(&self, guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        match self.udp_allowed {
            true => SystemSockets::default().packet_socket(guard),
            false => Err(io::ErrorKind::PermissionDenied.into()),
        }
    }

    fn connect(&self, _: SocketAddr) -> Connecting {
        SystemSockets::default().connect(self.tcp)
    }
}

fn start(udp_allowed: bool) -> (Dialer, Contact, mpsc::Receiver<LinkEvent>) {
    let (contact, tcp, endings) = start_guard();
    (Dialer::new(Arc::new(Detour { udp_allowed, tcp })), contact, endings)
}

/// Returns the guard's contact for UDP, and its address for TCP.
pub fn start_guard() -> (Contact, SocketAddr, mpsc::Receiver<LinkEvent>) {
    start_guard_with(|links| links.set_stall_limit(STALL_MAX))
}

pub fn start_guard_with(
    set_up: impl FnOnce(&WorkerLinks),
) -> (Contact, SocketAddr, mpsc::Receiver<LinkEvent>) {
    let any = SocketAddr::from(([127, 0, 0, 1], 0));
    let (socket, listener) = (WorkerLinks::bind(any).unwrap(), Listener::bind(any).unwrap());
    let contact = Contact { key: key(1).public(), address: socket.local_addr().unwrap() };
    let tcp = listener.address().unwrap();
    let (sender, events) = mpsc::channel(64);
    let links = WorkerLinks::new(&key(1), socket, 8, sender.clone()).unwrap();
    set_up(&links);
    let services =
        Services { peers: PeerLinks::new(&key(1), tcp, sender), workers: Some(links.clone()), calls: None };
    tokio::spawn(listener.serve(key(1), services, 16));
    (contact, tcp, guard::serve(links, events))
}

#[tokio::test]
async fn more_onions_than_streams_are_all_answered_and_every_byte_is_reported_drained() {
    for udp in [true, false] {
        let (dialer, guard, mut endings) = start(udp);
        let mut worker = Worker::dial(&dialer, guard, PASS);
        let count = 2 * STREAMS_MAX;
        for number in 0..count {
            worker.ask(128 + number % 10 * 15_000, 1 + number as u32 * 50, number % 3 == 0);
        }
        for number in 0..count {
            assert_eq!(worker.answer(number).await, 1 + number * 50);
            assert!(matches!(next(&mut endings).await, LinkEvent::Drained(..)));
        }
        assert_eq!(worker.link.status().is_tcp, !udp);
    }
}

#[tokio::test]
async fn the_guard_hears_of_a_cancelled_stream_and_then_of_a_dropped_link() {
    for udp in [true, false] {
        let (dialer, guard, mut endings) = start(udp);
        let mut worker = Worker::dial(&dialer, guard, PASS);
        let endless = worker.ask(128, u32::MAX, true);
        while worker.replies[endless].0 < 1_000_000 {
            worker.take_event().await;
        }
        worker.link.cancel(StreamId(endless as u64));
        let after = worker.ask(128, 2_000_000, true);
        assert_eq!(worker.answer(after).await, 2_000_000);
        assert!(matches!(next(&mut endings).await, LinkEvent::Cancelled(_)));
        assert!(matches!(next(&mut endings).await, LinkEvent::Drained(..)));
        drop(worker);
        assert!(matches!(next(&mut endings).await, LinkEvent::Closed));
    }
}

#[tokio::test]
async fn a_last_notice_arrives_before_the_link_closes() {
    for udp in [true, false] {
        let (dialer, guard, _) = start(udp);
        let mut worker = Worker::dial(&dialer, guard, Pass([2; 16]));
        assert!(matches!(next(&mut worker.events).await.1, GuardEvent::Up { .. }));
        assert!(matches!(next(&mut worker.events).await.1, GuardEvent::Notice(Notice::BadPass)));
        assert!(matches!(next(&mut worker.events).await.1, GuardEvent::Closed(_)));
    }
}

#[tokio::test]
async fn the_handshake_says_whether_the_guard_gives_the_all_clear() {
    for (udp_allowed, is_given) in [(true, true), (true, false), (false, true), (false, false)] {
        let (guard, tcp, _) = start_guard_with(|links| links.tls().set_all_clear(is_given));
        let mut worker = Worker::dial(&Dialer::new(Arc::new(Detour { udp_allowed, tcp })), guard, PASS);
        let GuardEvent::Up { is_all_clear, .. } = next(&mut worker.events).await.1 else { panic!("no link") };
        assert_eq!(is_all_clear, is_given);
    }
}

#[tokio::test]
async fn a_guard_with_another_key_is_refused() {
    for udp in [true, false] {
        let (dialer, guard, _) = start(udp);
        let mut worker = Worker::dial(&dialer, Contact { key: key(2).public(), ..guard }, PASS);
        let GuardEvent::Closed(error) = next(&mut worker.events).await.1 else { panic!("it came up") };
        assert!(error.to_string().contains("another key"), "{error}");
    }
}

#[tokio::test]
async fn an_oversized_onion_ends_the_link() {
    for udp in [true, false] {
        let (dialer, guard, mut endings) = start(udp);
        let mut worker = Worker::dial(&dialer, guard, PASS);
        worker.ask(1 << 20, 1, false);
        assert!(matches!(next(&mut endings).await, LinkEvent::Closed));
    }
}

/// A device with IPv6 alone.
struct OnlyV6;

impl Sockets for OnlyV6 {
    fn packet_socket(&self, guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        match guard {
            SocketAddr::V4(_) => Err(io::ErrorKind::NetworkUnreachable.into()),
            SocketAddr::V6(_) => SystemSockets::default().packet_socket(guard),
        }
    }

    fn connect(&self, _: SocketAddr) -> Connecting {
        Box::pin(std::future::ready(Err(io::ErrorKind::NetworkUnreachable.into())))
    }
}

#[tokio::test]
async fn a_device_with_only_ipv6_uses_that_address_or_is_told_that_it_has_no_route() {
    let socket = WorkerLinks::bind("[::1]:0".parse().unwrap()).unwrap();
    let (v4, v6) = ("127.0.0.1:9".parse().unwrap(), socket.local_addr().unwrap());
    let (sender, events) = mpsc::channel(64);
    let _endings = guard::serve(WorkerLinks::new(&key(1), socket, 8, sender).unwrap(), events);
    let first_event = async |addresses| {
        let ((sender, mut events), target) =
            (mpsc::channel(8), Target::Relay { key: key(1).public(), addresses });
        let hello = Hello { pass: PASS, duty: Duty::Read, map_version: None, is_returning: false };
        let _link = Dialer::new(Arc::new(OnlyV6)).dial(LinkId(1), target, hello, sender);
        next(&mut events).await.1
    };
    assert!(matches!(first_event(vec![v4, v6]).await, GuardEvent::Up { .. }));
    assert!(matches!(first_event(vec![v4]).await, GuardEvent::Closed(Obstacle::NoRoute)));
}

/// The guard's thread is the bottleneck, so acknowledgments come back before it has finished sending.
#[tokio::test]
async fn no_download_stops_at_a_guard_that_is_short_of_time() {
    // The guard's TCP port is another, so every link is QUIC.
    let (dialer, (guard, ..)) = (Dialer::new(Arc::new(SystemSockets::default())), start_guard());
    tokio::spawn(async {
        loop {
            std::thread::sleep(Duration::from_millis(10));
            tokio::task::yield_now().await;
        }
    });
    let elsewhere =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let download = |dialer: Dialer| async move {
        let mut worker = Worker::dial(&dialer, guard, PASS);
        let stream = worker.ask(128, 3_000_000, true);
        // This fails after a minute of silence, which is sooner than a keep-alive could hide the fault.
        worker.answer(stream).await
    };
    let downloads: Vec<_> = (0..200).map(|_| elsewhere.spawn(download(dialer.clone()))).collect();
    let mut outcomes = Vec::new();
    for download in downloads {
        outcomes.push(download.await.ok());
    }
    elsewhere.shutdown_background();
    assert_eq!(outcomes, [Some(3_000_000); 200]);
}

#[tokio::test]
async fn an_onion_that_waited_through_a_stall_of_its_guard_is_lost_with_its_link() {
    for udp_allowed in [true, false] {
        let (guard, tcp, mut endings) =
            start_guard_with(|links| links.set_stall_limit(Duration::from_secs(2)));
        let mut worker = Worker::dial(&Dialer::new(Arc::new(Detour { udp_allowed, tcp })), guard, PASS);
        let fresh = worker.ask(128, 10, false);
        worker.answer(fresh).await;
        assert!(matches!(next(&mut endings).await, LinkEvent::Drained(..)));
        worker.ask(128, 10, false);
        // The guard shares this thread.
        std::thread::sleep(Duration::from_millis(2100));
        assert!(matches!(next(&mut endings).await, LinkEvent::Closed), "the onion was passed on");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_relay_is_told_which_links_come_from_one_address() {
    let any = SocketAddr::from(([127, 0, 0, 1], 0));
    let (socket, listener) = (WorkerLinks::bind(any).unwrap(), Listener::bind(any).unwrap());
    // Each answers by one protocol alone.
    let addresses = [socket.local_addr().unwrap(), listener.address().unwrap()];
    let (sender, mut events) = mpsc::channel(64);
    let workers = Some(WorkerLinks::new(&key(99), socket, 8, sender.clone()).unwrap());
    let services = Services { peers: PeerLinks::new(&key(99), addresses[1], sender), workers, calls: None };
    tokio::spawn(listener.serve(key(99), services, 16));
    let (mut sources, mut kept) = (Vec::new(), Vec::new());
    for address in addresses {
        for last in [2, 3] {
            let dialer = Dialer::new(Arc::new(SystemSockets { source: Some([127, 0, 0, last].into()) }));
            kept.push(Worker::dial(&dialer, Contact { key: key(99).public(), address }, PASS));
            loop {
                if let swarmpost_service::Event::Link(link, LinkEvent::Opened(_)) = next(&mut events).await {
                    break sources.push(link.source());
                }
            }
        }
    }
    assert!(sources[0] != sources[1] && sources[..2] == sources[2..], "{sources:?}");
}
