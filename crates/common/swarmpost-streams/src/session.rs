//! A worker's end of a link that is up.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::limits::{PEER_FRAME_BYTES_MAX, REPLY_FRAME_BYTES_MAX};
use swarmpost_wire::link::{Breakage, Down, Greeting, Hello, Notice, Obstacle, Onion, Priority, StreamId};

use crate::frame::Deframer;
use crate::{CONTROL_STREAM, Class, MuxEvent, Outbox};

const NOTICE_BYTES_MAX: usize = PEER_FRAME_BYTES_MAX;
/// An unfinished update is told of when it has grown by this much, and by a sixteenth.
const MAP_STEP_BYTES: usize = 512;
const DOWN_BYTES_MAX: usize = REPLY_FRAME_BYTES_MAX + 64;

/// Something that happened on a link.
#[derive(Clone, Debug)]
pub enum GuardEvent {
    /// The handshake is done, and queued onions are leaving.
    Up {
        /// The first estimate of the round trip.
        rtt: Duration,
        /// Whether the guard gave [the all-clear](Notice::AllClear) in it. A browser's handshake cannot.
        is_all_clear: bool,
    },
    /// The guard said something unasked.
    Notice(Notice),
    /// All that has come so far of an update to the map, for the next link if this one is cut.
    MapStart(Bytes),
    /// The guard has acknowledged the whole onion.
    Delivered(StreamId),
    /// A frame on an onion's stream.
    Down(StreamId, Down),
    /// The guard has answered a probe, or a relay a knock.
    Echo,
    /// The link has ended, or the dial failed. Always the last.
    Closed(Obstacle),
}

/// What a link's owner wants.
pub enum Command {
    /// Sends an onion.
    Open(StreamId, Onion),
    /// Gives its stream up.
    Cancel(StreamId),
    /// Asks for a [`GuardEvent::Echo`].
    Probe,
}

/// What carries a [`Session`].
pub trait Carrier {
    /// What waits to go out.
    fn outbox(&mut self) -> &mut Outbox;
    /// Abandons a stream, and what waits on it.
    fn cancel(&mut self, stream: u64);
    /// Sends a probe ahead of all data.
    fn probe(&mut self);
}

/// Turns commands into bytes on streams, and bytes into events.
pub struct Session<C> {
    /// What carries it.
    pub wire: C,
    notices: Deframer,
    /// What earlier links brought of an update.
    map_start: Bytes,
    /// How much of the unfinished notice has been told of.
    told_bytes: usize,
    /// Streams that have yet to end, by their number on the wire.
    streams: HashMap<u64, Deframer>,
}

impl<C: Carrier> Session<C> {
    /// Says `hello`, and asks only for the rest of the update that begins with `map_start`.
    pub fn new(mut wire: C, hello: Hello, map_start: Bytes) -> Self {
        wire.outbox().push(CONTROL_STREAM, Class::Text, &Greeting::new(hello, &map_start), 0);
        Self { wire, streams: HashMap::new(), notices: Deframer::default(), map_start, told_bytes: 0 }
    }

    /// Does what the link's owner says.
    pub fn obey(&mut self, command: Command) {
        match command {
            Command::Open(StreamId(number), onion) => {
                self.streams.insert(number + 1, Deframer::default());
                // A backlog keeps the link busy, so it is asked for ahead of the groups that come after it.
                let priority =
                    if onion.priority == Priority::Backlog { Priority::Group } else { onion.priority };
                self.wire.outbox().push(number + 1, priority.into(), &onion, 0);
                if onion.twice {
                    self.wire.outbox().copy_last(number + 1);
                }
                self.wire.outbox().finish(number + 1);
            }
            Command::Probe => self.wire.probe(),
            Command::Cancel(StreamId(number)) => {
                if self.streams.remove(&(number + 1)).is_some() {
                    self.wire.cancel(number + 1);
                }
            }
        }
    }

    fn read_notices(&mut self, bytes: &[u8], news: &mut Vec<GuardEvent>) -> io::Result<()> {
        let Self { notices, map_start, told_bytes, .. } = self;
        let joined = |rest: &[u8]| Bytes::from([map_start, rest].concat());
        notices.feed(bytes, NOTICE_BYTES_MAX, |notice| {
            *told_bytes = 0;
            let notice = if let Notice::MapRest(rest) = notice { Notice::Map(joined(&rest)) } else { notice };
            news.push(GuardEvent::Notice(notice));
        })?;
        if let Some((is_rest, so_far)) = Notice::map_so_far(notices.unfinished())
            && so_far.len() >= *told_bytes + MAP_STEP_BYTES.max(*told_bytes / 16)
            // No update is larger than one notice, however it is cut up.
            && map_start.len() + so_far.len() <= NOTICE_BYTES_MAX
        {
            *told_bytes = so_far.len();
            news.push(GuardEvent::MapStart(if is_rest {
                joined(so_far)
            } else {
                Bytes::copy_from_slice(so_far)
            }));
        }
        Ok(())
    }

    /// Adds what `event` means to `news`. An error ends the link.
    pub fn handle(&mut self, event: MuxEvent, news: &mut Vec<GuardEvent>) -> io::Result<()> {
        match event {
            MuxEvent::Data(CONTROL_STREAM, bytes) => self.read_notices(&bytes, news)?,
            MuxEvent::End(CONTROL_STREAM) | MuxEvent::Cancelled(CONTROL_STREAM) => {
                return Err(io::Error::new(io::ErrorKind::ConnectionAborted, "the guard closed the link"));
            }
            MuxEvent::Data(stream, bytes) => {
                let Some(deframer) = self.streams.get_mut(&stream) else { return Ok(()) };
                let mut ended = false;
                deframer.feed(&bytes, DOWN_BYTES_MAX, |down: Down| {
                    if !ended {
                        ended = down.ends_stream();
                        news.push(GuardEvent::Down(StreamId(stream - 1), down));
                    }
                })?;
                if ended {
                    self.streams.remove(&stream);
                }
            }
            MuxEvent::End(stream) | MuxEvent::Cancelled(stream) => {
                if self.streams.remove(&stream).is_some() {
                    self.wire.cancel(stream);
                    news.push(GuardEvent::Down(StreamId(stream - 1), Down::Broken(Breakage::Lost)));
                }
            }
            MuxEvent::Delivered(stream) if self.streams.contains_key(&stream) => {
                news.push(GuardEvent::Delivered(StreamId(stream - 1)));
            }
            MuxEvent::Probe => news.push(GuardEvent::Echo),
            MuxEvent::Delivered(_) | MuxEvent::Taken(..) => {}
        }
        Ok(())
    }
}
