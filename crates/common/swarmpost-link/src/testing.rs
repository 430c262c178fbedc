//! Ways in for fuzzers: each end of a link over TCP, reading bytes as if TLS had passed them. They need a tokio runtime.

use std::io::Cursor;
use std::time::Duration;

use bytes::Bytes;
use swarmpost_map::{Duty, Pass};
use swarmpost_streams::{Command, GuardEvent, Session};
use swarmpost_wire::link::{Hello, Onion, StreamId};
use tokio::io::{BufReader, join, sink};

use crate::transport::{End, TcpMux, Wire};

/// Small, so that frames are cut across reads.
const CHUNK_BYTES: usize = 7;

/// What a worker hears of `bytes`, after it has sent `onion` on its first stream.
pub async fn read_as_worker(onion: Onion, bytes: &[u8]) -> Vec<GuardEvent> {
    let hello = Hello { pass: Pass([0; 16]), duty: Duty::Read, map_version: None };
    let (mut session, mut news) = (Session::new(wire(bytes, End::Worker), hello, Bytes::new()), Vec::new());
    session.obey(Command::Open(StreamId(0), onion));
    while let Ok(happened) = session.wire.next_events().await
        && happened.into_iter().try_for_each(|event| session.handle(event, &mut news)).is_ok()
    {}
    news
}

/// One end of a link that reads `bytes`, and writes to nowhere.
pub fn wire(bytes: &[u8], end: End) -> Wire {
    let reader = BufReader::with_capacity(CHUNK_BYTES, Cursor::new(bytes.to_vec()));
    Wire::new(TcpMux::new(join(reader, sink()), end, Duration::ZERO))
}
