//! A file's reads. Their number and sizes depend only on the size that the worker has chosen.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use rand::RngExt;
use swarmpost_base::{Extras, MailboxId, PublicKey};
use swarmpost_map::Map;
use swarmpost_wire::courier::{COLLECT, COLLECTED_RANGES_MAX, Collect};
use swarmpost_wire::custody::{READS_IN, SHOWN_IN};
use swarmpost_wire::mail::{Fetch, Op, PartRange, Request};
use swarmpost_wire::record::Known;

use super::{Courier, Errand, Order, Plan, Stage, State};
use crate::jobs::TaskName;
use crate::{Followed, Result, WantedFile};

/// The usual size of the file that comes back.
pub const MEBIBYTES_DEFAULT: u32 = 8;
/// The sizes that it may have. An odd one is rounded up.
pub const MEBIBYTES_RANGE: RangeInclusive<u32> = 2..=64;

/// Each read's frames, for every two mebibytes. The first is for the worker's own mailbox. At the usual size, each of the
/// first three holds three days' text and previews.
const SHARES: [u16; 24] = [32, 32, 24, 8, 4, 4, 4, 4, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1];
/// The last places in those that the all-staff list and the organisation's book may have.
const ALL_STAFF_PLACE: usize = 2;
const BOOK_PLACE: usize = 4;
/// What a post is taken to need, in a group that no courier has read yet.
const POST_BYTES: u64 = 512;
/// Records may have so many reads, and any more that no mailbox needs.
const RECORD_READS: usize = 8;

impl Courier<'_> {
    pub(super) fn plan_reads(
        self,
        map: &Map,
        state: &State,
        mebibytes: usize,
        plan: &mut Plan,
    ) -> Result<()> {
        let (tx, all_staff) = (self.0, self.0.all_staff_mailbox()?);
        let idle = SHARES.len().saturating_sub(tx.incoming().mailboxes()?.len());
        let records = self.record_orders(map, RECORD_READS.max(idle).min(SHARES.len() - 1))?;
        let own = tx.identity().mailbox();
        let with_posts = plan.briefings.keys().filter_map(|queue| tx.groups().mailbox(&queue.0).transpose());
        let with_posts = with_posts.collect::<Result<Vec<_>>>()?;
        // With more groups than reads, they take turns. A post that waits needs its group's record.
        let dated = tx
            .incoming()
            .mailboxes()?
            .into_iter()
            .map(|it| Ok((tx.incoming().complete_to(&it.mailbox)?, it)));
        let mut mailboxes = dated.collect::<Result<Vec<_>>>()?;
        mailboxes.sort_by_key(|(date, it)| {
            (it.mailbox != own, Some(it.mailbox) != all_staff, !with_posts.contains(&it.mailbox), *date)
        });
        mailboxes.truncate(SHARES.len() - records.len());
        let mut wants = Vec::new();
        for (_, followed) in mailboxes {
            let guess = followed.cursor.number.saturating_mul(POST_BYTES);
            let bytes = state.bytes.get(&followed.mailbox).copied().unwrap_or(guess);
            wants
                .push((if followed.mailbox == own { u64::MAX } else { bytes }, self.read_of(map, followed)?));
        }
        for order in records {
            // A record that a group's mail waits for stands in the place of that mail.
            let mailbox = order.request.mailbox;
            let bytes = if self.followed(&mailbox)?.is_none() { state.bytes.get(&mailbox) } else { None };
            wants.push((bytes.copied().unwrap_or(0), (order, Vec::new())));
        }
        wants.sort_by_key(|(bytes, _)| Reverse(*bytes));
        let mut orders = Vec::from_iter(wants.into_iter().map(|(_, order)| order));
        let mut raise = |last_place, is_it: &dyn Fn(&Order) -> bool| {
            if let Some(place) =
                orders.iter().position(|(order, _)| is_it(order)).filter(|it| *it > last_place)
            {
                orders[last_place..=place].rotate_right(1);
            }
        };
        raise(ALL_STAFF_PLACE, &|it| {
            Some(it.request.mailbox) == all_staff && matches!(it.request.op, Op::Fetch(_))
        });
        raise(
            BOOK_PLACE,
            &|it| matches!(&it.errand, Errand::Record(record) if record.name == TaskName::Book),
        );
        orders.resize_with(SHARES.len(), || (self.dummy_read(), Vec::new()));
        for ((mut order, parts), share) in orders.into_iter().zip(SHARES) {
            order.extras.set(COLLECT, &Collect { frames: share * mebibytes.div_ceil(2) as u16, parts });
            plan.orders.push(order);
        }
        Ok(())
    }

    fn read_of(self, map: &Map, followed: Followed) -> Result<(Order, Vec<PartRange>)> {
        let Followed { mailbox, key, record, cursor, .. } = followed;
        let mut extras = Extras::default().with(READS_IN, &map.epochs(map.shard_of(&mailbox)).current());
        if let Some(epochs) = self.0.incoming().shown_in(&mailbox)? {
            extras.set(SHOWN_IN, &epochs);
        }
        let request = Request { mailbox, op: Op::Fetch(Fetch { cursor, record, ..Fetch::default() }) };
        let errand = Errand::Mailbox { mailbox, known: record, cursor, key: Some(*key.seed()) };
        Ok((
            Order { request, extras, key: Some(key), stage: Stage::Reads, errand },
            self.parts_wanted(&mailbox)?,
        ))
    }

    /// Whether a file is urgent, or a person has asked for it.
    pub(super) fn is_pressing(self, file: &WantedFile) -> Result<bool> {
        Ok(file.is_requested || self.0.intact(file.row)?.is_some_and(|record| record.is_urgent()))
    }

    /// Pressing files come first, the smallest first. Then comes the oldest, so that a large one gets on, and then the
    /// smallest. The member gives half of its room in this order, and the rest by size.
    fn parts_wanted(self, mailbox: &MailboxId) -> Result<Vec<PartRange>> {
        let (downloading, mut ranges) = (self.0.downloading(), Vec::new());
        let mut files = downloading.wanted()?;
        files.retain(|file| file.mailbox == *mailbox);
        let mut ranked = Vec::new();
        for (place, file) in files.into_iter().enumerate() {
            let is_pressing = self.is_pressing(&file)?;
            ranked.push(((!is_pressing, is_pressing || place > 0, file.bytes_left), file));
        }
        ranked.sort_by_key(|(rank, _)| *rank);
        for (_, file) in ranked.into_iter().take(COLLECTED_RANGES_MAX) {
            let Some(missing) = downloading.missing(file.row)? else { continue };
            let runs = missing.parts.chunk_by(|one, next| one.0 + 1 == next.0);
            ranges.extend(runs.map(|run| PartRange {
                id: missing.id,
                first: run[0].0,
                count: run.len() as u16,
                skip_bytes: 0,
            }));
        }
        ranges.truncate(COLLECTED_RANGES_MAX);
        Ok(ranges)
    }

    /// It names a mailbox that nobody has.
    fn dummy_read(self) -> Order {
        let mailbox = MailboxId(PublicKey(self.0.random(|random| random.random())));
        let request = Request { mailbox, op: Op::GetRecord(Known::default()) };
        Order { request, extras: Extras::default(), key: None, stage: Stage::Reads, errand: Errand::Nothing }
    }
}
