//! The small values in a scenario file: durations, sizes and counts.

use rand::RngExt;
use serde::Deserialize;
use swarmpost_base::{Random, limits::MESSAGE_BYTES_MAX};
use swarmpost_radio::{Span, ends};

/// A number or a word, where a key takes either.
#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a whole number or a string")]
enum NumberOrText {
    Number(i64),
    Text(String),
}

/// A message size, or a range of them to draw from.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "NumberOrText")]
pub struct Size {
    pub low: usize,
    pub high: usize,
}

impl Size {
    pub fn draw(self, random: &mut Random) -> usize {
        random.random_range(self.low..=self.high)
    }
}

impl TryFrom<NumberOrText> for Size {
    type Error = String;

    fn try_from(value: NumberOrText) -> Result<Self, String> {
        let text = match value {
            NumberOrText::Number(number) => number.to_string(),
            NumberOrText::Text(text) => text,
        };
        let (low, high) =
            ends(&text, |end| end.parse().map_err(|_| format!("{end:?} is not a size in bytes")))?;
        if high > MESSAGE_BYTES_MAX {
            return Err(format!("a message holds at most {MESSAGE_BYTES_MAX} bytes"));
        }
        Ok(Self { low, high })
    }
}

/// How many of a target's nodes a fault takes.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "NumberOrText")]
pub enum Count {
    Exactly(usize),
    AllBut(usize),
}

impl Count {
    /// The number to take when the target names `named`.
    pub fn of(self, named: usize) -> usize {
        match self {
            Self::Exactly(count) => count.min(named),
            Self::AllBut(spared) => named.saturating_sub(spared),
        }
    }
}

impl Default for Count {
    fn default() -> Self {
        Self::Exactly(1)
    }
}

impl TryFrom<NumberOrText> for Count {
    type Error = String;

    fn try_from(value: NumberOrText) -> Result<Self, String> {
        let number = match value {
            NumberOrText::Number(number) => number,
            NumberOrText::Text(text) if text == "all" => return Ok(Self::AllBut(0)),
            NumberOrText::Text(text) => {
                text.parse().map_err(|_| format!("{text:?} is not a number or \"all\""))?
            }
        };
        let size = number.unsigned_abs() as usize;
        Ok(if number < 0 { Self::AllBut(size) } else { Self::Exactly(size) })
    }
}

/// How a worker gets its mail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub enum Receive {
    #[default]
    Push,
    Poll(Span),
    /// Only in the final drain.
    None,
}

impl TryFrom<String> for Receive {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match (text.as_str(), text.strip_prefix("poll:")) {
            ("push", _) => Ok(Self::Push),
            ("none", _) => Ok(Self::None),
            (_, Some(period)) => match period.parse::<Span>()? {
                period if period.low > 0.0 => Ok(Self::Poll(period)),
                _ => Err("a poll's period must be above zero".into()),
            },
            _ => Err(format!("{text:?} is not \"push\", \"none\" or like \"poll:30s\"")),
        }
    }
}
