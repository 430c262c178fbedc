//! The member's side: opening a request, and cutting replies into padded frames under flow control.

use std::collections::VecDeque;

use bytes::Bytes;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use swarmpost_base::limits::{CIRCUIT_WINDOW_BYTES, REPLY_FRAME_BYTES_MAX};
use swarmpost_base::{Extras, PublicKey, Signature, codec, padding::padded_len};
use swarmpost_wire::courier::{CARRIED, CARRIED_ROUTES_MAX, SETTLED_BYTES};
use swarmpost_wire::mail::{Refusal, Reply, Request};
use swarmpost_wire::peer::Back;

use crate::layer::{HeaderName, LayerSealer, MEMBER_INFO, OWNER_PURPOSE, reply_overhead};
use crate::middle::middle_overhead;
#[cfg(feature = "keyring")]
use crate::{Keyring, OpenedHeader, PeelError, layer::Layer};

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
    /// They follow it in the payload, where padding reads as none. No signature covers them.
    #[serde(skip)]
    pub extras: Extras,
    /// What was checked ahead of time, and whether it held.
    #[serde(skip)]
    checked: Option<Box<(Claim, bool)>>,
}

/// That a key made a signature of these bytes.
type Claim = (PublicKey, Vec<u8>, Signature);

impl UncheckedRequest {
    /// Whether `key` signed it.
    pub fn is_signed_by(&self, key: &PublicKey) -> bool {
        self.claim(*key).is_some_and(|claim| match self.checked.as_deref() {
            Some((checked, held)) if *checked == claim => *held,
            _ => key.verify(OWNER_PURPOSE, &claim.1, &claim.2).is_ok(),
        })
    }

    /// Does the work of [`Self::is_signed_by`] ahead of time for each with its key. Together it costs less.
    pub fn check_together<'a>(all: impl Iterator<Item = (&'a mut Self, PublicKey)>) {
        let (claims, requests): (Vec<_>, Vec<_>) =
            all.filter_map(|(unchecked, key)| Some((unchecked.claim(key)?, unchecked))).unzip();
        let verdicts = PublicKey::verify_each(OWNER_PURPOSE, &claims);
        for (unchecked, checked) in requests.into_iter().zip(claims.into_iter().zip(verdicts)) {
            unchecked.checked = Some(checked.into());
        }
    }

    fn claim(&self, key: PublicKey) -> Option<Claim> {
        let proof = self.proof.as_ref()?;
        Some((key, signed_bytes(&proof.headers, &self.request), proof.signature))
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
        Ok(Opened::new(&layer, &payload, random))
    }

    /// As [`Keyring::peel_member`], with the header opened beforehand.
    pub fn peel_opened(
        &mut self,
        OpenedHeader(header, contents): OpenedHeader,
        payload: Bytes,
        random: &mut impl CryptoRng,
    ) -> Result<Opened, PeelError> {
        let (layer, _, payload) = self.peel_with(&header, payload, |_| contents)?;
        Ok(Opened::new(&layer, &payload, random))
    }
}

#[cfg(feature = "keyring")]
impl Opened {
    fn new(layer: &Layer, payload: &[u8], random: &mut impl CryptoRng) -> Self {
        let request = read_request(payload, &layer.name);
        let mut writer = ReplyWriter::new(layer.name, LayerSealer::new(layer, random));
        if request.as_ref().is_ok_and(|it| it.extras.get(CARRIED).is_some()) {
            writer.least_bytes = SETTLED_BYTES;
        }
        Self { request, writer }
    }
}

fn read_request(payload: &[u8], header: &HeaderName) -> Result<UncheckedRequest, Refusal> {
    let Ok(((swarmpost_wire::VERSION, mut unchecked), rest)) =
        codec::decode_prefix::<(u8, UncheckedRequest)>(payload)
    else {
        return Err(Refusal::Malformed);
    };
    if !rest.is_empty() {
        unchecked.extras = codec::decode_prefix(rest).map_err(|_| Refusal::Malformed)?.0;
    }
    unchecked
        .proof
        .take_if(|proof| proof.headers.len() > CARRIED_ROUTES_MAX || !proof.headers.contains(header));
    Ok(unchecked)
}

/// The member's end of one reply stream.
///
/// Write while it [`has_room`](Self::has_room), then send what [`next_frame`](Self::next_frame) yields. Used so, frames
/// of a backlog are full, and only the last one is padded.
pub struct ReplyWriter {
    /// Names the onion that it answers.
    pub onion: HeaderName,
    sealer: LayerSealer,
    /// Full frames that have been charged, and not yet yielded.
    sealed: VecDeque<Back>,
    pending: Vec<u8>,
    sent_bytes: u64,
    allowed_bytes: u64,
    /// Whether the last frame left bytes behind.
    is_in_burst: bool,
    /// The member's. It goes into any padding that has room, where no guard can withhold it.
    pub map_version: u64,
    /// The name of the shard's epoch, which follows it there.
    pub epoch: [u8; 4],
    /// How much goes in short frames.
    pub opening_bytes: u64,
    /// No frame is shorter.
    pub least_bytes: usize,
    /// The size of later frames.
    frame_bytes: usize,
    /// On a branch: where in `pending` the next reply begins. Each frame says so, and can then be read without the last.
    next_reply: Option<usize>,
    state: WriterState,
}

#[derive(PartialEq)]
enum WriterState {
    Open,
    Finishing,
    Done,
}

impl ReplyWriter {
    fn new(onion: HeaderName, sealer: LayerSealer) -> Self {
        Self {
            onion,
            sealer,
            sealed: VecDeque::new(),
            pending: Vec::new(),
            sent_bytes: 0,
            allowed_bytes: CIRCUIT_WINDOW_BYTES.into(),
            is_in_burst: false,
            map_version: 0,
            epoch: [0; 4],
            opening_bytes: OPENING_BYTES,
            least_bytes: 0,
            frame_bytes: REPLY_FRAME_BYTES_MAX,
            next_reply: None,
            state: WriterState::Open,
        }
    }

    /// The writer of this stream's branch, unless it has had one. `frame_bytes` is a multiple of 2 KiB.
    pub fn branch(&mut self, frame_bytes: usize) -> Option<Self> {
        let writer = Self::new(self.onion, self.sealer.branch()?);
        Some(Self { opening_bytes: 0, frame_bytes, next_reply: Some(0), ..writer })
    }

    /// How many bytes of replies a branch's frame holds. Each reply has its length before it.
    pub fn branch_room(frame_bytes: usize) -> usize {
        frame_bytes - frame_overhead(false) - size_of::<u16>()
    }

    /// How many bytes of replies a stream holds whose frames are all of the largest size, and come to `bytes`.
    pub(crate) fn room_in(bytes: usize) -> usize {
        bytes - frame_overhead(true) - (bytes / REPLY_FRAME_BYTES_MAX - 1) * frame_overhead(false)
    }

    /// Queues a reply, and returns the size of its encoding.
    pub fn write(&mut self, reply: &Reply) -> usize {
        let len = codec::encoded_len(reply);
        self.queue(len, |pending| codec::encode_onto(reply, pending));
        len
    }

    /// Queues a reply with extras. Only a worker whose request had some can read them.
    pub fn write_with(&mut self, reply: &Reply, extras: &Extras) -> usize {
        let mut encoded = codec::encode(reply);
        extras.append_to(&mut encoded);
        self.write_encoded(&encoded);
        encoded.len()
    }

    /// Queues any bytes as a reply's encoding.
    pub fn write_encoded(&mut self, encoded: &[u8]) {
        self.queue(encoded.len(), |pending| pending.extend_from_slice(encoded));
    }

    fn queue(&mut self, len: usize, append: impl FnOnce(&mut Vec<u8>)) {
        assert!(self.state == WriterState::Open && len < REPLY_BYTES_MAX);
        self.pending.reserve(size_of::<u32>() + len);
        codec::encode_onto(&len, &mut self.pending);
        append(&mut self.pending);
        // While its bytes are still in the processor's cache, and so that `pending` stays small.
        while let Some(frame) = self.seal_if_full() {
            self.sealed.push_back(frame);
        }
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
        self.sealed.pop_front().or_else(|| self.seal_if_full()).or_else(|| self.rest())
    }

    fn seal_if_full(&mut self) -> Option<Back> {
        (self.pending.len() > self.frame_room()).then(|| self.seal())?
    }

    /// A stream that waits keeps no more memory than it needs.
    fn rest(&mut self) -> Option<Back> {
        self.pending.shrink_to_fit();
        self.sealed.shrink_to_fit();
        None
    }

    fn frame_room(&self) -> usize {
        let frame_max =
            if self.sent_bytes < self.opening_bytes { OPENING_FRAME_BYTES } else { self.frame_bytes };
        frame_max - self.overhead()
    }

    fn overhead(&self) -> usize {
        frame_overhead(self.sealer.is_first()) + self.next_reply.map_or(0, |_| size_of::<u16>())
    }

    /// Moves `next_reply` past a frame of `used` bytes. Returns where in it the first reply begins, or its end.
    fn pass_replies(&mut self, used: usize) -> Option<[u8; 2]> {
        let (first, next) = (self.next_reply?.min(used), self.next_reply.as_mut()?);
        while *next < used {
            let (len, rest) =
                codec::decode_prefix::<usize>(&self.pending[*next..]).expect("it was queued so");
            *next = self.pending.len() - rest.len() + len;
        }
        *next -= used;
        Some((first as u16).to_le_bytes())
    }

    /// The next frame to send, if there is one and credit for it.
    pub fn next_frame(&mut self) -> Option<Back> {
        self.sealed.pop_front().or_else(|| self.seal()).or_else(|| self.rest())
    }

    fn seal(&mut self) -> Option<Back> {
        let due = !self.pending.is_empty() || self.state == WriterState::Finishing;
        if !due || self.sent_bytes >= self.allowed_bytes {
            return None;
        }
        let first = self.sealer.is_first();
        let used = self.pending.len().min(self.frame_room());
        let last = used == self.pending.len() && self.state == WriterState::Finishing;
        let prefix = used as u16 | if last { LAST_FLAG } else { 0 };
        // Padding and credit are reckoned on the frame as the guard sees it.
        let len_at_guard = match padded_len(self.least_bytes.max(used + self.overhead())) {
            len if len <= COMMON_BYTES_MAX && !self.is_in_burst => len,
            len => len.next_multiple_of(OPENING_FRAME_BYTES),
        };
        let (start, version) = (self.pass_replies(used), self.map_version.to_le_bytes());
        let spare = len_at_guard - used - self.overhead();
        let epoch = if version.len() + self.epoch.len() <= spare { &self.epoch[..] } else { &[] };
        let version = if version.len() <= spare { &version[..] } else { &[] };
        let start = start.as_slice().as_flattened();
        let pieces = [&prefix.to_le_bytes(), start, &self.pending[..used], version, epoch];
        let sealed = self.sealer.seal(pieces, len_at_guard - middle_overhead(first));
        self.sent_bytes += len_at_guard as u64;
        self.pending.drain(..used);
        self.is_in_burst = !self.pending.is_empty();
        if last {
            self.state = WriterState::Done;
        }
        Some(Back::Reply { sealed: sealed.into(), last })
    }
}
