//! Gathers the marks of a backlog, and cuts it into slices. Nothing here can tell which marks mean anything.

use std::ops::Range;

use swarmpost_wire::mail::{Lane, Marked, Marks};

use super::jobs::Want;
use super::source::{Source, Stored};
use super::task::Failure;

const SLICE_KIBIBYTES_MIN: u8 = 16;
/// Room for the framing of a slice's pages and frames, so that its last frame is nearly full and needs little padding.
const SLICE_FRAMING_BYTES: u32 = 448;
const ITEM_FRAMING_BYTES: u32 = 17;

/// It keeps what it has across waits for the disk.
pub struct Marking {
    /// As the numbers just before each item.
    items: Range<u64>,
    marked: Marked,
    sizes: Vec<u32>,
    marks: Vec<[u8; 6]>,
}

impl Marking {
    pub fn new(backlog: Range<u64>, marked: Marked) -> Self {
        let start = backlog.start.max(backlog.end.saturating_sub(marked.count.min(Marks::ITEMS_MAX).into()));
        Self { items: start..backlog.end, marked, sizes: Vec::new(), marks: Vec::new() }
    }

    pub fn gather(&mut self, source: &mut Source<'_>) -> Result<Marks, Failure> {
        let (lane, end) = (Lane::Main, self.items.end);
        let gone = source.ledger.gone(source.mailbox, lane).min(end);
        if gone > self.items.start {
            *self = Self::new(gone..end, self.marked);
        }
        for number in self.items.start + self.sizes.len() as u64 + 1..=end {
            self.sizes.push(source.slot(lane, number, end)?.bytes);
        }
        let lengths = slice_lengths(&self.sizes, self.marked.slice_kibibytes.max(SLICE_KIBIBYTES_MIN).into());
        let left_out = self.sizes.len() - lengths.iter().sum::<usize>();
        self.sizes.drain(..left_out);
        self.items.start += left_out as u64;
        for number in self.items.start + self.marks.len() as u64 + 1..=end {
            let item = source.item(&Stored::in_slot(lane, number, source.slot(lane, number, end)?))?;
            self.marks.push(item.ok_or(Failure::Cold(Want::Heads(number, end)))?.id.mark());
        }
        let mut marks = self.marks.iter().copied();
        let slices = lengths.into_iter().rev().map(|length| marks.by_ref().take(length).collect()).collect();
        Ok(Marks { after: self.items.start, slices })
    }
}

/// How many items each slice has, from the last back, for as many slices as there may be.
fn slice_lengths(sizes: &[u32], kibibytes: u32) -> Vec<usize> {
    let (mut lengths, mut room) = (Vec::new(), 0);
    for bytes in sizes.iter().rev().map(|size| size + ITEM_FRAMING_BYTES) {
        if bytes > room {
            if lengths.len() == Marks::SLICES_MAX {
                break;
            }
            lengths.push(0);
            room = kibibytes * 1024 - SLICE_FRAMING_BYTES;
        }
        room = room.saturating_sub(bytes);
        lengths.last_mut().into_iter().for_each(|length| *length += 1);
    }
    lengths
}
