//! What waits for the link, in the order in which it may have it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::Serialize;
use swarmpost_wire::link::Priority;

use crate::{MuxEvent, frame};

/// The first goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// See [`Priority::Text`].
    Text,
    /// See [`Priority::Newest`].
    Newest,
    /// See [`Priority::Group`].
    Group,
    /// Any lower stream while it has little waiting: an acknowledgment, a request, a small file.
    Small,
    /// Notices, which may hold a whole map.
    Notice,
    /// See [`Priority::Backlog`].
    Backlog,
    /// See [`Priority::Part`].
    Part,
}

impl From<Priority> for Class {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::Text => Self::Text,
            Priority::Newest => Self::Newest,
            Priority::Group => Self::Group,
            Priority::Backlog => Self::Backlog,
            Priority::Part => Self::Part,
        }
    }
}

/// The most that a small stream has waiting.
const SMALL_BYTES_MAX: usize = 3 * 1024;
/// Longer messages wait in pieces. A full reply is a few bytes over 16 KiB, for which the allocator sets aside 24.
const PIECE_BYTES: usize = 8 * 1024;

/// The messages of all streams that have yet to leave.
#[derive(Default)]
pub struct Outbox {
    streams: BTreeMap<u64, Waiting>,
    bytes: usize,
    pushes: u64,
}

/// A stream's place in the order.
pub struct Turn {
    /// Its class just now.
    pub class: Class,
    /// Its number.
    pub stream: u64,
    /// Whether it is a short text or push, which may pass a full window.
    pub is_urgent: bool,
}

struct Waiting {
    class: Class,
    messages: VecDeque<Message>,
    bytes: usize,
    last: bool,
    is_small: bool,
    /// The number of the last push.
    fed: u64,
}

struct Message {
    bytes: Bytes,
    /// Reported when it has gone.
    credit: u32,
    twice: bool,
}

impl Outbox {
    /// Queues `message`.
    pub fn push(&mut self, stream: u64, class: Class, message: &impl Serialize, credit: u32) {
        let bytes = Bytes::from(frame::encode(message));
        (self.bytes, self.pushes) = (self.bytes + bytes.len(), self.pushes + 1);
        let fed = self.pushes;
        let waiting = self.waiting(stream);
        (waiting.class, waiting.fed, waiting.bytes) = (class, fed, waiting.bytes + bytes.len());
        waiting.is_small &= waiting.bytes <= SMALL_BYTES_MAX;
        if bytes.len() <= PIECE_BYTES {
            return waiting.messages.push_back(Message { bytes, credit, twice: false });
        }
        let mut pieces = bytes.chunks(PIECE_BYTES).peekable();
        while let Some(piece) = pieces.next() {
            let credit = if pieces.peek().is_none() { credit } else { 0 };
            waiting.messages.push_back(Message {
                bytes: Bytes::copy_from_slice(piece),
                credit,
                twice: false,
            });
        }
    }

    /// Has the packets of the stream's newest message sent twice, where the transport can.
    pub fn copy_last(&mut self, stream: u64) {
        if let Some(message) = self.streams.get_mut(&stream).and_then(|waiting| waiting.messages.back_mut()) {
            message.twice = true;
        }
    }

    /// Ends the stream after what is queued.
    pub fn finish(&mut self, stream: u64) {
        self.waiting(stream).last = true;
    }

    fn waiting(&mut self, stream: u64) -> &mut Waiting {
        let class = Class::Small;
        self.streams.entry(stream).or_insert(Waiting {
            class,
            messages: VecDeque::new(),
            bytes: 0,
            last: false,
            is_small: true,
            fed: 0,
        })
    }

    /// Drops what waits on a stream.
    pub fn forget(&mut self, stream: u64) {
        self.bytes -= self.streams.remove(&stream).map_or(0, |waiting| waiting.bytes);
    }

    /// All that waits.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Streams with something to send: by class, and oldest first, so that one message is finished before the next begins.
    ///
    /// Among groups, the subscription that was fed last goes first, so a live post waits for no other group's backlog.
    pub fn turns(&self) -> Vec<Turn> {
        let mut streams = Vec::from_iter(self.streams.iter().map(|(&stream, waiting)| {
            let &Waiting { class, is_small, last, fed, .. } = waiting;
            let class = if is_small && class > Class::Notice { Class::Small } else { class };
            let among_groups = (class == Class::Group).then_some(Reverse(if last { 0 } else { fed }));
            (class, among_groups, stream, is_small && class <= Class::Newest)
        }));
        streams.sort_unstable();
        streams.into_iter().map(|(class, _, stream, is_urgent)| Turn { class, stream, is_urgent }).collect()
    }

    /// Offers the stream's messages to `write`, each with whether it is worth a copy, until it leaves something. It removes
    /// what it takes from their front. Returns whether the stream should now be finished.
    pub fn drain(
        &mut self,
        stream: u64,
        events: &mut Vec<MuxEvent>,
        mut write: impl FnMut(&mut Bytes, bool),
    ) -> bool {
        let Some(waiting) = self.streams.get_mut(&stream) else { return false };
        let mut credit = 0;
        while let Some(Message { bytes, credit: worth, twice }) = waiting.messages.front_mut() {
            let before = bytes.len();
            write(bytes, *twice);
            waiting.bytes -= before - bytes.len();
            self.bytes -= before - bytes.len();
            if !bytes.is_empty() {
                break;
            }
            credit += *worth;
            waiting.messages.pop_front();
        }
        if credit > 0 {
            events.push(MuxEvent::Taken(stream, credit));
        }
        waiting.messages.is_empty() && self.streams.remove(&stream).is_some_and(|waiting| waiting.last)
    }
}
