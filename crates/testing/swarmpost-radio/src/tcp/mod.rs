//! A TCP connection over a link. A lost segment holds up those behind it until it has been sent again.

mod bbr;
mod flow;
mod harsh;
mod sender;

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use swarmpost_link::Sockets;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, DuplexStream},
    time::{Instant, sleep, sleep_until},
};

use crate::{Direction, Path, TcpModel};

/// IPv4, and TCP with timestamps.
const HEADER_BYTES: usize = 52;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
const TIMEOUT_MIN: Duration = Duration::from_millis(200);
const TIMEOUT_MAX: Duration = Duration::from_secs(120);
const BUFFER_BYTES: usize = 4096;

pub async fn connect(path: Path, sockets: Arc<dyn Sockets>, to: SocketAddr) -> io::Result<DuplexStream> {
    for direction in [Direction::Up, Direction::Down] {
        let first = path.offer_segment(direction, HEADER_BYTES).await?;
        arrive(&path, direction, HEADER_BYTES, first, HANDSHAKE_TIMEOUT).await?;
    }
    let stream = sockets.connect(to).await?;
    let (near, far) = tokio::io::duplex(BUFFER_BYTES);
    tokio::spawn(async move {
        let ((from_worker, to_worker), (from_guard, to_guard)) =
            (tokio::io::split(far), tokio::io::split(stream));
        let _ = tokio::try_join!(
            relay(&path, Direction::Up, from_worker, to_guard),
            relay(&path, Direction::Down, from_guard, to_worker)
        );
    });
    Ok(near)
}

async fn relay(
    path: &Path,
    direction: Direction,
    from: impl AsyncRead + Unpin + Send,
    to: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let model = path.state().shaper.tcp();
    match model {
        TcpModel::Linux => flow::relay(path, direction, from, to).await,
        TcpModel::Harsh => harsh::relay(path, direction, from, to).await,
    }
}

/// The next segment's data. A reset ends the stream like a close, after what was already on its way.
async fn read_segment(path: &Path, from: &mut (impl AsyncRead + Unpin)) -> Option<Vec<u8>> {
    let mut segment = vec![0; path.state().shaper.mtu() - HEADER_BYTES];
    let length = from.read(&mut segment).await.ok().filter(|&length| length > 0)?;
    segment.truncate(length);
    Some(segment)
}

/// Ends when a segment has arrived. Each time that it is lost, the wait before it is sent again doubles.
async fn arrive(
    path: &Path,
    direction: Direction,
    bytes: usize,
    mut fate: Option<Instant>,
    mut timeout: Duration,
) -> io::Result<()> {
    loop {
        match fate {
            // Timers round up to a millisecond, which a `lan` link must not pay.
            Some(arrival) if arrival <= Instant::now() => return Ok(()),
            Some(arrival) => sleep_until(arrival).await,
            None => {
                sleep(timeout).await;
                timeout = TIMEOUT_MAX.min(2 * timeout);
                fate = path.offer_segment(direction, bytes).await?;
            }
        }
    }
}

#[cfg(test)]
mod tests;
