//! Frames as bytes, with each large payload left where it is.

use std::borrow::Cow;
use std::io::{self, IoSlice};

use bytes::Bytes;
use swarmpost_base::codec;
use swarmpost_wire::peer::{FrameOf, PeerFrame};

use crate::frame;

/// A shorter payload is cheaper to copy than to keep apart.
const SHARED_BYTES_MIN: usize = 1024;

/// Frames that leave in one write.
#[derive(Default)]
pub struct Batch {
    encoded: Vec<u8>,
    /// Each belongs at that place in `encoded`.
    payloads: Vec<(usize, Bytes)>,
    payload_bytes: usize,
}

impl Batch {
    pub fn push(&mut self, frame: &PeerFrame) {
        let (mut payload, length) = (Bytes::new(), codec::encoded_len(frame));
        if length < SHARED_BYTES_MIN {
            return frame::append(frame, &mut self.encoded);
        }
        // Bytes are encoded as their length and then themselves.
        let outline = frame.clone().map(|bytes| {
            payload = bytes;
            payload.len()
        });
        codec::encode_onto(&(length, &outline), &mut self.encoded);
        self.payload_bytes += payload.len();
        self.payloads.push((self.encoded.len() - outline.bytes_after_payload(), payload));
    }

    pub fn len(&self) -> usize {
        self.encoded.len() + self.payload_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty()
    }

    pub fn pieces(&self) -> Vec<IoSlice<'_>> {
        let (mut pieces, mut from) = (Vec::with_capacity(2 * self.payloads.len() + 1), 0);
        for &(to, ref payload) in &self.payloads {
            pieces.extend([&self.encoded[from..to], payload].map(IoSlice::new));
            from = to;
        }
        pieces.push(IoSlice::new(&self.encoded[from..]));
        pieces
    }
}

/// A frame that had to be gathered keeps its payload in that buffer.
pub fn decode(bytes: Cow<'_, [u8]>) -> io::Result<PeerFrame> {
    match bytes {
        Cow::Borrowed(bytes) => frame::decode(bytes),
        Cow::Owned(bytes) => {
            let bytes = Bytes::from(bytes);
            Ok(frame::decode::<FrameOf<&[u8]>>(&bytes)?.map(|payload| bytes.slice_ref(payload)))
        }
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_wire::peer::{Back, CircuitId, Forward};

    use super::*;

    #[test]
    fn every_kind_of_frame_has_its_plain_encoding_and_comes_back() {
        let frames = [3, 20_000].into_iter().flat_map(|len| {
            let (payload, header) =
                (Bytes::from_iter((0..len).map(|at| at as u8)), Bytes::from_static(b"header"));
            let forward = |frame| PeerFrame::Forward(CircuitId(300), frame);
            [
                forward(Forward::Open { header: header.clone(), payload: payload.clone(), is_hedge: true }),
                forward(Forward::OpenSend { header, payload: payload.clone() }),
                forward(Forward::Credit(70_000)),
                PeerFrame::Back(CircuitId(1), Back::Reply { sealed: payload.clone(), last: true }),
                PeerFrame::Ping,
                PeerFrame::Replica(payload.clone()),
                PeerFrame::Member(payload.clone()),
                PeerFrame::Control(payload),
            ]
        });
        let (mut batch, mut plain) = (Batch::default(), Vec::new());
        for frame in frames {
            batch.push(&frame);
            frame::append(&frame, &mut plain);
            assert_eq!(decode(codec::encode(&frame).into()).unwrap(), frame);
        }
        assert_eq!(Vec::from_iter(batch.pieces().iter().flat_map(|piece| piece.iter().copied())), plain);
        assert_eq!((batch.len(), batch.payloads.len()), (plain.len(), 6));
    }
}
