//! Ways in for fuzzers: each end of a link over TCP, reading bytes as if TLS had passed them. They need a tokio runtime.

use std::io::Cursor;
use std::{sync::Arc, time::Duration};

use swarmpost_service::LinkEvent;
use swarmpost_wire::link::{Onion, StreamId};
use tokio::io::{BufReader, join, sink};

use super::{End, GuardEvent, Wire, dialer, guard, tcp::TcpMux};

/// Small, so that frames are cut across reads.
const CHUNK_BYTES: usize = 7;

/// What a guard hears of `bytes`, until they end or break a rule.
pub async fn read_as_guard(bytes: &[u8]) -> Vec<LinkEvent> {
    let mut wire = wire(bytes, End::Guard);
    let Ok((hello, mut happened)) = guard::read_hello(&mut wire).await else { return Vec::new() };
    let (mut session, mut news) =
        (guard::Session::new(wire, Arc::default(), None), vec![LinkEvent::Opened(hello)]);
    while happened.into_iter().try_for_each(|event| session.handle(event, &mut news)).is_ok()
        && let Ok(more) = session.wire.next_events().await
    {
        happened = more;
    }
    news
}

/// What a worker hears of `bytes`, after it has sent `onion` on its first stream.
pub async fn read_as_worker(onion: Onion, bytes: &[u8]) -> Vec<GuardEvent> {
    let (mut session, mut news) = (dialer::Session::new(wire(bytes, End::Worker)), Vec::new());
    session.obey(dialer::Command::Open(StreamId(0), onion));
    while let Ok(happened) = session.wire.next_events().await
        && happened.into_iter().try_for_each(|event| session.handle(event, &mut news)).is_ok()
    {}
    news
}

fn wire(bytes: &[u8], end: End) -> Wire {
    let reader = BufReader::with_capacity(CHUNK_BYTES, Cursor::new(bytes.to_vec()));
    Wire::new(TcpMux::new(join(reader, sink()), end, Duration::ZERO))
}
