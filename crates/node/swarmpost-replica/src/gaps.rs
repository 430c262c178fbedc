//! The terms that a log has skipped. They outlive its entries, so a compacted log can still be told from another.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What release 0.4.0 kept. A longer list may have lost some too.
const RELEASED_GAPS_MAX: usize = 32;
/// Failed campaigns skip a few terms too, and would crowd out the jumps.
const WIDTH_MIN: u64 = 16;
/// Over fewer terms than this, a log that knows of no jump is taken to have made none.
const UNRECORDED_MIN: u64 = 256;

/// Pairs of terms that follow each other among the committed entries, in order. No entry has a term between them.
///
/// Members who may all have been restored jump to a random term. So the first term after a restore falls in a gap of the
/// future that was given up, or lies beyond all of its terms.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps(Vec<(u64, u64)>);

impl Gaps {
    /// The gaps among `terms`, which are those of an unbroken run of committed entries.
    pub fn among(terms: &[u64]) -> Self {
        let pairs = terms.windows(2).map(|pair| (pair[0], pair[1]));
        Self(pairs.filter(|(before, after)| after.saturating_sub(*before) >= WIDTH_MIN).collect())
    }

    pub fn merge(&mut self, other: Self, most: usize) {
        self.0.extend(other.0);
        self.0.sort_unstable();
        self.0.dedup();
        self.0.drain(..self.0.len().saturating_sub(most));
    }

    pub fn contains(&self, term: u64) -> bool {
        self.0.iter().any(|&(before, after)| before < term && term < after)
    }

    /// Whether `term` may fall in a gap that has been forgotten or was never recorded, in a log that goes on from `snapshot_term`.
    pub fn may_have_missed(&self, term: u64, snapshot_term: u64) -> bool {
        let known_from = self.0.first().map_or(snapshot_term, |(before, _)| snapshot_term.min(*before));
        known_from.saturating_sub(term) >= if self.0.len() >= RELEASED_GAPS_MAX { 1 } else { UNRECORDED_MIN }
    }

    /// The terms that the jumps ended in.
    pub fn ends(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|&(_, after)| after)
    }

    /// Whether one of these holds a term in which the other log has an entry.
    pub fn exclude(&self, other: &Self) -> bool {
        other.0.iter().any(|&(before, after)| self.contains(before) || self.contains(after))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// By the term that a jump ended in, a hash of that term's second entry. After a restore, that has a random nonce.
///
/// They tell two logs apart that have jumped to the same term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(BTreeMap<u64, [u8; 4]>);

impl Marks {
    pub fn of(term: u64, second_entry: &[u8]) -> Self {
        let [a, b, c, d, ..] = *blake3::hash(second_entry).as_bytes();
        Self([(term, [a, b, c, d])].into())
    }

    pub fn has(&self, term: u64) -> bool {
        self.0.contains_key(&term)
    }

    pub fn merge(&mut self, other: Self, most: usize) {
        self.0.extend(other.0);
        while self.0.len() > most {
            self.0.pop_first();
        }
    }

    pub fn differ_from(&self, other: &Self) -> bool {
        self.0.iter().any(|(term, mark)| other.0.get(term).is_some_and(|theirs| theirs != mark))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_holds_only_the_terms_that_a_jump_skipped() {
        let gaps = Gaps::among(&[1, 4, 500, 501, 9000]);
        assert!([5, 499, 502, 8999].into_iter().all(|term| gaps.contains(term)));
        assert!(![0, 1, 4, 500, 501, 9000, 9001].into_iter().any(|term| gaps.contains(term)));
    }

    #[test]
    fn nothing_is_known_of_the_terms_before_the_first_gap_that_is_kept() {
        assert!(Gaps::default().may_have_missed(700, 9000) && !Gaps::default().may_have_missed(2, 90));
        let gaps = Gaps::among(&[5000, 9000]);
        assert!(gaps.may_have_missed(700, 9000) && !gaps.may_have_missed(5000, 9000));
    }

    #[test]
    fn the_latest_gaps_are_kept_once_each() {
        let terms = Vec::from_iter((1..=300).map(|jump| jump * 100));
        let mut gaps = Gaps::among(&terms[290..]);
        gaps.merge(Gaps::among(&terms), 256);
        assert_eq!(gaps, Gaps::among(&terms[terms.len() - 257..]));
    }
}
