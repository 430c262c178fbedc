//! A proxy that takes bytes at once, and passes them on slowly, a block at a time. Each connection has its own queue.

use std::time::Duration;

use swarmpost_link::ByteStream;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split};
use tokio::time::sleep;

const BUFFER_BYTES: usize = 1 << 20;
const BLOCK_BYTES: usize = 4096;

/// `rates` are in bytes a second, up and down.
pub(crate) fn before(far: Box<dyn ByteStream>, [up, down]: [f64; 2]) -> Box<dyn ByteStream> {
    let (near, proxy) = duplex(BUFFER_BYTES);
    let ((from_near, to_near), (mut from_far, to_far)) = (split(proxy), split(far));
    let (mut queue_in, queue_out) = duplex(BUFFER_BYTES);
    tokio::spawn(pass_on(from_near, to_far, up));
    tokio::spawn(async move { tokio::io::copy(&mut from_far, &mut queue_in).await });
    tokio::spawn(pass_on(queue_out, to_near, down));
    Box::new(near)
}

async fn pass_on(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, rate: f64) {
    let mut block = [0; BLOCK_BYTES];
    while let Ok(len @ 1..) = from.read(&mut block).await {
        sleep(Duration::from_secs_f64(len as f64 / rate)).await;
        if to.write_all(&block[..len]).await.and(to.flush().await).is_err() {
            break;
        }
    }
    to.shutdown().await.ok();
}
