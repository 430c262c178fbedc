//! Measures what an empty poll and a 200-byte send cost on a warm QUIC link, both ways, without IP and UDP headers.
//!
//! `cargo run -p swarmpost-client --example link_cost -- INVITE_FILE`

use std::io::{self, IoSliceMut};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::{error::Error, net::SocketAddr, pin::Pin, sync::Arc, time::Duration};

use swarmpost_client::{Client, Draft, Identity, Message, Options, Receive};
use swarmpost_link::quinn::udp::{RecvMeta, Transmit};
use swarmpost_link::quinn::{AsyncUdpSocket, UdpPoller};
use swarmpost_link::{Connecting, Dialer, Sockets, SystemSockets};

const ROUNDS: u32 = 40;
/// Long enough for delayed acknowledgments, which would otherwise ride on the next request.
const GAP: Duration = Duration::from_millis(200);

static SENT: AtomicUsize = AtomicUsize::new(0);
static RECEIVED: AtomicUsize = AtomicUsize::new(0);

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let invite =
        std::fs::read_to_string(std::env::args().nth(1).ok_or("usage: link_cost INVITE_FILE")?)?.parse()?;
    let options = Options { dialer: Dialer::new(Arc::new(CountedSockets)), ..Options::default() };
    let client = Client::in_memory(Identity::generate(&mut rand::rng()), &invite, options)?;
    client.fetch().await?;
    client.set_receive(Receive::Poll(GAP));
    tokio::time::sleep(GAP * 5 / 2).await;
    take_counts();
    tokio::time::sleep(GAP * ROUNDS).await;
    report("an empty poll");

    client.set_receive(Receive::Manual);
    let draft = Draft::to(Identity::generate(&mut rand::rng()).address(), Message::text("x".repeat(200)))
        .uncompressed();
    for _ in 0..ROUNDS {
        client.wait_saved(client.send(&draft)?, Duration::from_secs(30)).await?;
        tokio::time::sleep(GAP).await;
    }
    report("a 200-byte send");
    Ok(())
}

fn take_counts() -> [usize; 2] {
    [&SENT, &RECEIVED].map(|count| count.swap(0, Relaxed))
}

fn report(what: &str) {
    let [up, down] = take_counts().map(|bytes| bytes / ROUNDS as usize);
    println!("{what}: {} bytes ({up} up, {down} down)", up + down);
}

struct CountedSockets;

impl Sockets for CountedSockets {
    fn packet_socket(&self, guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        Ok(Arc::new(Counted(SystemSockets::default().packet_socket(guard)?)))
    }

    fn connect(&self, _: SocketAddr) -> Connecting {
        Box::pin(async { Err(io::Error::other("only QUIC is measured")) })
    }
}

#[derive(Debug)]
struct Counted(Arc<dyn AsyncUdpSocket>);

impl AsyncUdpSocket for Counted {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.0.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.0.try_send(transmit).inspect(|()| _ = SENT.fetch_add(transmit.contents.len(), Relaxed))
    }

    fn poll_recv(
        &self,
        cx: &mut Context,
        buffers: &mut [IoSliceMut],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let count = ready!(self.0.poll_recv(cx, buffers, meta))?;
        RECEIVED.fetch_add(meta[..count].iter().map(|meta| meta.len).sum(), Relaxed);
        Poll::Ready(Ok(count))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    fn max_receive_segments(&self) -> usize {
        self.0.max_receive_segments()
    }
}
