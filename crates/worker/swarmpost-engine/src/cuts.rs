//! While link after link is cut within seconds, a follower's groups wait to see whether the next one lasts.
//!
//! Each group costs a request on each link. Its posts are owed within 5 s of the last cut, so it need not be asked sooner.
//! It also goes without a spare route, which is a quarter of its cost, even where links last a little longer.

use swarmpost_base::Moment;
use swarmpost_wire::link::LinkId;

use crate::timing::{FOLLOWER_GAP_MAX, HOLD, PAUSE};

/// Fewer in a row may be chance.
const SHORT_LINKS: u32 = 2;

#[derive(Default)]
pub(crate) struct Cuts {
    /// The read link, and since when.
    link: Option<(LinkId, Moment)>,
    /// Links in a row that have not lasted a follower's five seconds, and that have not lasted [`HOLD`].
    short_links: u32,
    brief_links: u32,
    last_at: Moment,
}

impl Cuts {
    pub(crate) fn note_link(&mut self, now: Moment, link: Option<LinkId>) {
        if let Some((_, since)) = self.link.take_if(|(id, _)| Some(*id) != link) {
            self.short_links = if now < since + FOLLOWER_GAP_MAX { self.short_links + 1 } else { 0 };
            self.brief_links = if now < since + HOLD { self.brief_links + 1 } else { 0 };
            self.last_at = now;
        }
        self.link = self.link.or(link.map(|id| (id, now)));
    }

    pub(crate) fn is_spell(&self) -> bool {
        self.brief_links >= SHORT_LINKS
    }

    /// No group's subscription is opened before this.
    pub(crate) fn groups_at(&self) -> Moment {
        if self.short_links >= SHORT_LINKS {
            self.last_at + (FOLLOWER_GAP_MAX - PAUSE)
        } else {
            Moment::default()
        }
    }
}
