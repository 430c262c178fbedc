//! Where a picture's sketch lies in its first part, so that a reader can show it before the rest has come.

use std::ops::Range;

use bytes::Bytes;

use crate::Manifest;

/// A file's start is this share of it, and at most so long.
const START_SHARE: usize = 5;
const START_BYTES_MAX: usize = 16 << 10;
/// A member sees how much is asked for, so that is rounded up to this.
const ASKED_STEP_BYTES: usize = 1024;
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
        let sketch = Self { manifest, place: start..end, digest };
        (picture.ends_with(&END_OF_JPEG) && start < end && end <= sketch.bytes_to_ask()).then_some(sketch)
    }

    /// How much of the first part to ask for. It is never more than a sketch may lie in.
    pub fn bytes_to_ask(&self) -> usize {
        start_bytes(self.manifest.sealed_bytes()).min(self.place.end.next_multiple_of(ASKED_STEP_BYTES))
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
