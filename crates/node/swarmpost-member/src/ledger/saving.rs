//! Writing a ledger to the index, and reading it back after a restart.

use std::{io, mem, sync::Arc};

use swarmpost_base::codec;
use swarmpost_wire::mail::Lane;

use super::heads::{self, HeadCopy};
use super::image::{Rescued, rescued_head};
use super::keys::{self, Generation};
use super::{Fault, Header, Ids, Ledger, Mailbox, Returned, Saved, Slot, Table};
use crate::command::LANES;
use crate::index::{BLOCK_BYTES, Index, Row};

/// A read decodes a whole run to get at one slot.
const RUN_SLOTS_MAX: usize = 128;

/// Everything that a ledger has learned since its last batch. It is encoded off the node's thread.
pub struct Batch {
    generation: Generation,
    header: Header,
    mailboxes: Vec<(u32, Mailbox)>,
    ids: Arc<Ids>,
    rescued: Rescued,
    /// If it has changed.
    returned: Option<Arc<Returned>>,
}

impl Batch {
    /// Writes the batch's file of heads. Without one, they are read from the log.
    pub fn write_heads(&mut self, index: &dyn Index) {
        let lanes = self
            .mailboxes
            .iter()
            .map(|(_, mailbox)| &mailbox.lanes.main)
            .filter(|lane| !lane.heads.is_empty());
        let Some(file) = lanes.filter_map(|lane| Some(lane.recent.last()?.index)).max() else { return };
        let mut records = self.mailboxes.iter().flat_map(|(_, mailbox)| {
            let lane = &mailbox.lanes.main;
            let slots =
                (lane.last_indexed() + 1..).zip(&lane.recent).skip(lane.recent.len() - lane.heads.len());
            slots.zip(&lane.heads).map(|((number, slot), head)| (&mailbox.id, number, slot, head))
        });
        let written = index.write_file(&heads::file_name(self.generation, file), &mut |buffer| {
            records
                .next()
                .map(|(mailbox, number, slot, head)| heads::encode(mailbox, number, slot, head, buffer))
        });
        drop(records);
        if let Err(error) = written {
            return tracing::warn!(%error, "could not write a file of heads, so they will be read from the log");
        }
        let mut next = HeadCopy { file, offset: 0 };
        for (_, Mailbox { lanes, .. }) in &mut self.mailboxes {
            let uncopied = lanes.main.recent.len() - lanes.main.heads.len();
            for slot in &mut lanes.main.recent[uncopied..] {
                slot.copy = Some(next);
                next = next.after(slot);
            }
        }
    }

    /// Gives each rescued head a file of its own. The log lacks them, so the batch fails without these.
    pub fn write_rescued(&mut self, index: &dyn Index) -> io::Result<()> {
        for (_, Mailbox { id, lanes, .. }) in self.mailboxes.iter_mut().filter(|_| !self.rescued.is_empty()) {
            for (number, slot) in (lanes.main.last_indexed() + 1..).zip(&mut lanes.main.recent) {
                if let Some(head) = rescued_head(&self.rescued, slot) {
                    let name = heads::file_name(self.generation, slot.index);
                    let mut head = Some(head);
                    index.write_file(&name, &mut |buffer| {
                        head.take().map(|head| heads::encode(id, number, slot, head, buffer))
                    })?;
                    slot.copy = Some(HeadCopy { file: slot.index, offset: 0 });
                }
            }
        }
        Ok(())
    }

    /// The batch's rows, sorted.
    pub fn rows(&self) -> impl Iterator<Item = Row> {
        let generation = self.generation;
        let header = (generation.header_key(), codec::encode(&self.header));
        let mailboxes = self.mailboxes.iter();
        // A look for another shard's last rows reads on into this one's first block, which must not hold a record of megabytes.
        let mut leases = mailboxes.clone().filter_map(|(_, mailbox)| mailbox.lease.as_ref());
        let spacer = leases
            .any(|lease| lease.held.bytes() > BLOCK_BYTES)
            .then(|| (generation.spacer_key(), vec![0; BLOCK_BYTES]));
        let counters = mailboxes
            .clone()
            .map(move |(place, mailbox)| (generation.mailbox_key(*place), encode_mailbox(mailbox)));
        let slots = mailboxes.flat_map(move |(place, mailbox)| {
            LANES.into_iter().flat_map(move |lane| slot_rows(generation, *place, mailbox, lane))
        });
        let ids = self
            .ids
            .iter()
            .map(move |(&(place, item), at)| (generation.id_key(place, item), codec::encode(at)));
        let returned = self.returned.as_deref().map(|all| (generation.returned_key(), codec::encode(all)));
        [header].into_iter().chain(spacer).chain(counters).chain(slots).chain(ids).chain(returned)
    }
}

/// Its lapses follow it, and then what was dropped, if it has any.
fn encode_mailbox(mailbox: &Mailbox) -> Vec<u8> {
    match (mailbox.lapses.is_empty(), mailbox.dropped.is_empty()) {
        (true, true) => codec::encode(mailbox),
        (false, true) => codec::encode(&(mailbox, &mailbox.lapses)),
        (_, false) => codec::encode(&(mailbox, &mailbox.lapses, &mailbox.dropped)),
    }
}

fn decode_mailbox(bytes: &[u8]) -> Option<Mailbox> {
    match codec::decode_prefix(bytes).ok()? {
        (mailbox, []) => Some(mailbox),
        (mailbox, rest) => match codec::decode_prefix(rest).ok()? {
            (lapses, []) => Some(Mailbox { lapses, ..mailbox }),
            (lapses, rest) => Some(Mailbox { lapses, dropped: codec::decode(rest).ok()?, ..mailbox }),
        },
    }
}

fn slot_rows(generation: Generation, place: u32, mailbox: &Mailbox, lane: Lane) -> impl Iterator<Item = Row> {
    let mut last = mailbox.lanes[lane].last_indexed();
    let alike =
        mailbox.lanes[lane].recent.chunk_by(|one, next| one.copy.map(|copy| copy.after(one)) == next.copy);
    alike.flat_map(|slots| slots.chunks(RUN_SLOTS_MAX)).map(move |run| {
        last += run.len() as u64;
        (
            generation.slots_key(place, lane, last),
            codec::encode(&(run[run.len() - 1].index, run[0].copy, run)),
        )
    })
}

/// The slots in a row from number `after + 1` on, or `None` if the row does not hold that one.
pub fn slots_after(key: &[u8], value: &[u8], after: u64) -> Option<impl Iterator<Item = Slot> + use<>> {
    let (_, mut next, mut run): (u64, Option<HeadCopy>, Vec<Slot>) = codec::decode(value).ok()?;
    for slot in &mut run {
        slot.copy = next;
        next = next.map(|copy| copy.after(slot));
    }
    let wanted = usize::try_from(keys::last_number(key)?.checked_sub(after)?).ok()?;
    let skipped = run.len().checked_sub(wanted)?;
    Some(run.into_iter().skip(skipped))
}

/// Every change to a mailbox changes this.
pub(super) fn tally(mailboxes: &Table) -> u64 {
    let counters = mailboxes
        .all()
        .flat_map(|mailbox| LANES.map(|lane| 1 + mailbox.lanes[lane].last + mailbox.lanes[lane].gone));
    let leases = mailboxes.awake().filter_map(|(_, mailbox)| mailbox.lease.as_ref());
    let leases = leases.map(|lease| lease.renewed.0 + lease.reserved + u64::from(lease.held.id().number));
    counters.chain(leases).fold(0, u64::wrapping_add)
}

impl Ledger {
    /// The ledger as it was last saved under `generation`. The caller must check it against the log.
    pub fn load(index: Arc<dyn Index>, generation: Generation) -> Result<Self, Fault> {
        let row = index.get(&generation.header_key())?.ok_or(Fault::Mismatch)?;
        // Release 0.5.0 did not write the last field, and 0.4.0 none of the last three. Zeros are their defaults.
        let padded = |zeros| codec::decode::<Header>(&[&row[..], &vec![0; zeros]].concat());
        let header = padded(0).or_else(|_| padded(3)).or_else(|_| padded(5))?;
        let mut mailboxes = Vec::new();
        let [from, through] = [0, u32::MAX].map(|place| generation.mailbox_key(place));
        index.scan(&from[..]..=&through[..], &mut |_, value| {
            decode_mailbox(value).map(|mailbox| mailboxes.push(mailbox)).is_some()
        })?;
        let returned = index.get(&generation.returned_key())?.map(|row| codec::decode(&row)).transpose()?;
        let mut ledger = Self::new(index, generation, header, mailboxes);
        ledger.returned = Arc::new(returned.unwrap_or_default());
        if tally(&ledger.mailboxes) != ledger.header.tally {
            return Err(Fault::Mismatch);
        }
        ledger.mailboxes.rest(ledger.header.calendar.time(), ledger.quota());
        ledger.saved = Some(Saved(ledger.applied()));
        Ok(ledger)
    }

    /// How far the index is known to go.
    pub fn saved(&self) -> Option<Saved> {
        self.saved
    }

    pub fn was_ever_saved(&self) -> bool {
        self.saved.is_some()
    }

    pub fn is_saved(&self) -> bool {
        self.saved == Some(Saved(self.applied()))
    }

    pub(super) fn has_unsaved_returns(&self) -> bool {
        self.returned.has_changed_since(self.saved.map_or(0, |saved| saved.0))
    }

    /// Starts a batch. Until [`Ledger::batch_written`], memory keeps it all, and the next batch would repeat it.
    pub fn batch(&mut self) -> (Batch, Saved) {
        Arc::make_mut(&mut self.saving_ids).append(&mut self.recent_ids);
        self.header.tally = tally(&self.mailboxes);
        let mailboxes = self
            .mailboxes
            .awake_mut()
            .filter_map(|(place, mailbox)| mem::take(&mut mailbox.changed).then(|| (place, mailbox.clone())))
            .collect();
        let (generation, header, ids) = (self.generation, self.header.clone(), self.saving_ids.clone());
        let (rescued, returned) =
            (self.rescued.clone(), self.has_unsaved_returns().then(|| self.returned.clone()));
        (Batch { generation, header, mailboxes, ids, rescued, returned }, Saved(self.applied()))
    }

    /// Frees what the index now holds.
    pub fn batch_written(&mut self, saved: Saved) {
        for (_, mailbox) in self.mailboxes.awake_mut() {
            for lane in LANES {
                let recent = &mut mailbox.lanes[lane].recent;
                *recent = recent.split_off(recent.partition_point(|slot| slot.index <= saved.0));
                let unsaved = recent.len();
                mailbox.lanes[lane].keep_heads(unsaved);
            }
        }
        self.mailboxes.rest(self.header.calendar.time(), self.quota());
        self.saving_ids = Arc::default();
        self.rescued.clear();
        self.saved = Some(saved);
    }

    /// Has the next batch cover for one that could not be written. Heads would soon fill memory, and the log has them.
    pub fn batch_failed(&mut self) {
        for (_, mailbox) in self.mailboxes.awake_mut() {
            mailbox.changed = true;
            mailbox.lanes.main.keep_heads(0);
        }
    }
}
