//! Judging guesses against what the same guesses get right by chance.

use std::fmt;

use rand::{SeedableRng, seq::SliceRandom};
use swarmpost_base::Random;

/// The best of several relays, methods and trials is judged, so chance must get many tries too.
const SHUFFLES: usize = 10_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Score {
    guesses: usize,
    right: usize,
    shuffled_mean: f64,
    shuffled_most: usize,
}

impl Score {
    /// Each guess names a place in `truth`, and the label that it believes to be there.
    pub fn of<Label: Copy + PartialEq>(guesses: &[(usize, Label)], truth: &[Label]) -> Self {
        let right = |truth: &[Label]| guesses.iter().filter(|&&(place, label)| truth[place] == label).count();
        let (mut shuffled, mut random) = (truth.to_vec(), Random::seed_from_u64(0));
        let tries = 0..if guesses.is_empty() { 0 } else { SHUFFLES };
        let by_chance = Vec::from_iter(tries.map(|_| {
            shuffled.shuffle(&mut random);
            right(&shuffled)
        }));
        Self {
            guesses: guesses.len(),
            right: right(truth),
            shuffled_mean: by_chance.iter().sum::<usize>() as f64 / SHUFFLES as f64,
            shuffled_most: by_chance.into_iter().max().unwrap_or(0),
        }
    }

    /// The one that is furthest above chance, of those that guessed at all.
    pub fn best(scores: impl IntoIterator<Item = Self>) -> Self {
        let lead = |score: &Self| {
            (score.right as f64 - score.shuffled_mean)
                / (score.shuffled_most as f64 - score.shuffled_mean + 1.0)
        };
        scores
            .into_iter()
            .filter(|score| score.guesses > 0)
            .max_by(|a, b| lead(a).total_cmp(&lead(b)))
            .unwrap_or_default()
    }

    pub fn beats_chance(&self) -> bool {
        self.right > self.shuffled_most
    }
}

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { guesses, right, shuffled_mean, shuffled_most } = self;
        let verdict = if self.beats_chance() { "  above chance" } else { "" };
        write!(f, "{right:>4} of {guesses:<4} ({shuffled_mean:.1}, {shuffled_most}){verdict}")
    }
}
