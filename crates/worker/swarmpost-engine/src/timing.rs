//! The engine's durations. Those that depend on the link are functions of its round trip.

use std::time::Duration;

/// What a guard may take over an answer that it alone gives. Everyone on a guard that stops is also spread over this.
pub(crate) const SLACK: Duration = Duration::from_millis(50);
/// Between probes: far enough apart that one burst of loss, or one pause of a guard's, does not take them all.
pub(crate) const PROBE_GAP: Duration = Duration::from_millis(125);
/// A device that is later than this is short of CPU, or waiting for its disk.
pub(crate) const LAG_MIN: Duration = Duration::from_millis(125);
/// Three round trips between hosts on one continent: the first guess at an answer from beyond the guard.
pub(crate) const FLEET_TRIP: Duration = Duration::from_millis(250);
/// The least silence that means anything, since busy guards and members also pause.
pub(crate) const PAUSE: Duration = Duration::from_millis(500);
/// What is full, or broken on this device, will not have mended sooner. A longer silence of everyone is an outage.
pub(crate) const REST: Duration = Duration::from_secs(2);
/// The longest gap between a follower's tries, so that it has mail within 5 s of a fault's end.
pub(crate) const FOLLOWER_GAP_MAX: Duration = Duration::from_millis(3900);
/// How long something slow is given while it shows signs of life, and the longest gap between dials that a person waits for.
pub(crate) const PATIENCE: Duration = Duration::from_secs(8);
/// The longest gap between tries that are small, so that mail resumes within 15 s of a fault's end.
pub(crate) const SMALL_TRY_GAP_MAX: Duration = Duration::from_secs(12);
/// How long a node that failed is passed over. Most are back from a restart by then, and most outages of a link are over.
pub(crate) const HOLD: Duration = Duration::from_secs(20);
/// The longest gap between any tries, so that mail resumes within 90 s.
pub(crate) const TRY_GAP_MAX: Duration = Duration::from_secs(60);
/// How long an outage of the link is remembered, and the longest that a relay may ask to be left alone.
pub(crate) const MEMORY: Duration = Duration::from_secs(600);

/// The round trip of a device that has never had a link.
pub(crate) const ROUND_TRIP_GUESS: Duration = Duration::from_millis(375);
/// On a shorter round trip, a lost packet is sent again soon enough.
pub(crate) const COPIES_FROM: Duration = Duration::from_millis(400);

/// When an answer from the guard itself is late.
pub(crate) fn echo(rtt: Duration) -> Duration {
    rtt + SLACK
}

/// When a dial that nothing has answered is late.
pub(crate) fn handshake(rtt: Duration) -> Duration {
    rtt + PAUSE
}

/// When a handshake, or a guard's first word, has taken so long that a follower tries another beside it.
pub(crate) fn long_handshake(rtt: Duration) -> Duration {
    REST + 4 * rtt
}

/// When an answer from beyond the guard is late, even if one packet was lost.
pub(crate) fn reply(rtt: Duration) -> Duration {
    2 * rtt + FLEET_TRIP + PAUSE
}

/// When TCP has made up for a packet that is late, even if it was lost twice.
pub(crate) fn tcp_repair(rtt: Duration) -> Duration {
    (4 * rtt).min(PATIENCE)
}

/// When a silence of everyone is an outage.
pub(crate) fn outage(rtt: Duration) -> Duration {
    REST + rtt
}
