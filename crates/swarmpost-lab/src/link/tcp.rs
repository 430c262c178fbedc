//! A TCP connection over a link. It has the link's delay and rate, and no loss.

use std::{io, net::SocketAddr};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream},
    net::TcpSocket,
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::{DelayLine, Direction, Link};

/// IPv4, and TCP with timestamps.
const HEADER_BYTES: usize = 52;
const SEGMENT_BYTES_MAX: usize = 1448;
const BUFFER_BYTES: usize = 4096;

pub async fn connect(link: Link, to: SocketAddr) -> io::Result<DuplexStream> {
    for direction in [Direction::Up, Direction::Down] {
        sleep_until(link.carry_segment(direction, HEADER_BYTES).await?).await;
    }
    let socket = TcpSocket::new_v4()?;
    socket.bind((link.address, 0).into())?;
    // The kernel would otherwise queue megabytes in front of the link, which no real path does.
    socket.set_recv_buffer_size(4 * BUFFER_BYTES as u32)?;
    let stream = socket.connect(to).await?;
    stream.set_nodelay(true)?;
    let (near, far) = tokio::io::duplex(BUFFER_BYTES);
    tokio::spawn(async move {
        let ((from_worker, to_worker), (from_guard, to_guard)) = (tokio::io::split(far), stream.into_split());
        let _ = tokio::try_join!(
            relay(&link, Direction::Up, from_worker, to_guard),
            relay(&link, Direction::Down, from_guard, to_worker)
        );
    });
    Ok(near)
}

async fn relay(
    link: &Link,
    direction: Direction,
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let (sent, in_flight) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
    let read = async move {
        let mut buffer = [0; SEGMENT_BYTES_MAX];
        // A reset ends the stream like a close, after what was already on its way.
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            let arrival = link.carry_segment(direction, length + HEADER_BYTES).await?;
            let _ = sent.send((arrival, buffer[..length].to_vec()));
        }
        Ok(())
    };
    let write = async {
        let mut in_flight = DelayLine(in_flight);
        while let Some(segment) = in_flight.next().await {
            to.write_all(&segment).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}
