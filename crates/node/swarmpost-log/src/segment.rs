//! A segment's name, its table of entries, and scanning it for what is intact.

use std::{fmt::Write, io};

use bytes::{Buf, BufMut};
use swarmpost_base::codec;

use crate::folder::Folder;
use crate::record::{self, Header, Position, Seal, State};

/// One file of records. A later segment overrides it from that one's first index on, which is how a suffix is cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    pub epoch: u64,
    pub number: u64,
    pub first_index: u64,
    pub size_bytes: u32,
}

impl Segment {
    /// Reads a segment's name. Its size is left at zero.
    pub fn parse(name: &str) -> Option<Self> {
        let mut numbers = name.strip_suffix(".segment")?.split('-').map(|number| number.parse().ok());
        let (epoch, number, first_index) = (numbers.next()??, numbers.next()??, numbers.next()??);
        Some(Self { epoch, number, first_index, size_bytes: 0 }).filter(|segment| segment.name() == name)
    }

    pub fn name(&self) -> String {
        // Every fsync asks for it, on a thread for which each allocation takes a lock.
        let mut name = String::with_capacity(48);
        write!(name, "{}-{:08}-{}.segment", self.epoch, self.number, self.first_index).expect("it grows");
        name
    }

    pub fn table_name(&self) -> String {
        format!("{}-{:08}-{}.table", self.epoch, self.number, self.first_index)
    }

    pub fn at(&self, offset: u32) -> Position {
        Position { segment: self.number, offset }
    }

    pub fn end(&self) -> Position {
        self.at(self.size_bytes)
    }
}

/// The file that holds a repaired entry.
pub fn patch_name(index: u64) -> String {
    format!("{index}.patch")
}

pub fn parse_patch_name(name: &str) -> Option<u64> {
    name.strip_suffix(".patch")?.parse().ok()
}

/// Where an entry's record is in its segment. It is empty if the record's header is lost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Span {
    pub offset: u32,
    pub bytes: u32,
}

impl Span {
    pub fn end(self) -> u32 {
        self.offset + self.bytes
    }
}

/// A closed segment's spans as a file, which saves scanning it and can always be rebuilt.
pub fn encode_table(segment: &Segment, spans: &[Span]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(8 * spans.len() + 8);
    bytes.put_u32_le(segment.size_bytes);
    for span in spans {
        bytes.put_u32_le(span.offset);
        bytes.put_u32_le(span.bytes);
    }
    record::with_checksum(bytes)
}

/// A closed segment's spans, if its table is intact.
pub fn read_table(folder: &Folder, segment: &Segment) -> Option<Vec<Span>> {
    let table = folder.read(&segment.table_name()).ok()??;
    let words = record::without_checksum(&table)?.strip_prefix(&segment.size_bytes.to_le_bytes())?;
    let span = |mut pair: &[u8]| Span { offset: pair.get_u32_le(), bytes: pair.get_u32_le() };
    Some(words.chunks_exact(8).map(span).collect())
}

/// A closed segment's spans, from its table if that is intact and otherwise by a scan.
pub fn load_spans(folder: &Folder, salt: u32, segment: &Segment) -> io::Result<Vec<Span>> {
    if let Some(spans) = read_table(folder, segment) {
        return Ok(spans);
    }
    let spans = Scan::read(folder, salt, *segment)?.spans();
    // The table only saves time, so a full disk must not stop the read.
    folder.create(&segment.table_name(), &encode_table(segment, &spans)).ok();
    Ok(spans)
}

/// A record whose header is intact.
pub struct Found {
    pub span: Span,
    pub header: Header,
    pub body_intact: bool,
    pub state: Option<State>,
}

/// Everything recognisable in a segment.
pub struct Scan {
    pub segment: Segment,
    pub records: Vec<Found>,
}

impl Scan {
    pub fn read(folder: &Folder, salt: u32, segment: Segment) -> io::Result<Self> {
        let mut scan = Self { segment, records: Vec::new() };
        for (start, bytes) in folder.salvage(&segment.name())? {
            scan.search(Seal { salt, at: segment.at(start as u32) }, &bytes);
        }
        Ok(scan)
    }

    /// Adds the records that lie wholly within `bytes`, which were read at `start`.
    fn search(&mut self, start: Seal, bytes: &[u8]) {
        let mut offset = 0;
        while let Some(rest) = bytes.get(offset..).filter(|rest| !rest.is_empty()) {
            let seal = start.after(offset);
            // The length may be what is damaged, so the next record could start anywhere.
            let Some(header) = Header::read(seal, rest).filter(|header| header.record_bytes() <= rest.len())
            else {
                offset += 1;
                continue;
            };
            let body = header.body(rest).map(|range| &rest[range]);
            let state = body.filter(|_| !header.is_entry()).and_then(|body| codec::decode(body).ok());
            let span = Span { offset: seal.at.offset, bytes: header.record_bytes() as u32 };
            self.records.push(Found { span, header, body_intact: body.is_some(), state });
            // A torn record's header may be a leftover that overlaps good records, so only a whole one is skipped.
            offset += if body.is_some() { header.record_bytes() } else { 1 };
        }
    }

    pub fn states(&self) -> impl Iterator<Item = &State> {
        self.records.iter().filter_map(|found| found.state.as_ref())
    }

    pub fn has_opening(&self) -> bool {
        self.records.first().is_some_and(|found| found.span.offset == 0 && found.state.is_some())
    }

    /// The spans of the intact entries within the segment's size, from its first index on.
    pub fn spans(&self) -> Vec<Span> {
        let mut spans = Vec::new();
        for found in self.records.iter().filter(|found| found.span.end() <= self.segment.size_bytes) {
            let place = found.header.index.checked_sub(self.segment.first_index);
            // Each entry takes at least a byte, which bounds the table whatever the file holds.
            let place = place.filter(|place| *place <= found.span.offset.into());
            if let Some(place) = place.filter(|_| found.header.is_entry() && found.body_intact) {
                spans.resize(spans.len().max(place as usize + 1), Span::default());
                spans[place as usize] = found.span;
            }
        }
        spans
    }
}
