//! The sender's side: whether a receipt's numbers stand for this store's letters.
//!
//! A home that has gone back to a copy uses its numbers again, and cannot tell that it has.

use swarmpost_base::{PublicKey, codec};
use swarmpost_envelope::{Address, Run, Tally};

use crate::features::witness::Witness;
use crate::table::{Kind, Table};
use crate::{Result, Tx};

/// Within each person, by device and block: the tally of each message to them. A run's sum needs erased ones too.
const MARKS: Table<Vec<Tally>> = Table::new(Kind::Marks);
const BLOCK_NUMBERS: u64 = 32;
/// A run may begin and end among hidden letters. This bounds the work on numbers that were never used.
const EMPTY_BLOCKS_MAX: u32 = 2;
/// For each person, oldest first: receipts whose sums differ. What is added to one later can still be checked.
const UNMATCHED: Table<Vec<(Tally, Witness)>> = Table::new(Kind::Unmatched);
const UNMATCHED_MAX: usize = 16;

impl Tx<'_> {
    /// Notes a message that one of the worker's devices has written.
    pub(super) fn note_mark(&self, person: &PublicKey, letter: Tally) -> Result<()> {
        let (marks, (device, numbers)) = (MARKS.within(self, &person.0), letter.run.numbers());
        let key = codec::encode(&(device, numbers.start() / BLOCK_NUMBERS));
        let mut block = marks.get(self, &key)?.unwrap_or_default();
        if block.iter().any(|it| it.sum() == letter.sum() && it.run.has_numbers_of(letter.run)) {
            return Ok(());
        }
        block.push(letter);
        marks.put(self, &key, &block)?;
        // A linked device's message may come after its receipt.
        let unmatched = UNMATCHED.get(self, &person.0)?.unwrap_or_default();
        let mut waiting = unmatched.into_iter().filter(|(it, _)| it.run.has_numbers_of(letter.run));
        waiting.try_for_each(|(tally, witness)| self.check_receipt(person, tally, witness))
    }

    /// Counts as much of a receipt as is certainly about this store's letters.
    pub(super) fn check_receipt(&self, person: &PublicKey, tally: Tally, witness: Witness) -> Result<()> {
        let confirm = |run| self.note_confirmed(&Address(*person), [(run, witness)].into_iter());
        let mut unmatched = UNMATCHED.get(self, &person.0)?.unwrap_or_default();
        let added = unmatched.iter().filter_map(|(earlier, _)| tally.since(*earlier));
        for part in [tally].into_iter().chain(added) {
            let sum = |letters: Vec<Tally>| letters.iter().map(|it| it.sum()).fold(0, u32::wrapping_add);
            if self.marks_in(person, part.run)?.map(sum) == Some(part.sum()) {
                return confirm(part.run);
            }
        }
        if let Some(&[last]) = self.marks_in(person, tally.run.last())?.as_deref()
            && tally.ends_with(last)
        {
            confirm(last.run)?;
        }
        if unmatched.iter().any(|(it, _)| *it == tally) {
            return Ok(());
        }
        unmatched.push((tally, witness));
        unmatched.drain(..unmatched.len().saturating_sub(UNMATCHED_MAX));
        UNMATCHED.put(self, &person.0, &unmatched)
    }

    pub(super) fn forget_marks(&self, person: &PublicKey) -> Result<()> {
        UNMATCHED.remove(self, &person.0)?;
        MARKS.within(self, &person.0).clear(self)
    }

    /// This store's messages with a run's numbers, unless it has none, or none for a long stretch.
    fn marks_in(&self, person: &PublicKey, run: Run) -> Result<Option<Vec<Tally>>> {
        let (marks, (device, numbers)) = (MARKS.within(self, &person.0), run.numbers());
        let (mut letters, mut empty_blocks) = (Vec::new(), 0);
        // From both ends, so that a history which is still being taken in fails at once.
        let mut blocks = numbers.start() / BLOCK_NUMBERS..=numbers.end() / BLOCK_NUMBERS;
        let ends = std::iter::from_fn(|| Some([Some(blocks.next()?), blocks.next_back()]));
        for block in ends.flatten().flatten() {
            match marks.get(self, &codec::encode(&(device, block)))? {
                Some(block) => letters.extend(block.into_iter().filter(|it| run.has_numbers_of(it.run))),
                None if empty_blocks == EMPTY_BLOCKS_MAX => return Ok(None),
                None => empty_blocks += 1,
            }
        }
        Ok(Some(letters).filter(|it| !it.is_empty()))
    }
}
