//! CSV for a spreadsheet, in which people's words never become a formula, a number or a date.

use csv::{QuoteStyle, Terminator, Writer, WriterBuilder};
use swarmpost_base::WallTime;

/// Without it, Excel misreads all but ASCII.
const BYTE_ORDER_MARK: &str = "\u{feff}";
/// A spreadsheet shows a longer number as a power of ten.
const DIGITS_MAX: usize = 11;

/// One value. Each may be empty.
pub enum Cell<'a> {
    /// Anybody's words.
    Text(&'a str),
    /// It stays a number.
    Number(Option<f64>),
    /// It is written in UTC.
    Time(Option<WallTime>),
}

/// A file that is being written.
pub struct Sheet(Writer<Vec<u8>>);

impl Default for Sheet {
    fn default() -> Self {
        let mut builder = WriterBuilder::new();
        builder.quote_style(QuoteStyle::Always).terminator(Terminator::CRLF).flexible(true);
        Self(builder.from_writer(BYTE_ORDER_MARK.into()))
    }
}

impl Sheet {
    /// Adds a row.
    pub fn add<'a>(&mut self, row: impl IntoIterator<Item = Cell<'a>>) {
        let written = row.into_iter().map(|cell| match cell {
            Cell::Text(text) => as_text(text),
            Cell::Number(number) => number.map(|number| number.to_string()).unwrap_or_default(),
            Cell::Time(time) => time.and_then(in_utc).unwrap_or_default(),
        });
        self.0.write_record(written).expect("memory can be written");
    }

    /// The whole file.
    pub fn finish(self) -> String {
        String::from_utf8(self.0.into_inner().unwrap_or_default()).expect("only text was written")
    }
}

fn in_utc(time: WallTime) -> Option<String> {
    let at =
        jiff::tz::Offset::UTC.to_datetime(jiff::Timestamp::from_millisecond(time.0.try_into().ok()?).ok()?);
    Some(format!(
        "{}-{:02}-{:02} {:02}:{:02}:{:02}",
        at.year(),
        at.month(),
        at.day(),
        at.hour(),
        at.minute(),
        at.second()
    ))
}

/// Puts an apostrophe before whatever a spreadsheet would work out or rewrite.
fn as_text(text: &str) -> String {
    let is_plain_number =
        text.len() <= DIGITS_MAX && !text.starts_with('0') && text.bytes().all(|byte| byte.is_ascii_digit());
    let mut safe =
        String::from(if is_plain_number || text.starts_with(char::is_alphabetic) { "" } else { "'" });
    // Where lists are separated by semicolons, a spreadsheet ignores these quotes, and may begin a cell inside them.
    let mut may_begin = false;
    for letter in text.chars() {
        safe.extend(
            (may_begin && matches!(letter, '=' | '+' | '-' | '@'))
                .then_some('\'')
                .into_iter()
                .chain([letter]),
        );
        may_begin = matches!(letter, ';' | '\t' | '\r' | '\n') || may_begin && matches!(letter, ' ' | '"');
    }
    safe
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_stays_text_and_numbers_stay_numbers() {
        let texts = ["=1+1", " @x", "+243 99", "007", "3/4", "ok; =A1\n-2", "say \"hi\", أمينة", "1042", ""];
        let mut sheet = Sheet::default();
        let times = [1_800_000_000_000, u64::MAX].map(|at| Cell::Time(Some(WallTime(at))));
        sheet.add(texts.map(Cell::Text).into_iter().chain([Cell::Number(Some(-1.68))]).chain(times));
        let file = sheet.finish();
        assert!(file.starts_with(BYTE_ORDER_MARK));
        let read = csv::Reader::from_reader(file.as_bytes()).headers().unwrap().clone();
        let marked = ["'=1+1", "' @x", "'+243 99", "'007", "'3/4", "ok; '=A1\n'-2"];
        assert_eq!(read, [&marked[..], &texts[6..], &["-1.68", "2027-01-15 08:00:00", ""]].concat());
    }
}
