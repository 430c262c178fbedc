//! A signature that encloses what it signs, as a `.p7m` does. That may be cut into pieces, each with a header.

use super::runs::BYTES_MIN;
use super::{Budget, Part, Visit, unknown};

const SIGNED_DATA: &[u8] = b"\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x07\x02";
// The tags of ASN.1.
const END: u8 = 0;
const BYTES: u8 = 0x04;
const PIECES: u8 = 0x24;
const SEQUENCE: u8 = 0x30;
const SIGNERS: u8 = 0x31;
const FIRST_OPTION: u8 = 0xa0;
const SECOND_OPTION: u8 = 0xa1;

/// The file from its content on, if it is such a signature.
pub(super) fn content(mut rest: &[u8]) -> Option<&[u8]> {
    enter(&mut rest, SEQUENCE)?;
    rest = rest.strip_prefix(SIGNED_DATA)?;
    enter(&mut rest, FIRST_OPTION)?;
    enter(&mut rest, SEQUENCE)?;
    // Its version and digests, and then the content's type.
    skip(&mut rest)?;
    skip(&mut rest)?;
    enter(&mut rest, SEQUENCE)?;
    skip(&mut rest)?;
    enter(&mut rest, FIRST_OPTION)?;
    matches!(rest, [BYTES | PIECES, ..]).then_some(rest)
}

pub(super) fn walk(file: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    budget.spend(file.len())?;
    let (mut rest, mut joined) = (content(file)?, Vec::new());
    while !matches!(rest, [FIRST_OPTION | SECOND_OPTION | SIGNERS, ..]) {
        match header(&mut rest)? {
            (BYTES, Some(length)) => joined.extend(rest.split_off(..length)?),
            (PIECES, _) | (END, Some(0)) => {}
            _ => return None,
        }
    }
    // Less may be a digest, whose first bytes could be any format's.
    if joined.len() >= BYTES_MIN {
        visit(Part::File(&joined), budget);
    }
    // Certificates and signatures are dense.
    unknown::search(rest, budget, visit).map(drop)
}

/// A value's tag, and its length unless a mark ends it.
fn header(rest: &mut &[u8]) -> Option<(u8, Option<usize>)> {
    let (tag, first) = (*rest.split_off_first()?, usize::from(*rest.split_off_first()?));
    let length = match first {
        ..0x80 => Some(first),
        0x80 => None,
        0x81..=0x84 => {
            Some(rest.split_off(..first - 0x80)?.iter().fold(0, |sum, &byte| sum << 8 | usize::from(byte)))
        }
        _ => return None,
    };
    Some((tag, length))
}

fn enter(rest: &mut &[u8], tag: u8) -> Option<()> {
    (header(rest)?.0 == tag).then_some(())
}

fn skip(rest: &mut &[u8]) -> Option<()> {
    let mut depth = 0_usize;
    loop {
        match header(rest)? {
            (END, _) => depth = depth.checked_sub(1)?,
            (_, Some(length)) => *rest = rest.get(length..)?,
            (_, None) => depth += 1,
        }
        if depth == 0 {
            return Some(());
        }
    }
}
