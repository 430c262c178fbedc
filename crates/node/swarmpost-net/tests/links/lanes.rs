//! A guard with more links than one thread takes.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use rand::SeedableRng;
use swarmpost_base::Random;
use swarmpost_link::quinn::udp::{RecvMeta, Transmit};
use swarmpost_link::quinn::{AsyncUdpSocket, UdpPoller};
use swarmpost_link::transport::quic::Port;
use swarmpost_link::{Connecting, Dialer, GuardEvent, Sockets, SystemSockets};
use swarmpost_map::Contact;
use swarmpost_net::WorkerLinks;
use swarmpost_radio::{MemoryNetwork, Power};
use swarmpost_service::Event;
use tokio::sync::mpsc;

use crate::guard::{self, PASS, Worker};
use crate::{key, next};

/// More than the first lane takes.
const WORKERS: usize = 600;

/// Workers behind a NAT that can give them all new ports.
struct Nat(Mutex<Vec<(SocketAddr, Arc<Mapping>)>>, Box<dyn Sockets>);

impl Default for Nat {
    fn default() -> Self {
        Self(Mutex::default(), Box::new(SystemSockets::default()))
    }
}

#[derive(Debug)]
struct Mapping(Mutex<Arc<dyn AsyncUdpSocket>>);

impl Nat {
    fn rebind(&self) {
        for (guard, mapping) in self.0.lock().unwrap().iter() {
            *mapping.0.lock().unwrap() = self.1.packet_socket(*guard).unwrap();
        }
    }
}

impl Sockets for Nat {
    fn packet_socket(&self, guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        let mapping = Arc::new(Mapping(Mutex::new(self.1.packet_socket(guard)?)));
        self.0.lock().unwrap().push((guard, mapping.clone()));
        Ok(mapping)
    }

    fn connect(&self, _: SocketAddr) -> Connecting {
        Box::pin(std::future::pending())
    }
}

impl Mapping {
    fn socket(&self) -> Arc<dyn AsyncUdpSocket> {
        self.0.lock().unwrap().clone()
    }
}

impl AsyncUdpSocket for Mapping {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.socket().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.socket().try_send(transmit)
    }

    fn poll_recv(
        &self,
        cx: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.socket().poll_recv(cx, buffers, metas)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket().local_addr()
    }
}

fn start(events: mpsc::Sender<Event>) -> (WorkerLinks, Contact) {
    let socket = WorkerLinks::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let contact = Contact { key: key(1).public(), address: socket.local_addr().unwrap() };
    let port = Port::with_lanes(&key(1), socket, rand::make_rng(), 3).unwrap();
    (WorkerLinks::on_port(port, 0, events), contact)
}

async fn all_are_answered(workers: &mut [Worker]) {
    let streams =
        Vec::from_iter(workers.iter_mut().zip(1..).map(|(worker, bytes)| worker.ask(128, bytes, false)));
    for ((worker, stream), bytes) in workers.iter_mut().zip(streams).zip(1..) {
        assert_eq!(worker.answer(stream).await, bytes);
    }
}

#[tokio::test]
async fn links_in_every_lane_are_served_follow_a_new_address_and_hear_of_the_end() {
    let (sender, events) = mpsc::channel(1024);
    let ((links, guard), nat) = (start(sender), Arc::new(Nat::default()));
    let (_endings, dialer) = (guard::serve(links.clone(), events), Dialer::new(nat.clone()));
    let mut workers = Vec::from_iter((0..WORKERS).map(|_| Worker::dial(&dialer, guard, PASS)));
    all_are_answered(&mut workers).await;
    nat.rebind();
    all_are_answered(&mut workers).await;
    links.close_all();
    for worker in &mut workers {
        while !matches!(next(&mut worker.events).await.1, GuardEvent::Closed(_)) {}
    }
}

#[tokio::test]
async fn newcomers_wait_outside_while_the_relay_is_behind_and_are_served_when_it_is_not() {
    let (sender, events) = mpsc::channel(1);
    let ((links, guard), dialer) = (start(sender.clone()), Dialer::new(Arc::new(Nat::default())));
    let place = sender.reserve().await.unwrap();
    let began = std::time::Instant::now();
    let mut workers = Vec::from_iter((0..WORKERS).map(|_| Worker::dial(&dialer, guard, PASS)));
    tokio::time::sleep(Duration::from_secs(1)).await;
    // Each of the three lanes lets in 50 a second.
    assert!(links.connected() as f64 <= 3.0 * (1.0 + 50.0 * began.elapsed().as_secs_f64()));
    drop(place);
    let _endings = guard::serve(links, events);
    all_are_answered(&mut workers).await;
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_stalls_just_as_a_worker_moves_finishes_its_download() {
    for steps in 0..8 {
        let (network, (sender, events)) = (MemoryNetwork::default(), mpsc::channel(64));
        let host = network.host();
        let guard = Contact { key: key(1).public(), address: ([127, 0, 0, 1], 1).into() };
        let port = Port::new(&key(1), host.listen(guard.address).0, Random::seed_from_u64(1)).unwrap();
        let _endings = guard::serve(WorkerLinks::on_port(port, 0, sender), events);
        let nat = Arc::new(Nat(Mutex::default(), Box::new(network.host())));
        let mut worker =
            Worker::dial(&Dialer::with_random(nat.clone(), Random::seed_from_u64(2)), guard, PASS);
        all_are_answered(std::slice::from_mut(&mut worker)).await;
        host.set_power(Power::Paused);
        let download = worker.ask(128, 500_000, true);
        tokio::time::sleep(Duration::from_millis(2)).await;
        // The first packets go to the old port.
        nat.rebind();
        host.set_power(Power::Running);
        tokio::time::sleep(Duration::from_millis(2)).await;
        worker.ask(128, 1, false);
        for _ in 0..steps {
            tokio::task::yield_now().await;
        }
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!(worker.answer(download).await, 500_000);
    }
}
