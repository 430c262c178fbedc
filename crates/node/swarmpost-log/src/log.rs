//! A log's state, and its life from creation to destruction.

mod overwrites;
mod presence;
mod read;
mod reading;
mod scrub;
mod sync;
mod write;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::{Arc, atomic::AtomicBool, mpsc};

use bytes::Bytes;
use swarmpost_disk::{Disk, File};

use crate::base::{BASE_NAME, Base};
use crate::folder::Folder;
use crate::record::{Position, Seal};
use crate::recovery::{self, Recovered, Replay};
use crate::segment::{Segment, Span};
use crate::{Config, Error, HardState, Job, Result, Snapshot, Ticket, terms::Terms};

pub use reading::Reading;
pub use scrub::Scrubbed;

/// One Raft group's snapshot, entries and hard state, in a folder of its own.
///
/// Changes are readable at once, and durable after the next job from [`Log::begin_sync`] has been run and passed to
/// [`Log::end_sync`]. After a crash the log is as it was after some change no older than the last synced one.
pub struct Log {
    folder: Folder,
    config: Config,
    base: Base,
    hard_state: HardState,
    last_index: u64,
    terms: Terms,
    segments: Vec<Segment>,
    /// For each segment, the lowest index that it or a later one holds. Sorted, unlike their first indexes.
    starts: Vec<u64>,
    last_segment_number: u64,
    /// The last segment, unless the next write must start a new one.
    tail: Option<Tail>,
    patched: BTreeSet<u64>,
    damaged: RefCell<BTreeSet<u64>>,
    /// Closed segments that were read lately, the latest first.
    readers: RefCell<VecDeque<read::Reader>>,
    tables: reading::Tables,
    syncs: sync::Syncs,
    /// What the scrub has yet to read in this pass.
    unscrubbed: Option<std::ops::Range<u64>>,
    /// Where the pass had got to when the log was opened, until it goes on from there.
    saved_scrub: Option<u64>,
    /// Where the scrub's running job will say how far it got.
    scrubbing: Option<mpsc::Receiver<scrub::Findings>>,
    /// Where to look for more damage, just after the last that was found.
    damage_ahead: Cell<Option<u64>>,
    overwrites: overwrites::Overwrites,
    read_failure: RefCell<Option<String>>,
    /// Whether a job has found that some file is not as this log left it.
    doubts_files: Arc<AtomicBool>,
    cut_tail: bool,
}

/// The segment that is being appended to.
struct Tail {
    /// Closed while the log is idle.
    file: RefCell<Option<Arc<dyn File>>>,
    spans: Vec<Span>,
    /// Whether the hard state's `extra` has changed since the opening, so that each batch has it.
    carries_extra: bool,
    /// The room that this has taken since the log was opened.
    extra_bytes: usize,
}

impl Log {
    /// Starts a log in `folder`, which must not hold one. `salt` must be random, and unknown to those who send mail.
    pub fn create(
        disk: Arc<dyn Disk>,
        folder: &str,
        config: Config,
        salt: u32,
        snapshot: Snapshot,
        hard_state: HardState,
    ) -> Result<Self> {
        let folder = Folder { disk, name: folder.into() };
        let leftovers = folder.list()?;
        if leftovers.iter().any(|name| name == BASE_NAME) {
            return Err(Error::Invalid("the folder already holds a log"));
        }
        leftovers.iter().try_for_each(|name| folder.remove(name))?;
        let base =
            Base { salt, epoch: 0, first_segment: 0, synced: Position::default(), hard_state, snapshot };
        let empty = Recovered {
            replay: Replay::new(&base),
            base: base.clone(),
            segments: Vec::new(),
            tail_spans: None,
            last_segment_number: 0,
            patched: BTreeSet::new(),
            damaged: BTreeSet::new(),
            cut_tail: false,
        };
        let mut log = Self::assemble(folder, config, empty);
        log.reset(base.snapshot, base.hard_state)?;
        Ok(log)
    }

    /// Opens the log in `folder`, if there is one, and makes all of it durable. Blocks, but reads only the tail, and
    /// needs no free space. No job of an earlier `Log` in that folder may still be running.
    pub fn open(disk: Arc<dyn Disk>, folder: &str, config: Config) -> Result<Option<Self>> {
        let folder = Folder { disk, name: folder.into() };
        Ok(recovery::recover(&folder)?.map(|recovered| Self::assemble(folder, config, recovered)))
    }

    /// The [`HardState::extra`] in the base of the log in `folder`, if there is one. It changes nothing there.
    pub fn peek(disk: Arc<dyn Disk>, folder: &str) -> Result<Option<Bytes>> {
        Ok(Base::read(&Folder { disk, name: folder.into() })?.map(|base| base.hard_state.extra))
    }

    /// Whether `folder` holds a log, or what is left of one.
    pub fn has_files(disk: Arc<dyn Disk>, folder: &str) -> io::Result<bool> {
        Ok(!Folder { disk, name: folder.into() }.list()?.is_empty())
    }

    /// A job that deletes the log in `folder`. If it is cut short, the log is either whole or gone.
    pub fn destroy(disk: Arc<dyn Disk>, folder: &str) -> Job {
        let folder = Folder { disk, name: folder.into() };
        Box::new(move || {
            let names = folder.list()?;
            if !names.is_empty() {
                folder.remove(BASE_NAME)?;
                folder.sync()?;
                names.iter().try_for_each(|name| folder.remove(name))?;
                folder.sync()?;
            }
            Ok(Bytes::new())
        })
    }

    /// Runs `write`, whose success makes the log in `folder` needless. While the disk is full, the oldest segments go
    /// first. If the log is used again after all, their entries are damaged.
    pub fn make_way(disk: Arc<dyn Disk>, folder: &str, write: impl Fn() -> io::Result<()>) -> Result<()> {
        Folder { disk, name: folder.into() }.shed_until(|| Ok(write()?))
    }

    /// Whether opening cut anything off the end. Damage to the very last batch looks like a torn write.
    pub fn cut_tail(&self) -> bool {
        self.cut_tail
    }

    /// The latest hard state.
    pub fn hard_state(&self) -> &HardState {
        &self.hard_state
    }

    /// What stands in for the entries before [`Log::first_index`].
    pub fn snapshot(&self) -> &Snapshot {
        &self.base.snapshot
    }

    /// The index after the snapshot's.
    pub fn first_index(&self) -> u64 {
        self.base.snapshot.index + 1
    }

    /// The last entry's index, or the snapshot's if there is none.
    pub fn last_index(&self) -> u64 {
        self.last_index
    }

    /// The term of an entry, damaged or not, or of the snapshot. Never touches the disk.
    pub fn term(&self, index: u64) -> Result<u64> {
        if index < self.base.snapshot.index {
            Err(Error::Compacted)
        } else if index > self.last_index {
            Err(Error::Unavailable)
        } else {
            Ok(self.terms.at(index))
        }
    }

    /// Each term that the snapshot and the entries up to `last` have, in order.
    pub fn terms_through(&self, last: u64) -> Vec<u64> {
        let runs = self.terms.runs_from(self.base.snapshot.index).iter();
        runs.take_while(|run| run.first_index <= last.min(self.last_index)).map(|run| run.term).collect()
    }

    /// The index of the first entry of `term`, if that follows the snapshot.
    pub fn start_of_term(&self, term: u64) -> Option<u64> {
        let mut later = self.terms.runs_from(self.base.snapshot.index).iter().skip(1);
        later.find(|run| run.term == term).map(|run| run.first_index)
    }

    /// The size of the segments.
    pub fn size_bytes(&self) -> u64 {
        self.segments.iter().map(|segment| u64::from(segment.size_bytes)).sum()
    }

    fn assemble(folder: Folder, config: Config, found: Recovered) -> Self {
        let Replay { end, hard_state, last_index, terms, tail_carries_extra, sync_recorded, .. } =
            found.replay;
        let tail = |spans| Tail {
            file: RefCell::default(),
            spans,
            carries_extra: tail_carries_extra,
            extra_bytes: 0,
        };
        let mut log = Self {
            saved_scrub: scrub::read_place(&folder),
            folder,
            config,
            base: found.base,
            syncs: sync::Syncs::new(end, sync_recorded),
            hard_state,
            last_index,
            terms,
            segments: Vec::new(),
            starts: Vec::new(),
            last_segment_number: found.last_segment_number,
            tail: found.tail_spans.map(tail),
            patched: found.patched,
            damaged: RefCell::new(found.damaged),
            readers: RefCell::default(),
            tables: Arc::default(),
            unscrubbed: None,
            scrubbing: None,
            damage_ahead: Cell::default(),
            overwrites: overwrites::Overwrites::default(),
            read_failure: RefCell::default(),
            doubts_files: Arc::default(),
            cut_tail: found.cut_tail,
        };
        found.segments.into_iter().for_each(|segment| log.push_segment(segment));
        log.look_for_overwrites();
        log.look_for_earlier_overwrites();
        log
    }

    fn push_segment(&mut self, segment: Segment) {
        let overridden = self.starts.partition_point(|start| *start < segment.first_index);
        self.starts[overridden..].fill(segment.first_index);
        self.starts.push(segment.first_index);
        self.segments.push(segment);
    }

    fn end(&self) -> Position {
        self.segments.last().map_or_else(Position::default, Segment::end)
    }

    fn seal(&self, at: Position) -> Seal {
        Seal { salt: self.base.salt, at }
    }

    fn tail_file(&self, tail: &Tail) -> io::Result<Arc<dyn File>> {
        let mut file = tail.file.borrow_mut();
        match &*file {
            Some(open) => Ok(open.clone()),
            None => {
                Ok(file.insert(self.folder.open(&self.segments[self.segments.len() - 1].name())?).clone())
            }
        }
    }

    fn ticket(&mut self) -> Ticket {
        self.syncs.issue_ticket()
    }
}
