//! The part of a text that shows why it was found.

use std::ops::Range;

use super::folding::fold;

const CHARACTERS_BEFORE: usize = 24;
const CHARACTERS_AFTER: usize = 120;
/// A long text is looked through in overlapping windows of twice this, which is more than any word that is sought.
const STEP_BYTES: usize = 4096;

/// What comes before the first of `words` that `text` has, that word as it was written, and what follows.
pub(super) fn excerpt(text: &str, words: &[String]) -> [String; 3] {
    let Range { start, end } = words.iter().find_map(|word| locate(text, word)).unwrap_or_default();
    let (before, after) = (&text[..start], &text[end..]);
    let before = match before.char_indices().nth_back(CHARACTERS_BEFORE) {
        Some((cut @ 1.., _)) => format!("…{}", &before[cut..]),
        _ => before.to_owned(),
    };
    let after = match after.char_indices().nth(CHARACTERS_AFTER) {
        Some((cut, _)) => format!("{}…", &after[..cut]),
        None => after.to_owned(),
    };
    [before, text[start..end].to_owned(), after]
}

/// Folding changes lengths, so this narrows the text for as long as it still has the word.
fn locate(text: &str, word: &str) -> Option<Range<usize>> {
    let has = |start: usize, end: usize| fold(&text[start..end]).contains(word);
    let window = |at| (text.floor_char_boundary(at), text.floor_char_boundary(at + 2 * STEP_BYTES));
    let (from, to) = (0..text.len()).step_by(STEP_BYTES).map(window).find(|&(from, to)| has(from, to))?;
    let edges = Vec::from_iter((from..=to).filter(|at| text.is_char_boundary(*at)));
    let last = edges.partition_point(|end| !has(from, *end));
    let end = *edges.get(last)?;
    let first = edges[..last].partition_point(|start| has(*start, end));
    Some(edges[first.saturating_sub(1)]..end)
}
