//! Percentiles of a set of figures.

use std::fmt;

use serde::Serialize;

/// Nearest-rank percentiles. A wait that never ended is infinite, which JSON shows as `null`.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Spread {
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Spread {
    /// `None` if there are no values.
    pub fn of(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values: Vec<f64> = values.into_iter().collect();
        values.sort_unstable_by(f64::total_cmp);
        let max = *values.last()?;
        let rank = |per_mille: usize| values[(values.len() * per_mille).div_ceil(1000) - 1];
        Some(Self { count: values.len(), p50: rank(500), p99: rank(990), p999: rank(999), max })
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:>8} {:>8.3} {:>8.3} {:>8.3} {:>8.3}",
            self.count, self.p50, self.p99, self.p999, self.max
        )
    }
}
