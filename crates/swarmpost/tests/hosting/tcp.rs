//! Uploads where UDP is blocked: a silent guard is left quickly, and a slow link is not taken for one.

use std::future::pending;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::system_random;
use swarmpost_client::{Client, Draft, Event, Message, Options, Receive, State};
use swarmpost_link::quinn::udp::{RecvMeta, Transmit};
use swarmpost_link::quinn::{AsyncUdpSocket, UdpPoller};
use swarmpost_link::{ByteStream, Connecting, Dialer, Sockets, SystemSockets};
use swarmpost_map::Duty;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, duplex, split};

use crate::fleet::{Fleet, id, letter, person, save};

/// An uplink behind a deep buffer, so that writing to it says nothing about what has arrived.
struct Uplink {
    byte_time: Duration,
    dials: AtomicUsize,
    /// A guard that nothing reaches any more.
    unplugged: Arc<OnceLock<SocketAddr>>,
}

impl Sockets for Uplink {
    fn packet_socket(&self, _: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        Err(io::ErrorKind::PermissionDenied.into())
    }

    fn connect(&self, guard: SocketAddr) -> Connecting {
        self.dials.fetch_add(1, Ordering::Relaxed);
        let (byte_time, unplugged) = (self.byte_time, self.unplugged.clone());
        let is_unplugged = move || unplugged.get() == Some(&guard);
        Box::pin(async move {
            let (mut from_guard, to_guard) = split(SystemSockets::default().connect(guard).await?);
            let (near, far) = duplex(32 * 1024);
            let (from_worker, mut to_worker) = split(far);
            tokio::spawn(async move {
                tokio::try_join!(
                    pace(from_worker, to_guard, byte_time, is_unplugged),
                    copy(&mut from_guard, &mut to_worker)
                )
            });
            Ok(Box::new(near) as Box<dyn ByteStream>)
        })
    }
}

async fn pace(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    byte_time: Duration,
    is_unplugged: impl Fn() -> bool,
) -> io::Result<()> {
    let mut packet = [0; 1400];
    while let length @ 1.. = from.read(&mut packet).await? {
        if is_unplugged() {
            pending::<()>().await;
        }
        tokio::time::sleep(byte_time * length as u32).await;
        to.write_all(&packet[..length]).await?;
    }
    Ok(())
}

/// A sender whose link is up.
async fn sender(fleet: &Fleet, byte_time: Duration) -> (Client, Arc<Uplink>) {
    let uplink = Arc::new(Uplink { byte_time, dials: AtomicUsize::new(0), unplugged: Arc::default() });
    let options = Options { dialer: Dialer::new(uplink.clone()), ..Options::default() };
    let client = Client::in_memory(person(1), &fleet.network.invite(), options).unwrap();
    save(&client, &letter(&person(2), 1)).await;
    (client, uplink)
}

fn file(bytes: usize) -> Draft {
    let mut data = vec![0; bytes];
    system_random().fill(&mut data[..]);
    Draft::to(person(2).address(), Message::file("photo.jpg", data)).with_id(id(2))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_gets_round_a_silent_guard_within_seconds() {
    let fleet = Fleet::start().await;
    let (client, uplink) = sender(&fleet, Duration::ZERO).await;
    uplink.unplugged.set(client.link_for(Duty::Send).unwrap().contact.address).unwrap();
    let row = client.send(&file(150_000)).unwrap();
    assert_eq!(client.wait_saved(row, Duration::from_secs(10)).await.unwrap(), State::Saved);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_crosses_a_20_kbit_uplink_once_and_costs_no_dial() {
    let fleet = Fleet::start().await;
    let (client, uplink) = sender(&fleet, Duration::from_micros(400)).await;
    let (dials, row) = (uplink.dials.load(Ordering::Relaxed), client.send(&file(40_000)).unwrap());
    // The file alone takes 16 s.
    assert_eq!(client.wait_saved(row, Duration::from_secs(24)).await.unwrap(), State::Saved);
    assert_eq!(uplink.dials.load(Ordering::Relaxed), dials);
}

/// A firewall that can begin to drop the UDP that leaves, and lets all else through.
#[derive(Debug)]
struct Firewall<T>(Arc<AtomicBool>, T);

impl Sockets for Firewall<()> {
    fn packet_socket(&self, guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        Ok(Arc::new(Firewall(self.0.clone(), SystemSockets::default().packet_socket(guard)?)))
    }

    fn connect(&self, guard: SocketAddr) -> Connecting {
        SystemSockets::default().connect(guard)
    }
}

impl AsyncUdpSocket for Firewall<Arc<dyn AsyncUdpSocket>> {
    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        if self.0.load(Ordering::Relaxed) { Ok(()) } else { self.1.try_send(transmit) }
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.1.clone().create_io_poller()
    }

    fn poll_recv(
        &self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.1.poll_recv(cx, buffers, meta)
    }

    fn max_receive_segments(&self) -> usize {
        self.1.max_receive_segments()
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.1.local_addr()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_whose_guard_no_longer_hears_it_gets_a_file_over_tcp() {
    let (fleet, is_dropping) = (Fleet::start().await, Arc::<AtomicBool>::default());
    let dialer = Dialer::new(Arc::new(Firewall(is_dropping.clone(), ())));
    let options = Options { dialer, receive: Receive::Push, ..Options::default() };
    let follower = Client::in_memory(person(2), &fleet.network.invite(), options).unwrap();
    let (writer, _) = sender(&fleet, Duration::ZERO).await;
    while follower.link_for(Duty::Send).is_none() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let mut events = follower.events();
    is_dropping.store(true, Ordering::Relaxed);
    // Its head is still pushed, and the request for its parts is lost.
    save(&writer, &file(50_000)).await;
    let delivery = async {
        while !matches!(events.recv().await.unwrap(), Event::Delivered { id: got, .. } if got == id(2)) {}
    };
    tokio::time::timeout(Duration::from_secs(12), delivery).await.expect("the file is due");
    assert!(follower.link_for(Duty::Read).unwrap().tcp);
}

/// A way out that can begin to drop the UDP that leaves, and all that comes from one relay or goes to it.
#[derive(Debug, Default)]
struct Blocks {
    udp: Arc<AtomicBool>,
    dead: Arc<std::sync::OnceLock<SocketAddr>>,
}

#[derive(Debug)]
struct Deaf(Arc<dyn AsyncUdpSocket>, SocketAddr, Arc<std::sync::OnceLock<SocketAddr>>);

impl Sockets for Blocks {
    fn packet_socket(&self, guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        Ok(Arc::new(Deaf(Firewall(self.udp.clone(), ()).packet_socket(guard)?, guard, self.dead.clone())))
    }

    fn connect(&self, guard: SocketAddr) -> Connecting {
        if self.dead.get() == Some(&guard) {
            Box::pin(pending())
        } else {
            SystemSockets::default().connect(guard)
        }
    }
}

impl AsyncUdpSocket for Deaf {
    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        self.0.try_send(transmit)
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.0.clone().create_io_poller()
    }

    fn poll_recv(
        &self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        if self.2.get() == Some(&self.1) { Poll::Pending } else { self.0.poll_recv(cx, buffers, meta) }
    }

    fn max_receive_segments(&self) -> usize {
        self.0.max_receive_segments()
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_has_mail_within_five_seconds_of_its_guard_dying_behind_a_new_block_on_udp() {
    let (fleet, blocks) = (Fleet::start().await, Arc::<Blocks>::default());
    let options =
        Options { dialer: Dialer::new(blocks.clone()), receive: Receive::Push, ..Options::default() };
    let follower = Client::in_memory(person(2), &fleet.network.invite(), options).unwrap();
    let (writer, _) = sender(&fleet, Duration::ZERO).await;
    while follower.link_for(Duty::Send).is_none() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    // Just after a push, the next pulse is furthest off.
    let mut events = follower.events();
    let mut await_letter = async |number| {
        save(&writer, &letter(&person(2), number)).await;
        let delivery = async {
            while !matches!(events.recv().await.unwrap(), Event::Delivered { id: got, .. } if got == id(number))
            {
            }
        };
        tokio::time::timeout(Duration::from_secs(5), delivery).await.expect("the letter is due");
    };
    await_letter(2).await;
    blocks.udp.store(true, Ordering::Relaxed);
    blocks.dead.set(follower.link_for(Duty::Read).unwrap().contact.address).unwrap();
    await_letter(3).await;
}
