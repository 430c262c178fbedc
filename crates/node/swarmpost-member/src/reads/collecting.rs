//! What a read that a courier carries is sent after its pages: parts, for as long as there is room.

use swarmpost_base::WallTime;
use swarmpost_base::limits::{BATCH_ITEMS_MAX, PART_BYTES_MAX};
use swarmpost_wire::courier::{COLLECTED_RANGES_MAX, Collect};
use swarmpost_wire::mail::{ItemKind, PartRange, Reply};

use super::task::{Next, Task};

/// Files of up to so many parts go before those that were asked for. Long texts are among them.
const SMALL_PARTS_MAX: u16 = 2;

pub struct Collecting {
    /// What its frames come to.
    pub bytes: usize,
    /// When its last reply was made.
    pub read_at: WallTime,
    asked: Vec<PartRange>,
    /// Those of the heads that have been sent. Their reader would otherwise wait a whole trip for them.
    announced: Vec<PartRange>,
}

impl Collecting {
    pub fn new(collect: Collect) -> Self {
        let bytes = collect.bytes();
        let asked = collect.parts.into_iter().filter(PartRange::is_valid).take(COLLECTED_RANGES_MAX);
        Self { bytes, read_at: WallTime(0), asked: asked.collect(), announced: Vec::new() }
    }

    /// Hears what `task` says next. After its last page, it becomes the task of sending parts.
    pub fn follow(&mut self, next: Next, task: &mut Task, now: WallTime) -> Next {
        self.read_at = now;
        let (Next::More(Reply::Page(page)) | Next::Last(Reply::Page(page))) = &next else { return next };
        let files = page.items.iter().filter_map(|item| match item.kind {
            ItemKind::Head { parts } => {
                Some(PartRange { id: item.id, first: 0, count: parts, skip_bytes: 0 })
            }
            _ => None,
        });
        self.announced.extend(files.filter(PartRange::is_valid));
        self.announced.sort_by_key(|range| range.count);
        self.announced.truncate(BATCH_ITEMS_MAX);
        match next {
            Next::Last(page) if !self.asked.is_empty() || !self.announced.is_empty() => {
                *task = Task::Parts(self.take_ranges().into_iter().map(|range| (range, None)).collect());
                Next::More(page)
            }
            next => next,
        }
    }

    /// Small files come first. Those that were asked for then have half of the room, in their reader's order, and all
    /// the rest go by size. So a large file neither holds up a new one nor waits for good.
    fn take_ranges(&mut self) -> Vec<PartRange> {
        let mut first = std::mem::take(&mut self.announced);
        let mut rest = first.split_off(first.partition_point(|range| range.count <= SMALL_PARTS_MAX));
        let (mut share, mut asked) = ((self.bytes / 2 / PART_BYTES_MAX) as u16, Vec::new());
        for range in self.asked.drain(..) {
            let count = range.count.min(share);
            share -= count;
            first.push(PartRange { count, ..range });
            asked.push(PartRange { first: range.first + count, count: range.count - count, ..range });
        }
        rest.splice(..0, asked);
        rest.sort_by_key(|range| range.count);
        first.into_iter().chain(rest).filter(|range| range.count > 0).collect()
    }
}
