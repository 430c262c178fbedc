//! Gathers the marks of a backlog, by the frames that it will fill. Nothing here can tell which marks mean anything.

use std::ops::Range;

use swarmpost_base::codec;
use swarmpost_base::limits::{BRANCH_BYTES_MAX, BRANCH_FRAMES_MAX, REPLY_FRAME_BYTES_MAX};
use swarmpost_onion::ReplyWriter;
use swarmpost_wire::mail::{Lane, Marked, Marks, Reply, Unmarked};

use super::fork::Fork;
use super::pages::Pages;
use super::source::Source;
use super::task::{Failure, Next};

const FRAME_BYTES_MIN: usize = 2048;
/// More than an item and its share of a page's and a frame's framing add to its body.
const FRAMING_BYTES: usize = 64;

/// A backlog that is to follow its marks.
pub struct Branch {
    pub pages: Pages,
    pub frame_bytes: usize,
}

/// It keeps what it has across waits for the disk.
pub struct Marking {
    /// As the numbers just before each item.
    items: Range<u64>,
    frame_bytes: usize,
    /// As the branch's will be at its start.
    fork: Fork,
    sizes: Vec<u32>,
    trial: Option<Trial>,
}

/// The branch's pages, made only to be measured.
struct Trial {
    /// `None` once the last has been.
    pages: Option<Pages>,
    fork: Fork,
    bytes: usize,
    frames: Vec<Vec<[u8; 6]>>,
}

impl Marking {
    pub fn new(backlog: Range<u64>, marked: Marked, fork: Fork) -> Self {
        let start = backlog.start.max(backlog.end.saturating_sub(marked.count.min(Marks::ITEMS_MAX).into()));
        let frame_bytes = (usize::from(marked.frame_kibibytes) * 1024).next_power_of_two();
        let frame_bytes = frame_bytes.clamp(FRAME_BYTES_MIN, REPLY_FRAME_BYTES_MAX);
        Self { items: start..backlog.end, frame_bytes, fork, sizes: Vec::new(), trial: None }
    }

    /// There is no branch if all has gone.
    pub fn gather(&mut self, source: &mut Source<'_>) -> Result<(Marks, Option<Branch>), Failure> {
        let gone = source.ledger.gone(source.mailbox, Lane::Main).min(self.items.end);
        if gone > self.items.start {
            (self.items.start, self.sizes, self.trial) = (gone, Vec::new(), None);
        }
        if self.trial.is_none() {
            self.leave_out_excess(source)?;
        }
        if self.items.is_empty() {
            return Ok((Marks { after: self.items.start, frames: Vec::new() }, None));
        }
        let (frame_bytes, room) = (self.frame_bytes, ReplyWriter::branch_room(self.frame_bytes));
        let (items, generation) = (self.items.clone(), source.ledger.generation());
        let pages = || Pages::of_branch(items.clone(), frame_bytes as u32, generation);
        let trial = self.trial.get_or_insert_with(|| Trial {
            pages: Some(pages().for_trial()),
            fork: self.fork.clone(),
            bytes: 0,
            frames: Vec::new(),
        });
        while trial.add_page(source, room)? {}
        let marks = Marks { after: self.items.start, frames: trial.frames.clone() };
        Ok((marks, Some(Branch { pages: pages(), frame_bytes })))
    }

    /// Keeps as many of the last items as a guard will hold.
    fn leave_out_excess(&mut self, source: &Source<'_>) -> Result<(), Failure> {
        for number in self.items.start + self.sizes.len() as u64 + 1..=self.items.end {
            self.sizes.push(source.slot(Lane::Main, number, self.items.end)?.bytes);
        }
        let frames = BRANCH_FRAMES_MAX.min(BRANCH_BYTES_MAX / self.frame_bytes);
        let mut room = (frames - 1) * ReplyWriter::branch_room(self.frame_bytes);
        let fits =
            |size: &&u32| room.checked_sub(**size as usize + FRAMING_BYTES).map(|left| room = left).is_some();
        self.items.start = self.items.end - self.sizes.iter().rev().take_while(fits).count() as u64;
        self.sizes = Vec::new();
        Ok(())
    }
}

impl Trial {
    /// Returns whether there was one.
    fn add_page(&mut self, source: &mut Source<'_>, frame_room: usize) -> Result<bool, Failure> {
        let Some(pages) = &mut self.pages else { return Ok(false) };
        let next = pages.next(source)?;
        self.pages.take_if(|_| !matches!(next, Next::More(_)));
        let (Next::More(reply @ Reply::Page(page)) | Next::Last(reply @ Reply::Page(page))) = &next else {
            return Ok(false);
        };
        self.fork.note(source, page);
        let mut extras = Vec::new();
        self.fork.extras_for(reply).into_iter().for_each(|it| it.append_to(&mut extras));
        let len = codec::encoded_len(&Reply::Unmarked(Unmarked::of(page).into())) + extras.len();
        let first_frame = self.bytes / frame_room;
        self.bytes += codec::encoded_len(&len) + len;
        self.frames.resize(self.bytes.div_ceil(frame_room), Vec::new());
        self.frames[first_frame].extend(page.items.iter().map(|item| item.id.mark()));
        Ok(true)
    }
}
