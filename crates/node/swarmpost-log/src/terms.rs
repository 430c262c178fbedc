//! Every entry's term, kept as runs so that a lookup needs no disk.

use serde::{Deserialize, Serialize};

/// Entries of one term, up to the next run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub first_index: u64,
    pub term: u64,
}

/// Runs in order of index. There is always at least one.
#[derive(Clone, Debug)]
pub struct Terms(Vec<Run>);

impl Terms {
    pub fn new(first_index: u64, term: u64) -> Self {
        Self(vec![Run { first_index, term }])
    }

    /// The run that holds `index`, and all later ones.
    pub fn runs_from(&self, index: u64) -> &[Run] {
        &self.0[self.0.partition_point(|run| run.first_index <= index).saturating_sub(1)..]
    }

    pub fn at(&self, index: u64) -> u64 {
        self.runs_from(index)[0].term
    }

    /// Replaces what is known from the first of `runs` onwards.
    pub fn overwrite(&mut self, runs: &[Run]) {
        if let Some(first) = runs.first() {
            self.0.retain(|run| run.first_index < first.first_index);
            self.0.extend(runs);
        }
    }

    pub fn forget_before(&mut self, index: u64) {
        self.0 = self.runs_from(index).to_vec();
    }
}
