//! Reading entries off the node's thread. It changes nothing and judges nothing, so the log may do anything meanwhile.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use bytes::Bytes;

use super::Log;
use crate::Entry;
use crate::folder::Folder;
use crate::record::{self, Position, Seal};
use crate::segment::{self, Segment, Span};

/// A disk counts a larger read as several, and an fsync would wait behind all of them.
const READ_BYTES_MAX: u32 = 128 * 1024;
/// A cheap disk moves about this much in the time of one more read.
const GAP_BYTES_MAX: u32 = 32 * 1024;
/// What a log keeps of its closed segments' tables, beside the last one read.
const SPANS_KEPT_MAX: usize = 32 * 1024;

/// The tables that were read lately, by segment number, the latest first.
pub type Tables = Arc<Mutex<VecDeque<(u64, Arc<[Span]>)>>>;

/// Entries to be read, with all that it takes to find and check them.
pub struct Reading {
    folder: Folder,
    salt: u32,
    tables: Tables,
    wanted: Vec<Wanted>,
}

struct Wanted {
    index: u64,
    term: u64,
    home: Home,
}

enum Home {
    Patch,
    Closed(Segment),
    Tail(Segment, Span),
}

impl Log {
    /// Prepares to read the entries at `indexes`, which should ascend. Never touches the disk.
    pub fn reading(&self, indexes: impl IntoIterator<Item = u64>) -> Reading {
        let wanted = indexes
            .into_iter()
            .filter(|index| {
                (self.first_index()..=self.last_index).contains(index) && !self.is_damaged(*index)
            })
            .filter_map(|index| Some(Wanted { index, term: self.terms.at(index), home: self.home(index)? }))
            .collect();
        Reading { folder: self.folder.clone(), salt: self.base.salt, tables: self.tables.clone(), wanted }
    }

    fn home(&self, index: u64) -> Option<Home> {
        if self.patched.contains(&index) {
            return Some(Home::Patch);
        }
        let after = self.starts.partition_point(|start| *start <= index);
        let segment = *self.segments[..after].last()?;
        match self.tail.as_ref().filter(|_| after == self.segments.len()) {
            Some(tail) => Some(Home::Tail(segment, *tail.spans.get((index - segment.first_index) as usize)?)),
            None => Some(Home::Closed(segment)),
        }
    }
}

impl Reading {
    /// The entries that are found intact, in order. Records that lie close together take one read. Blocks.
    ///
    /// One that is left out may have been cut, compacted or damaged. [`Log::entry`] tells which, and starts its repair.
    pub fn run(self) -> Vec<Entry> {
        self.run_within(u64::MAX)
    }

    /// As [`Reading::run`], but it stops at the first record that brings what is read to `bytes_max`.
    pub fn run_within(self, bytes_max: u64) -> Vec<Entry> {
        let (mut entries, mut run, mut bytes) = (Vec::new(), Vec::<(Segment, Span)>::new(), 0);
        let mut table: Option<(u64, Option<Arc<[Span]>>)> = None;
        for wanted in &self.wanted {
            if bytes >= bytes_max {
                break;
            }
            let (segment, span) = match wanted.home {
                Home::Patch => {
                    let patch = self.read_patch(wanted.index);
                    bytes += patch.as_ref().map_or(0, |entry| entry.data.len() as u64);
                    entries.extend(patch);
                    continue;
                }
                Home::Tail(segment, span) => (segment, span),
                Home::Closed(segment) => {
                    table.take_if(|(number, _)| *number != segment.number);
                    let (_, spans) = table.get_or_insert_with(|| (segment.number, self.table(&segment)));
                    let place = (wanted.index - segment.first_index) as usize;
                    (segment, spans.as_ref().and_then(|spans| spans.get(place).copied()).unwrap_or_default())
                }
            };
            if span.bytes == 0 {
                continue;
            }
            if !joins(&run, segment, span) {
                entries.extend(self.read_run(&run).unwrap_or_default());
                run.clear();
            }
            run.push((segment, span));
            bytes += u64::from(span.bytes);
        }
        entries.extend(self.read_run(&run).unwrap_or_default());
        let terms: BTreeMap<_, _> = self.wanted.iter().map(|one| (one.index, one.term)).collect();
        entries.retain(|entry| terms.get(&entry.index) == Some(&entry.term));
        entries.sort_by_key(|entry| entry.index);
        entries
    }

    fn read_run(&self, run: &[(Segment, Span)]) -> Option<Vec<Entry>> {
        let (&(segment, first), &(_, last)) = (run.first()?, run.last()?);
        let mut bytes = vec![0; (last.end() - first.offset) as usize];
        self.folder.open(&segment.name()).ok()?.read_at(&mut bytes, first.offset.into()).ok()?;
        let bytes = Bytes::from(bytes);
        let entries = run.iter().filter_map(|(_, span)| {
            let seal = Seal { salt: self.salt, at: segment.at(span.offset) };
            record::read_entry(seal, &bytes.slice((span.offset - first.offset) as usize..))
        });
        Some(entries.collect())
    }

    fn read_patch(&self, index: u64) -> Option<Entry> {
        let bytes = self.folder.read(&segment::patch_name(index)).ok()??;
        record::read_entry(Seal { salt: self.salt, at: Position::default() }, &bytes.into())
    }

    fn table(&self, segment: &Segment) -> Option<Arc<[Span]>> {
        let tables = || self.tables.lock().expect("no holder of the lock panics");
        if let Some((_, spans)) = tables().iter().find(|(number, _)| *number == segment.number) {
            return Some(spans.clone());
        }
        let spans = Arc::<[Span]>::from(segment::read_table(&self.folder, segment)?);
        let (mut tables, mut kept) = (tables(), 0);
        tables.retain(|(_, spans)| {
            kept += spans.len() + 1;
            kept <= SPANS_KEPT_MAX
        });
        tables.push_front((segment.number, spans.clone()));
        Some(spans)
    }
}

fn joins(run: &[(Segment, Span)], segment: Segment, span: Span) -> bool {
    let (Some((of, first)), Some((_, last))) = (run.first(), run.last()) else { return true };
    of.number == segment.number
        && span.offset.checked_sub(last.end()).is_some_and(|gap| gap <= GAP_BYTES_MAX)
        && span.end() - first.offset <= READ_BYTES_MAX
}
