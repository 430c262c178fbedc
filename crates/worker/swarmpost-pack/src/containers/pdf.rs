//! The streams of a PDF, in the order in which they lie. Its index leaves out those that an edit has replaced.

use std::sync::LazyLock;

use flate2::bufread::ZlibDecoder;
use lopdf::content::Content;
use lopdf::{Dictionary, Object, Stream};
use memchr::memmem;
use regex::bytes::Regex;
use weezl::{BitOrder, LzwStatus, decode::Decoder};

use super::runs::BYTES_MIN;
use super::{Budget, PART_BYTES, Part, Visit, fixed, pdf_strings, unknown};
use crate::formats::is_markup;
use crate::metadata::Metadata;

/// Readers allow this much before a PDF's first line.
const PROLOGUE_BYTES_MAX: usize = 1024;
/// Parsed, a dictionary takes up to 120 times its size.
const DICTIONARY_BYTES_MAX: usize = 256 << 10;
/// Parsing a byte takes as long as unpacking this many.
const PARSING_COST: usize = 16;
/// A picture behind only these is bare pixels.
const PIXEL_FILTERS: [&[u8]; 7] = [
    b"FlateDecode",
    b"LZWDecode",
    b"RunLengthDecode",
    b"CCITTFaxDecode",
    b"JBIG2Decode",
    b"ASCII85Decode",
    b"ASCIIHexDecode",
];
const MARK: &[u8] = b"%PDF-";
const END: &[u8] = b"endstream";

static KEYWORD: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?-u)\d\s+obj\b|>>\s*stream *(?:\r\n|\n|\r)|endstream|/Encrypt\b|%%EOF")
        .expect("it is fixed")
});
/// A JPEG among a page's drawing commands, behind another filter.
static WRAPPED_INLINE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?-u)\bBI\s[^>]{0,200}?/F(?:ilter)?\s*\[\s*(?:/\w+\s*)+/DCT").expect("it is fixed")
});

/// Two of these lines could pass for part of a dump of a file.
static INDEX: LazyLock<Regex> = LazyLock::new(|| fixed(r"(?:\d{10} \d{5} [fn]\s+)+"));

pub(super) fn is_pdf(file: &[u8]) -> bool {
    // A text may speak of PDFs.
    memmem::find(&file[..file.len().min(PROLOGUE_BYTES_MAX)], MARK)
        .is_some_and(|at| at == 0 || memmem::find(file, END).is_some())
}

pub(super) fn walk(file: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    let (mut at, mut object, mut is_whole, mut has_ended) = (0, None, true, false);
    let (mut outside, mut outside_from) = (Vec::new(), 0);
    while let Some(keyword) = KEYWORD.find_at(file, at) {
        // One PDF has ended, and another follows.
        if let Some(mark) = memmem::find(&file[at..keyword.start()], MARK).filter(|_| has_ended) {
            outside.extend(&file[outside_from..at]);
            outside_from = at + mark;
            visit_beside(&file[at..outside_from], budget, visit);
        }
        (at, has_ended) = (keyword.end(), false);
        match keyword.as_bytes() {
            b"%%EOF" => has_ended = true,
            b"/Encrypt" | END => is_whole = false,
            [b'>', ..] => {
                let dictionary = dictionary(&file[object.take()?..at], budget)?;
                let packed = contents(&dictionary, &file[at..])?;
                outside.extend(&file[outside_from..at]);
                at += packed.len();
                outside_from = at;
                at += memmem::find(&file[at..], END)? + END.len();
                is_whole &= visit_stream(&dictionary, packed, budget, visit).is_some();
            }
            _ => object = Some(at),
        }
    }
    outside.extend(&file[outside_from..at]);
    // The PDF may be one part of an email, say.
    for beside in [&file[..memmem::find(file, MARK)?], &file[at..]] {
        if has_ended {
            visit_beside(beside, budget, visit);
        }
    }
    // It is not to be found again inside itself.
    for mark in Vec::from_iter(memmem::find_iter(&outside, MARK)) {
        outside[mark] = b' ';
    }
    visit_objects(&INDEX.replace_all(&outside, b""), budget, visit).filter(|()| is_whole && has_ended)
}

/// The line's end before it is no part of it. With zeros after that, it would pass for a picture.
fn visit_beside(beside: &[u8], budget: &mut Budget, visit: Visit) {
    if let file @ [_, ..] = beside.trim_ascii_start() {
        visit(Part::File(file), budget);
    }
}

/// Only their strings may be dense, as palettes and signatures are. Each of those is judged by itself.
fn visit_objects(objects: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    unknown::search(objects, budget, visit)?;
    let frame = pdf_strings::take_out(objects, |string| {
        if string.len() >= BYTES_MIN {
            visit(Part::File(string), budget);
        }
    });
    unknown::is_plain(&frame).then_some(())
}

/// Drawing commands, a font or a table. A bracket in those may be any byte, so few of their strings count.
fn visit_records(records: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    pdf_strings::take_out(records, |string| {
        if string.len() >= BYTES_MIN && Metadata::is_known(string) {
            visit(Part::File(string), budget);
        }
    });
    unknown::search(records, budget, visit).map(drop)
}

/// A dictionary and the word `stream` have the form of a drawing command, which the library parses by itself.
fn dictionary(text: &[u8], budget: &mut Budget) -> Option<Dictionary> {
    (text.len() <= DICTIONARY_BYTES_MAX).then_some(())?;
    budget.spend(PART_BYTES.max(PARSING_COST * text.len()))?;
    let commands = Content::decode(text.trim_ascii()).ok()?.operations;
    commands.first().filter(|first| first.operator == "stream")?.operands.first()?.as_dict().ok().cloned()
}

/// The length is often kept elsewhere, and sometimes wrong.
fn contents<'a>(dictionary: &Dictionary, rest: &'a [u8]) -> Option<&'a [u8]> {
    let by_length = || {
        let length = dictionary.get(b"Length").and_then(Object::as_i64).ok()?;
        let (contents, after) = rest.split_at_checked(length.try_into().ok()?)?;
        after.get(..END.len() + 2)?.trim_ascii_start().starts_with(END).then_some(contents)
    };
    by_length().or_else(|| Some(&rest[..memmem::find(rest, END)?]))
}

fn visit_stream(dictionary: &Dictionary, packed: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    let list = |key| match dictionary.get(key) {
        Ok(Object::Array(several)) => &several[..],
        Ok(Object::Null) | Err(_) => &[],
        Ok(one) => std::slice::from_ref(one),
    };
    let mut filters: Vec<_> =
        list(b"Filter").iter().map(|name| name.as_name().ok()).collect::<Option<_>>()?;
    // Damage may have hidden the name of its filter.
    if filters.is_empty() && matches!(packed.trim_ascii_end(), [0x78, 0x9c | 0xda, ..] | [.., b'~', b'>']) {
        return None;
    }
    let is_jpeg = filters.pop_if(|last| matches!(*last, b"DCTDecode" | b"DCT" | b"JPXDecode")).is_some();
    let is_image = matches!(dictionary.get(b"Subtype").and_then(Object::as_name), Ok(b"Image"));
    let is_pixels = is_image && !is_jpeg && filters.iter().all(|filter| PIXEL_FILTERS.contains(filter));
    if is_pixels || packed.trim_ascii().is_empty() {
        return Some(());
    }
    let mut bytes = budget.read(packed).ok()?;
    for (index, filter) in filters.into_iter().enumerate() {
        bytes = unfiltered(bytes, filter, list(b"DecodeParms").get(index), budget, visit)?;
    }
    if is_jpeg {
        visit(Part::File(bytes.trim_ascii()), budget);
        Metadata::is_known(bytes.trim_ascii()).then_some(())?;
    } else if dictionary.has_type(b"EmbeddedFile") || dictionary.has(b"Params") || is_form(&bytes) {
        visit(Part::File(&bytes), budget);
    } else if dictionary.has_type(b"ObjStm") {
        visit_objects(&bytes, budget, visit)?;
    } else {
        visit_records(&bytes, budget, visit)?;
        (!WRAPPED_INLINE.is_match(&bytes)).then_some(())?;
    }
    Some(())
}

/// A form keeps what was filled in, photos too, as XML.
fn is_form(stream: &[u8]) -> bool {
    is_markup(stream) && memmem::find(stream, b"www.xfa.org/schema/xfa-data").is_some()
}

fn unfiltered(
    bytes: Vec<u8>,
    filter: &[u8],
    settings: Option<&Object>,
    budget: &mut Budget,
    visit: Visit,
) -> Option<Vec<u8>> {
    let mut dictionary = Dictionary::from_iter([("Filter", Object::Name(filter.into()))]);
    let settings = settings.filter(|settings| !settings.is_null());
    if let Some(settings) = settings {
        dictionary.set("DecodeParms", settings.as_dict().ok()?.clone());
    }
    if matches!(filter, b"FlateDecode" | b"Fl") {
        // The library takes the start of a damaged stream for all of it.
        let mut rest = &bytes[..];
        let inflated = budget.read(ZlibDecoder::new(&mut rest)).ok()?;
        if rest.len() >= BYTES_MIN {
            visit_beside(rest, budget, visit);
        }
        if settings.is_none() {
            return Some(inflated);
        }
    }
    is_read_through(&bytes, filter, settings, budget).then_some(())?;
    let plain = Stream::new(dictionary, bytes).decompressed_content_with_limit(budget.0).ok();
    // How much work went into a failure is not known.
    budget.spend(plain.as_ref().map_or(usize::MAX, Vec::len))?;
    plain
}

/// The library stops without a word at a stray byte, a bad code or an early end mark.
fn is_read_through(mut rest: &[u8], filter: &[u8], settings: Option<&Object>, budget: &mut Budget) -> bool {
    match filter {
        b"ASCII85Decode" | b"A85" => {
            let letters = rest.trim_ascii_end().strip_suffix(b"~>").unwrap_or(rest);
            return letters
                .iter()
                .all(|byte| matches!(byte, b'!'..=b'u' | b'z') || byte.is_ascii_whitespace());
        }
        b"ASCIIHexDecode" | b"AHx" => rest = memchr::memchr(b'>', rest).map_or(&[], |end| &rest[end + 1..]),
        b"RunLengthDecode" | b"RL" => {
            while let Some(&run) = rest.split_off_first().filter(|run| **run != 128) {
                let Some(after) = rest.get(if run < 128 { usize::from(run) + 1 } else { 1 }..) else { break };
                rest = after;
            }
        }
        b"LZWDecode" | b"LZW" => {
            let early_change =
                settings.and_then(|it| it.as_dict().ok()?.get(b"EarlyChange").ok()?.as_i64().ok());
            let decoder = if early_change == Some(0) { Decoder::new } else { Decoder::with_tiff_size_switch };
            let (mut decoder, mut plain) = (decoder(BitOrder::Msb, 8), [0; 4096]);
            loop {
                let step = decoder.decode_bytes(rest, &mut plain);
                rest = &rest[step.consumed_in..];
                match (step.status, budget.spend(step.consumed_out)) {
                    (Err(_), _) | (_, None) => return false,
                    (Ok(LzwStatus::Ok), _) => {}
                    (Ok(_), _) => break,
                }
            }
        }
        _ => return true,
    }
    rest.trim_ascii().is_empty()
}
