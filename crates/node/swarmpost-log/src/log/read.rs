//! Reading entries. Nothing is returned unless its checksum, index and term are right.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use swarmpost_disk::File;

use super::Log;
use crate::record::{self, HEADER_BYTES, Position, Seal};
use crate::segment::{self, Span};
use crate::{Entry, Error, Result, Slice};

/// Closed segments that a log keeps open until it settles.
const READERS_MAX: usize = 3;

pub struct Reader {
    segment_number: u64,
    file: Arc<dyn File>,
    spans: Vec<Span>,
}

/// Consecutive entries' records in one file.
struct Located {
    segment_number: u64,
    file: Arc<dyn File>,
    spans: Vec<Span>,
}

impl Log {
    /// One entry.
    pub fn entry(&self, index: u64) -> Result<Entry> {
        self.entries(index..index.saturating_add(1), 0)?.pop().ok_or(Error::Unavailable)
    }

    /// The entries in `indexes`: the first, and as many more as fit in `max_bytes` of data before a damaged one.
    pub fn entries(&self, indexes: Range<u64>, max_bytes: u64) -> Result<Vec<Entry>> {
        self.read_entries(indexes, max_bytes).inspect_err(|error| {
            if let Error::Io(error) = error {
                self.read_failure.replace(Some(error.to_string()));
            }
        })
    }

    fn read_entries(&self, indexes: Range<u64>, max_bytes: u64) -> Result<Vec<Entry>> {
        self.check_range(&indexes)?;
        let mut entries = Vec::new();
        let mut data_bytes = 0;
        let mut next = indexes.start;
        while next < indexes.end {
            // A disk can take seconds to give up on a sector, so one that has been patched over is left alone.
            let end =
                self.patched.range(next + 1..).next().map_or(indexes.end, |index| indexes.end.min(*index));
            let run = match self.read_patch(next) {
                Some(entry) => vec![entry],
                None => self.read_run(next..end, max_bytes.saturating_sub(data_bytes))?,
            };
            if run.is_empty() {
                if self.damaged.borrow_mut().insert(next) {
                    self.damage_ahead.set(Some(next + 1));
                }
                return if entries.is_empty() { Err(Error::Damaged(next)) } else { Ok(entries) };
            }
            for entry in run {
                data_bytes += entry.data.len() as u64;
                if data_bytes > max_bytes && !entries.is_empty() {
                    return Ok(entries);
                }
                next += 1;
                entries.push(entry);
            }
        }
        Ok(entries)
    }

    /// Part of an entry, in one read of just those bytes.
    pub fn read_slice(&self, slice: &Slice) -> Result<Bytes> {
        let indexes = slice.index..slice.index.saturating_add(1);
        self.check_range(&indexes)?;
        let range = slice.start as usize..slice.start as usize + slice.length as usize;
        let is_right = |bytes: &Bytes| crc32fast::hash(bytes) == slice.checksum;
        if !self.patched.contains(&slice.index)
            && let Some(Located { file, spans, .. }) = self.locate(indexes, 0).unwrap_or_default()
            && HEADER_BYTES + range.end <= spans[0].bytes as usize
            && let Ok(Some(bytes)) =
                self.read(&*file, spans[0].offset + (HEADER_BYTES + range.start) as u32, slice.length)
            && is_right(&bytes)
        {
            return Ok(bytes);
        }
        let data = self.entry(slice.index)?.data;
        let bytes = (range.end <= data.len()).then(|| data.slice(range));
        bytes.filter(is_right).ok_or(Error::Invalid("the slice is not of this entry"))
    }

    pub(super) fn patch_seal(&self) -> Seal {
        self.seal(Position::default())
    }

    fn check_range(&self, indexes: &Range<u64>) -> Result<()> {
        if indexes.start < self.first_index() {
            Err(Error::Compacted)
        } else if indexes.end > self.last_index + 1 {
            Err(Error::Unavailable)
        } else {
            Ok(())
        }
    }

    /// The intact entries at the front of `indexes` that one read yields.
    fn read_run(&self, indexes: Range<u64>, max_bytes: u64) -> Result<Vec<Entry>> {
        let Some(Located { segment_number, file, spans }) = self.locate(indexes.clone(), max_bytes)? else {
            return Ok(Vec::new());
        };
        let (start, end) = (spans[0].offset, spans[spans.len() - 1].end());
        let Some(bytes) = self.read(&*file, start, end - start)? else {
            // A bad sector or a short file fails the whole read, though the first entries may be sound.
            return if spans.len() > 1 {
                self.read_run(indexes.start..indexes.start + spans.len() as u64 / 2, max_bytes)
            } else {
                Ok(Vec::new())
            };
        };
        let entries = spans.iter().zip(indexes).map_while(|(span, index)| {
            let seal = self.seal(Position { segment: segment_number, offset: span.offset });
            self.verify(index, record::read_entry(seal, &bytes.slice((span.offset - start) as usize..)))
        });
        Ok(entries.collect())
    }

    fn read_patch(&self, index: u64) -> Option<Entry> {
        let bytes = self.folder.read(&segment::patch_name(*self.patched.get(&index)?)).ok()??;
        self.verify(index, record::read_entry(self.patch_seal(), &bytes.into()))
    }

    /// Raft makes index and term identify an entry, so one that was overridden cannot pass for its successor.
    fn verify(&self, index: u64, entry: Option<Entry>) -> Option<Entry> {
        entry.filter(|entry| entry.index == index && entry.term == self.terms.at(index))
    }

    /// Finds the first of `indexes`, and those after it that are in the same segment and fit in `max_bytes`.
    fn locate(&self, indexes: Range<u64>, max_bytes: u64) -> Result<Option<Located>> {
        let after = self.starts.partition_point(|start| *start <= indexes.start);
        let Some(segment) = self.segments[..after].last() else { return Ok(None) };
        let end_index = self.starts.get(after).map_or(indexes.end, |start| indexes.end.min(*start));
        let choose = |file: &Arc<dyn File>, spans: &[Span]| {
            let wanted = spans.iter().skip((indexes.start - segment.first_index) as usize);
            let mut data_bytes = 0;
            let fits = |(place, span): &(usize, &Span)| {
                data_bytes += u64::from(span.bytes).saturating_sub(HEADER_BYTES as u64);
                span.bytes > 0 && (*place == 0 || data_bytes <= max_bytes)
            };
            let wanted = wanted.take((end_index - indexes.start) as usize).enumerate().take_while(fits);
            let spans: Vec<_> = wanted.map(|(_, span)| *span).collect();
            (!spans.is_empty()).then(|| Located { segment_number: segment.number, file: file.clone(), spans })
        };
        if let Some(tail) = self.tail.as_ref().filter(|_| after == self.segments.len()) {
            return Ok(self.if_present(|| self.tail_file(tail))?.and_then(|file| choose(&file, &tail.spans)));
        }

        let mut readers = self.readers.borrow_mut();
        let cached = readers.iter().position(|reader| reader.segment_number == segment.number);
        let reader = match cached.and_then(|place| readers.remove(place)) {
            Some(reader) => reader,
            None => {
                let Some(file) = self.if_present(|| self.folder.open(&segment.name()))? else {
                    return Ok(None);
                };
                let spans = segment::load_spans(&self.folder, self.base.salt, segment)?;
                Reader { segment_number: segment.number, file, spans }
            }
        };
        let located = choose(&reader.file, &reader.spans);
        readers.truncate(READERS_MAX - 1);
        readers.push_front(reader);
        Ok(located)
    }

    /// A bad sector or a short file is damage, like wrong bytes.
    fn read(&self, file: &dyn File, offset: u32, length: u32) -> io::Result<Option<Bytes>> {
        match self.folder.read_if_readable(file, offset as usize, length as usize) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            bytes => Ok(bytes?.map(Bytes::from)),
        }
    }

    /// A missing or unreadable file is damage. Any other failure to open one, such as having no handle to spare, is not.
    fn if_present<T>(&self, open: impl Fn() -> io::Result<T>) -> io::Result<Option<T>> {
        match self.folder.if_readable(open) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            opened => opened,
        }
    }
}
