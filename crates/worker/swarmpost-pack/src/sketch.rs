//! A picture's sketch: a copy of 640 pixels that travels ahead of it, inside its Lepton file. See journal/decisions/link/sketches.md.

use std::ops::Range;

use mozjpeg_rs::Subsampling;

use crate::{Codec, guard::guarded, jpeg, lepton, pixels, recipe::Recipe};

/// The long side of a sketch. At this size signs can be read, and 12-point print on a whole page.
pub const SKETCH_PIXELS: u32 = 640;
/// The first that fits is taken. Below the last, a picture is no longer legible.
const QUALITIES: [u8; 2] = [17, 14];
/// What a reader accepts, once it is unpacked.
const SKETCH_BYTES_MAX: usize = 64 << 10;

/// For a packed file's length: how far into it a sketch may reach.
pub type Room = fn(usize) -> usize;

/// A Lepton file that holds a sketch, and unpacks to what it did without.
pub struct Sketched {
    /// The file.
    pub packed: Vec<u8>,
    /// What [`unpack_sketch`] takes of it.
    pub place: Range<usize>,
}

/// Adds a sketch to what [`Codec::Lepton`] made of a `file`, if that has more pixels, and the sketch fits.
pub fn with_sketch(file: &[u8], packed: &[u8], room: Room) -> Option<Sketched> {
    (crate::slow::linked()?.sketch)(file, packed, room)
}

pub(crate) fn add(file: &[u8], packed: &[u8], room: Room) -> Option<Sketched> {
    let work = || {
        let picture = pixels::decode(file, |_| SKETCH_PIXELS).ok()??.picture;
        (picture.width().max(picture.height()) > SKETCH_PIXELS).then_some(())?;
        let pixels = pixels::on_white(&pixels::scaled(&picture, SKETCH_PIXELS));
        QUALITIES.into_iter().find_map(|quality| {
            let sketch = Recipe::Smooth(quality).encode(&pixels, Subsampling::S420).ok()?;
            let (packed, place) = lepton::enclose(packed, &Codec::Lepton.pack(&sketch)?)?;
            (place.end <= room(packed.len()) && packed.len() < file.len())
                .then_some(Sketched { packed, place })
        })
    };
    guarded(work)?
        .filter(|it| Codec::Lepton.unpack(&it.packed, file.len()).is_some_and(|again| again == file))
}

/// The JPEG in a stranger's sketch, if it is small in bytes and in pixels.
pub fn unpack_sketch(packed: &[u8]) -> Option<Vec<u8>> {
    let bytes = lepton::unpacked_bytes(packed).filter(|bytes| *bytes <= SKETCH_BYTES_MAX)?;
    Codec::Lepton.unpack(packed, bytes).filter(|sketch| jpeg::is_plain(sketch, SKETCH_PIXELS as usize))
}
