//! Files that are spelt out in letters and digits, as in RTF, XML, HTML, JSON and email.

use std::borrow::Cow;
use std::sync::LazyLock;

use data_encoding::{BASE64_NOPAD, HEXLOWER_PERMISSIVE};
use regex::bytes::{Captures, Regex};

use super::{Budget, Embedded, PART_BYTES, Part, Visit, fixed, runs};

/// Decoding a letter takes as long as unpacking this many bytes.
pub(super) const DECODING_COST: usize = 4;

/// A JPEG, PNG, GIF, WebP, TIFF, video, PDF or zip, or else an RTF's object or drawing.
static HEXADECIMAL: LazyLock<Regex> = LazyLock::new(|| {
    let stills = "ffd8ff|89504e47|47494638|52494646|49492a00|4d4d002a";
    let others = "000000[0-9a-f]{2}66747970|25504446|504b0304|010[05]0[09]00";
    fixed(&format!(r"(?i)(?:\b|x)((?:{stills}|{others})[0-9a-f\s]{{64,}})"))
});
/// The same pictures and documents, and a compound file or gzip. In an email, every part that says so.
static BASE64: LazyLock<Regex> = LazyLock::new(|| {
    let starts =
        "/9j/|iVBORw0K|R0lGOD|UklGR|SUkqA|TU0AK|AAAA[A-Za-z0-9][GWm2]Z0eX|JVBERi|UEsDB|0M8R4K|H4sI[A-H]";
    let letter = "A-Za-z0-9+/";
    let by_start = format!(r"(?:^|[^{letter}])((?:{starts})[{letter}]{{8}}[{letter}\s]{{64,}})");
    let by_header =
        format!(r"(?i:transfer-encoding:\s*base64)[^\n]*\n(?:[^\r\n]+\r?\n)*\r?\n([{letter}\s]*)");
    fixed(&format!("{by_header}|{by_start}"))
});
/// How XML, URLs, JSON and email may write the two signs of base64, a line's end, and what stands before the data.
static ESCAPE: LazyLock<Regex> = LazyLock::new(|| {
    let written = |hexadecimal, decimal, others| {
        format!(r"((?:%|\\u00|\\x)(?:{hexadecimal})|&#x0*(?:{hexadecimal});|&#0*(?:{decimal});|{others})")
    };
    let slash = written("2f", "47", r"&sol;|\\+/");
    let plus = written("2b", "43", "&plus;");
    let line_end = written("0[ad]", "9|10|13|32", r"&#x[9ad];|\\+[rn]");
    let before = written("2[27c]|3e", "34|39|44", "=3D");
    fixed(&format!(r"(?i){slash}|{plus}|{line_end}|{before}"))
});
/// An email may break a line anywhere. Base64 may end with the same sign, but no long word follows that.
static SOFT_BREAK: LazyLock<Regex> =
    LazyLock::new(|| fixed(r#"=\r?\n([A-Za-z0-9+/]{40}|[A-Za-z0-9+/]*(?:=3D|["')]))"#));
static XMP: LazyLock<Regex> = LazyLock::new(|| fixed("(?s)<x:xmpmeta.*?</x:xmpmeta"));
/// Spellings that are not read here.
static UNREAD: LazyLock<Regex> = LazyLock::new(|| {
    let old = r"begin [0-7]{3} [^\n]+\n(?:M[ -`]{60}|h[+\w-]{60})|(?:\nM[ -`]{60}\r?){4}|=ybegin .*line=|converted with BinHex";
    let encrypted = r"-----BEGIN (?:PGP MESSAGE|AGE ENCRYPTED FILE)-----\r?\n|smime-type=\W?(?:auth)?[eE]nveloped|\$ANSIBLE_VAULT;\d";
    // What `xxd`, `hexdump` and `od` print of a long file, and a JPEG or PNG that was saved as if it were text.
    let dump = r"\n000+(?:1[fF]0|760):? .*\n000+(?:200|1000):? ";
    let recoded =
        r"\xc3\xbf\xc3\x98\xc3\xbf\xc3[\x9b-\xaf].{1,4}(?:JFIF\x01|Exif(?:II|MM))|\xc2\x89PNG\r?\n\x1a";
    fixed(&format!("{old}|{encrypted}|{dump}|{recoded}"))
});

pub(super) fn walk(file: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    let mut letters = Cow::Borrowed(file);
    if file.contains(&0) {
        // Without its zeros, UTF-16 reads as ASCII.
        letters.to_mut().retain(|&byte| byte != 0);
    }
    let joined = SOFT_BREAK.replace_all(&letters, b"$1");
    let text = ESCAPE.replace_all(&joined, |escape: &Captures| {
        let meanings = escape.iter().skip(1).zip([b"/", b"+", b"\n", b","]);
        meanings.filter_map(|(written, meaning)| written.and(Some(meaning))).next().expect("one has matched")
    });
    let mut read = Vec::new();
    for found in HEXADECIMAL.captures_iter(&text) {
        read.push(found.get(0)?.range());
        let digits = data_of(&found, budget)?;
        visit(Part::Records(&HEXLOWER_PERMISSIVE.decode(&digits[..digits.len() & !1]).ok()?), budget);
    }
    for found in BASE64.captures_iter(&text) {
        // The alphabet for URLs has two other signs, and is read as any run is.
        if matches!(text[found.get(0)?.end() - 1..], [b'!'..=b'~', b'-' | b'_', ..]) {
            continue;
        }
        read.push(found.get(0)?.range());
        let letters = data_of(&found, budget)?;
        // Where no sign ends the data, the next word has been taken with it.
        let whole_groups = |_| BASE64_NOPAD.decode(&letters[..letters.len() & !3]);
        visit(Part::File(&BASE64_NOPAD.decode(&letters).or_else(whole_groups).ok()?), budget);
    }
    let mut rest = text.into_owned();
    read.into_iter().for_each(|at| rest[at].fill(b'.'));
    runs::walk(&rest, budget, visit)?;
    runs::walk_escaped(&letters, budget, visit);
    // A photo's metadata may be kept in a file of its own.
    for xmp in XMP.find_iter(&letters) {
        visit(Part::Embedded(Embedded::Xmp(xmp.as_bytes())), budget);
    }
    (!UNREAD.is_match(&letters)).then_some(())
}

fn data_of(found: &Captures, budget: &mut Budget) -> Option<Vec<u8>> {
    let (_, [data]) = found.extract();
    budget.spend(PART_BYTES.max(DECODING_COST * data.len()))?;
    Some(data.iter().copied().filter(|byte| byte.is_ascii_graphic()).collect())
}
