//! A knock asks whether a relay is there, for a hundredth of the bytes of a handshake.
//!
//! Its answer proves nothing about who gave it. It only says which dial is worth making.

use std::future::poll_fn;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quinn::AsyncUdpSocket;
use quinn::udp::{RecvMeta, Transmit};
use swarmpost_wire::link::Target;
use tokio::task::JoinSet;

use crate::Sockets;
use crate::meter::{Meter, Metered};

/// The least packet that QUIC answers with a stateless reset of full size.
pub const KNOCK_BYTES: usize = 43;
/// Longer than any round trip with its queues.
const KNOCK_WAIT: Duration = Duration::from_secs(5);

/// Whether any of the target's addresses answers: by UDP to `packet`, which is random, or else by TCP.
pub async fn knock(
    sockets: Arc<dyn Sockets>,
    meter: Arc<Meter>,
    target: Target,
    packet: Option<[u8; KNOCK_BYTES]>,
) -> bool {
    let mut tries = JoinSet::new();
    let mut connections = Vec::new();
    match (target, packet) {
        (Target::Name(name), _) => connections.push(sockets.connect_by_name(&name)),
        (Target::Relay { addresses, .. }, None) => {
            connections.extend(addresses.into_iter().map(|at| sockets.connect(at)))
        }
        (Target::Relay { addresses, .. }, Some(packet)) => {
            for address in addresses {
                let Ok(socket) = sockets.packet_socket(address) else { continue };
                tries.spawn(by_udp(Arc::new(Metered(socket, meter.clone())), address, packet));
            }
        }
    }
    for connection in connections {
        tries.spawn(async { connection.await.map(drop) });
    }
    let any = async {
        while let Some(outcome) = tries.join_next().await {
            if matches!(outcome, Ok(Ok(()))) {
                return true;
            }
        }
        false
    };
    tokio::time::timeout(KNOCK_WAIT, any).await.unwrap_or(false)
}

async fn by_udp(
    socket: Arc<dyn AsyncUdpSocket>,
    destination: SocketAddr,
    mut packet: [u8; KNOCK_BYTES],
) -> io::Result<()> {
    // A short header, as of a connection that the relay has forgotten.
    packet[0] = packet[0] & 0x3f | 0x40;
    let mut poller = socket.clone().create_io_poller();
    poll_fn(|cx| poller.as_mut().poll_writable(cx)).await?;
    socket.try_send(&Transmit {
        destination,
        ecn: None,
        contents: &packet,
        segment_size: None,
        src_ip: None,
    })?;
    let mut meta = [RecvMeta::default()];
    // The answer is smaller than the knock.
    while meta[0].len == 0 || meta[0].addr.port() != destination.port() {
        poll_fn(|cx| socket.poll_recv(cx, &mut [IoSliceMut::new(&mut packet)], &mut meta)).await?;
    }
    Ok(())
}
