//! What each record says of the change that made it, for members only.

use serde::{Deserialize, Serialize};
use swarmpost_envelope::Address;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{HISTORY, RecordId};

use crate::{Outcome, Secret};

/// One record's change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// The record's number.
    pub number: u32,
    /// The admin who made it. Since release 0.5.0 they sign it too.
    pub by: Address,
    /// What it did, in order.
    pub events: Vec<Event>,
    /// The intents that it carried out or rejected.
    pub intents: Vec<Outcome>,
    /// The key that it replaced, and the record that had made that one.
    pub(crate) old_key: Option<(u32, Secret)>,
}

/// Something that members are shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// What happened.
    pub kind: EventKind,
    /// To whom. One record names at most [`crate::LISTED_MAX`] people.
    pub people: Vec<Address>,
    /// How many more there were.
    pub others: u32,
}

/// New variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// The group was made.
    Created,
    /// An admin added people.
    Joined,
    /// People asked to go.
    Left,
    /// An admin removed people.
    Removed,
    /// Members became admins.
    Promoted,
    /// Admins became ordinary members.
    Demoted,
    /// The group has another name.
    Renamed,
    /// The last admin left.
    Closed,
    /// Members became posters.
    PosterAdded,
    /// They are posters no longer.
    PosterRemoved,
    /// Posts have another timer.
    TimerSet,
}

impl Step {
    /// Sealed with the key that is in force after it.
    pub(crate) fn seal(&self, key: &Secret) -> Vec<u8> {
        key.seal(&("step", self.number), self)
    }
}

/// The steps that `held` lists, oldest first. Each key opens the step that holds the key before it.
pub(crate) fn steps(held: &Held, newest_key: &Secret) -> Vec<Step> {
    let (mut steps, mut key) = (Vec::new(), newest_key.clone());
    for slot in held.slots().on(HISTORY).rev() {
        let note = slot.data.get(RecordId::default().tag.len()..).unwrap_or_default();
        let Some(step) = key.open::<Step>(&("step", slot.index.saturating_add(1)), note) else { break };
        key = step.old_key.as_ref().map_or(key, |(_, old)| old.clone());
        steps.push(step);
    }
    steps.reverse();
    steps
}
