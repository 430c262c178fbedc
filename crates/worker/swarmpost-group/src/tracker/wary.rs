//! What a tracker will not do at a stranger's bidding.

use super::{Archive, Fetch, Phase, Standing, Tracker};
use crate::Wish;

impl Tracker {
    /// Puts off an admin's chores, which others can call for, until the record is next opened or a change is queued.
    pub fn put_off_chores(&mut self, archive: &Archive) {
        self.forget_told();
        self.forget_invited();
        let is_asked = matches!(self.standing(), Standing::Leaving | Standing::Left)
            || archive.wishes().any(|wish| !matches!(wish, Wish::Release(..)));
        if let Some(view) = self.view.as_mut().filter(|_| !is_asked) {
            (self.queue.intents, view.chore) = (0, None);
        }
    }

    /// Stops asking anything. A member waits for [`Tracker::join`], and a leaver is done.
    pub fn set_aside(&mut self) {
        match self.phase {
            Phase::Member => self.phase = Phase::Invited,
            Phase::Leaving { .. } | Phase::Left { .. } => self.phase = Phase::new(Standing::Gone),
            _ => {}
        }
        self.fetch = Fetch { doubts: self.fetch.doubts, answered: self.fetch.doubts, ..Fetch::default() };
        (self.upload, self.trouble, self.queue.intents) = (None, None, 0);
        if self.standing() == Standing::Invited {
            self.doubt();
        }
    }
}
