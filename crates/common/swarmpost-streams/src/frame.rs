//! Values on a byte stream: each is a varint length and that many bytes of postcard.

use std::borrow::Cow;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Buf;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use swarmpost_base::codec;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::violation;

const LENGTH_BYTES_MAX: usize = 5;

/// Appends `value` as one frame.
pub fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    let len = codec::encoded_len(value);
    bytes.reserve(LENGTH_BYTES_MAX + len);
    codec::encode_onto(&(len as u64, value), bytes);
}

/// `value` as one frame.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(value, &mut bytes);
    bytes
}

/// Writes and flushes one frame.
pub async fn write(stream: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> io::Result<()> {
    stream.write_all(&encode(value)).await?;
    stream.flush().await
}

/// Writes from the front of `bytes` until none are left, and then flushes.
pub fn poll_write_all(
    cx: &mut Context<'_>,
    stream: &mut (impl AsyncWrite + Unpin),
    bytes: &mut impl Buf,
) -> Poll<io::Result<()>> {
    while bytes.has_remaining() {
        match ready!(Pin::new(&mut *stream).poll_write(cx, bytes.chunk()))? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            written => bytes.advance(written),
        }
    }
    Pin::new(stream).poll_flush(cx)
}

/// Reads one frame, and not a byte more.
pub async fn read<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    bytes_max: usize,
) -> io::Result<T> {
    let mut bytes = Vec::new();
    let len = loop {
        bytes.push(stream.read_u8().await?);
        if let Some((len, _)) = split_length(&bytes, bytes_max)? {
            break len;
        }
    };
    bytes.clear();
    if stream.take(len as u64).read_to_end(&mut bytes).await? < len {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    decode(&bytes)
}

/// Cuts frames out of chunks as they arrive. It holds memory only while a frame is incomplete.
#[derive(Default)]
pub struct Deframer {
    /// The start of a frame's length, or else of its bytes.
    partial: Vec<u8>,
    /// That length, once it is whole.
    len: Option<usize>,
    trusted_bytes: usize,
}

impl Deframer {
    /// One that makes room for a frame of up to `bytes` as soon as it begins, and so never copies it to grow.
    pub fn trusting(bytes: usize) -> Self {
        Self { trusted_bytes: bytes, ..Self::default() }
    }

    /// Passes each frame that `chunk` completes to `take`.
    pub fn feed<T: DeserializeOwned>(
        &mut self,
        chunk: &[u8],
        bytes_max: usize,
        mut take: impl FnMut(T),
    ) -> io::Result<()> {
        self.cut(chunk, bytes_max, |bytes| decode(&bytes).map(&mut take))
    }

    /// Cuts the next chunk of `stream`, whose end is an error. A frame that came in several chunks is handed over in the
    /// buffer that gathered it.
    pub fn poll_cut(
        &mut self,
        cx: &mut Context<'_>,
        stream: &mut (impl AsyncBufRead + Unpin),
        bytes_max: usize,
        take: impl FnMut(Cow<'_, [u8]>) -> io::Result<()>,
    ) -> Poll<io::Result<()>> {
        let chunk = ready!(Pin::new(&mut *stream).poll_fill_buf(cx))?;
        let len = chunk.len();
        if len == 0 {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        self.cut(chunk, bytes_max, take)?;
        Pin::new(stream).consume(len);
        Poll::Ready(Ok(()))
    }

    /// The size of the incomplete frame.
    pub fn held_bytes(&self) -> usize {
        self.partial.len()
    }

    /// Its bytes so far.
    pub fn unfinished(&self) -> &[u8] {
        if self.len.is_some() { &self.partial } else { &[] }
    }

    /// Passes the bytes of each frame that `chunk` completes to `take`.
    pub fn cut(
        &mut self,
        mut chunk: &[u8],
        bytes_max: usize,
        mut take: impl FnMut(Cow<'_, [u8]>) -> io::Result<()>,
    ) -> io::Result<()> {
        loop {
            let Some(len) = self.len else {
                if self.partial.is_empty()
                    && let Some((len, rest)) = split_length(chunk, bytes_max)?
                {
                    (self.len, chunk) = (Some(len), rest);
                    continue;
                }
                let Some(&byte) = chunk.split_off_first() else { return Ok(()) };
                self.partial.push(byte);
                self.len = split_length(&self.partial, bytes_max)?.map(|(len, _)| len);
                if self.len.is_some() {
                    self.partial = Vec::new();
                }
                continue;
            };
            let (held, piece);
            (held, (piece, chunk)) =
                (self.partial.len(), chunk.split_at(chunk.len().min(len - self.partial.len())));
            if piece.len() == len {
                take(piece.into())?;
            } else {
                // Room grows with what has come, and not with what the other end claims will come.
                if held + piece.len() > self.partial.capacity() {
                    self.partial
                        .reserve_exact(len.min(self.trusted_bytes.max(2 * (held + piece.len()))) - held);
                }
                self.partial.extend_from_slice(piece);
                if self.partial.len() < len {
                    return Ok(());
                }
                take(std::mem::take(&mut self.partial).into())?;
            }
            self.len = None;
        }
    }
}

fn split_length(bytes: &[u8], bytes_max: usize) -> io::Result<Option<(usize, &[u8])>> {
    match codec::decode_prefix::<u32>(bytes) {
        Ok((len, rest)) if len as usize <= bytes_max => Ok(Some((len as usize, rest))),
        Err(_) if bytes.len() < LENGTH_BYTES_MAX => Ok(None),
        _ => Err(violation("a frame is over its size limit")),
    }
}

/// Decodes one frame's bytes.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> io::Result<T> {
    codec::decode(bytes).map_err(|_| violation("a frame is malformed"))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use swarmpost_wire::peer::PeerFrame;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn frames_survive_any_chunking(values in vec(vec(any::<u8>(), 0..300), 0..8), step in 1..400usize) {
            let bytes: Vec<u8> = values.iter().flat_map(encode).collect();
            let (mut deframer, mut got) = (Deframer::default(), Vec::<Vec<u8>>::new());
            for chunk in bytes.chunks(step) {
                deframer.feed(chunk, 400, |value| got.push(value)).unwrap();
            }
            prop_assert_eq!(got, values);
            prop_assert_eq!(deframer.partial.capacity(), 0);
        }

        #[test]
        fn noise_is_refused_or_held_within_the_limit(noise in vec(any::<u8>(), 0..600), step in 1..50usize) {
            let mut deframer = Deframer::default();
            for chunk in noise.chunks(step) {
                if deframer.feed(chunk, 100, drop::<PeerFrame>).is_err() {
                    break;
                }
                prop_assert!(deframer.held_bytes() < 100 + LENGTH_BYTES_MAX);
            }
        }
    }

    #[test]
    fn an_oversized_frame_is_refused_by_its_length_alone() {
        let bytes = encode(&vec![0u8; 1000]);
        assert!(Deframer::default().feed(&bytes[..2], 999, drop::<Vec<u8>>).is_err());
    }
}
