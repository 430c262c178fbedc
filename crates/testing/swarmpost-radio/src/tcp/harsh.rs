//! TCP at its worst for others and for itself: it keeps the link's queue full, and resends only on a timer that doubles.

use std::{io, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use super::{Direction, HEADER_BYTES, Path, TIMEOUT_MIN, arrive, read_segment};

/// More than any profile's link holds.
const WINDOW_SEGMENTS: usize = 128;

pub async fn relay(
    path: &Path,
    direction: Direction,
    from: impl AsyncRead + Unpin + Send,
    mut to: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let offered = stream::unfold(from, |mut from| async move {
        let segment = read_segment(path, &mut from).await?;
        Some(((path.offer_segment(direction, segment.len() + HEADER_BYTES).await, segment), from))
    })
    .boxed();
    let arriving = offered.map(|(first, segment)| async move {
        let timeout = Duration::from_secs_f64(path.state().shaper.rtt()) + TIMEOUT_MIN;
        arrive(path, direction, segment.len() + HEADER_BYTES, first?, timeout).await.map(|()| segment)
    });
    let mut in_order = arriving.buffered(WINDOW_SEGMENTS).boxed();
    while let Some(segment) = in_order.try_next().await? {
        to.write_all(&segment).await?;
    }
    to.shutdown().await
}
