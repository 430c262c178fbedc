//! Ways in for fuzzers: each end of a link over TCP, reading bytes as if TLS had passed them. They need a tokio runtime.

use std::future::pending;
use std::io::Cursor;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use swarmpost_map::{Duty, Pass};
use swarmpost_streams::{Command, GuardEvent, Session};
use swarmpost_wire::link::{Hello, Onion, StreamId};
use tokio::io::{BufReader, join, sink};
use tokio::sync::Semaphore;

use crate::lock;
use crate::transport::chain::{Chain, Connection, Spares};
pub use crate::transport::quic::parity::{Mender, Parity};
use crate::transport::{Chains, Class, End, MuxEvent, TcpMux, Wire};

/// Small, so that frames are cut across reads.
const CHUNK_BYTES: usize = 7;

/// What a worker hears of `bytes`, after it has sent `onion` on its first stream.
pub async fn read_as_worker(onion: Onion, bytes: &[u8]) -> Vec<GuardEvent> {
    let hello = Hello { pass: Pass([0; 16]), duty: Duty::Read, map_version: None, is_returning: false };
    let (mut session, mut news) = (Session::new(wire(bytes, End::Worker), hello, Bytes::new()), Vec::new());
    session.obey(Command::Open(StreamId(0), onion));
    while let Ok(happened) = session.wire.next_events().await
        && happened.into_iter().try_for_each(|event| session.handle(event, &mut news)).is_ok()
    {}
    news
}

/// One end of a link that reads `bytes`, and writes to nowhere.
pub fn wire(bytes: &[u8], end: End) -> Wire {
    Wire::new(TcpMux::new(connection(bytes), end, Duration::ZERO))
}

/// The data that one end hears of a chain of connections, while it has more to write than its first window.
pub async fn read_chain(first: &[u8], others: Vec<Vec<u8>>, end: End) -> Vec<u8> {
    let mut wire = match end {
        End::Guard => {
            let (chains, handles) = (Chains::default(), Arc::new(Semaphore::new(others.len())));
            let Ok(Some(mut wire)) = chains.receive(connection(first), &handles).await else {
                return Vec::new();
            };
            wire.mux.welcome();
            for bytes in others {
                chains.receive(connection(&bytes), &handles).await.ok();
            }
            wire
        }
        End::Worker => {
            let others = Mutex::new(others.into_iter());
            let redial = move || {
                let next = lock(&others).next().map(|bytes| connection(&bytes));
                Box::pin(async { if let Some(next) = next { Ok(next) } else { pending().await } }) as _
            };
            let spares = Spares::new([0; 16], Duty::Read, Arc::default(), Box::new(redial));
            let chain = Chain::at_worker(connection(first), Duration::ZERO, spares);
            Wire::new(TcpMux::new(chain, end, Duration::ZERO))
        }
    };
    wire.outbox.push(1, Class::Part, &Bytes::from_static(&[0; 60_000]), 0);
    let mut heard = Vec::new();
    while let Ok(events) = wire.next_events().await {
        for event in events {
            heard.extend(if let MuxEvent::Data(_, bytes) = event { bytes } else { Bytes::new() });
        }
    }
    heard
}

fn connection(bytes: &[u8]) -> Box<dyn Connection> {
    Box::new(join(BufReader::with_capacity(CHUNK_BYTES, Cursor::new(bytes.to_vec())), sink()))
}
