//! The frames of a video that are pictures in their own right, each with its own metadata.

use std::ops::Range;

use super::{Content, Metadata};

/// An application's segment that no program reads.
const UNUSED_SEGMENT: [u8; 2] = [0xff, 0xef];
const PADDING_BYTES_MAX: usize = 64;

/// Whether frames of this codec may have metadata of a kind that is not followed here.
pub(super) fn is_unread(codec: &[u8]) -> bool {
    matches!(codec, b"tiff" | b"mjp2" | b"gif " | b"exr " | b"dpx " | b"8BPS")
}

/// Whether its frames are JPEGs or PNGs. An MP4 says so only deep in its `description`.
pub(super) fn is_picture_codec(codec: &[u8], description: &[u8]) -> bool {
    let is_named = |kind| memchr::memmem::find(description, &[kind, 0x11]).is_some();
    matches!(codec, b"jpeg" | b"mjpa" | b"mjpb" | b"png ")
        || codec == b"mp4v" && (is_named(0x6c) || is_named(0x6d))
}

/// Notes the metadata of the JPEGs or PNGs in a run of samples. It fails for any that cannot be overwritten in place.
pub(super) fn walk<'a>(file: &'a [u8], mut run: Range<usize>, found: &mut Metadata<'a>) -> Option<()> {
    let is_jpeg = |bytes: &[u8]| bytes.starts_with(b"\xff\xd8\xff");
    let is_picture = |bytes: &[u8]| is_jpeg(bytes) || bytes.starts_with(b"\x89PNG");
    if !file.get(run.clone()).is_some_and(is_picture) {
        return Some(());
    }
    found.spend(run.len())?;
    while let Some(padding) = file[run.clone()].iter().position(|&byte| byte != 0) {
        let start = run.start + padding;
        let rest = &file[start..run.end];
        if !is_picture(rest) {
            // Padding, or more frames behind it, which must not be overwritten with it.
            (rest.len() <= PADDING_BYTES_MAX).then_some(())?;
            return found.add(start..run.end, Content::Opaque(rest));
        }
        let mut frame = Metadata::walked(rest).filter(|frame| frame.is_complete)?;
        run.start = match frame.pieces.pop_if(|last| matches!(last.content, Content::Appended(_))) {
            Some(rest) => start + rest.at.start,
            None => run.end,
        };
        for piece in frame.pieces {
            let at = start + piece.at.start..start + piece.at.end;
            is_jpeg(rest).then_some(())?;
            let blank = [&UNUSED_SEGMENT, &file[at.start + 2..at.start + 4]].concat();
            found.replace(at, piece.content, blank)?;
        }
    }
    Some(())
}
