//! A captive portal, or a transparent proxy whose own uplink is down.

use std::{io, net::SocketAddr, sync::Arc};

use quinn::AsyncUdpSocket;
use swarmpost_link::{ByteStream, Connecting, Sockets};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const BUFFER_BYTES: usize = 4096;

/// It takes a connection to any address, answers its first bytes with these, and hangs up.
pub struct Portal(pub &'static [u8]);

impl Sockets for Portal {
    fn packet_socket(&self, _: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn connect(&self, _: SocketAddr) -> Connecting {
        let ((near, mut far), answer) = (tokio::io::duplex(BUFFER_BYTES), self.0);
        tokio::spawn(async move {
            far.read_u8().await?;
            far.write_all(answer).await
        });
        Box::pin(async { Ok(Box::new(near) as Box<dyn ByteStream>) })
    }
}
