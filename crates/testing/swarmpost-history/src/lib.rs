//! Histories of what clients saw, a checker for each promise, and the report.
//!
//! This crate depends on no other in the workspace: it judges the system from outside, by [`Record`]s alone.

mod check;
mod figures;
mod history;
pub mod record;
mod report;
mod spread;

use std::io::{BufRead, BufReader};
use std::{fs::File, path::Path};

use anyhow::Context;

pub use check::{Promise, Verdict};
pub use figures::{ClassFigures, Figures};
pub use history::History;
pub use record::Record;
pub use report::Report;
pub use spread::Spread;

/// Reads a file of JSON lines, and judges it.
pub fn check(path: &Path) -> anyhow::Result<Report> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let mut history = History::default();
    for (number, line) in BufReader::new(file).lines().enumerate() {
        let place = || format!("{}, line {}", path.display(), number + 1);
        let line = line.with_context(place)?;
        let line = line.trim_start_matches('\u{feff}').trim();
        if !line.is_empty() {
            history.add(serde_json::from_str(line).with_context(place)?);
        }
    }
    history.report()
}
