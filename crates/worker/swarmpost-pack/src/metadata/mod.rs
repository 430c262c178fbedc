//! Divides a picture or video into what is needed to show it, and the rest.
//!
//! Each format has a list of what is needed. Whatever is not on that list is metadata, however it is named or wrapped.

mod boxes;
mod frames;
mod samples;
mod stills;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::LazyLock;

use image::metadata::Orientation;
use memchr::memmem;
use regex::bytes::Regex;

use crate::guard::guarded;

/// A long Motion JPEG has a few pieces in each frame. Beyond this, noting them would cost more than the file.
const PIECES_MAX: usize = 1 << 18;
/// How Exif, XMP, IPTC, and a camcorder's notes inside H.264 begin.
const MARKS: [&[u8]; 6] = [
    b"Exif\0\0II",
    b"Exif\0\0MM",
    b"http://ns.adobe.com/xap/1.0/",
    b"<x:xmpmeta",
    b"Photoshop 3.0\0",
    b"\x9a\x66MDPM",
];

/// All of a file that is not its picture or sound.
pub(crate) struct Metadata<'a> {
    container: Container,
    pub pieces: Vec<Piece<'a>>,
    /// Otherwise the file is damaged, or of a form that is not followed here, and there may be more.
    pub is_complete: bool,
    /// How much text was unpacked, whether or not it was then kept.
    pub inflated_bytes: usize,
    /// How many more bytes may be looked at. Only a crafted file lists the same ones over and over.
    room: usize,
}

type Walk = for<'a> fn(&'a [u8], &mut Metadata<'a>) -> Option<()>;

#[derive(Clone, Copy, PartialEq)]
enum Container {
    /// JPEG, PNG and GIF, from which a piece can simply be cut.
    Sequence,
    /// Likewise, but its header gives its length and says which pieces it has.
    WebP,
    /// HEIF, AVIF, MP4 and QuickTime. They point into themselves, so a piece is overwritten where it lies.
    Boxes,
}

pub(crate) struct Piece<'a> {
    at: Range<usize>,
    pub content: Content<'a>,
    /// What takes its place. Among boxes, zeros follow.
    blank: Vec<u8>,
}

pub(crate) enum Content<'a> {
    Exif(&'a [u8]),
    /// Words or XMP.
    Text(Cow<'a, [u8]>),
    /// What follows the file's end, which may be another file.
    Appended(&'a [u8]),
    /// In a form that is not known here.
    Opaque(&'a [u8]),
    /// Of a kind that exists to hold a place.
    Place,
    /// Of a kind that cannot hold a place, such as a date.
    Placeless,
}

impl Piece<'_> {
    fn orientation_of_xmp(&self) -> Option<Orientation> {
        static PROPERTY: LazyLock<Regex> = LazyLock::new(|| {
            Regex::new(r#"(?-u)tiff:Orientation\s*(?:=\s*["']|>)\s*([1-8])\b"#).expect("it is fixed")
        });
        let Content::Text(text) = &self.content else { return None };
        Orientation::from_exif(PROPERTY.captures(text)?[1][0] - b'0')
    }
}

impl<'a> Metadata<'a> {
    /// Divides a JPEG, PNG, WebP or GIF, or a file of ISO boxes.
    pub fn of(file: &'a [u8]) -> Option<Self> {
        let mut metadata = Self::walked(file)?;
        metadata.pieces.sort_by_key(|piece| piece.at.start);
        metadata.is_complete &= marks(file).all(|mark| metadata.covers(mark));
        metadata.keep_orientation_of_xmp(file);
        Some(metadata)
    }

    /// Where the JPEG, PNG or GIF ends with which `bytes` start, unless it is damaged.
    pub fn length_of_still(bytes: &'a [u8]) -> Option<usize> {
        let still = Self::walked(bytes).filter(|still| still.is_complete)?;
        let rest = still.pieces.last().filter(|last| matches!(last.content, Content::Appended(_)));
        Some(rest.map_or(bytes.len(), |rest| rest.at.start))
    }

    /// Which way up a still picture is. Exif's word counts before XMP's, wherever in the file either stands.
    pub fn orientation(&self) -> Option<Orientation> {
        self.by_exif().or_else(|| self.pieces.iter().find_map(Piece::orientation_of_xmp))
    }

    fn by_exif(&self) -> Option<Orientation> {
        self.pieces.iter().find_map(|piece| match piece.content {
            Content::Exif(exif) => Orientation::from_exif_chunk(exif),
            _ => None,
        })
    }

    /// It is kept as Exif, which more programs read.
    fn keep_orientation_of_xmp(&mut self, file: &[u8]) -> Option<()> {
        let wrap = match image::guess_format(file).ok().filter(|_| self.by_exif().is_none())? {
            image::ImageFormat::Jpeg => stills::jpeg_exif,
            image::ImageFormat::Png => stills::png_exif,
            image::ImageFormat::WebP => stills::webp_exif,
            _ => return None,
        };
        let (turn, piece) =
            self.pieces.iter_mut().find_map(|piece| Some((piece.orientation_of_xmp()?, piece)))?;
        piece.blank = wrap(exif_for(turn)?);
        Some(())
    }

    /// Whether `file` is of a format that can be divided.
    pub fn is_known(file: &[u8]) -> bool {
        Self::format_of(file).is_some()
    }

    fn format_of(file: &[u8]) -> Option<(Container, Walk)> {
        Some(match (image::guess_format(file).ok(), file.get(4..8)) {
            (Some(image::ImageFormat::Jpeg), _) => (Container::Sequence, stills::jpeg),
            (Some(image::ImageFormat::Png), _) => (Container::Sequence, stills::png),
            (Some(image::ImageFormat::Gif), _) => (Container::Sequence, stills::gif),
            (Some(image::ImageFormat::WebP), _) => (Container::WebP, stills::webp),
            (_, Some(b"ftyp")) => (Container::Boxes, boxes::walk),
            // Older QuickTime has no `ftyp`. A text may have these letters there, but no zero before them.
            (_, Some(b"moov" | b"mdat" | b"wide")) if file[0] < 9 => (Container::Boxes, boxes::walk),
            _ => return None,
        })
    }

    fn walked(file: &'a [u8]) -> Option<Self> {
        let (container, walk) = Self::format_of(file)?;
        let mut metadata = Self {
            container,
            pieces: Vec::new(),
            is_complete: false,
            inflated_bytes: 0,
            room: 3 * file.len(),
        };
        metadata.is_complete = guarded(|| walk(file, &mut metadata)).flatten().is_some();
        Some(metadata)
    }

    /// Whether that byte is in a piece. Metadata may also hide in what was taken for picture or sound.
    fn covers(&self, at: usize) -> bool {
        let before = self.pieces.partition_point(|piece| piece.at.start <= at);
        self.pieces[..before].last().is_some_and(|piece| piece.at.contains(&at))
    }

    fn spend(&mut self, bytes: usize) -> Option<()> {
        self.room = self.room.checked_sub(bytes)?;
        Some(())
    }

    fn add(&mut self, at: Range<usize>, content: Content<'a>) -> Option<()> {
        self.replace(at, content, Vec::new())
    }

    fn replace(&mut self, at: Range<usize>, content: Content<'a>, blank: Vec<u8>) -> Option<()> {
        self.spend(at.len()).filter(|()| self.pieces.len() < PIECES_MAX)?;
        self.pieces.push(Piece { at, content, blank });
        Some(())
    }

    /// The file without its metadata. Its pixels, sound, colour profile and orientation stay as they are.
    pub fn removed_from(&self, file: &[u8]) -> Option<Vec<u8>> {
        self.is_complete.then_some(())?;
        if self.container == Container::Boxes {
            let mut bare = file.to_vec();
            for piece in &self.pieces {
                let blank = piece.blank.iter().copied().chain(std::iter::repeat(0));
                bare.get_mut(piece.at.clone())?.iter_mut().zip(blank).for_each(|(old, new)| *old = new);
            }
            return Some(bare);
        }
        let (mut bare, mut kept_from) = (Vec::with_capacity(file.len()), 0);
        for piece in &self.pieces {
            bare.extend_from_slice(&file[kept_from..piece.at.start]);
            bare.extend_from_slice(&piece.blank);
            kept_from = piece.at.end;
        }
        bare.extend_from_slice(&file[kept_from..]);
        if self.container == Container::WebP {
            stills::mend_webp_header(&mut bare, self.pieces.iter().any(|piece| !piece.blank.is_empty()));
        }
        Some(bare)
    }
}

/// Where the well-known kinds of metadata begin, wherever in `file` they lie.
pub(crate) fn marks(file: &[u8]) -> impl Iterator<Item = usize> {
    MARKS.iter().flat_map(move |mark| memmem::find_iter(file, mark))
}

/// Exif data that says only which way up the picture is, unless `exif` says that it is upright.
fn orientation_alone(exif: &[u8]) -> Option<Vec<u8>> {
    exif_for(Orientation::from_exif_chunk(exif)?)
}

fn exif_for(turn: Orientation) -> Option<Vec<u8>> {
    (turn != Orientation::NoTransforms).then_some(())?;
    Some([&b"MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0"[..], &[turn.to_exif()], &[0; 6]].concat())
}

/// Takes a big-endian number of `bytes` bytes off the front.
fn take_number(from: &mut &[u8], bytes: usize) -> Option<usize> {
    let add = |number: usize, &byte| number.checked_mul(256).map(|number| number + usize::from(byte));
    from.split_off(..bytes)?.iter().try_fold(0, add)
}
