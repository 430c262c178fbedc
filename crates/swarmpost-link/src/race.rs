//! One dial: several handshakes, of which the first to finish is kept.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use swarmpost_map::Contact;
use tokio::time::{Instant, sleep};

use crate::meter::{Meter, Metered};
use crate::tls::{self, Purpose};
use crate::transport::{End, TcpMux, Wire, quic};
use crate::{Sockets, lock};

/// On a lossy link a fresh handshake beats one that has backed off a few times.
const QUIC_RETRY_GAP: Duration = Duration::from_secs(8);
/// How long UDP may be wholly silent before TCP is tried. The slowest link has answered by then, and a command
/// that tries for four seconds still has time to send.
const TCP_AFTER: Duration = Duration::from_millis(2500);
const DIAL_WAIT: Duration = Duration::from_secs(30);

/// One in this many single attempts uses the transport that did not win last.
const OTHER_TRANSPORT_EVERY: u32 = 4;

/// What a worker's dials have learned.
#[derive(Default)]
pub struct Experience {
    pub tcp_won: AtomicBool,
    single_attempts: AtomicU32,
}

/// How hard to try.
#[derive(Clone, Copy)]
pub enum Effort {
    Race,
    Single,
}

pub struct Race<'a> {
    pub sockets: &'a dyn Sockets,
    pub guard: Contact,
    pub meter: &'a Arc<Meter>,
    pub experience: &'a Experience,
}

impl Race<'_> {
    pub async fn run(&self, effort: Effort) -> io::Result<Wire> {
        let dialling = async {
            match effort {
                Effort::Race => self.race().await,
                Effort::Single => self.single().await,
            }
        };
        let wire = tokio::time::timeout(DIAL_WAIT, dialling)
            .await
            .map_err(|_| io::Error::new(io::ErrorKind::TimedOut, "the guard does not answer"))??;
        self.experience.tcp_won.store(lock(&self.meter.link).is_tcp, Ordering::Relaxed);
        Ok(wire)
    }

    async fn single(&self) -> io::Result<Wire> {
        let attempt = self.experience.single_attempts.fetch_add(1, Ordering::Relaxed) + 1;
        let by_tcp =
            self.experience.tcp_won.load(Ordering::Relaxed) != attempt.is_multiple_of(OTHER_TRANSPORT_EVERY);
        if by_tcp { self.tcp().await } else { self.quic(0).await }
    }

    async fn race(&self) -> io::Result<Wire> {
        let failure = tokio::select! {
            Ok(wire) = self.tcp_unless_udp_works() => return Ok(wire),
            first = self.quic(0) => match first {
                Ok(wire) => return Ok(wire),
                Err(error) => error,
            },
            Ok(wire) = self.quic(1) => return Ok(wire),
            Ok(wire) = self.quic(2) => return Ok(wire),
        };
        // If the guard answered and the handshake failed, TCP would only repeat that.
        if self.has_heard() { Err(failure) } else { self.tcp().await }
    }

    fn has_heard(&self) -> bool {
        lock(&self.meter.link).received > 0
    }

    async fn quic(&self, attempt: u32) -> io::Result<Wire> {
        if attempt > 0 {
            sleep(QUIC_RETRY_GAP * attempt).await;
        }
        let socket = Metered(self.sockets.packet_socket(self.guard.address)?, self.meter.clone());
        Box::pin(quic::connect(Arc::new(socket), self.guard, Purpose::Worker)).await.and_then(current)
    }

    async fn tcp_unless_udp_works(&self) -> io::Result<Wire> {
        // If TCP won last time it starts level with QUIC, which is a round trip quicker wherever it works.
        if !self.experience.tcp_won.load(Ordering::Relaxed) {
            sleep(TCP_AFTER).await;
        }
        if self.has_heard() {
            // Some paths pass small packets and drop the rest, so TCP still gets a late turn.
            sleep(QUIC_RETRY_GAP * 2).await;
        }
        self.tcp().await
    }

    async fn tcp(&self) -> io::Result<Wire> {
        let stream = Metered(self.sockets.connect(self.guard.address).await?, self.meter.clone());
        let start = Instant::now();
        let config = tls::client_config(Purpose::Worker, None, self.guard.key);
        let stream = Box::pin(tls::connect(config, stream)).await?;
        lock(&self.meter.link).is_tcp = true;
        let purpose = Purpose::of_worker(stream.get_ref().1.alpn_protocol());
        current((Wire::new(TcpMux::new(stream, End::Worker, start.elapsed())), purpose))
    }
}

fn current((wire, purpose): (Wire, Purpose)) -> io::Result<Wire> {
    let older = || io::Error::new(io::ErrorKind::Unsupported, "the network runs an older release");
    (purpose == Purpose::Worker).then_some(wire).ok_or_else(older)
}
