//! How a message is divided between its head and its parts, and made smaller for the journey.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey};
use swarmpost_pack::{Codec, Sketched, with_sketch};

use crate::content::PACKING_BYTES_MAX;
use crate::{Content, Identity, Manifest, Message, Packing, SealError, Sketch, sketch};

/// A message that is ready to be queued. Making one can take seconds for a large picture, so do it outside any lock.
///
/// A message is packed once, and its parts' key and ID follow from the result.
#[derive(Clone, Serialize, Deserialize)]
pub struct Packed {
    message: Message,
    compress: bool,
    rest: Option<Rest>,
}

/// What goes with a message that is too large for a head.
#[derive(Clone, Serialize, Deserialize)]
struct Rest {
    plaintext: Bytes,
    text_bytes: u32,
    digest: [u8; 32],
    packing: Option<Packing>,
    preview: Option<Bytes>,
}

impl Packed {
    /// Packs a message, if it keeps to the limits.
    pub fn new(message: &Message) -> Result<Self, SealError> {
        Self::with_compression(message, true)
    }

    /// Without compression, a message's size says nothing of its words. See [`Packed::new`].
    pub fn with_compression(message: &Message, compress: bool) -> Result<Self, SealError> {
        message.check()?;
        // Compression would take the padding off, and show how much of it is silence.
        let compress = compress && !message.is_voice();
        let has_parts = message.text.len() + message.data.len() > message.head_room();
        let rest =
            has_parts.then(|| Rest::of(message, compress)).map(|rest| rest.sketched(message).unwrap_or(rest));
        Ok(Self { message: message.clone(), compress, rest })
    }

    /// Packs another message, with compression only if this one has it.
    pub fn in_place_of(&self, other: &Message) -> Result<Self, SealError> {
        Self::with_compression(other, self.compress)
    }

    /// The same message as releases before 0.5.0 packed it, of which a swarm may hold some parts.
    pub fn without_sketch(&self) -> Self {
        Self { rest: self.rest.as_ref().map(|_| Rest::of(&self.message, self.compress)), ..self.clone() }
    }

    /// The message as it was written.
    pub fn message(&self) -> &Message {
        &self.message
    }

    /// See [`Message::with_label`].
    pub fn with_label(self, label: &str) -> Self {
        Self { message: self.message.with_label(label), ..self }
    }

    /// The hash of the very bytes that go in parts, if any do.
    pub fn parts_digest(&self) -> Option<[u8; 32]> {
        self.rest.as_ref().map(|rest| rest.digest)
    }

    /// Whether `is_it` holds for [`Packed::parts_digest`], as this or an earlier release would have had it.
    pub fn has_had_digest(&self, is_it: impl Fn(Option<[u8; 32]>) -> bool) -> bool {
        let Some(Rest { digest, text_bytes, packing, .. }) = self.rest else { return is_it(None) };
        let is_of = |parts: &[u8]| is_it(Some(blake3::hash(parts).into()));
        let is_by_forerunner = |packing: Packing| {
            let codec = if packing.codec == Codec::Lepton as u8 { Codec::Lepton } else { Codec::Zstd };
            codec.pack(&self.message.for_parts(text_bytes > 0)).is_some_and(|parts| is_of(&parts))
        };
        is_it(Some(digest))
            || packing.is_some_and(|packing| {
                is_it(Some(packing.digest)) || (packing.has_forerunner() && is_by_forerunner(packing))
            })
    }

    /// Returns what the head will say, and the sealed parts. They hold for any mailbox and keys of the `conversation`.
    pub fn seal_parts(
        &self,
        sender: &Identity,
        conversation: &PublicKey,
        id: MessageId,
    ) -> (Content, Vec<Bytes>) {
        let (mut message, compress) = (self.message.clone(), self.compress);
        let Some(Rest { plaintext, text_bytes, digest, packing, preview }) = self.rest.clone() else {
            return (Content::Chat { message, manifest: None, preview: None, compress }, Vec::new());
        };
        message.data = Bytes::new();
        if text_bytes > 0 {
            message.text = String::new();
        }
        // The key follows from the bytes that it seals, so the same message sealed again, even on a restored device,
        // matches the parts that the swarm already holds. Other bytes get another key, so the index is a safe nonce.
        let secret =
            sender.derive_secret("swarmpost 1 part key", &[&conversation.0[..], &id.0, &digest].concat());
        let key = *secret.first_chunk().expect("a secret has 32 bytes");
        let manifest = Manifest { bytes: plaintext.len() as u32, text_bytes, digest, key, packing };
        (Content::Chat { message, manifest: Some(manifest), preview, compress }, manifest.seal(&plaintext))
    }
}

impl Packing {
    /// Whether an earlier release may have packed the same bytes otherwise: with zstd for PPMd, or with no sketch.
    pub fn has_forerunner(&self) -> bool {
        self.codec != Codec::Zstd as u8
    }
}

impl Rest {
    fn of(message: &Message, compress: bool) -> Self {
        let room = message.head_room() - PACKING_BYTES_MAX;
        let text_bytes = if message.text.len() > room { message.text.len() as u32 } else { 0 };
        // A text that fits the head comes first: among the parts it could be held back with the file.
        let left = if text_bytes > 0 { room } else { room - message.text.len() };
        let preview =
            swarmpost_pack::preview(&message.data).filter(|preview| preview.len() <= left).map(Bytes::from);
        let plain = message.for_parts(text_bytes > 0);
        let packed = match (compress, text_bytes) {
            (false, _) => None,
            (true, 0) => Codec::smallest(&plain),
            (true, _) => Codec::Zstd.pack(&plain).map(|packed| (Codec::Zstd, packed)),
        };
        let (plaintext, packing) = match packed {
            Some((codec, packed)) => {
                let (bytes, digest) = (plain.len() as u32, blake3::hash(&plain).into());
                (packed.into(), Some(Packing { codec: codec as u8, bytes, digest }))
            }
            None => (plain, None),
        };
        Self { digest: blake3::hash(&plaintext).into(), plaintext, text_bytes, packing, preview }
    }

    /// The same with a sketch, if it is a JPEG, and its head has room to say so.
    fn sketched(&self, message: &Message) -> Option<Self> {
        self.packing.filter(|packing| packing.codec == Codec::Lepton as u8)?;
        let preview = self.preview.as_deref()?;
        let Sketched { packed, place } = with_sketch(&message.data, &self.plaintext, sketch::start_bytes)?;
        let preview = [preview, &Sketch::trailer(&packed, place)].concat();
        let fits = message.text.len() + PACKING_BYTES_MAX + preview.len() <= message.head_room();
        (fits && swarmpost_pack::is_preview(&preview)).then(|| Self {
            digest: blake3::hash(&packed).into(),
            plaintext: packed.into(),
            preview: Some(preview.into()),
            ..*self
        })
    }
}
