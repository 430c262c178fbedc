//! Times TCP beside a slow transfer over QUIC. To the device, throttled UDP looks just like a slow link.
//!
//! The first step costs five small packets: if TCP's first packet waits in the queue that QUIC has built, they share it.
//! The second is TLS's handshake, likewise, and the third is filler.

use std::io;
use std::time::Duration;

use swarmpost_map::Contact;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout};

use crate::lock;
use crate::transport::Strain;
use crate::transport::chain::{FILLER_BYTES_MAX, Opening};
use crate::ways::Dial;

/// TCP must be this many times as fast to be worth a new link, and its stalls behind lost packets.
/// Against a policer, whose burst may be left to it, it must do better still.
const WINNING_FACTORS: [u32; 2] = [2, 3];
/// The filler is half a second of QUIC's, and enough to show a rate. Against a policer it is two seconds', to outlast a burst.
const FILLER_BYTES_MIN: u32 = 9_000;
/// TLS's handshake, each way. Beside a very slow transfer it is filler enough, if it wins by more than jitter could.
const HANDSHAKE_BYTES: u32 = 1400;
const JITTER: Duration = Duration::from_millis(120);
/// A longer first round trip may hide a queue, whose end would make the handshake seem quick.
const QUEUELESS: Duration = Duration::from_millis(900);
const NEARBY_PART: u32 = 8;
const HANDSHAKE_WAIT: Duration = Duration::from_secs(8);
/// A handshake that takes longer, beside two round trips, is most likely losing its packets to QUIC's policer.
const ONE_LOSS: Duration = Duration::from_secs(2);
/// What QUIC may need to get a packet through a policer that filler has emptied.
const RECOVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Not in time, or not at all.
    Unconnected,
    Lost,
    Won,
}

/// `link` is the dial that made the link over QUIC.
pub async fn race(link: Dial, guard: Contact, strain: Strain) -> Outcome {
    // A trial is no reason to pass a crowd.
    let dial = Dial { is_returning: false, ..link.aside() };
    // The guard may say anything.
    let strain = Strain { shared_rtt: strain.shared_rtt.map(|rtt| rtt.min(HANDSHAKE_WAIT)), ..strain };
    let start = Instant::now();
    let connecting =
        timeout(strain.shared_rtt.unwrap_or(HANDSHAKE_WAIT), dial.sockets.connect_for_trial(guard.address));
    let Ok(Ok(stream)) = connecting.await else { return Outcome::Unconnected };
    let rtt = start.elapsed();
    let is_policed = strain.shared_rtt.is_none();
    let time_to_win = |bytes: u32| {
        Duration::from_secs(bytes.into()) / strain.rate.max(1) / WINNING_FACTORS[usize::from(is_policed)]
    };
    // Something nearby may have answered the first packet, as on a satellite link.
    let way = |shared: Duration| if rtt < shared / NEARBY_PART { shared } else { rtt + JITTER / 2 };
    let policed_wait = HANDSHAKE_WAIT.min(2 * rtt + ONE_LOSS);
    let wait =
        strain.shared_rtt.map_or(policed_wait, |shared| way(shared) + time_to_win(2 * HANDSHAKE_BYTES));
    let Ok(Ok(mut stream)) = timeout(wait, dial.secure(stream, Some(guard.key))).await else {
        return Outcome::Lost;
    };
    let handshake = start.elapsed() - rtt;
    // A transfer that has ended leaves no queue, so TCP's quickness shows nothing, and filler would be wasted.
    let last_packet = lock(&link.meter.link).transferred_at;
    if last_packet.zip(strain.shared_rtt).is_some_and(|(at, shared)| at.elapsed() > 2 * shared) {
        return Outcome::Lost;
    }
    if !is_policed
        && rtt < QUEUELESS
        && time_to_win(HANDSHAKE_BYTES) >= JITTER
        && handshake < rtt + time_to_win(HANDSHAKE_BYTES)
    {
        return Outcome::Won;
    }
    // The first packet may have been sent twice, or answered nearby.
    let rtt = rtt.clamp(handshake / 2, handshake);
    // Both may have waited in a queue that the filler no longer meets.
    let rtt = rtt.min(lock(&dial.meter.device).idle_rtt.unwrap_or(rtt) + JITTER / 2);
    let was_held_up = is_policed && start.elapsed() > 2 * rtt + ONE_LOSS;
    let bytes = if is_policed { strain.rate.saturating_mul(2) } else { strain.rate / 2 };
    let bytes = bytes.clamp(FILLER_BYTES_MIN, FILLER_BYTES_MAX);
    let (up_bytes, down_bytes) = if strain.is_upload { (bytes, 1) } else { (0, bytes) };
    let exchange = async {
        let mut opening = Opening::Measure { up_bytes, down_bytes }.encode();
        opening.resize(opening.len() + up_bytes as usize, 0);
        stream.write_all(&opening).await?;
        stream.flush().await?;
        stream.read_exact(&mut vec![0; down_bytes as usize]).await?;
        io::Result::Ok(())
    };
    let wait = rtt + time_to_win(bytes);
    if is_policed && strain.is_upload {
        lock(&link.meter.link).excused_until = Some(Instant::now() + wait.min(ONE_LOSS) + RECOVERY);
        lock(&link.meter.device).filler_until = Some(Instant::now() + wait.min(ONE_LOSS));
    }
    match timeout(wait, exchange).await {
        // TCP has met the same trouble, so its speed shows only that the link has recovered since.
        Ok(Ok(())) if was_held_up => Outcome::Unconnected,
        Ok(Ok(())) => Outcome::Won,
        _ => Outcome::Lost,
    }
}
