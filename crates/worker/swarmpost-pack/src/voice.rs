//! Voice notes: a browser's recording, filled up so that its size says little of how long it lasts.

use memchr::{memchr, memmem};

/// A quarter of a part, and about 8 s of speech.
pub const VOICE_STEP_BYTES: usize = 8188;
/// About eight minutes of speech. Anything longer would hold up the pictures behind it.
pub const VOICE_BYTES_MAX: usize = 64 * VOICE_STEP_BYTES;
/// The longest header of the filling.
const FILLING_BYTES_MIN: usize = 9;

/// Chromium records WebM, Firefox Ogg, and Safari MP4.
#[derive(Clone, Copy)]
enum Format {
    Webm,
    Ogg,
    Mp4,
}

impl Format {
    const ALL: [Self; 3] = [Self::Webm, Self::Ogg, Self::Mp4];

    /// The name is what marks a file as a voice note.
    fn name(self) -> &'static str {
        match self {
            Self::Webm => "voice-note.webm",
            Self::Ogg => "voice-note.ogg",
            Self::Mp4 => "voice-note.m4a",
        }
    }

    /// Whether `file` has this format, with sound and no other track. A regex would add 130 kB to the web app.
    fn holds_only_sound(self, file: &[u8]) -> bool {
        let after =
            |mark: &'static [u8]| memmem::find_iter(file, mark).map(move |at| &file[at + mark.len()..]);
        match self {
            Self::Webm => {
                let is_codec = |id: &&[u8]| {
                    id.len() >= 4 && id[1] == b'_' && id[2..4].iter().all(u8::is_ascii_alphanumeric)
                };
                let kinds = || after(b"\x86").filter_map(element).filter(is_codec).map(|id| id[0]);
                file.starts_with(b"\x1a\x45\xdf\xa3")
                    && kinds().any(|kind| kind == b'A')
                    && !kinds().any(|kind| b"BDSV".contains(&kind))
                    && !after(b"\x45\xa3").filter_map(element).any(is_place)
            }
            Self::Ogg => {
                let is_sound =
                    |first: &[u8]| first.starts_with(b"OpusHead") || first.starts_with(b"\x01vorbis");
                file.starts_with(b"OggS")
                    && file.get(28..).is_some_and(is_sound)
                    && after(b"OggS\0\x02").count() <= 1
            }
            Self::Mp4 => {
                let kinds = || after(b"hdlr").filter_map(|handler| handler.get(8..12));
                file.get(4..8) == Some(b"ftyp")
                    && kinds().any(|kind| kind == b"soun")
                    && !kinds().any(|kind| matches!(kind, b"vide" | b"pict" | b"auxv"))
            }
        }
    }

    /// The start of `bytes` that players pass over. The rest are zeros.
    fn filling(self, bytes: usize) -> Vec<u8> {
        match self {
            // A Void element, with a length of eight bytes.
            Self::Webm => [&[0xec][..], &(1 << 56 | (bytes as u64 - 9)).to_be_bytes()].concat(),
            Self::Ogg => Vec::new(),
            Self::Mp4 => [(bytes as u32).to_be_bytes(), *b"free"].concat(),
        }
    }
}

/// Whether a tag's name says that it holds a place.
fn is_place(tag: &[u8]) -> bool {
    let tag = tag.to_ascii_lowercase();
    [&b"location"[..], b"gps", b"latitude"].iter().any(|word| memmem::find(&tag, word).is_some())
}

/// The contents of a short element of Matroska, such as a codec's or a tag's name, from what follows its ID.
fn element(rest: &[u8]) -> Option<&[u8]> {
    // Its length may be written in up to eight bytes, and the first of them says how many.
    let (length, contents) = rest.split_at_checked(rest.first()?.leading_zeros() as usize + 1)?;
    let bytes = match length {
        [only] => only & 0x7f,
        [first, zeros @ .., last] if first.is_power_of_two() && zeros.iter().all(|&it| it == 0) => *last,
        _ => return None,
    };
    contents.get(..usize::from(bytes)).filter(|name| name.iter().all(|&it| it == 0 || it.is_ascii_graphic()))
}

/// Why a file cannot be a voice note.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum VoiceError {
    /// It is something else, or has a picture too.
    #[error("a voice note is sound alone, as WebM, Ogg or MP4")]
    Format,
    /// Past [`VOICE_BYTES_MAX`].
    #[error("a voice note has at most 524 kB")]
    TooLong,
}

/// The name and the bytes under which a recording travels. One that has been through this stays as it is.
pub fn voice_note(recording: &[u8]) -> Result<(&'static str, Vec<u8>), VoiceError> {
    let has_it = |format: &Format| format.holds_only_sound(recording);
    let format = Format::ALL.into_iter().find(has_it).ok_or(VoiceError::Format)?;
    let (mut note, bytes) = (recording.to_vec(), recording.len());
    if bytes != padded(bytes) {
        let whole = padded(bytes + FILLING_BYTES_MIN);
        note.extend(format.filling(whole - bytes));
        note.resize(whole, 0);
    }
    if note.len() > VOICE_BYTES_MAX { Err(VoiceError::TooLong) } else { Ok((format.name(), note)) }
}

/// Whether a file has the name and a size that [`voice_note`] gives. That is only its sender's word.
pub fn is_voice_note(name: &str, bytes: usize) -> bool {
    Format::ALL.iter().any(|format| format.name() == name)
        && (1..=VOICE_BYTES_MAX).contains(&bytes)
        && bytes == padded(bytes)
}

/// Whether `file` is Matroska that holds sound alone, and names no place.
pub(crate) fn is_matroska_sound(file: &[u8]) -> bool {
    Format::Webm.holds_only_sound(file)
}

/// Whether `file` is Ogg with a comment that names a place. A comment is a length, a name, `=` and a value.
pub(crate) fn is_ogg_with_place(file: &[u8]) -> bool {
    // Comments come before the first page that has a time.
    let is_timed =
        |page: &usize| file.get(page + 6..page + 14).is_some_and(|it| it != [0; 8] && it != [0xff; 8]);
    let headers = || &file[..memmem::find_iter(file, b"OggS").find(is_timed).unwrap_or(file.len())];
    let names_place = |text: &[u8]| memchr(b'=', text).is_some_and(|end| is_place(&text[..end]));
    file.starts_with(b"OggS") && headers().split(|&it| it == 0).any(names_place)
}

/// Single steps up to eight, and then four sizes for each doubling.
fn padded(bytes: usize) -> usize {
    let steps = bytes.div_ceil(VOICE_STEP_BYTES);
    steps.next_multiple_of((steps.next_power_of_two() / 8).max(1)) * VOICE_STEP_BYTES
}
