//! A connection's streams: what goes from the outbox into them, and what comes out.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Buf;
use quinn_proto::{Connection, Dir, ReadError, StreamEvent, StreamId, VarInt};

use super::{either, web_transport};
use crate::transport::{CONTROL_STREAM, End, MuxEvent, Outbox, Turn};

/// The most that is read in one pass, so that one link cannot hold up the thread.
const READ_BYTES_MAX: usize = 256 * 1024;
const CANCELLED: VarInt = VarInt::from_u32(0);
/// The most that a stream's frame adds to its data.
const FRAME_HEADER_BYTES: usize = 9;

pub struct Streams {
    end: End,
    /// By the number that the outbox and the events use.
    open: BTreeMap<u64, Stream>,
    numbers: BTreeMap<StreamId, u64>,
    readable: BTreeSet<u64>,
    /// A browser's first stream, which opens its session. The link's own are numbered after it.
    request: Option<StreamId>,
}

struct Stream {
    id: StreamId,
    /// Until the other end has acknowledged everything.
    is_sending: bool,
    is_receiving: bool,
    /// What has yet to come of a browser's header.
    header: &'static [u8],
}

/// What one [`Streams::write`] did.
#[derive(Default)]
pub struct Written {
    pub has_data: bool,
    /// Whether data was left waiting for want of room.
    pub is_full: bool,
    /// Whether any of it is worth sending twice.
    pub twice: bool,
}

impl Streams {
    pub fn new(end: End) -> Self {
        Self {
            end,
            open: BTreeMap::new(),
            numbers: BTreeMap::new(),
            readable: BTreeSet::new(),
            request: None,
        }
    }

    pub fn is_browser(&self) -> bool {
        self.request.is_some()
    }

    /// Whether any is open but the control stream.
    pub fn has_onions(&self) -> bool {
        self.open.len() > 1
    }

    pub fn has_unread(&self) -> bool {
        !self.readable.is_empty()
    }

    pub fn handle(&mut self, connection: &mut Connection, event: StreamEvent, events: &mut Vec<MuxEvent>) {
        match event {
            StreamEvent::Opened { .. } => {
                while let Some(id) = connection.streams().accept(Dir::Bi) {
                    if id.index() == 0 && either::is_browser(connection) {
                        self.request = Some(id);
                        web_transport::accept(connection, id);
                        continue;
                    }
                    let number = id.index() - u64::from(self.is_browser());
                    self.insert(number, id);
                    self.readable.insert(number);
                }
            }
            StreamEvent::Readable { id } if Some(id) == self.request => {
                events.extend(
                    web_transport::has_ended(connection, id).then_some(MuxEvent::End(CONTROL_STREAM)),
                );
            }
            StreamEvent::Readable { id } => self.readable.extend(self.numbers.get(&id)),
            StreamEvent::Finished { id } => {
                if let Some(&number) = self.numbers.get(&id) {
                    events.push(MuxEvent::Delivered(number));
                    self.close_half(number, |stream| stream.is_sending = false);
                }
            }
            StreamEvent::Stopped { id, .. } => {
                if let Some(&number) = self.numbers.get(&id) {
                    events.push(MuxEvent::Cancelled(number));
                    self.cancel(connection, number);
                }
            }
            // Every pass offers what waits.
            StreamEvent::Writable { .. } | StreamEvent::Available { .. } => {}
        }
    }

    pub fn read(&mut self, connection: &mut Connection, events: &mut Vec<MuxEvent>) {
        let mut bytes = 0;
        while bytes < READ_BYTES_MAX
            && let Some(number) = self.readable.pop_first()
        {
            let Some(stream) = self.open.get_mut(&number) else { continue };
            let mut receiver = connection.recv_stream(stream.id);
            let Ok(mut chunks) = receiver.read(true) else { continue };
            let outcome = loop {
                match chunks.next(usize::MAX) {
                    Ok(Some(mut chunk)) => {
                        let start = chunk.bytes.split_to(stream.header.len().min(chunk.bytes.len()));
                        let Some(rest) = stream.header.strip_prefix(&start[..]) else {
                            break Err(ReadError::Reset(CANCELLED));
                        };
                        stream.header = rest;
                        bytes += chunk.bytes.len();
                        events.push(MuxEvent::Data(number, chunk.bytes));
                        if bytes >= READ_BYTES_MAX {
                            self.readable.insert(number);
                            break Err(ReadError::Blocked);
                        }
                    }
                    ending => break ending,
                }
            };
            // Every pass ends by sending what is due.
            let _ = chunks.finalize();
            match outcome {
                Ok(_) => {
                    events.push(MuxEvent::End(number));
                    self.close_half(number, |stream| stream.is_receiving = false);
                }
                Err(ReadError::Reset(_)) => {
                    events.push(MuxEvent::Cancelled(number));
                    self.cancel(connection, number);
                }
                Err(ReadError::Blocked) => {}
            }
        }
    }

    /// Hands quinn what is next in the outbox. `room` says how many bytes in all may have gone after a turn, by whether it is urgent.
    pub fn write(
        &mut self,
        connection: &mut Connection,
        outbox: &mut Outbox,
        events: &mut Vec<MuxEvent>,
        room: impl Fn(bool) -> usize,
    ) -> Written {
        let (mut written, mut used) = (Written::default(), 0);
        for Turn { class, stream: number, is_urgent } in outbox.turns() {
            let mut left = room(is_urgent).saturating_sub(used);
            if left == 0 {
                written.is_full = true;
                break;
            }
            if self.end == End::Worker && !self.open.contains_key(&number) {
                let Some(id) = connection.streams().open(Dir::Bi) else { continue };
                self.insert(number, id);
            }
            let Some(stream) = self.open.get(&number) else {
                outbox.forget(number);
                continue;
            };
            // Every error here is also reported as an event.
            let mut sender = connection.send_stream(stream.id);
            // For what must be sent again. Age is part of it, as in the outbox.
            sender.set_priority(-((class as i32) << 27 | (number % (1 << 27)) as i32)).ok();
            let is_finished = outbox.drain(number, events, |bytes, twice| {
                if left > 0
                    && let Ok(taken) = sender.write_chunks(&mut [bytes.slice(..bytes.len().min(left))])
                {
                    bytes.advance(taken.bytes);
                    (left, used) = (left - taken.bytes, used + taken.bytes);
                    (written.has_data, written.twice) = (true, written.twice || twice);
                }
                written.is_full = left == 0 && !bytes.is_empty();
            });
            if is_finished {
                sender.finish().ok();
            }
            used += FRAME_HEADER_BYTES;
        }
        written
    }

    pub fn cancel(&mut self, connection: &mut Connection, number: u64) {
        if let Some(Stream { id, .. }) = self.open.remove(&number) {
            self.numbers.remove(&id);
            connection.send_stream(id).reset(CANCELLED).ok();
            connection.recv_stream(id).stop(CANCELLED).ok();
        }
    }

    fn insert(&mut self, number: u64, id: StreamId) {
        let header = if self.is_browser() { web_transport::STREAM_HEADER } else { &[] };
        self.open.insert(number, Stream { id, is_sending: true, is_receiving: true, header });
        self.numbers.insert(id, number);
    }

    fn close_half(&mut self, number: u64, close: impl FnOnce(&mut Stream)) {
        let Some(stream) = self.open.get_mut(&number) else { return };
        close(stream);
        if !stream.is_sending && !stream.is_receiving {
            self.numbers.remove(&stream.id);
            self.open.remove(&number);
        }
    }
}
