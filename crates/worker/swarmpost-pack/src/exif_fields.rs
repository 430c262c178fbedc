//! Reads Exif data, or a TIFF, once it is known what that will cost.

use exif::{Exif, Reader};

/// The reader keeps a copy of each value, of up to 24 times its size.
const VALUE_BYTES_MAX: usize = 4 << 20;
const FIELD_BYTES: usize = 12;
/// The lists of the camera's, GPS and interoperability fields.
const POINTER_TAGS: [usize; 3] = [0x8769, 0x8825, 0xa005];

/// The fields that could be read, and whether that is all of them.
pub(crate) fn read(data: &[u8]) -> Option<(Exif, bool)> {
    is_cheap(data).then_some(())?;
    // One damaged field must not hide the position beside it.
    let mut is_whole = true;
    let read = Reader::new().continue_on_error(true).read_raw(data.to_vec());
    let exif = read.or_else(|error| error.distill_partial_result(|_| is_whole = false)).ok()?;
    Some((exif, is_whole))
}

/// Fields may all point at the same bytes, and lists may overlap. Sound ones fit in the data.
fn is_cheap(data: &[u8]) -> bool {
    let number = |at: usize, bytes: usize| {
        let digits = data.get(at..at.checked_add(bytes)?)?.iter();
        let add = |number: usize, &digit| number << 8 | usize::from(digit);
        Some(if data.starts_with(b"II") { digits.rev().fold(0, add) } else { digits.fold(0, add) })
    };
    let mut room = VALUE_BYTES_MAX.min(2 * data.len());
    let mut lists = Vec::from_iter(number(4, 4));
    while let Some(list) = lists.pop() {
        let Some(count) = number(list, 2) else { continue };
        let end = (list + 2).saturating_add(count * FIELD_BYTES);
        let mut cost = 2;
        for at in (list + 2..end.min(data.len())).step_by(FIELD_BYTES) {
            let (Some(tag), Some(kind), Some(values)) = (number(at, 2), number(at + 2, 2), number(at + 4, 4))
            else {
                break;
            };
            let unit = [0, 1, 1, 2, 4, 8, 1, 1, 2, 4, 8, 4, 8].get(kind).map_or(0, |&bytes: &usize| bytes);
            // The reader passes over a value that runs past the end.
            let bytes = unit.checked_mul(values).filter(|&bytes| bytes <= data.len()).unwrap_or(0);
            cost = (FIELD_BYTES + bytes).saturating_add(cost);
            if POINTER_TAGS.contains(&tag) {
                let value = if bytes > 4 { number(at + 8, 4) } else { Some(at + 8) };
                lists.extend(value.and_then(|at| number(at, unit.min(4))));
            }
        }
        let Some(left) = room.checked_sub(cost) else { return false };
        room = left;
        lists.extend(number(end, 4).filter(|&next| next > 0));
    }
    true
}
