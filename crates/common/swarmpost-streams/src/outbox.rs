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
    /// See [`Priority::Voice`].
    Voice,
    /// See [`Priority::Sketch`].
    Sketch,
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
            Priority::Voice => Self::Voice,
            Priority::Sketch => Self::Sketch,
            Priority::Part => Self::Part,
        }
    }
}

/// The most that a small stream has waiting.
const SMALL_BYTES_MAX: usize = 3 * 1024;
const PUSH_BYTES_MAX: usize = 1536;
/// Longer messages wait in pieces. A full reply is a few bytes over 16 KiB, for which the allocator sets aside 24.
const PIECE_BYTES: usize = 8 * 1024;

/// The messages of all streams that have yet to leave.
#[derive(Default)]
pub struct Outbox {
    /// Whether what leaves next is awaited, and too long to be sent twice. A transport that has parity takes this.
    pub wants_parity: bool,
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
    lead: Lead,
}

/// How far a message goes ahead of the rest of its class.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lead {
    /// Before all, so that a request which lacks one is known to be lost.
    Receipt,
    /// A live post, and all that is before it on its stream.
    Push,
    /// The first frame of what a group has waiting, which holds its newest post.
    Opening,
    None,
}

impl Outbox {
    /// Queues a few bytes that go before every other stream's, unless their own has something waiting.
    pub fn push_receipt(&mut self, stream: u64, class: Class, message: &impl Serialize) {
        self.push(stream, class, message, 0);
        let messages = &mut self.waiting(stream).messages;
        if messages.iter().rev().skip(1).all(|earlier| earlier.lead == Lead::Receipt) {
            messages.back_mut().into_iter().for_each(|message| message.lead = Lead::Receipt);
        }
    }

    /// Queues `message`.
    pub fn push(&mut self, stream: u64, class: Class, message: &impl Serialize, credit: u32) {
        let bytes = Bytes::from(frame::encode(message));
        (self.bytes, self.pushes) = (self.bytes + bytes.len(), self.pushes + 1);
        let fed = self.pushes;
        let waiting = self.waiting(stream);
        (waiting.class, waiting.fed, waiting.bytes) = (class, fed, waiting.bytes + bytes.len());
        waiting.is_small &= waiting.bytes <= SMALL_BYTES_MAX;
        // A whole backlog waits here, in frames that are each a few bytes over a power of two.
        let is_held = class == Class::Backlog && bytes.len() > PUSH_BYTES_MAX;
        let piece_bytes = if is_held { PIECE_BYTES.min(1 << bytes.len().ilog2()) } else { PIECE_BYTES };
        if bytes.len() <= piece_bytes {
            // What is shorter than a burst's frame has been pushed, and takes what is before it along.
            if class == Class::Group && bytes.len() <= PUSH_BYTES_MAX && credit > 0 {
                waiting.messages.iter_mut().for_each(|earlier| earlier.lead = earlier.lead.min(Lead::Push));
                return waiting.messages.push_back(Message { bytes, credit, twice: false, lead: Lead::Push });
            }
            let is_first = waiting.messages.iter().all(|earlier| earlier.lead == Lead::Receipt);
            let is_opening = class == Class::Group && is_first && bytes.len() <= SMALL_BYTES_MAX;
            let lead = if is_opening { Lead::Opening } else { Lead::None };
            return waiting.messages.push_back(Message { bytes, credit, twice: false, lead });
        }
        let mut pieces = bytes.chunks(piece_bytes).peekable();
        while let Some(piece) = pieces.next() {
            let credit = if pieces.peek().is_none() { credit } else { 0 };
            waiting.messages.push_back(Message {
                bytes: Bytes::copy_from_slice(piece),
                credit,
                twice: false,
                lead: Lead::None,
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

    /// Whether a backlog, or its urgent mail, will have left within so many bytes.
    pub fn is_near_end(&self, bytes: usize) -> bool {
        [Class::Newest, Class::Backlog].into_iter().any(|class| {
            let ahead = || self.streams.values().filter(move |waiting| waiting.class <= class);
            ahead().any(|waiting| waiting.class == class && waiting.last && !waiting.is_small)
                && ahead().map(|waiting| waiting.bytes).sum::<usize>() <= bytes
        })
    }

    /// Streams with something to send: by class, and oldest first, so that one message is finished before the next begins.
    ///
    /// Among groups, the subscription that was fed last goes first, so a live post waits for no other group's backlog.
    /// A stream has a turn for each [`Lead`] among its messages.
    pub fn turns(&self) -> Vec<Turn> {
        let mut streams = Vec::new();
        for (&stream, waiting) in &self.streams {
            let &Waiting { class, is_small, last, fed, .. } = waiting;
            let class = if is_small && class > Class::Notice { Class::Small } else { class };
            let among_groups = (class == Class::Group).then_some(Reverse(if last { 0 } else { fed }));
            let mut leads = waiting.messages.iter().map(|message| message.lead);
            let mut next = Some(leads.next().unwrap_or(Lead::None));
            while let Some(lead) = next {
                streams.push(match lead {
                    Lead::Receipt => (Class::Text, lead, None, stream, true),
                    _ => (class, lead, among_groups, stream, is_small && class <= Class::Newest),
                });
                next = if lead == Lead::None { None } else { leads.find(|other| *other != lead) };
            }
        }
        streams.sort_unstable();
        streams
            .into_iter()
            .map(|(class, _, _, stream, is_urgent)| Turn { class, stream, is_urgent })
            .collect()
    }

    /// Offers the stream's messages to `write`, each with whether it is worth a copy, until it leaves something or the turn is over. It removes
    /// what it takes from their front. Returns whether the stream should now be finished.
    pub fn drain(
        &mut self,
        stream: u64,
        events: &mut Vec<MuxEvent>,
        mut write: impl FnMut(&mut Bytes, bool),
    ) -> bool {
        let Some(waiting) = self.streams.get_mut(&stream) else { return false };
        let (mut credit, lead) = (0, waiting.messages.front().map(|message| message.lead));
        while let Some(Message { bytes, credit: worth, twice, .. }) =
            waiting.messages.front_mut().filter(|message| Some(message.lead) == lead)
        {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The stream of each message, in the order in which a link with room takes them.
    fn order(outbox: &mut Outbox) -> Vec<u64> {
        let mut order = Vec::new();
        for Turn { stream, .. } in outbox.turns() {
            outbox.drain(stream, &mut Vec::new(), |bytes, _| {
                bytes.clear();
                order.push(stream);
            });
        }
        assert_eq!(outbox.bytes(), 0);
        order
    }

    #[test]
    fn a_receipt_passes_all_and_takes_no_mail_with_it() {
        let (mut outbox, frame) = (Outbox::default(), vec![0u8; 2048]);
        outbox.push(1, Class::Newest, &frame, 1);
        outbox.push_receipt(2, Class::Backlog, &0u8);
        (0..2).for_each(|_| outbox.push(2, Class::Backlog, &frame, 1));
        outbox.push_receipt(2, Class::Backlog, &0u8);
        // Each of the backlog's two frames is held as two pieces.
        assert_eq!(order(&mut outbox), [2, 1, 2, 2, 2, 2, 2]);
    }

    #[test]
    fn every_groups_first_frame_goes_before_any_groups_second() {
        let mut outbox = Outbox::default();
        for stream in [1, 1, 1, 2, 2, 3, 3] {
            outbox.push(stream, Class::Group, &vec![0u8; 2048], 1);
        }
        assert_eq!(order(&mut outbox), [3, 2, 1, 3, 2, 1, 1]);
    }

    #[test]
    fn a_live_post_waits_for_no_other_group() {
        let mut outbox = Outbox::default();
        for (stream, bytes) in [(1, 2048), (1, 2048), (2, 2048), (1, 384), (3, 2048), (3, 2048), (2, 384)] {
            outbox.push(stream, Class::Group, &vec![0u8; bytes], 1);
        }
        assert_eq!(order(&mut outbox), [2, 2, 1, 1, 1, 3, 3]);
    }
}
