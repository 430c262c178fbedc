//! The little of HTTP/3 that opens a WebTransport session.
//!
//! A guard serves one thing, and the pass comes in the hello. So it says fixed words, and parses no header.

use std::time::Duration;

use bytes::Bytes;
use quinn_proto::coding::Codec;
use quinn_proto::{Connection, Dir, StreamId, VarInt};

/// A browser's control stream and QPACK's two, which are never read.
pub const ONE_WAY_STREAMS: u32 = 3;
/// Begins each of the session's streams: the signal 0x41, and session 0.
pub const STREAM_HEADER: &[u8] = &[0x40, 0x41, 0];
/// Each datagram begins with the session's number.
pub const PROBE: &[u8] = &[0, 0];
/// A page sees no packet that is not part of the session, so a pulse is a datagram too.
pub const PULSE: Bytes = Bytes::from_static(&[0, 1]);
/// Nor does it see acknowledgments, so pulses come this often while an upload moves.
pub const UPLOAD_PULSE_GAP: Duration = Duration::from_millis(250);
/// Nor does it see what comes behind a lost packet, so a download's packets carry one this often.
pub const DOWNLOAD_PULSE_GAP: Duration = Duration::from_millis(100);

/// Extended CONNECT, datagrams, and one session in the words of each draft that browsers speak. Each is set to 1.
const SETTINGS: [u32; 8] =
    [0x08, 0x33, 0xff_d277, 0x2b60_3742, 0x2b60_3743, 0xc671_706a, 0x14e9_cd29, 0x2c7c_f000];
const CONTROL_STREAM_TYPE: u8 = 0;
const SETTINGS_FRAME: u8 = 4;
/// A HEADERS frame of `:status: 200` from QPACK's static table, and the header that Chromium before 114 demands.
const ACCEPTED: &[u8] = b"\x01\x29\x00\x00\xd9\x27\x15sec-webtransport-http3-draft\x07draft02";

/// Sends HTTP/3's settings with the handshake, which saves a round trip. Returns whether it could yet.
pub fn greet(connection: &mut Connection) -> bool {
    let Some(id) = connection.streams().open(Dir::Uni) else { return false };
    let mut settings = Vec::new();
    for word in SETTINGS.into_iter().flat_map(|name| [name, 1]) {
        VarInt::from_u32(word).encode(&mut settings);
    }
    let bytes = [&[CONTROL_STREAM_TYPE, SETTINGS_FRAME, settings.len() as u8][..], &settings].concat();
    connection.send_stream(id).write(&bytes).ok();
    true
}

/// Answers the request on the first stream.
pub fn accept(connection: &mut Connection, id: StreamId) {
    connection.send_stream(id).write(ACCEPTED).ok();
}

/// Discards what has come on the request's stream, and returns whether the browser has closed its session.
pub fn has_ended(connection: &mut Connection, id: StreamId) -> bool {
    let mut receiver = connection.recv_stream(id);
    let Ok(mut chunks) = receiver.read(true) else { return true };
    let last = std::iter::repeat_with(|| chunks.next(usize::MAX)).find(|next| !matches!(next, Ok(Some(_))));
    let _ = chunks.finalize();
    !matches!(last, Some(Err(quinn_proto::ReadError::Blocked)))
}
