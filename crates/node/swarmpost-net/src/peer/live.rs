//! The life of one peer's live connection. One task reports its frames, ups and downs, so they stay in order.

use std::io;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use swarmpost_service::Event;
use tokio::time::{Instant, sleep, sleep_until};

use super::Link;
use super::connection::{Open, Reception, Shared, not_admitted};
use crate::tls::Purpose;
use crate::{frame, lock};

const BACKOFF_FIRST: Duration = Duration::from_millis(40);
/// The longest that a waiting frame is held back for the next dial.
const DEMAND_BACKOFF_MAX: Duration = Duration::from_millis(200);
/// However long a peer has been away, since a middle turns a member's readers away until it has a link to it again.
const WARM_BACKOFF_MAX: Duration = Duration::from_secs(2);
/// A connection that ends sooner than this counts as a failure, so that one which keeps breaking backs off.
const STEADY_AFTER: Duration = Duration::from_secs(1);
/// How long to wait for the peer's own dial, after it claimed the right of way.
const YIELD_WAIT: Duration = Duration::from_secs(3);

pub async fn run(link: Arc<Link>) {
    let mut failures = 0;
    let mut told_down = false;
    let mut successor = None;
    loop {
        // Boxed, so that an idle link does not carry a handshake's memory.
        let opened = match successor.take() {
            Some(offer) => Box::pin(accept(&link, offer)).await,
            None => Box::pin(open(&link, failures)).await,
        };
        let error = match opened {
            Ok(open) => {
                let began = Instant::now();
                lock(&link.wishes).kept = Some(open.remote.process);
                link.report(Event::PeerUp(link.peer)).await;
                told_down = false;
                link.local.connected.fetch_add(1, Ordering::Relaxed);
                let end = carry(&link, open).await;
                lock(&link.wishes).kept = None;
                link.forget_undiallable();
                link.local.connected.fetch_sub(1, Ordering::Relaxed);
                if began.elapsed() > STEADY_AFTER {
                    failures = 0;
                }
                end.map(|offer| successor = Some(offer)).err()
            }
            Err(error) => Some(error),
        };
        failures += 1;
        let lost_frames = link.live.clear();
        if !told_down && let Some(error) = error {
            tracing::debug!(peer = %link.peer, %error, "link is down");
        }
        if lost_frames || !told_down {
            link.report(Event::PeerDown(link.peer)).await;
            told_down = true;
        }
    }
}

/// Waits for a reason to dial and dials, or takes a connection that the peer offers meanwhile.
async fn open(link: &Link, failures: u32) -> io::Result<Open> {
    let start = Instant::now();
    let backoff = backoff(failures);
    let turn = loop {
        let warm = {
            let wishes = lock(&link.wishes);
            wishes.warm && wishes.contact.is_some()
        };
        if let Some(offer) = take_offer(link) {
            return accept(link, offer).await;
        }
        tokio::select! {
            () = link.changed.notified() => {}
            () = async {
                link.live.filled().await;
                sleep_until(start + backoff.min(DEMAND_BACKOFF_MAX)).await;
            } => break None,
            permit = async {
                sleep_until(start + backoff).await;
                link.local.warm_dials.acquire().await
            }, if warm => break permit.ok(),
        }
    };
    // When both dial at once, the dial of the lower key wins.
    let right_of_way = lock(&link.wishes).contact.is_some_and(|peer| link.local.key < peer.key);
    let mut dial = Box::pin(link.dial(Purpose::Live, turn));
    loop {
        tokio::select! {
            dialled = &mut dial => match dialled? {
                Some(open) => return Ok(open),
                None => break,
            },
            mut offer = next_offer(link) => {
                if !right_of_way {
                    drop(dial);
                    return accept(link, offer).await;
                }
                frame::write(&mut offer.stream, &Reception::Crossed).await.ok();
            }
        }
    }
    tokio::select! {
        offer = next_offer(link) => accept(link, offer).await,
        () = sleep(YIELD_WAIT) => Err(io::Error::other("the peer is dialling, but does not get through")),
    }
}

async fn accept(link: &Link, mut offer: Open) -> io::Result<Open> {
    frame::write(&mut offer.stream, &Reception::Accepted(link.local.stamp())).await?;
    Ok(offer)
}

/// Moves frames until the connection fails, or the peer shows by a newer dial that it has lost this one.
async fn carry(link: &Link, Open { stamp, remote, stream }: Open) -> io::Result<Open> {
    let stream = Shared(Mutex::new(stream));
    let mut moving = pin!(async {
        tokio::try_join!(link.read_frames(&stream), write_frames(link, &stream), report_clogs(link))
            .expect_err("reading and writing end only by failing")
    });
    let mut overflowed = pin!(link.live.overflowed());
    loop {
        let address = lock(&link.wishes).contact.ok_or_else(not_admitted)?.address;
        if let Some(offer) = take_offer(link).filter(|offer| !stamp.covers(offer.stamp)) {
            return Ok(offer);
        }
        tokio::select! {
            biased;
            error = &mut moving => return Err(error),
            error = &mut overflowed => return Err(error),
            () = link.changed.notified() => {}
            error = link.check_address(&remote, address) => return Err(error),
        }
    }
}

async fn write_frames(link: &Link, stream: &Shared) -> io::Result<()> {
    loop {
        link.live.filled().await;
        link.write_batch(&link.live, stream).await?;
    }
}

async fn report_clogs(link: &Link) -> io::Result<()> {
    loop {
        for is_clogged in [true, false] {
            link.live.until_clogged_is(is_clogged).await;
            link.report(Event::PeerClogged(link.peer, is_clogged)).await;
        }
    }
}

fn take_offer(link: &Link) -> Option<Open> {
    let mut wishes = lock(&link.wishes);
    wishes.offered.take().filter(|_| wishes.contact.is_some())
}

async fn next_offer(link: &Link) -> Open {
    loop {
        if let Some(offer) = take_offer(link) {
            return offer;
        }
        link.changed.notified().await;
    }
}

fn backoff(failures: u32) -> Duration {
    let longest = match failures {
        0 => Duration::ZERO,
        _ => WARM_BACKOFF_MAX.min(BACKOFF_FIRST * (1 << (failures - 1).min(8))),
    };
    longest.mul_f64(rand::random_range(0.5..1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_has_long_been_away_is_still_dialled_every_two_seconds() {
        assert!([9, 200, u32::MAX].into_iter().all(|failures| backoff(failures) <= Duration::from_secs(2)));
    }
}
