//! Lengths of time as people write them, such as `14d` or `1h 30m`.

use std::time::Duration;

use jiff::SignedDuration;

const DAY: u64 = 86_400;
/// Jiff gives these a length only on a calendar. Network files hold them, so their lengths must not change.
const LONG_UNITS: [(&[&str], u64); 4] = [
    (&["d", "day", "days"], DAY),
    (&["w", "wk", "wks", "week", "weeks"], 7 * DAY),
    (&["M", "month", "months"], 2_630_016),
    (&["y", "yr", "yrs", "year", "years"], 31_557_600),
];

/// Reads numbers that each have a unit, in any order, and adds them up.
pub fn parse(text: &str) -> Result<Duration, String> {
    let mut terms =
        text.trim().as_bytes().chunk_by(|one, next| !one.is_ascii_alphabetic() || next.is_ascii_alphabetic());
    let sum =
        terms.try_fold(Duration::ZERO, |sum, one| sum.checked_add(term(str::from_utf8(one).ok()?.trim())?));
    sum.filter(|_| !text.trim().is_empty())
        .ok_or_else(|| "expected a number and a unit of time, such as 20s, 5m, 2h or 14d".to_owned())
}

fn term(text: &str) -> Option<Duration> {
    let unit = text.trim_start_matches(|letter: char| letter.is_ascii_digit() || letter == '.');
    let (number, unit) = (&text[..text.len() - unit.len()], unit.trim_start());
    let count: f64 = number.parse().ok()?;
    match LONG_UNITS.iter().find(|(names, _)| names.contains(&unit)) {
        Some((_, seconds)) => Duration::try_from_secs_f64((count * *seconds as f64).round()).ok(),
        None if text == "0" => Some(Duration::ZERO),
        None if !unit.starts_with(char::is_alphabetic) => None,
        None => text.parse::<SignedDuration>().ok()?.try_into().ok(),
    }
}

/// As [`parse`] reads it.
pub fn format(duration: Duration) -> String {
    let days = duration.as_secs() / DAY;
    let rest = SignedDuration::new((duration.as_secs() % DAY) as i64, duration.subsec_nanos() as i32);
    let unit = if days == 1 { "day" } else { "days" };
    match (days, rest.is_zero()) {
        (0, _) => format!("{rest:#}"),
        (_, true) => format!("{days}{unit}"),
        (_, false) => format!("{days}{unit} {rest:#}"),
    }
}

/// For a field with `#[serde(with = "durations")]`.
pub fn deserialize<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    parse(&<String as serde::Deserialize>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_that_earlier_releases_wrote_or_took_means_the_same() {
        for (text, milliseconds) in [
            ("14days", 1_209_600_000),
            ("1year 1month 1day 1h 1m 1s 1ms", 34_277_677_001),
            ("2months 29days 2h 52m 48s", 90 * DAY * 1000),
            ("1000000years", 31_557_600_000_000_000),
            ("30s2 min 1000us", 150_001),
            (" 1.5h ", 5_400_000),
            ("0.5d", 43_200_000),
            ("1M", 2_630_016_000),
            ("0", 0),
        ] {
            let duration = Duration::from_millis(milliseconds);
            assert_eq!((parse(text), parse(&format(duration))), (Ok(duration), Ok(duration)), "{text}");
        }
        assert_eq!(
            [0, 1800, 14 * DAY, DAY + 65].map(|it| format(Duration::from_secs(it))),
            ["0s", "30m", "14days", "1day 1m 5s"]
        );
    }

    #[test]
    fn anything_else_is_refused() {
        for text in [
            "",
            "5",
            "s",
            "-5s",
            "5s ago",
            "1h 5",
            "5x",
            "1e9d",
            "PT5S",
            "1:00:00",
            "９s",
            "9999999999999999y",
        ] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}
