//! Streams over QUIC.
//!
//! A link's own task drives quinn's state machine, and decides when each packet leaves. Data waits in the outbox, where
//! anything more urgent can overtake it, until the moment at which it can be sent.

mod beat;
mod ceiling;
mod connection;
mod controller;
mod copier;
mod either;
mod first_rates;
mod flight;
mod guard;
mod handshake;
pub(crate) mod parity;
mod port;
mod round_trip;
mod settings;
mod slack;
mod stall;
mod straining;
mod streams;
mod web_transport;

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::Context;
use std::time::{Duration, Instant};

use quinn::AsyncUdpSocket;
use quinn::crypto::rustls::HandshakeData;
use swarmpost_base::Random;
use swarmpost_map::{Contact, Duty};
use swarmpost_wire::link::Rates;
use tokio::time::{Sleep, sleep};

use super::Wire;
use crate::door::words::Caller;
use crate::gauge::Gauge;
use connection::QuicMux;
use flight::Flight;
pub use guard::{Arrears, Lane, Port};
use port::Source;

/// Makes one handshake with `guard`, and says what it showed of the link and whether it brought the all-clear.
/// With `twice`, both ends send its packets twice unless it is over quickly. A `caller` may be told to wait in line.
pub(crate) async fn connect(
    socket: Arc<dyn AsyncUdpSocket>,
    guard: Contact,
    duty: Duty,
    caller: Option<Caller>,
    twice: bool,
    gauge: &Mutex<Gauge>,
    mut random: Random,
) -> io::Result<(Wire, Rates, bool)> {
    // A new socket takes nothing until the runtime has looked at it.
    let mut poller = socket.clone().create_io_poller();
    poll_fn(|cx| poller.as_mut().poll_writable(cx)).await?;
    let flight = Flight::new();
    let mut endpoint = settings::worker_endpoint(duty, &*socket, &mut random)?;
    let flow_bytes = crate::lock(gauge).caps.udp_bytes(now().into());
    let mut config = settings::client(guard.key, duty, twice, flow_bytes, &flight)?;
    if let Some(id) = caller.map(|caller| caller.id(guard.key)) {
        config.initial_dst_cid_provider(Arc::new(move || id));
    }
    let (handle, connection) = endpoint
        .connect(now(), config, guard.address, &crate::tls::UNUSED_NAME.to_string())
        .map_err(io::Error::other)?;
    let mut mux =
        QuicMux::new(connection, socket, Source::Own(Box::new(endpoint), handle, Default::default()), flight);
    let rates = mux.handshake().run_as_worker(caller, twice, gauge).await?;
    let data = mux.handshake().connection.crypto_session().handshake_data();
    let name = data.and_then(|data| data.downcast::<HandshakeData>().ok()?.protocol);
    let is_all_clear = crate::tls::is_all_clear(name.as_deref());
    Ok((Wire::new(mux), rates, is_all_clear))
}

struct Timer(Pin<Box<Sleep>>);

impl Timer {
    fn new() -> Self {
        Self(Box::pin(sleep(Duration::ZERO)))
    }

    /// Has the task woken at the first of `times`.
    fn wake_at(&mut self, cx: &mut Context<'_>, times: impl IntoIterator<Item = Option<Instant>>) {
        let Some(at) = times.into_iter().flatten().min() else { return };
        if self.0.deadline() != at.into() {
            self.0.as_mut().reset(at.into());
        }
        if self.0.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
    }
}

/// The runtime's time, which tests can pause.
pub(crate) fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}
