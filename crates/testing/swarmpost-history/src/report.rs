//! The verdict on one run, for people and as JSON.

use std::{collections::BTreeMap, fmt};

use anyhow::Context;
use serde::Serialize;

use crate::record::{Cost, Fault, Lateness};
use crate::{Figures, History, Promise, Verdict, check};

/// A driver that starts one send in a hundred later than this did not offer the scenario's load.
const LATENESS_P99_SECONDS_MAX: f64 = 0.5;
/// A wake-up takes a client some twenty steps, so from here on the lab adds half a second to it.
const TURN_WAIT_SECONDS_MAX: f64 = 0.025;
const UNLIKE_SHARE: f64 = 0.1;
const UNLIKE_STANDARD_ERRORS: f64 = 3.0;
const LISTED_MAX: usize = 20;

/// What a history shows.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub scenario: String,
    /// Whether every promise held and the run had no problem.
    pub passed: bool,
    /// The length of the measured time.
    pub seconds: f64,
    /// Each promise's verdict.
    pub promises: BTreeMap<Promise, Verdict>,
    /// What makes the run invalid.
    pub problems: Vec<String>,
    /// The waits.
    #[serde(flatten)]
    pub figures: Figures,
    /// What all nodes used.
    pub cost: Cost,
    /// Their CPU seconds for each acknowledged send, if there was one.
    pub cpu_seconds_per_acknowledged: Option<f64>,
    /// The worst of the drivers' figures.
    pub lateness: Lateness,
    /// The classes whose clients were short of cores, so that their waits are partly the lab's.
    pub starved: Vec<String>,
    /// The classes of thin workers that differ from their whole ones, each with how.
    pub unlike: BTreeMap<String, String>,
    /// The faults applied.
    pub faults: Vec<Fault>,
    /// The nodes that faults spared.
    pub skips: Vec<String>,
    /// Remarks by the driver.
    pub notes: Vec<String>,
}

impl History {
    /// Checks every promise and works out the figures.
    pub fn report(mut self) -> anyhow::Result<Report> {
        let run = self.run.take().context("the history has no `run` line")?;
        let (promises, figures) = std::thread::scope(|scope| {
            let figures = scope.spawn(|| Figures::of(&self, &run));
            (check::all(&self, &run), figures.join().expect("measuring does not panic"))
        });
        if self.lateness.p99 > LATENESS_P99_SECONDS_MAX {
            self.problems.push(format!(
                "the driver ran {:.2} s late at p99, so the load was not offered",
                self.lateness.p99
            ));
        }
        self.faults.sort_by(|a, b| a.start.total_cmp(&b.start));
        let starved = self.lateness.turn_waits.iter().filter(|(_, wait)| **wait > TURN_WAIT_SECONDS_MAX);
        Ok(Report {
            starved: starved.map(|(class, _)| class.clone()).collect(),
            unlike: self
                .thin
                .iter()
                .filter_map(|(thin, whole)| Some((thin.clone(), difference(&figures, thin, whole)?)))
                .collect(),
            scenario: run.scenario,
            passed: self.problems.is_empty() && promises.values().all(|verdict| verdict.violations == 0),
            seconds: run.measure_to - run.measure_from,
            promises,
            problems: self.problems,
            cpu_seconds_per_acknowledged: (figures.acknowledged > 0)
                .then(|| self.cost.cpu_seconds / figures.acknowledged as f64),
            figures,
            cost: self.cost,
            lateness: self.lateness,
            faults: self.faults,
            skips: self.skips,
            notes: self.notes.into_iter().collect(),
        })
    }
}

/// The first figure in which two classes differ by more than a tenth, beyond what the sample of `whole` explains.
fn difference(figures: &Figures, thin: &str, whole: &str) -> Option<String> {
    let pair = [figures.classes.get(thin)?, figures.classes.get(whole)?];
    let [waits, sample] = pair.map(|class| class.waits.get("catch_up"));
    let share_max = UNLIKE_SHARE + sample.map_or(0.0, |sample| (sample.count as f64).sqrt().recip());
    // A few photos or busy senders move the mean of a small sample far.
    let [(_, deviations), (spells, _)] = pair.map(|class| class.packets_scatter);
    let [chance_up, chance_down] = deviations.map(|it| UNLIKE_STANDARD_ERRORS * it / spells.sqrt());
    let compared = [
        ("packets up", pair.map(|class| class.packets_up_per_spell), chance_up),
        ("packets down", pair.map(|class| class.packets_down_per_spell), chance_down),
        ("the median catch-up", [waits, sample].map(|waits| Some(waits?.p50)), 0.0),
    ];
    compared.into_iter().find_map(|(name, [thin, whole], chance)| {
        let (thin, whole) = thin.zip(whole)?;
        let is_unlike = (thin - whole).abs() > chance.max(share_max * whole);
        is_unlike.then(|| format!("{name}: {thin:.1} against {whole:.1}"))
    })
}

impl Report {
    fn write_waits(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (class, figures) in &self.figures.classes {
            writeln!(
                f,
                "{:<30} {:>8} {:>8} {:>8} {:>8} {:>8}",
                class.escape_debug().to_string(),
                "count",
                "p50",
                "p99",
                "p99.9",
                "max"
            )?;
            for (name, spread) in &figures.waits {
                writeln!(f, "  {name:<28} {spread}")?;
                // With one swarm, the line would only repeat the last.
                if let Some((swarm, worst)) =
                    figures.worst_swarm.get(name).filter(|(_, worst)| worst.count < spread.count)
                {
                    writeln!(f, "    {:<26} {worst}", format!("worst: {}", swarm.escape_debug()))?;
                }
            }
            let ratios = [
                (figures.attempts_per_acknowledged, 3, "attempts for each acknowledged send"),
                (figures.wire_bytes_per_byte, 3, "wire bytes for each plaintext byte"),
                (figures.idle_bytes_per_hour, 0, "bytes for an idle hour"),
                (figures.packets_up_per_spell, 1, "packets up in a spell"),
                (figures.packets_down_per_spell, 1, "down"),
            ];
            let ratios: Vec<_> = ratios
                .iter()
                .filter_map(|&(value, digits, name)| Some(format!("{:.digits$} {name}", value?)))
                .collect();
            writeln!(f, "  {}", ratios.join("; "))?;
            if let Some(how) = self.unlike.get(class) {
                writeln!(f, "  THESE THIN WORKERS ARE UNLIKE THE WHOLE ONES, in {how}")?;
            }
            if self.starved.contains(class) {
                writeln!(
                    f,
                    "  THESE WAITS ARE PARTLY THE LAB'S: in the worst second, each step of a client waited {:.0} ms for a core",
                    self.lateness.turn_waits[class] * 1000.0
                )?;
            }
        }
        Ok(())
    }

    fn write_totals(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { figures, cost, lateness, .. } = self;
        let (rate, attempts) = (figures.sends as f64 / self.seconds, figures.attempts_per_acknowledged);
        writeln!(
            f,
            "sends: {} ({rate:.0}/s), {} acknowledged, {attempts:.3} attempts each",
            figures.sends, figures.acknowledged
        )?;
        writeln!(
            f,
            "failed fetches: {:.2}% {:?}",
            figures.failed_fetch_share * 100.0,
            figures.fetch_failures
        )?;
        for (what, stretches) in [
            ("success", &figures.longest_outage_seconds),
            ("acknowledgment", &figures.longest_acknowledgment_gap_seconds),
        ] {
            if let Some((swarm, seconds)) = stretches.iter().max_by(|a, b| a.1.total_cmp(b.1)) {
                writeln!(
                    f,
                    "longest stretch with requests and no {what}: {seconds:.3} s ({})",
                    swarm.escape_debug()
                )?;
            }
        }
        if cost.nodes > 0 {
            let [memory, live, copied] =
                [cost.peak_memory_bytes, cost.live_bytes, cost.copy_bytes].map(|bytes| bytes as f64 / 1e6);
            let each = self
                .cpu_seconds_per_acknowledged
                .map(|seconds| format!(", {:.0} µs for each acknowledged send", seconds * 1e6));
            writeln!(
                f,
                "{} nodes: {:.1} CPU seconds{}, {memory:.0} MB at peak",
                cost.nodes,
                cost.cpu_seconds,
                each.unwrap_or_default()
            )?;
            writeln!(f, "between nodes: {live:.1} MB live, {copied:.1} MB of copies")?;
        }
        writeln!(
            f,
            "driver lateness: p50 {:.3} s, p99 {:.3} s, max {:.3} s",
            lateness.p50, lateness.p99, lateness.max
        )?;
        writeln!(f, "faults applied: {}", self.faults.len())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_waits(f)?;
        self.write_totals(f)?;
        write_list(f, "skipped", &self.skips)?;
        // Each machine may make the same remark, which must not crowd out the others.
        let mut kinds = BTreeMap::<_, Vec<_>>::new();
        for note in &self.notes {
            kinds.entry(note.replace(|it: char| it.is_ascii_digit(), "")).or_default().push(note.clone());
        }
        kinds.values().try_for_each(|notes| write_list(f, "note", notes))?;
        for (promise, Verdict { checked, violations, examples }) in &self.promises {
            writeln!(f, "{:<9} {checked} checks, {violations} violations", format!("{promise:?}:"))?;
            write_list(f, "  violation", examples)?;
        }
        write_list(f, "problem", &self.problems)?;
        writeln!(f, "{}: {}", self.scenario.escape_debug(), if self.passed { "PASSED" } else { "FAILED" })
    }
}

fn write_list(f: &mut fmt::Formatter<'_>, label: &str, lines: &[String]) -> fmt::Result {
    for line in lines.iter().take(LISTED_MAX) {
        writeln!(f, "{label}: {}", line.replace(char::is_control, " "))?;
    }
    match lines.len().saturating_sub(LISTED_MAX) {
        0 => Ok(()),
        more => writeln!(f, "{label}: and {more} more"),
    }
}
