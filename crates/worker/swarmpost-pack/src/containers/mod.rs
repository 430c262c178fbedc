//! Takes documents and archives apart, within one budget for all that is nested in them.

mod compound;
mod embedded;
mod pdf;
mod pdf_strings;
mod runs;
mod signed;
mod text;
mod unknown;

use std::io::{Cursor, Read};

use bzip2::bufread::BzDecoder;
use flate2::bufread::GzDecoder;
use lzma_rust2::XzReader;
use memchr::memmem;
use regex::bytes::Regex;
use zip::ZipArchive;

pub(crate) use embedded::{Embedded, walk as walk_records};

use crate::formats::{Family, family};
use crate::metadata::Metadata;

/// What may be unpacked from one file, at all depths together.
const BYTES_MAX: usize = 256 << 20;
/// What a part costs besides its bytes, so that there are at most 65,536.
const PART_BYTES: usize = 4096;

#[derive(Clone, Copy)]
pub(crate) enum Container {
    /// Also docx, xlsx, pptx and OpenDocument.
    Zip,
    Pdf,
    /// doc, xls, ppt, and any office file of Microsoft's with a password.
    Compound,
    Gzip,
    Bzip2,
    Xz,
    Zstd,
    Tar,
    /// A signature with the file that it signs.
    Signed,
    /// Another kind of archive, or something encrypted.
    Unopened,
    /// All else that is no picture or video. It may hold files as they are, compressed, or spelt out in letters.
    Other,
}

pub(crate) enum Part<'a> {
    File(&'a [u8]),
    /// Records that are not followed here. A file may start anywhere among them.
    Records(&'a [u8]),
    /// What was found among such records.
    Embedded(Embedded<'a>),
}

type Visit<'a> = &'a mut dyn FnMut(Part, &mut Budget);

/// Whether `file` is anything but a picture or video. Pictures inside one are looked at, but cannot lose their metadata.
pub fn is_container(file: &[u8]) -> bool {
    Container::of(file).is_some()
}

impl Container {
    pub fn of(file: &[u8]) -> Option<Self> {
        const STARTS: [(&[u8], Container); 15] = [
            (b"PK\x03\x04", Container::Zip),
            (b"PK\x07\x08PK", Container::Zip),
            (b"PK\x05\x06", Container::Zip),
            (compound::START, Container::Compound),
            (b"\x1f\x8b\x08", Container::Gzip),
            (b"\xfd7zXZ\0", Container::Xz),
            (b"\x28\xb5\x2f\xfd", Container::Zstd),
            (b"\x50\x2a\x4d\x18", Container::Zstd),
            (b"\x1f\x9d\x90", Container::Unopened),
            (b"age-encryption.org/", Container::Unopened),
            (b"-----BEGIN AGE ENCRYPTED", Container::Unopened),
            (b"-----BEGIN PGP MESSAGE", Container::Unopened),
            (b"Salted__", Container::Unopened),
            (b"7z\xbc\xaf\x27\x1c", Container::Unopened),
            (b"Rar!\x1a\x07", Container::Unopened),
        ];
        match STARTS.iter().find(|(start, _)| file.starts_with(start)) {
            Some(&(_, container)) => Some(container),
            None if signed::content(file).is_some() => Some(Self::Signed),
            // The rest are known by what may also stand in the metadata of a picture.
            None if Metadata::is_known(file) => None,
            None if is_tar(file) => Some(Self::Tar),
            None if file.starts_with(b"BZh")
                && matches!(file.get(4..10), Some(b"1AY&SY" | b"\x17rE8P\x90")) =>
            {
                Some(Self::Bzip2)
            }
            None if pdf::is_pdf(file) => Some(Self::Pdf),
            None => match family(file) {
                Family::Archive => Some(Self::Unopened),
                Family::Other | Family::Unknown | Family::Drawing => Some(Self::Other),
                Family::Tiff | Family::Picture => None,
            },
        }
    }

    /// Visits each part that can be read, and fails unless that is all of them.
    pub fn walk(self, file: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
        match self {
            Self::Zip => walk_zip(file, budget, visit),
            Self::Pdf => pdf::walk(file, budget, visit),
            Self::Compound => compound::walk(file, budget, visit),
            Self::Other => unknown::walk(file, budget, visit),
            Self::Unopened => None,
            Self::Gzip => {
                walk_streams(file, budget, visit, |rest, budget| budget.read(GzDecoder::new(rest)).ok())
            }
            Self::Bzip2 => {
                walk_streams(file, budget, visit, |rest, budget| budget.read(BzDecoder::new(rest)).ok())
            }
            Self::Xz => walk_streams(file, budget, visit, |rest, budget| {
                // Zeros may stand between its streams too.
                *rest = &rest[rest.iter().position(|&byte| byte != 0)?..];
                budget.read(XzReader::new(rest, false)).ok()
            }),
            Self::Zstd => walk_streams(file, budget, visit, unzstd),
            Self::Signed => signed::walk(file, budget, visit),
            Self::Tar => walk_tar(file, budget, visit),
        }
    }
}

fn fixed(pattern: &str) -> Regex {
    Regex::new(&format!("(?-u){pattern}")).expect("it is fixed")
}

fn visit_file(from: impl Read, budget: &mut Budget, visit: Visit) -> Option<()> {
    budget.read(from).ok().map(|file| visit(Part::File(&file), budget))
}

/// Compressed streams that follow one another are one file. Tapes and some copiers put zeros after the last.
fn walk_streams(
    mut rest: &[u8],
    budget: &mut Budget,
    visit: Visit,
    next: fn(&mut &[u8], &mut Budget) -> Option<Vec<u8>>,
) -> Option<()> {
    let (mut file, zeros) =
        (next(&mut rest, budget)?, rest.iter().rev().take_while(|&&byte| byte == 0).count());
    while rest.len() > zeros {
        budget.spend(PART_BYTES)?;
        file.append(&mut next(&mut rest, budget)?);
    }
    visit(Part::File(&file), budget);
    Some(())
}

fn unzstd(rest: &mut &[u8], budget: &mut Budget) -> Option<Vec<u8>> {
    /// 128 MiB, which is the most that the library takes.
    const WINDOW_MAX: u8 = (27 - 10) << 3;
    let mut start: [u8; 6] = rest.split_off(..6)?.try_into().ok()?;
    // `zstd --long` asks for up to 2 GiB. A shorter window reads the same until it is full.
    if let [0x28, _, _, _, flags, window] = &mut start
        && *flags & 0x20 == 0
    {
        *window = WINDOW_MAX.min(*window);
    }
    budget.read(zstd::Decoder::with_buffer(start.chain(rest)).ok()?.single_frame()).ok()
}

/// The oldest kind has no mark, and is known by its first header's checksum.
fn is_tar(file: &[u8]) -> bool {
    matches!(file.get(257..265), Some(b"ustar\x0000" | b"ustar  \0"))
        || tar::Archive::new(file)
            .entries()
            .is_ok_and(|entries| matches!(entries.raw(true).next(), Some(Ok(_))))
}

fn walk_tar(file: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    let mut archive = tar::Archive::new(file);
    archive.set_ignore_zeros(true);
    archive.entries().ok()?.raw(true).try_for_each(|entry| {
        budget.spend(PART_BYTES)?;
        visit_file(entry.ok()?, budget, visit)
    })
}

fn walk_zip(file: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    // The library lists every entry first, and searches anew from each record that looks like the last.
    let count = |record| memmem::find_iter(file, record).count();
    let listing = count(b"PK\x01\x02").saturating_mul(PART_BYTES);
    budget.spend(listing)?;
    budget.spend(count(b"PK\x05\x06").saturating_mul((file.len() + listing) / 64))?;
    let mut archive = ZipArchive::new(Cursor::new(file)).ok()?;
    let mut is_whole = archive.offset() == 0
        && archive.is_empty() == file.starts_with(b"PK\x05\x06")
        && !archive.has_duplicate_names();
    let mut read = Vec::new();
    for index in 0..archive.len() {
        is_whole &= archive.by_index(index).is_ok_and(|entry| visit_file(entry, budget, visit).is_some());
        let entry = archive.by_index_raw(index).ok()?;
        let [header, start, bytes] = [entry.header_start(), entry.data_start()?, entry.compressed_size()]
            .map(|it| usize::try_from(it).ok());
        // Entries may share their packed bytes.
        budget.spend(bytes?)?;
        // Without its entries' marks, the zip is not found again inside itself.
        read.extend([(header?, header? + b"PK".len()), (start?, start?.checked_add(bytes?)?)]);
    }
    let end = memmem::rfind(file, b"PK\x05\x06")? + embedded::ZIP_END_BYTES;
    if let Some(appended @ [_, ..]) = file.get(end..) {
        visit(Part::File(appended), budget);
    }
    // Headers, comments, and whatever the list of entries leaves out.
    let (mut frame, mut from) = (Vec::new(), 0);
    read.push((end.min(file.len()), file.len()));
    read.sort_unstable();
    for (start, end) in read {
        frame.extend(file.get(from..start).unwrap_or_default());
        from = from.max(end);
    }
    unknown::walk_frame(&frame, budget, visit).filter(|()| is_whole)
}

/// How many more bytes may be unpacked, or searched again.
pub(crate) struct Budget(usize);

impl Budget {
    pub fn full() -> Self {
        Self(BYTES_MAX)
    }

    /// Once it has failed, nothing is left.
    pub fn spend(&mut self, bytes: usize) -> Option<()> {
        self.0 = self.0.saturating_sub(bytes);
        (self.0 > 0).then_some(())
    }

    /// Reads to the end. The error holds what came before the damage or the limit.
    fn read(&mut self, from: impl Read) -> Result<Vec<u8>, Vec<u8>> {
        let mut bytes = Vec::new();
        let read = from.take(self.0 as u64).read_to_end(&mut bytes);
        if self.spend(bytes.len()).is_some() && read.is_ok() { Ok(bytes) } else { Err(bytes) }
    }
}
