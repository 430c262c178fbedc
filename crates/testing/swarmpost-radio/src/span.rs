//! Durations as a scenario writes them.

use std::str::FromStr;

use rand::RngExt;
use serde::Deserialize;
use swarmpost_base::Random;

/// A duration in seconds, or a range of them to draw from. Either end may be negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Span {
    /// The least.
    pub low: f64,
    /// The most.
    pub high: f64,
}

impl Span {
    /// Always the same.
    pub const fn fixed(seconds: f64) -> Self {
        Self { low: seconds, high: seconds }
    }

    /// Evenly between the two ends.
    pub fn draw(self, random: &mut Random) -> f64 {
        self.low + (self.high - self.low) * random.random::<f64>()
    }
}

impl FromStr for Span {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (low, high) = ends(text, |end| {
            let (sign, size) = end.strip_prefix('-').map_or((1.0, end), |size| (-1.0, size));
            let size = swarmpost_base::durations::parse(size.trim_start_matches('+'))
                .map_err(|error| format!("{end:?} is not a duration such as \"250ms\": {error}"))?;
            Ok(sign * size.as_secs_f64())
        })?;
        Ok(Self { low, high })
    }
}

impl TryFrom<String> for Span {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// Reads `A..B`, or `A` as both ends.
pub fn ends<T: PartialOrd>(text: &str, parse: impl Fn(&str) -> Result<T, String>) -> Result<(T, T), String> {
    let (low, high) = text.split_once("..").unwrap_or((text, text));
    let (low, high) = (parse(low.trim())?, parse(high.trim())?);
    if low <= high { Ok((low, high)) } else { Err(format!("the range {text:?} runs backwards")) }
}
