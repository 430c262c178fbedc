//! The segments of a JPEG file, as far as the limits need them.

pub(crate) const START: [u8; 2] = [0xff, 0xd8];
pub(crate) const END: [u8; 2] = [0xff, 0xd9];
pub(crate) const SCAN: u8 = 0xda;

/// Takes one segment off the front of `bytes`, and returns its marker and contents.
pub(crate) fn take_segment<'a>(bytes: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let (&[0xff, marker, high, low], rest) = bytes.split_first_chunk()? else { return None };
    let length = usize::from(u16::from_be_bytes([high, low])).checked_sub(2)?;
    let (contents, rest) = rest.split_at_checked(length)?;
    *bytes = rest;
    Some((marker, contents))
}

/// The width and height that a segment gives, if it starts a frame.
pub(crate) fn frame_size(marker: u8, contents: &[u8]) -> Option<[usize; 2]> {
    let &[_, h1, h0, w1, w0] = contents.first_chunk().filter(|_| (0xc0..=0xc2).contains(&marker))?;
    Some([[w1, w0], [h1, h0]].map(|side| u16::from_be_bytes(side).into()))
}

/// Whether a file stops inside its picture. Decoders fill the rest with grey, and say nothing.
pub(crate) fn is_cut_short(file: &[u8]) -> bool {
    let Some(mut rest) = file.strip_prefix(&START) else { return false };
    while take_segment(&mut rest).is_some_and(|(marker, _)| marker != SCAN) {}
    memchr::memmem::find(rest, &END).is_none()
}

/// What follows a scan's coded pixels.
pub(crate) fn after_scan(scan: &[u8]) -> &[u8] {
    // Among the pixels 0xff has a zero after it, or the number of a restart.
    let is_marker = |&at: &usize| !matches!(scan.get(at + 1), None | Some(0 | 0xd0..=0xd7 | 0xff));
    &scan[memchr::memchr_iter(0xff, scan).find(is_marker).unwrap_or(scan.len())..]
}

/// Whether the first scan brings the whole picture. Otherwise a decoder must hold every coefficient.
pub(crate) fn has_one_scan(file: &[u8]) -> bool {
    let (mut rest, mut components) = (file.strip_prefix(&START).unwrap_or_default(), None);
    while let Some((marker, contents)) = take_segment(&mut rest) {
        match marker {
            0xc0 | 0xc1 => components = contents.get(5),
            SCAN => return components.is_some() && components == contents.first(),
            0xc2 => break,
            _ => {}
        }
    }
    false
}

/// Whether a file is a baseline JPEG with no metadata, and no side over `pixels_max`.
pub(crate) fn is_plain(file: &[u8], pixels_max: usize) -> bool {
    let Some(mut rest) = file.strip_prefix(&START) else { return false };
    let is_small = |sides: [usize; 2]| sides.iter().all(|side| (1..=pixels_max).contains(side));
    let mut has_size = false;
    while let Some((marker, contents)) = take_segment(&mut rest) {
        match marker {
            0xc0 if frame_size(marker, contents).is_some_and(is_small) => has_size = true,
            SCAN => return has_size,
            // JFIF's header, and the two kinds of table.
            0xe0 | 0xdb | 0xc4 => {}
            _ => break,
        }
    }
    false
}
