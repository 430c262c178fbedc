//! Trackers and archives as releases 0.2.0 to 0.4.0 stored them.

use std::collections::BTreeSet;

use serde::Deserialize;
use swarmpost_base::WallTime;
use swarmpost_envelope::Address;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{Known, Shelves};

use super::{
    Archive, Chore, Fetch, Parting, Phase, Queue, Standing, Tracker, Trouble, Upload, View, Vouching,
};
use crate::{Entry, Intent, IntentId, MembershipId, Secret, State};

/// Becomes a [`Tracker`].
#[derive(Deserialize)]
pub struct ReleasedTracker {
    entry: Entry,
    standing: Standing,
    view: Option<(Known, State, bool, MembershipId, Secret, Option<Secret>)>,
    keys: Vec<(u32, Secret)>,
    trouble: Option<Trouble>,
    readmitted: Vec<Address>,
    queue: Queue,
    _forked_after: u32,
    offers: BTreeSet<MembershipId>,
    founding: Option<bool>,
    fetch: (u32, u32, Option<Shelves>),
    upload: Option<Upload>,
    oldest: u32,
    renewed_at: WallTime,
    told: Vec<Address>,
    is_leave_new: bool,
    shown_through: Option<u32>,
}

/// What 0.4.0 added.
#[derive(Default, Deserialize)]
pub struct ReleasedTail(Vouching, bool);

/// Becomes an [`Archive`].
#[derive(Deserialize)]
pub struct ReleasedArchive(Held, Option<Held>, Vec<Intent>, Option<IntentId>);

/// What 0.4.0 kept apart from it.
#[derive(Default, Deserialize)]
pub struct ReleasedParting(Option<Parting>);

impl ReleasedTracker {
    /// The same state, in today's form.
    pub fn upgrade(self, ReleasedTail(vouching, awaits_turn): ReleasedTail) -> Tracker {
        let view = self.view.map(|(known, state, is_admin, membership, read, post)| {
            let chore = (is_admin && state.needs_renewal).then_some(Chore::Renew);
            View { known, state, is_admin, chore, membership, read, post }
        });
        let through = view.as_ref().map_or(0, |view| view.membership.joined);
        // Release 0.4.0 could take a new membership for an old one, and stay out. So it is tried again.
        let is_untried = self.standing == Standing::Removed && !self.offers.is_empty();
        let (doubts, answered, whole) = self.fetch;
        Tracker {
            terms: crate::Terms::default(),
            entry: self.entry,
            phase: Phase::with(self.standing, self.is_leave_new, self.told, through),
            view,
            keys: self.keys,
            trouble: self.trouble,
            readmitted: self.readmitted,
            queue: self.queue,
            offers: self.offers,
            founding: self.founding,
            fetch: Fetch {
                doubts: doubts.wrapping_add(is_untried.into()),
                answered,
                whole,
                awaits_turn,
                awaits_mirror: false,
            },
            upload: self.upload,
            oldest: self.oldest,
            next_post: None,
            renewed_at: self.renewed_at,
            shown_through: self.shown_through,
            vouching,
        }
    }
}

impl ReleasedArchive {
    /// The same state, in today's form.
    pub fn upgrade(self, ReleasedParting(parting): ReleasedParting) -> Archive {
        let Self(held, attempt, intents, moving) = self;
        Archive { held, attempt, intents, moving, parting, ..Archive::default() }
    }
}
