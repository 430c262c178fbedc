//! Finding where a log ends after a crash, and telling a torn tail from damage.
//!
//! Each state record says how far the log was synced when it was written. A bad record before the furthest such mark is
//! damage, and is kept for repair. One after it is a torn write, and the log ends at the last whole batch before it.
//! A record in a sector that cannot be read is a bad record like any other.

use std::collections::{BTreeSet, VecDeque};

use swarmpost_disk::File;

use crate::base::{BASE_NAME, Base};
use crate::folder::{Folder, SCRUB_NAME};
use crate::record::{Follows, Position, State};
use crate::segment::{self, Scan, Segment, Span};
use crate::{Error, HardState, Result, terms::Terms};

/// A log as it was found, with all of it durable.
pub struct Recovered {
    pub base: Base,
    pub segments: Vec<Segment>,
    /// The last segment's spans, if more may be appended to it.
    pub tail_spans: Option<Vec<Span>>,
    pub last_segment_number: u64,
    pub patched: BTreeSet<u64>,
    pub damaged: BTreeSet<u64>,
    pub cut_tail: bool,
    pub replay: Replay,
}

/// What the accepted state records add up to.
pub struct Replay {
    pub end: Position,
    pub hard_state: HardState,
    pub last_index: u64,
    pub terms: Terms,
    pub tail_carries_extra: bool,
    /// Whether a record says that every entry is synced.
    pub sync_recorded: bool,
    /// Whether a change that only an opening would repeat may have been missed, such as one of the hard state's `extra`.
    pub has_gap: bool,
}

pub fn recover(folder: &Folder) -> Result<Option<Recovered>> {
    let Some(base) = Base::read(folder)? else { return Ok(None) };
    let names = folder.list()?;
    let found = names.iter().filter_map(|name| Segment::parse(name));
    let mut segments: Vec<_> =
        found.filter(|segment| segment.epoch == base.epoch && segment.number >= base.first_segment).collect();
    segments.sort();
    for segment in &mut segments {
        segment.size_bytes = folder.open(&segment.name())?.size()?.try_into().unwrap_or(u32::MAX);
    }

    let (mut scans, mark) = scan_tail(folder, &base, &segments)?;
    let mut replay = Replay::new(&base);
    replay.follow(&base, &scans, mark)?;
    if replay.has_gap {
        return Err(Error::Unreadable("a segment's opening is lost, with the end of the one before".into()));
    }
    let cut_tail = replay.end < mark || segments.last().is_some_and(|last| last.end() > replay.end);
    segments.retain(|segment| segment.number <= replay.end.segment);
    // A crash can leave two with one number, but only past the end.
    if segments.windows(2).any(|pair| pair[0].number == pair[1].number) {
        return Err(Error::Unreadable("the files of two logs are mixed".into()));
    }
    scans.retain(|scan| scan.segment.number <= replay.end.segment);
    if let (Some(last), Some(scan)) = (segments.last_mut(), scans.back_mut()) {
        last.size_bytes = replay.end.offset;
        scan.segment = *last;
    }

    // Appending below the mark would pass new, unsynced bytes off as synced, so a new segment must follow.
    let appendable = replay.reach(&base) && replay.end >= mark;
    let indexes = base.snapshot.index + 1..=replay.last_index;
    let patched = names.iter().filter_map(|name| segment::parse_patch_name(name));
    let patched: BTreeSet<_> = patched.filter(|index| indexes.contains(index)).collect();
    let mut damaged = missing_entries(&scans, replay.last_index);
    damaged.retain(|index| indexes.contains(index) && !patched.contains(index));

    for scan in &scans {
        make_durable(folder, &scan.segment, mark)?;
    }
    let mut wanted: BTreeSet<_> = segments.iter().flat_map(|each| [each.name(), each.table_name()]).collect();
    segments.last().map(|last| wanted.remove(&last.table_name()));
    wanted.extend(
        patched.iter().map(|index| segment::patch_name(*index)).chain([BASE_NAME.into(), SCRUB_NAME.into()]),
    );
    // The base may have been renamed but not synced, and an older one would need the files that are about to go.
    folder.sync()?;
    if names.iter().any(|name| !wanted.contains(name)) {
        names.iter().filter(|name| !wanted.contains(*name)).try_for_each(|name| folder.remove(name))?;
        folder.sync()?;
    }

    let tail_spans = scans.back().filter(|_| appendable).map(Scan::spans);
    let last_segment_number = replay.end.max(mark).segment;
    Ok(Some(Recovered {
        base,
        segments,
        tail_spans,
        last_segment_number,
        patched,
        damaged,
        cut_tail,
        replay,
    }))
}

/// Scans back to an intact opening with only synced bytes before it. That is usually the last segment's.
fn scan_tail(folder: &Folder, base: &Base, segments: &[Segment]) -> Result<(VecDeque<Scan>, Position)> {
    let mut scans = VecDeque::new();
    let mut mark = base.synced;
    for segment in segments.iter().rev() {
        let scan = Scan::read(folder, base.salt, *segment)?;
        mark = scan.states().map(|state| state.synced).fold(mark, Position::max);
        let far_enough = scan.has_opening() && mark.segment >= segment.number;
        scans.push_front(scan);
        if far_enough {
            break;
        }
    }
    Ok((scans, mark))
}

fn missing_entries(scans: &VecDeque<Scan>, last_index: u64) -> BTreeSet<u64> {
    let mut missing = BTreeSet::new();
    let mut end_index = last_index + 1;
    for scan in scans.iter().rev() {
        let (spans, first_index) = (scan.spans(), scan.segment.first_index);
        let is_missing =
            |index: &u64| spans.get((index - first_index) as usize).is_none_or(|span| span.bytes == 0);
        missing.extend((first_index..end_index).filter(is_missing));
        end_index = end_index.min(first_index);
    }
    missing
}

/// Cuts the segment to its size and syncs it, since Raft takes whatever it finds to be durable.
fn make_durable(folder: &Folder, segment: &Segment, mark: Position) -> Result<()> {
    let file = folder.open(&segment.name())?;
    let is_longer = file.size()? > segment.size_bytes.into();
    if is_longer {
        file.truncate(segment.size_bytes.into())?;
    }
    if segment.end() > mark {
        // After a failed sync the kernel keeps the pages but calls them clean. Only writing them again saves them.
        let offset = if mark.segment == segment.number { mark.offset } else { 0 };
        let mut unsynced = vec![0; (segment.size_bytes - offset) as usize];
        file.read_at(&mut unsynced, offset.into())?;
        match file.write_at(&unsynced, offset.into()).map_err(Error::from) {
            Err(Error::Full) if is_on_medium(&*file, &unsynced, offset)? => {}
            written => written?,
        }
    }
    if is_longer || segment.end() > mark {
        file.sync()?;
    }
    Ok(())
}

/// A file system that copies on write may have no room to write bytes again. If they are not there, the next opening sees what is.
fn is_on_medium(file: &dyn File, bytes: &[u8], offset: u32) -> Result<bool> {
    file.sync()?;
    let mut found = vec![0; bytes.len()];
    Ok(file.drop_cache() && file.read_at(&mut found, offset.into()).is_ok() && found == bytes)
}

impl Replay {
    pub fn new(base: &Base) -> Self {
        Self {
            end: Position::default(),
            hard_state: base.hard_state.clone(),
            last_index: base.snapshot.index,
            terms: Terms::new(base.snapshot.index, base.snapshot.term),
            tail_carries_extra: false,
            sync_recorded: true,
            has_gap: false,
        }
    }

    /// Accepts states in order, until something is missing after `mark`.
    fn follow(&mut self, base: &Base, scans: &VecDeque<Scan>, mark: Position) -> Result<()> {
        let mut previous = None;
        for Scan { segment, records } in scans {
            let whole = previous.replace(segment).filter(|previous| previous.end() == self.end);
            // A segment that has left no state may have overridden the terms that are known so far.
            let skips_none = self.end == Position::default() || self.end.segment + 1 == segment.number;
            let continues = (segment.number <= base.synced.segment && skips_none)
                || whole.is_some_and(|previous| previous.number + 1 == segment.number);
            let mut next_offset = 0;
            let mut batch_sum = 0u32;
            for found in records {
                let start = segment.at(found.span.offset);
                let is_synced = start < mark;
                if start == mark {
                    (next_offset, batch_sum) = (mark.offset, 0);
                }
                if !is_synced && (start.offset != next_offset || !found.body_intact) {
                    return Ok(());
                }
                next_offset = found.span.end();
                let Some(state) = &found.state else {
                    batch_sum = batch_sum.wrapping_add(found.header.checksum);
                    continue;
                };
                let expected =
                    if start.offset == 0 { Follows::Segment(self.end) } else { Follows::Batch(batch_sum) };
                if !is_synced && state.follows != expected {
                    return Ok(());
                }
                if self.end.segment != segment.number {
                    self.has_gap = start.offset != 0 && (self.has_gap || !continues);
                }
                self.sync_recorded = state.synced == start;
                self.accept(base, state, segment.at(next_offset))?;
                batch_sum = 0;
            }
        }
        Ok(())
    }

    fn accept(&mut self, base: &Base, state: &State, end: Position) -> Result<()> {
        let is_opening = matches!(state.follows, Follows::Segment(_));
        let known_index = self.last_index.max(base.snapshot.index);
        if state.terms.first().is_none_or(|run| run.first_index > known_index + 1) {
            return Err(Error::Unreadable("the terms of some entries are lost".into()));
        }
        self.terms.overwrite(&state.terms);
        self.last_index = state.last_index;
        self.tail_carries_extra = !is_opening && state.extra.is_some();
        self.end = end;
        if end > base.synced {
            let extra = state.extra.as_ref().unwrap_or(&self.hard_state.extra).clone();
            self.hard_state = HardState { term: state.term, vote: state.vote, commit: state.commit, extra };
        } else {
            // The base's commit index is for the log as it was then. An earlier state may have entries that were overridden since.
            self.hard_state.commit = if end == base.synced { base.hard_state.commit } else { state.commit };
        }
        Ok(())
    }

    /// Says whether the entries reach the snapshot. If damage has cut them short, the snapshot is all that is left.
    fn reach(&mut self, base: &Base) -> bool {
        let (index, term) = (base.snapshot.index, base.snapshot.term);
        let reaches = self.last_index >= index && self.terms.at(index) == term;
        if !reaches {
            (self.last_index, self.terms) = (index, Terms::new(index, term));
        }
        self.terms.forget_before(index);
        self.hard_state.commit = self.hard_state.commit.clamp(index, self.last_index);
        reaches
    }
}
