//! How much of a backlog a follower asks for at once over TCP, where a proxy may hold all of it in front of new mail.

use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_wire::link::LinkId;

/// Even of the largest texts, so many are no more than two parts of a file.
const ITEMS_MIN: u32 = 8;
const GROWTH_MAX: u32 = 4;

/// What one request for a backlog has brought.
#[derive(Default)]
pub(crate) struct Stride {
    link: Option<LinkId>,
    items: u32,
    /// When the first page came, and its items. The wait before it says nothing of the link.
    first: Option<(Moment, u32)>,
    last_at: Moment,
}

impl Stride {
    pub(crate) fn note_page(&mut self, now: Moment, items: u32) {
        self.first.get_or_insert((now, items));
        (self.items, self.last_at) = (self.items.saturating_add(items), now);
    }

    /// Starts the next request, and returns its limit: as many items as the last one says that `link` brings in `lead`.
    pub(crate) fn next(&mut self, link: Option<LinkId>, lead: Duration) -> u32 {
        let last = std::mem::replace(self, Self { link, ..Self::default() });
        let Some((first_at, first_items)) = last.first.filter(|_| last.link == link) else {
            return ITEMS_MIN;
        };
        let (took, most) = (last.last_at - first_at, last.items.saturating_mul(GROWTH_MAX));
        let fitting = match took.is_zero() {
            true => most,
            false => (f64::from(last.items - first_items) * lead.div_duration_f64(took)) as u32,
        };
        fitting.min(most).max(ITEMS_MIN)
    }
}
