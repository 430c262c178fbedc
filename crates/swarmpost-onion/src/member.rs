//! The member's side: opening a request, and cutting replies into padded frames under flow control.

use bytes::{Buf, Bytes, BytesMut};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use swarmpost_base::limits::{CIRCUIT_WINDOW_BYTES, REPLY_FRAME_BYTES_MAX, ROUTES_MAX};
use swarmpost_base::{PublicKey, Signature, codec, padding::padded_len};
use swarmpost_wire::mail::{Refusal, Reply, Request};
use swarmpost_wire::peer::Back;

use crate::layer::{HeaderName, LayerSealer, MEMBER_INFO, OWNER_PURPOSE, reply_overhead};
use crate::middle::middle_overhead;
#[cfg(feature = "keyring")]
use crate::{Keyring, PeelError};

/// Set in a frame's length prefix when the stream ends with it.
pub(crate) const LAST_FLAG: u16 = 1 << 15;
/// The largest encoded reply that a worker accepts.
pub(crate) const REPLY_BYTES_MAX: usize = 256 * 1024;

// A frame is useless until all of it has arrived, so a stream starts with short ones: a brief or slow link still gains.
const OPENING_FRAME_BYTES: usize = 2048;
const OPENING_BYTES: u64 = 16 * 1024;

/// A guard can write a message of a rare size to a mailbox, and watch for it. So what leaves together is padded to whole
/// opening frames, unless it is as small as the texts that everybody gets.
const COMMON_BYTES_MAX: usize = 1024;

const fn frame_overhead(first: bool) -> usize {
    size_of::<u16>() + reply_overhead(first) + middle_overhead(first)
}

/// Shows that the mailbox's owner built this very onion, so no member can reuse it at another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OwnerProof {
    pub headers: Vec<HeaderName>,
    pub signature: Signature,
}

pub(crate) fn signed_bytes(headers: &[HeaderName], request: &Request) -> Vec<u8> {
    codec::encode(&(headers, request))
}

/// A request as it came. Only the mailbox's state says whose signature it needs, so whoever carries it out checks that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UncheckedRequest {
    /// What is asked.
    pub request: Request,
    proof: Option<OwnerProof>,
}

impl UncheckedRequest {
    /// Whether `key` signed it.
    pub fn is_signed_by(&self, key: &PublicKey) -> bool {
        self.proof.as_ref().is_some_and(|proof| {
            key.verify(OWNER_PURPOSE, &signed_bytes(&proof.headers, &self.request), &proof.signature).is_ok()
        })
    }
}

/// An onion with no layers left.
pub struct Opened {
    /// The request, without any signature that was made for another onion, or how to decline.
    pub request: Result<UncheckedRequest, Refusal>,
    /// For the replies.
    pub writer: ReplyWriter,
}

#[cfg(feature = "keyring")]
impl Keyring {
    /// Peels the last layer.
    pub fn peel_member(
        &mut self,
        header: &[u8],
        payload: Bytes,
        random: &mut impl CryptoRng,
    ) -> Result<Opened, PeelError> {
        let (layer, _, payload) = self.peel(MEMBER_INFO, header, payload)?;
        let writer = ReplyWriter {
            sealer: LayerSealer::new(&layer, random),
            pending: BytesMut::new(),
            sent_bytes: 0,
            allowed_bytes: CIRCUIT_WINDOW_BYTES.into(),
            is_in_burst: false,
            state: WriterState::Open,
        };
        Ok(Opened { request: read_request(&payload, &layer.name), writer })
    }
}

fn read_request(payload: &[u8], header: &HeaderName) -> Result<UncheckedRequest, Refusal> {
    let Ok(((swarmpost_wire::VERSION, mut unchecked), _padding)) =
        codec::decode_prefix::<(u8, UncheckedRequest)>(payload)
    else {
        return Err(Refusal::Malformed);
    };
    unchecked.proof.take_if(|proof| proof.headers.len() > ROUTES_MAX || !proof.headers.contains(header));
    Ok(unchecked)
}

/// The member's end of one reply stream.
///
/// Write while it [`has_room`](Self::has_room), then send what [`next_frame`](Self::next_frame) yields. Used so, frames
/// of a backlog are full, and only the last one is padded.
pub struct ReplyWriter {
    sealer: LayerSealer,
    pending: BytesMut,
    sent_bytes: u64,
    allowed_bytes: u64,
    /// Whether the last frame left bytes behind.
    is_in_burst: bool,
    state: WriterState,
}

#[derive(PartialEq)]
enum WriterState {
    Open,
    Finishing,
    Done,
}

impl ReplyWriter {
    /// Queues a reply.
    pub fn write(&mut self, reply: &Reply) {
        self.write_encoded(&codec::encode(reply));
    }

    /// Queues a reply that `codec::encode` has encoded, so that many readers can share the work.
    pub fn write_encoded(&mut self, encoded: &[u8]) {
        assert!(self.state == WriterState::Open && encoded.len() < REPLY_BYTES_MAX);
        self.pending.extend_from_slice(&codec::encode(&encoded.len()));
        self.pending.extend_from_slice(encoded);
    }

    /// Ends the stream after what is queued.
    pub fn finish(&mut self) {
        if self.state == WriterState::Open {
            self.state = WriterState::Finishing;
        }
    }

    /// Whether the last frame has been yielded.
    pub fn is_done(&self) -> bool {
        self.state == WriterState::Done
    }

    /// Whether more should be written now: there is credit, and too little is queued to spend it on full frames.
    pub fn has_room(&self) -> bool {
        self.state == WriterState::Open
            && self.sent_bytes < self.allowed_bytes
            && self.sent_bytes + (self.pending.len() as u64)
                < self.allowed_bytes + REPLY_FRAME_BYTES_MAX as u64
    }

    /// Takes credit from the guard.
    pub fn add_credit(&mut self, bytes: u32) {
        self.allowed_bytes = self.allowed_bytes.saturating_add(bytes.into());
    }

    /// As [`next_frame`](Self::next_frame), for a stream that has more coming: it keeps back what would need padding.
    pub fn next_full_frame(&mut self) -> Option<Back> {
        (self.pending.len() > self.frame_room()).then(|| self.next_frame())?
    }

    fn frame_room(&self) -> usize {
        let frame_max =
            if self.sent_bytes < OPENING_BYTES { OPENING_FRAME_BYTES } else { REPLY_FRAME_BYTES_MAX };
        frame_max - frame_overhead(self.sealer.is_first())
    }

    /// The next frame to send, if there is one and credit for it.
    pub fn next_frame(&mut self) -> Option<Back> {
        let due = !self.pending.is_empty() || self.state == WriterState::Finishing;
        if !due || self.sent_bytes >= self.allowed_bytes {
            return None;
        }
        let first = self.sealer.is_first();
        let used = self.pending.len().min(self.frame_room());
        let last = used == self.pending.len() && self.state == WriterState::Finishing;
        let prefix = used as u16 | if last { LAST_FLAG } else { 0 };
        // Padding and credit are reckoned on the frame as the guard sees it.
        let len_at_guard = match padded_len(used + frame_overhead(first)) {
            len if len <= COMMON_BYTES_MAX && !self.is_in_burst => len,
            len => len.next_multiple_of(OPENING_FRAME_BYTES),
        };
        let sealed = self
            .sealer
            .seal([&prefix.to_le_bytes(), &self.pending[..used]], len_at_guard - middle_overhead(first));
        self.sent_bytes += len_at_guard as u64;
        self.pending.advance(used);
        self.is_in_burst = !self.pending.is_empty();
        if self.pending.is_empty() || self.sent_bytes >= self.allowed_bytes {
            // A stream that waits must not keep the buffer of a whole window.
            self.pending = BytesMut::from(&self.pending[..]);
        }
        if last {
            self.state = WriterState::Done;
        }
        Some(Back::Reply { sealed: sealed.into(), last })
    }
}
