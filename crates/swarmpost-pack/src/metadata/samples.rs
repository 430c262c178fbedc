//! Where in a file of boxes a track's samples, and a picture's items, lie.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{boxes::Box, take_number};

/// The runs of samples that a track's table, `stbl`, lists.
pub(super) fn chunks(table: Box) -> Option<Vec<Range<usize>>> {
    let list = |name: &[u8], skipped: usize| table.child(name)?.contents.get(skipped..);
    let (starts, width) = list(b"stco", 8).zip(Some(4)).or(list(b"co64", 8).zip(Some(8)))?;
    let (mut runs, mut sizes) = (list(b"stsc", 8)?, list(b"stsz", 4)?);
    let size_of_all = match take_number(&mut sizes, 4)? {
        1 => frame_bytes(list(b"stsd", 16)?)?,
        size => size,
    };
    sizes.split_off(..4)?;
    let (mut chunks, mut samples) = (Vec::new(), 0);
    for (number, mut start) in (1..).zip(starts.chunks_exact(width)) {
        if take_number(&mut &*runs, 4) == Some(number) {
            samples = take_number(&mut runs.split_off(..12)?.get(4..)?, 4)?;
        }
        let bytes = match size_of_all {
            0 => (0..samples).try_fold(0usize, |sum, _| sum.checked_add(take_number(&mut sizes, 4)?))?,
            size => size.checked_mul(samples)?,
        };
        let start = take_number(&mut start, width)?;
        chunks.push(start..start.checked_add(bytes)?);
    }
    Some(chunks)
}

/// Older QuickTime gives plain sound's samples a size of 1, and leaves the true size to their description.
fn frame_bytes(description: &[u8]) -> Option<usize> {
    let field = |at: usize| take_number(&mut description.get(at..)?, 2);
    match field(8)? {
        0 => Some(field(16)? * field(18)?.div_ceil(8)),
        _ => None,
    }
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
    let item = |_| {
        let id = take_number(rest, id_bytes)?;
        let origin = match take_number(rest, if version == 0 { 0 } else { 2 })? {
            0 => 0,
            1 => inner?,
            _ => return None,
        };
        let (_other_file, base) =
            (take_number(rest, 2)?, take_number(rest, base_bytes)?.checked_add(origin)?);
        let extents = (0..take_number(rest, 2)?).map(|_| {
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
