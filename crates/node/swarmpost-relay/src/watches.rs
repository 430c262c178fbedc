//! Followers who wait out an outage, and have asked their guard to say when anything beyond it changes.
//!
//! All are told of every change, and none is told what it was. So neither the asking nor the answer names a swarm.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_service::{Action, Context, LinkAction};
use swarmpost_wire::link::{Breakage, Down, LinkId, StreamId};

use crate::NEVER;

/// Every middle reports the same return, and one word of it is enough.
const WORD_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Watches {
    /// A link has one at most.
    open: BTreeMap<LinkId, StreamId>,
    has_news: bool,
    quiet_until: Moment,
}

impl Watches {
    pub fn open(&mut self, cx: &mut Context<'_>, link: LinkId, stream: StreamId) {
        self.open.insert(link, stream).into_iter().for_each(|old| end(cx, link, old));
        cx.out.push(Action::Link(link, LinkAction::Down(stream, Down::Taken { spare_after_ms: u16::MAX })));
    }

    pub fn cancel(&mut self, link: LinkId, stream: StreamId) {
        if self.open.get(&link) == Some(&stream) {
            self.forget(link);
        }
    }

    pub fn forget(&mut self, link: LinkId) {
        self.open.remove(&link);
    }

    pub fn note_change(&mut self) {
        self.has_news |= !self.open.is_empty();
    }

    /// Ends them all if there is news. Returns when to call again.
    pub fn tell(&mut self, cx: &mut Context<'_>) -> Moment {
        if self.has_news && self.quiet_until <= cx.now.moment {
            (self.has_news, self.quiet_until) = (false, cx.now.moment + WORD_GAP);
            std::mem::take(&mut self.open).into_iter().for_each(|(link, stream)| end(cx, link, stream));
        }
        if self.has_news { self.quiet_until } else { NEVER }
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }
}

fn end(cx: &mut Context<'_>, link: LinkId, stream: StreamId) {
    cx.out.push(Action::Link(link, LinkAction::Down(stream, Down::Broken(Breakage::Lost))));
}
