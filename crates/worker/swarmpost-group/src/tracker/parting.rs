//! What a device still owes a group that its owner is out of. A swarm may lose their going, and what led up to it.

use std::time::Duration;

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{RecordId, Shelves};

use super::{Context, Phase, Standing, Tracker, Upload, Uploaded};
use crate::{EventKind, Group, Secret};

/// In a large group, a leave note holds up every poster and wakes every reader. An admin who is online makes it needless by then.
const ADMINS_TIME: Duration = Duration::from_secs(10);

/// The record by which the worker left, with the key that signs its upload, if the device still had that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Parting(pub(super) Option<(Held, Secret)>);

impl Tracker {
    /// Hears that the swarm has had a loss, which may have taken the worker's leave or the word of it. A `stranger`'s
    /// group is told of a leave only once otherwise.
    pub fn doubt_going(&mut self, stranger: bool) {
        match self.standing() {
            Standing::Left => self.leave(),
            Standing::Gone if stranger => self.leave(),
            _ => self.doubt(),
        }
    }

    /// Whether a worker who is out leaves alone a record that has their old membership, so that its swarm has lost their going.
    /// As an admin they would shut out, or speak for, those who know what else is lost.
    pub(super) fn stays_out<R>(&self, cx: &Context<R>, group: &Group, is_usurped: bool) -> bool {
        let has_old_membership = self.has_ended(group.membership);
        match self.standing() {
            // The device that made the leave knows all that they did before it, and so does any that saw the close.
            Standing::Gone if group.is_admin() && self.entry.left.contains(&group.membership) => {
                cx.archive.parting.is_none() && !self.is_closed()
            }
            Standing::Removed if has_old_membership && group.is_admin() && group.state.admins.len() == 1 => {
                // Unless the leaf was only sealed to a key that this device has got since.
                group.moved_since(cx.archive.held.id().number).all(|(person, _)| person != cx.me.address())
            }
            _ => self.is_out() && has_old_membership && is_usurped,
        }
    }

    /// Has a leaver say so on the record, if the record lets them. After a loss that would stand in the way of
    /// records which others have yet to put back.
    pub(super) fn plan_leave_note<R>(&mut self, cx: &mut Context<R>, group: &Group) {
        if self.standing() != Standing::Left || self.upload.is_some() || !self.is_sound() {
            return;
        }
        if let Some(next) = group.left_by(cx.me) {
            if self.is_within_admins_time(cx.now) {
                return self.doubt();
            }
            self.attempt(cx.archive, group, next, &group.read_key(), Vec::new());
        }
    }

    /// Whether the leaver of a large group has only just told its admins, and watches for their record.
    pub fn gives_admins_time(&self, now: WallTime) -> bool {
        self.is_in_doubt() && self.is_within_admins_time(now)
    }

    fn is_within_admins_time(&self, now: WallTime) -> bool {
        self.standing() == Standing::Left
            && self.view.as_ref().is_some_and(|view| !view.is_admin && view.state.listed.is_empty())
            && Duration::from_millis(self.renewed_at.0.abs_diff(now.0)) < ADMINS_TIME
    }

    /// Whether a leaver has told the admins, and has nothing more to do.
    pub fn has_said_goodbye(&self) -> bool {
        matches!(&self.phase, Phase::Left { told, .. } if !told.is_empty()) && !self.is_leave_waiting()
    }

    /// Whether a leaver's leave note is on its way, or may be once the record has come.
    pub(super) fn may_write_note(&self) -> bool {
        self.view.as_ref().is_some_and(|view| !view.is_admin) && (self.upload.is_some() || self.is_in_doubt())
    }

    /// Whether the record that is held may go back over its ancestor `base`. Somebody who is out must not give themselves
    /// back a membership that the swarm has lost too.
    pub(super) fn may_put_back<R>(&self, cx: &Context<R>, base: u32) -> bool {
        let was_in = || {
            let since = self
                .entry
                .memberships
                .iter()
                .map(|membership| membership.joined)
                .rfind(|joined| *joined <= base)?;
            let steps = self.group(cx.archive, cx.me)?.steps().into_iter();
            let mut events =
                steps.filter(|step| (since..=base).contains(&step.number)).flat_map(|step| step.events);
            let last = events.rfind(|event| event.people.contains(&cx.me.address()));
            Some(last.is_none_or(|event| !matches!(event.kind, EventKind::Left | EventKind::Removed)))
        };
        self.view.as_ref().is_some_and(|view| {
            !self.is_out() || view.state.closed || view.membership.joined <= base || was_in() == Some(true)
        })
    }

    /// Whether the last record that was opened closed the group.
    pub(super) fn is_closed(&self) -> bool {
        self.view.as_ref().is_some_and(|view| view.state.closed)
    }

    /// Sends the worker's own leave again, if the swarm has gone back to its ancestor `base`. Returns whether it has.
    pub(super) fn put_back_leave(
        &mut self,
        cx: &mut Context<impl CryptoRng>,
        base: RecordId,
        lacking: Shelves,
    ) -> bool {
        let Some(Parting(Some((leave, reader)))) = &cx.archive.parting else { return false };
        let is_lost = leave.id() != base && leave.descends_from(base);
        if is_lost {
            let (record, reader, of) = (leave.id(), reader.clone(), Uploaded::Attempt(Vec::new()));
            self.upload = Some(Upload { record, base: base.number, lacking, piece: 0, reader, of });
            cx.archive.attempt = Some(leave.clone());
        }
        is_lost
    }
}
