//! Long runs of letters, numbers or escapes that spell out bytes, whatever those bytes start with.

use std::ops::Range;
use std::sync::LazyLock;

use data_encoding::{BASE32_NOPAD_NOCASE, BASE64_NOPAD, HEXLOWER_PERMISSIVE};
use regex::bytes::{Captures, Regex};

use super::text::DECODING_COST;
use super::{Budget, Part, Visit, fixed};

/// Fewer bytes hold no picture with a position.
pub(super) const BYTES_MIN: usize = 200;
/// What may stand between two lines of one run: quotes, indentation, or the marks of a reply.
const GAP_BYTES_MAX: usize = 64;

static LINE: LazyLock<Regex> = LazyLock::new(|| fixed("[A-Za-z0-9+/_-]{32,}"));
static HEXADECIMALS: LazyLock<Regex> =
    LazyLock::new(|| fixed(r"(?i)\b(?:(?:0x[0-9a-f]{1,2}|[0-9a-f]{2})\b[\s,:;-]*){16,}"));
static DECIMALS: LazyLock<Regex> = LazyLock::new(|| fixed(r#"(?:(?:"\d+":\s*)?-?\b\d{1,3}\b[\s,;]*){16,}"#));
/// A byte as URLs, email, JSON, XML and programs write it.
const ESCAPE: &str =
    r#"(?:%|=|\\+x|\\+u00|\\')([0-9a-fA-F]{2})|\\+([0-3][0-7]{2})|&#(\d{1,3});|\\([0btnfrZ\\'"/])"#;
static ESCAPES: LazyLock<Regex> = LazyLock::new(|| fixed(&format!(r"{ESCAPE}|=\r?\n")));
/// Every kind of picture has many pairs of zeros, and no text has.
static ESCAPED_ZEROS: LazyLock<Regex> =
    LazyLock::new(|| fixed(r"(?:(?:%|=|\\+x|\\+u00|\\')00|\\+000|\\0|&#0;|=00=\r?\n){2}"));

pub(super) fn walk(text: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    let mut lines = LINE.find_iter(text).map(|line| line.range()).peekable();
    while let Some(first) = lines.next() {
        let (mut run, mut gap) = (vec![first], None);
        while let Some(line) = lines.next_if(|line| {
            let between = &text[run[run.len() - 1].end..line.start];
            between.len() <= GAP_BYTES_MAX
                && !between.starts_with(b"=")
                && between.iter().filter(|byte| byte.is_ascii_alphanumeric()).count() <= "br".len()
                && *gap.get_or_insert(between) == between
        }) {
            run.push(line);
        }
        visit_letters(text, &run, gap.filter(|_| run.len() > 1), budget, visit)?;
    }
    for (lists, radix) in [(&HEXADECIMALS, 16), (&DECIMALS, 10)] {
        for list in lists.find_iter(text).filter(|list| list.len() >= 2 * BYTES_MIN) {
            visit(Part::Records(&listed(list.as_bytes(), radix)), budget);
        }
    }
    Some(())
}

pub(super) fn walk_escaped(text: &[u8], budget: &mut Budget, visit: Visit) {
    if ESCAPED_ZEROS.find_iter(text).nth(8).is_some() {
        visit(Part::Records(&unescaped(text)), budget);
    }
}

/// `gap` stands between each two of the `lines`.
fn visit_letters(
    text: &[u8],
    lines: &[Range<usize>],
    gap: Option<&[u8]>,
    budget: &mut Budget,
    visit: Visit,
) -> Option<()> {
    let mut letters: Vec<u8> = lines.iter().flat_map(|line| &text[line.clone()]).copied().collect();
    if letters.len() < BYTES_MIN {
        return Some(());
    }
    budget.spend(DECODING_COST * letters.len())?;
    // A name may be joined to the first letters.
    let sample = &letters[32..];
    let alphabets = [(HEXLOWER_PERMISSIVE, 2), (BASE32_NOPAD_NOCASE, 8)];
    let fitting =
        alphabets.into_iter().find(|(alphabet, _)| alphabet.decode(&sample[..sample.len() & !7]).is_ok());
    let (alphabet, group) = fitting.unwrap_or((BASE64_NOPAD, 4));

    // The first line and the last may be short.
    let is_sign = |byte: &u8| !byte.is_ascii_alphanumeric() && !b"+/_-".contains(byte);
    let (before, after) = (&text[..lines[0].start], &text[lines[lines.len() - 1].end..]);
    let first = gap.and_then(|gap| before.strip_suffix(gap)?.rsplit(is_sign).next()).unwrap_or_default();
    letters.extend(gap.and_then(|gap| after.strip_prefix(gap)?.split(is_sign).next()).unwrap_or_default());
    let standard = |letters: &[u8]| -> Vec<u8> {
        let letter = |&byte: &u8| match byte {
            b'-' => b'+',
            b'_' => b'/',
            _ => byte,
        };
        letters
            .iter()
            .map(letter)
            .filter(|&byte| alphabet.interpret_byte(byte).is_symbol().is_some())
            .collect()
    };
    let first = standard(first);
    let letters = [&first[..], &standard(&letters)].concat();
    let decoded = |from: usize| {
        let letters = &letters[from..];
        alphabet.decode(letters).or_else(|_| alphabet.decode(&letters[..letters.len() / group * group])).ok()
    };
    visit(Part::File(&decoded(first.len())?), budget);
    for from in (0..group).filter(|&from| from != first.len()) {
        visit(Part::Records(&decoded(from)?), budget);
    }
    Some(())
}

/// Java writes the upper half of the bytes as negative, and JavaScript may put each one's index before it.
fn listed(list: &[u8], radix: u32) -> Vec<u8> {
    let is_gap =
        |byte: &u8| byte.is_ascii_whitespace() || b",:;".contains(byte) || *byte == b'-' && radix == 16;
    list.split(is_gap)
        .filter_map(|word| byte_of(word.rsplit(|byte| b"xX".contains(byte)).next()?, radix))
        .collect()
}

fn byte_of(digits: &[u8], radix: u32) -> Option<u8> {
    i16::from_str_radix(str::from_utf8(digits).ok()?, radix).ok().map(|number| number as u8)
}

fn unescaped(run: &[u8]) -> Vec<u8> {
    // JSON may leave the upper half of the bytes as the characters of those numbers.
    let narrowed = str::from_utf8(run).map(|run| run.chars().map(|letter| letter as u8).collect::<Vec<_>>());
    let meaning = |escape: &Captures| {
        let number =
            (1..).zip([16, 8, 10]).find_map(|(at, radix)| byte_of(escape.get(at)?.as_bytes(), radix));
        let letter = escape.get(4).map(|letter| letter.as_bytes()[0]);
        let control =
            |letter| memchr::memchr(letter, b"0btnfrZ").map_or(letter, |at| b"\0\x08\t\n\x0c\r\x1a"[at]);
        Vec::from_iter(number.or(letter.map(control)))
    };
    ESCAPES.replace_all(narrowed.as_deref().unwrap_or(run), meaning).into_owned()
}
