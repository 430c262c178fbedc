//! Where a picture's sketch lies in its first part, so that a reader can show it before the rest has come.

use std::ops::Range;

use bytes::Bytes;

use crate::Manifest;

/// A file's start is this share of it, and at most so long.
const START_SHARE: usize = 5;
const START_BYTES_MAX: usize = 16 << 10;
/// Past this many bytes, only this share is asked for. It is a small, smooth picture whose sketch needs more.
const ASKED_BYTES_MIN: usize = 8 << 10;
const ASKED_SHARE: usize = 6;
const END_OF_JPEG: [u8; 2] = [0xff, 0xd9];

/// How much of a file of this length a sketch may lie in.
pub(crate) fn start_bytes(file_bytes: usize) -> usize {
    START_BYTES_MAX.min(file_bytes / START_SHARE)
}

/// What a head says of a sketch. That follows the preview's last byte, where earlier releases keep it unread.
#[derive(Clone, Debug)]
pub struct Sketch {
    manifest: Manifest,
    place: Range<usize>,
    digest: [u8; 16],
}

impl Sketch {
    /// What follows the preview, for a sketch at this `place` in the parts' plaintext.
    pub(crate) fn trailer(plaintext: &[u8], place: Range<usize>) -> Vec<u8> {
        let ends = [place.start, place.end].map(|at| (at as u16).to_be_bytes());
        [ends.as_flattened(), &digest(&plaintext[place])].concat()
    }

    /// The sketch that a head announces.
    pub fn announced(manifest: Manifest, preview: &[u8]) -> Option<Self> {
        let (picture, &[s1, s0, e1, e0, digest @ ..]) = preview.split_last_chunk::<20>()?;
        let [start, end] = [[s1, s0], [e1, e0]].map(|at| usize::from(u16::from_be_bytes(at)));
        let fits = start < end && end <= start_bytes(manifest.sealed_bytes());
        (picture.ends_with(&END_OF_JPEG) && fits).then_some(Self { manifest, place: start..end, digest })
    }

    /// How much of the first part to ask for. A member sees that, so it follows from the stored size alone. The rare
    /// sketch that is longer comes with the rest of its file.
    pub fn bytes_to_ask(&self) -> usize {
        let stored = self.manifest.sealed_bytes();
        start_bytes(stored).min(ASKED_BYTES_MIN.max(stored / ASKED_SHARE))
    }

    /// Takes it from the start of the sealed first part, if it is all there, and as its sender made it.
    pub fn open(&self, sealed: &[u8]) -> Option<Bytes> {
        let sketch = self.manifest.open_unchecked(sealed.get(..self.place.end)?).slice(self.place.clone());
        (digest(&sketch) == self.digest).then_some(sketch)
    }
}

fn digest(sketch: &[u8]) -> [u8; 16] {
    *blake3::hash(sketch).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
