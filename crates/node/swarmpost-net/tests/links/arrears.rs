//! A guard whose socket is never empty.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use swarmpost_link::Dialer;
use swarmpost_link::quinn::udp::{RecvMeta, Transmit};
use swarmpost_link::quinn::{AsyncUdpSocket, UdpPoller};
use swarmpost_map::Contact;
use swarmpost_net::WorkerLinks;
use swarmpost_service::{Event, LinkAction, LinkEvent};
use swarmpost_wire::link::Notice;
use tokio::sync::mpsc;

use crate::guard::{PASS, Worker};
use crate::{key, next};

/// Has an empty datagram whenever it has no other.
#[derive(Debug)]
struct Full(Arc<dyn AsyncUdpSocket>);

impl AsyncUdpSocket for Full {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.0.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.0.try_send(transmit)
    }

    fn poll_recv(
        &self,
        cx: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        metas[0] = RecvMeta::default();
        match self.0.poll_recv(cx, buffers, metas) {
            Poll::Pending => Poll::Ready(Ok(1)),
            ready => ready,
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

#[tokio::test]
async fn the_relay_hears_of_a_full_socket_though_its_thread_keeps_up() {
    let (sender, mut events) = mpsc::channel(16);
    let socket = WorkerLinks::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let guard = Contact { key: key(1).public(), address: socket.local_addr().unwrap() };
    let links = WorkerLinks::new(&key(1), Arc::new(Full(socket)), 0, sender).unwrap();
    let mut worker = Worker::dial(&Dialer::default(), guard, PASS);
    let Event::Link(link, LinkEvent::Opened(_)) = next(&mut events).await else { panic!("no hello came") };
    links.act(link, LinkAction::Notice(Notice::Welcome { map_version: 1 }));
    tokio::time::sleep(Duration::from_millis(400)).await;
    worker.ask(128, 1, false);
    let Event::Link(_, event) = next(&mut events).await else { panic!("no onion came") };
    assert!(matches!(event, LinkEvent::Lagging(lag) if lag >= Duration::from_secs(3)), "{event:?}");
}
