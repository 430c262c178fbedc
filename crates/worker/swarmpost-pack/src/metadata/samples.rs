//! Where in a file of boxes a track's samples, and a picture's items, lie.

use std::collections::BTreeMap;
use std::ops::Range;

use super::boxes::{Box, LISTED_MAX};
use super::take_number;

/// The runs of samples that a track's table, `stbl`, lists.
pub(super) fn chunks(table: Box) -> Option<Vec<Range<usize>>> {
    let list = |name: &[u8], skipped: usize| table.child(name)?.contents.get(skipped..);
    let (starts, width) = list(b"stco", 8).zip(Some(4)).or(list(b"co64", 8).zip(Some(8)))?;
    let (mut runs, mut sizes) = (list(b"stsc", 8)?, list(b"stsz", 4)?);
    (starts.len() / width <= LISTED_MAX).then_some(())?;
    let (size_of_all, samples_in_size) = match take_number(&mut sizes, 4)? {
        1 => packet(list(b"stsd", 12)?)?,
        size => (size, 1),
    };
    sizes.split_off(..4)?;
    let (mut chunks, mut samples) = (Vec::new(), 0);
    for (number, mut start) in (1..).zip(starts.chunks_exact(width)) {
        if take_number(&mut &*runs, 4) == Some(number) {
            samples = take_number(&mut runs.split_off(..12)?.get(4..)?, 4)?;
        }
        let bytes = match size_of_all {
            0 => (0..samples).try_fold(0usize, |sum, _| sum.checked_add(take_number(&mut sizes, 4)?))?,
            size => size.checked_mul(samples.div_ceil(samples_in_size))?,
        };
        let start = take_number(&mut start, width)?;
        chunks.push(start..start.checked_add(bytes)?);
    }
    Some(chunks)
}

/// The bytes and the samples in a packet of sound. Older QuickTime gives samples a size of 1, and leaves the true size
/// to their description.
fn packet(entry: &[u8]) -> Option<(usize, usize)> {
    let (codec, description) = entry.split_at_checked(4)?;
    let field = |at: usize, bytes| take_number(&mut description.get(at..)?, bytes);
    let channels = field(16, 2)?;
    let (bytes, samples) = match (field(8, 2)?, codec) {
        (0, b"ulaw" | b"alaw") => (channels, 1),
        (0, b"ima4") => (34 * channels, 64),
        (0, b"MAC3") => (2 * channels, 6),
        (0, b"MAC6") => (channels, 6),
        (0, b"agsm") => (33, 160),
        (0, _) => (channels * field(18, 2)?.div_ceil(8), 1),
        (1, _) => (field(36, 4)?, field(28, 4)?),
        // Above 65 kHz FFmpeg gives these one sample a packet. Each channel has a header, and then two samples a byte.
        (2, b"ms\0\x02" | b"ms\0\x11") if field(60, 4)? == 1 => {
            let (header_bytes, in_header) = if codec[3] == 2 { (7, 2) } else { (4, 1) };
            let for_channel = field(56, 4)?.checked_div(field(40, 4)?)?;
            (field(56, 4)?, for_channel.checked_sub(header_bytes)?.checked_mul(2)? + in_header)
        }
        (2, _) => (field(56, 4)?, field(60, 4)?),
        _ => return None,
    };
    (bytes > 0 && samples > 0).then_some((bytes, samples))
}

/// By item, what a picture's `iloc` lists. Small items may lie in its `idat`, at `inner`.
pub(super) fn extents(places: Box, inner: Option<usize>) -> Option<BTreeMap<usize, Vec<Range<usize>>>> {
    let rest = &mut &*places.contents;
    let &[version, _, _, _, first, second] = rest.split_off(..6)? else { return None };
    let [offset_bytes, length_bytes, base_bytes, index_bytes] =
        [first >> 4, first & 15, second >> 4, if version == 0 { 0 } else { second & 15 }].map(usize::from);
    // With no length an extent takes no room in the list, which could then be endless.
    (length_bytes > 0).then_some(())?;
    let id_bytes = if version < 2 { 2 } else { 4 };
    let count = take_number(rest, id_bytes)?;
    let mut room = LISTED_MAX;
    let item = |_| {
        let id = take_number(rest, id_bytes)?;
        let origin = match take_number(rest, if version == 0 { 0 } else { 2 })? {
            0 => 0,
            1 => inner?,
            _ => return None,
        };
        let (_other_file, base) =
            (take_number(rest, 2)?, take_number(rest, base_bytes)?.checked_add(origin)?);
        let count = take_number(rest, 2)?;
        room = room.checked_sub(1 + count)?;
        let extents = (0..count).map(|_| {
            rest.split_off(..index_bytes)?;
            let start = take_number(rest, offset_bytes)?.checked_add(base)?;
            // A length of 0 stands for all that is left.
            let length = take_number(rest, length_bytes).filter(|&length| length > 0)?;
            Some(start..start.checked_add(length)?)
        });
        Some((id, extents.collect::<Option<_>>()?))
    };
    (0..count).map(item).collect()
}
