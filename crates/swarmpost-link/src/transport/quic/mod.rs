//! Streams over QUIC.
//!
//! A link's own task drives quinn's state machine, and decides when each packet leaves. Data waits in the outbox, where
//! anything more urgent can overtake it, until the moment at which it can be sent.

mod connection;
mod controller;
mod copier;
mod first_rates;
mod flight;
mod port;
mod settings;
mod streams;

use std::io;
use std::sync::Arc;

use quinn::AsyncUdpSocket;
use swarmpost_base::Random;
use swarmpost_map::{Contact, Duty};

use super::{End, Wire};
use connection::QuicMux;
use copier::Copier;
use flight::Flight;
pub use port::Port;
use port::Source;

/// Makes one handshake with `guard`. With `twice`, both ends send its packets twice.
pub async fn connect(
    socket: Arc<dyn AsyncUdpSocket>,
    guard: Contact,
    duty: Duty,
    twice: bool,
    mut random: Random,
) -> io::Result<Wire> {
    let flight = Flight::new(End::Worker);
    let mut endpoint = settings::worker_endpoint(duty, &*socket, &mut random)?;
    let config = settings::client(guard.key, duty, twice, &flight, &mut random)?;
    let (handle, connection) = endpoint
        .connect(now(), config, guard.address, &crate::tls::UNUSED_NAME.to_string())
        .map_err(io::Error::other)?;
    let source = Source::Own(Box::new(endpoint), handle);
    QuicMux::new(connection, socket, source, flight, Copier::new(End::Worker, twice)).shake_hands().await
}

/// The runtime's time, which tests can pause.
fn now() -> std::time::Instant {
    tokio::time::Instant::now().into_std()
}
