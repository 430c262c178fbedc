//! Whether a picture or video inside a document or an archive says where it was taken.

use std::sync::LazyLock;

use regex::bytes::Regex;

use crate::containers::{Budget, Container, Embedded, Part, walk_records};
use crate::formats::{is_drawing, is_metafile};
use crate::location::{Location, in_exif, in_other_format, in_picture};

/// How many containers may lie one inside another.
const DEPTH_MAX: usize = 6;

/// A document's own XMP is full of sizes and of files' locations, so only the names of a picture's place count.
static PLACE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i-u):gps(?:dest)?(?:lat|lon|coord|pos|area)|:latitude|photoshop:(?:city|state|country)|iptc4xmp\w+:location")
        .expect("it is fixed")
});

/// `depth` containers lie around this one.
pub(crate) fn in_container(container: Container, file: &[u8], depth: usize, budget: &mut Budget) -> Location {
    // A text in the innermost archive is still searched.
    if depth >= DEPTH_MAX + usize::from(matches!(container, Container::Other)) {
        return Location::Unknown;
    }
    let mut found = Location::Absent;
    let walked = container.walk(file, budget, &mut |part, budget| {
        found = found.max(in_part(part, depth + 1, budget));
    });
    if found == Location::Present || has_stray_position(file, budget) == Some(true) {
        return Location::Present;
    }
    walked.and(budget.spend(0)).map_or(Location::Unknown, |()| found)
}

fn in_part(part: Part, depth: usize, budget: &mut Budget) -> Location {
    use Embedded::*;
    match part {
        Part::File(file) | Part::Embedded(Container(file)) => in_file(file, depth, budget),
        Part::Records(records) => in_records(records, depth, budget),
        Part::Embedded(Picture(file)) => in_picture(file, budget).unwrap_or(Location::Unknown),
        Part::Embedded(PerhapsTiff(tiff)) if in_exif(tiff) == Location::Present => Location::Present,
        Part::Embedded(Xmp(xmp)) if PLACE.is_match(xmp) => Location::Present,
        Part::Embedded(PerhapsTiff(_) | Xmp(_) | Chance) => Location::Absent,
        Part::Embedded(Unread) => Location::Unknown,
    }
}

fn in_file(file: &[u8], depth: usize, budget: &mut Budget) -> Location {
    if let Some(container) = Container::of(file) {
        let found = in_container(container, file, depth, budget);
        return if is_drawing(file) { found.max(in_other_format(file)) } else { found };
    }
    in_picture(file, budget).unwrap_or_else(|| {
        if is_metafile(file) { in_records(file, depth, budget) } else { in_other_format(file) }
    })
}

fn in_records(records: &[u8], depth: usize, budget: &mut Budget) -> Location {
    let mut found = Location::Absent;
    walk_records(records, budget, &mut |part, budget| found = found.max(in_part(part, depth, budget)));
    found
}

/// Looks outside the parts too: a deleted photo stays in free space, and damage may hide one from the index.
fn has_stray_position(file: &[u8], budget: &mut Budget) -> Option<bool> {
    for at in memchr::memmem::find_iter(file, b"Exif\0\0") {
        let Some(&[0xff, 0xe1, high, low]) = file[..at].last_chunk() else { continue };
        let exif = &file[at + 6..];
        let exif = &exif[..exif.len().min(u16::from_be_bytes([high, low]).into())];
        budget.spend(exif.len())?;
        if in_exif(exif) == Location::Present {
            return Some(true);
        }
    }
    Some(false)
}
