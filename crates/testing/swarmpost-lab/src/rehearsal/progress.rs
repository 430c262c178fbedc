//! How much of the waiting mail has come, through the first minute. `bench/plot-first-minute` draws it.

use std::fmt;

const KINDS: [&str; 4] = ["newest", "shown", "legible", "whole"];
const HALF_SECONDS: u32 = 120;

/// Each worker's waits: until each of the newest 50 is shown, each message is, each photo is legible, and each is whole.
#[derive(Default)]
pub struct Progress(pub Vec<[Vec<f64>; KINDS.len()]>);

/// CSV. Each kind has the percentage that the median worker has, and that which all but the slowest tenth have.
impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seconds")?;
        KINDS.iter().try_for_each(|kind| write!(f, ",{kind},{kind}_p90"))?;
        for seconds in (0..=HALF_SECONDS).map(|step| f64::from(step) / 2.0) {
            write!(f, "\n{seconds}")?;
            for kind in 0..KINDS.len() {
                let mut shares = Vec::from_iter(self.0.iter().map(|waits| {
                    let come = waits[kind].iter().filter(|wait| **wait <= seconds).count();
                    100.0 * come as f64 / waits[kind].len().max(1) as f64
                }));
                shares.sort_by(|one, other| other.total_cmp(one));
                for percentile in [50, 90] {
                    let share = shares.iter().take((shares.len() * percentile).div_ceil(100)).next_back();
                    write!(f, ",{:.1}", share.unwrap_or(&0.0))?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_has_the_median_workers_share_and_a_slow_ones() {
        let worker = |wait| [vec![wait], vec![wait, 2.0 * wait], vec![f64::INFINITY], Vec::new()];
        let text = Progress([1.0, 2.0, 4.0].map(worker).into()).to_string();
        assert!(text.contains("\n2,100.0,0.0,50.0,0.0,0.0,0.0,0.0,0.0\n"), "{text}");
        assert!(text.contains("\n4,100.0,100.0,100.0,50.0,0.0,0.0,0.0,0.0\n"), "{text}");
    }
}
