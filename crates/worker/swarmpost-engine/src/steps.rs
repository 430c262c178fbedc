//! Progress that is too small to show in the store. On a slow link it keeps a command from giving up.

use swarmpost_base::Moment;

use crate::link::Link;
use crate::timing::{PAUSE, REST};

/// A handshake and a welcome for each duty. With no bound, links that keep being cut would pass for progress.
const DIAL_STEPS_MAX: u32 = 4;

#[derive(Default)]
pub(crate) struct Steps {
    pub count: u64,
    /// Those that dials have made since the worker went online, or an upload moved.
    by_dials: u32,
    /// When a wait in line next counts.
    pub next_at: Option<Moment>,
}

impl Steps {
    pub(crate) fn start_afresh(&mut self) {
        self.by_dials = 0;
    }

    /// A link has come up, or has been let in.
    pub(crate) fn note_dial(&mut self, now: Moment, link: &Link) {
        if now > link.dialled_at + REST && self.by_dials < DIAL_STEPS_MAX {
            (self.count, self.by_dials) = (self.count + 1, self.by_dials + 1);
        }
    }

    /// Time in a line whose guard keeps answering is progress, though its words are up to 12 s apart.
    pub(crate) fn note_line(&mut self, now: Moment, is_in_line: bool) {
        if !is_in_line {
            self.next_at = None;
        } else if self.next_at.is_none_or(|at| at <= now) {
            (self.count, self.next_at) = (self.count + 1, Some(now + PAUSE));
        }
    }

    pub(crate) fn note_upload(&mut self) {
        (self.count, self.by_dials) = (self.count + 1, 0);
    }
}
