//! Which of the outbox's files a trip has room for. Those for one mailbox keep their order, as on a link.

use std::collections::{BTreeMap, VecDeque};

use rand::RngExt;
use swarmpost_base::MailboxId;
use swarmpost_base::limits::{BATCH_ITEMS_MAX, PART_BYTES_MAX};

use super::Courier;
use crate::Result;
use crate::letters::stored;

/// A file that may go.
#[derive(Clone, Copy)]
struct Waiting {
    place: i64,
    bytes: usize,
    is_refused: bool,
    is_urgent: bool,
}

impl Waiting {
    /// The least goes first.
    fn rank(&self) -> (bool, bool) {
        (self.is_refused, !self.is_urgent)
    }
}

impl Courier<'_> {
    /// The places of the files that go, for each queue whose mail may go up to a place. They fill the `room` by rank
    /// and then by size. One more always goes, so that a large file is not left behind for good.
    pub(super) fn choose_files(
        self,
        queues: &[(MailboxId, i64)],
        mut room: usize,
    ) -> Result<BTreeMap<MailboxId, Vec<i64>>> {
        let mut lines = Vec::new();
        for (queue, through) in queues {
            lines.push((*queue, self.waiting_files(queue, *through)?));
        }
        let (mut chosen, mut is_full) = (BTreeMap::<_, Vec<_>>::new(), false);
        while !is_full {
            lines.retain(|(_, files)| !files.is_empty());
            let fitting = lines.iter_mut().filter(|(_, files)| files[0].bytes <= room);
            let mut next = fitting.min_by_key(|(_, files)| (files[0].rank(), files[0].bytes));
            if next.is_none() {
                // By lot, since a file whose swarm never answers would always be the oldest.
                let lot = || self.0.random(|random| random.random::<u32>());
                (next, is_full) = (lines.iter_mut().min_by_key(|(_, files)| (files[0].rank(), lot())), true);
            }
            if let Some((queue, files)) = next
                && let Some(file) = files.pop_front()
            {
                room = room.saturating_sub(file.bytes);
                chosen.entry(*queue).or_default().push(file.place);
            }
        }
        Ok(chosen)
    }

    fn waiting_files(self, queue: &MailboxId, through: i64) -> Result<VecDeque<Waiting>> {
        let (tx, mut files) = (self.0, VecDeque::new());
        let (outbox, deliveries) = (tx.db.outbox(), tx.db.deliveries());
        for (place, _) in outbox.heads(queue, true, BATCH_ITEMS_MAX)? {
            let Some(row) = outbox.at(place)?.map(|queued| queued.row) else { break };
            // For a first delivery the question only spares an upload, and here it would cost a trip.
            let must_ask = deliveries.is_asking(row)? && (place < 0 || deliveries.was_saved(row)?);
            if place > through || must_ask {
                break;
            }
            let record = if row.0 > 0 { tx.intact(row)? } else { None };
            let bytes = match record.as_ref().and_then(stored::manifest) {
                Some(manifest) => manifest.sealed_bytes(),
                None => usize::from(outbox.uploads_left(row)?) * PART_BYTES_MAX,
            };
            let is_refused = tx.outgoing().last_refusal(row)?.is_some();
            files.push_back(Waiting {
                place,
                bytes,
                is_refused,
                is_urgent: record.is_some_and(|it| it.is_urgent()),
            });
        }
        Ok(files)
    }
}
