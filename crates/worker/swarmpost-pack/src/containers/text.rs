//! Files that a document spells out in letters and digits.

use std::sync::LazyLock;

use data_encoding::{BASE64_NOPAD, Encoding, HEXLOWER_PERMISSIVE};
use regex::bytes::Regex;

use super::{Budget, PART_BYTES, Part, Visit};

/// A JPEG or PNG, or else an object or a drawing, whose first number is 1 or 0x501.
static HEXADECIMAL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i-u)\b(?:ffd8ff|89504e47|010[05]0[09]00)[0-9a-f\s]{64,}").expect("it is fixed")
});
/// A JPEG, PNG, GIF, WebP, TIFF, PDF, zip or compound file. XML may escape the ends of its lines.
static BASE64: LazyLock<Regex> = LazyLock::new(|| {
    let starts = "/9j/|iVBORw0K|R0lGOD|UklGR|SUkqA|TU0AK|JVBERi|UEsDB|0M8R4K";
    Regex::new(&format!(r#"(?-u)[>,"']\s*(?:{starts})(?:[A-Za-z0-9+/\s]|&#\w+;){{32,}}"#))
        .expect("it is fixed")
});
static GAP: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"(?-u)\s+|&#\w+;").expect("it is fixed"));
/// Decoding a letter takes as long as unpacking this many bytes.
const DECODING_COST: usize = 4;

pub(super) fn walk_rtf(file: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    for digits in HEXADECIMAL.find_iter(file) {
        visit(Part::Records(&decoded(digits.as_bytes(), &HEXLOWER_PERMISSIVE, budget)?), budget);
    }
    Some(())
}

pub(super) fn walk_markup(file: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    for letters in BASE64.find_iter(file) {
        visit(Part::File(&decoded(&letters.as_bytes()[1..], &BASE64_NOPAD, budget)?), budget);
    }
    Some(())
}

fn decoded(text: &[u8], encoding: &Encoding, budget: &mut Budget) -> Option<Vec<u8>> {
    budget.spend(PART_BYTES.max(DECODING_COST * text.len()))?;
    encoding.decode(&GAP.replace_all(text, b"")).ok()
}
