//! One dial: several handshakes, of which the first to finish is kept.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use swarmpost_map::Contact;
use tokio::time::{Instant, sleep};

use super::meter::{Meter, Metered};
use super::tcp::TcpMux;
use super::{End, Sockets, Wire, quic};
use crate::lock;
use crate::tls::{self, Purpose};

/// On a lossy link a fresh handshake beats one that has backed off a few times.
const QUIC_RETRY_GAP: Duration = Duration::from_secs(8);
/// How long UDP may be wholly silent before TCP is tried. QUIC sends its first flight three times by then.
const TCP_AFTER: Duration = Duration::from_secs(4);
const DIAL_WAIT: Duration = Duration::from_secs(30);

pub struct Race<'a> {
    pub sockets: &'a dyn Sockets,
    pub guard: Contact,
    pub meter: &'a Arc<Meter>,
    /// Whether TCP won last time. It then starts level with QUIC, which is a round trip quicker wherever it works.
    pub tcp_won: &'a AtomicBool,
}

impl Race<'_> {
    pub async fn run(&self) -> io::Result<Wire> {
        let quic = async {
            tokio::select! {
                wire = self.quic(0) => wire,
                wire = self.quic(1) => wire,
                wire = self.quic(2) => wire,
            }
        };
        let mut quic = Box::pin(quic);
        let racing = async {
            let (wire, by_tcp) = tokio::select! {
                wire = &mut quic => match wire {
                    Ok(wire) => (wire, false),
                    // The guard answered and the handshake failed, which TCP would only repeat.
                    Err(error) if self.has_heard() => return Err(error),
                    Err(_) => (self.tcp().await?, true),
                },
                Ok(wire) = self.tcp_unless_udp_works() => (wire, true),
            };
            self.tcp_won.store(by_tcp, Ordering::Relaxed);
            Ok(wire)
        };
        tokio::time::timeout(DIAL_WAIT, racing)
            .await
            .map_err(|_| io::Error::new(io::ErrorKind::TimedOut, "the guard does not answer"))?
    }

    fn has_heard(&self) -> bool {
        lock(&self.meter.link).received > 0
    }

    async fn quic(&self, attempt: u32) -> io::Result<Wire> {
        if attempt > 0 {
            sleep(QUIC_RETRY_GAP * attempt).await;
        }
        let socket = Metered(self.sockets.packet_socket(self.guard.address)?, self.meter.clone());
        Box::pin(quic::connect(Arc::new(socket), self.guard)).await.map(Wire::new)
    }

    async fn tcp_unless_udp_works(&self) -> io::Result<Wire> {
        if !self.tcp_won.load(Ordering::Relaxed) {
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
        Ok(Wire::new(TcpMux::new(stream, End::Worker, start.elapsed())))
    }
}
