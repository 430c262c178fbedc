//! The copy channel, whose frames may be lost without notice.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::Link;
use super::connection::{Reception, Shared, Stream};
use crate::frame;
use crate::tls::Purpose;

const IDLE_MAX: Duration = Duration::from_secs(60);
const REDIAL_GAP: Duration = Duration::from_millis(250);

pub async fn send(link: Arc<Link>) {
    loop {
        link.copy.filled().await;
        if let Err(error) = Box::pin(send_until_idle(&link)).await {
            tracing::debug!(peer = %link.peer, %error, "copy connection failed");
            link.copy.clear();
            sleep(REDIAL_GAP).await;
        }
    }
}

async fn send_until_idle(link: &Link) -> io::Result<()> {
    let open = link.dial(Purpose::Copy, None).await?.ok_or(io::ErrorKind::InvalidData)?;
    let stream = Shared(Mutex::new(open.stream));
    let writing = async {
        while timeout(IDLE_MAX, link.copy.filled()).await.is_ok() {
            link.write_batch(&link.copy, &stream).await?;
        }
        Ok(())
    };
    tokio::select! {
        // Nothing comes back, but reading notices a restarted peer before a batch is wasted on it.
        end = link.read_frames(&stream) => end,
        end = writing => end,
        error = link.copy.overflowed() => Err(error),
    }
}

pub async fn receive(link: Arc<Link>, mut stream: Box<Stream>) -> io::Result<()> {
    frame::write(&mut stream, &Reception::Accepted(link.local.stamp())).await?;
    link.read_frames(&Shared(Mutex::new(stream))).await
}
