//! The threads of a guard's QUIC links, and when they take newcomers.

use std::io;
use std::num::NonZero;
use std::thread;
use std::time::Duration;

use swarmpost_link::transport::quic::{Lane, Port};

use crate::lobby::Lobby;
use crate::{WorkerLinks, napping_runtime};

/// The relay's own thread, which they all feed, keeps about this many busy.
const THREADS_MAX: usize = 6;
const GREETINGS_MAX: usize = 4096;
/// Tasks that a lane runs before it looks at its timers, and at the next handshake.
const TASKS_A_ROUND: u32 = 256;
/// The gap between handshakes while the relay is behind. It has an end, so that nobody is shut out for good.
const BEHIND_PAUSE: Duration = Duration::from_millis(20);

/// One on the node's thread, and one for each core if there are several.
pub fn count() -> usize {
    match thread::available_parallelism().map_or(1, NonZero::get) {
        1 => 1,
        cores => 1 + cores.min(THREADS_MAX),
    }
}

/// Runs `port` until its socket fails. Dropping this ends the lanes.
pub async fn run(links: &WorkerLinks, port: Port) -> io::Result<()> {
    let lobby = Lobby::new(GREETINGS_MAX);
    port.deal(|number, lane| {
        let links = if number == 0 { links.clone() } else { links.for_another_thread() };
        let admitting = admit(links, lane, lobby.clone());
        if number == 0 {
            tokio::spawn(admitting);
        } else {
            let runtime = napping_runtime().enable_time().event_interval(TASKS_A_ROUND).build()?;
            thread::Builder::new().name("lane".into()).spawn(move || runtime.block_on(admitting))?;
        }
        Ok(())
    })
    .await
}

/// Workers who are in come first. A handshake gets only the time that they leave, at this thread and at the relay's, so
/// past saturation newcomers wait outside, where they cost nothing.
async fn admit(links: WorkerLinks, mut lane: Lane, lobby: Lobby) {
    loop {
        if links.is_relay_behind() {
            tokio::time::timeout(BEHIND_PAUSE, lane.serve_links()).await.ok();
        }
        let Some((from, has_had_turn, handshake)) = lane.accept(&|| lobby.is_crowded()).await else { return };
        let links = links.clone();
        lobby.enter(async move { links.greet(from, handshake.await?, has_had_turn, None).await });
        tokio::task::yield_now().await;
    }
}
